package io.cellgate.core.auth;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses the paths that users type. */
public final class LocalPaths {
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/");

  private LocalPaths() {}

  /**
   * Returns the path that {@code text} names. A leading {@code ~/} is the home directory, which no
   * shell expands in {@code --option=~/name}.
   *
   * @throws IllegalArgumentException if {@code text} is empty or a URL, which would otherwise name
   *     a relative path
   */
  public static Path parsePath(String text) {
    if (text.isEmpty() || URL.matcher(text).lookingAt()) {
      throw new IllegalArgumentException("'" + text + "' is not a local path");
    }
    return text.equals("~") || text.startsWith("~/")
        ? Path.of(System.getProperty("user.home"), text.substring(1))
        : Path.of(text);
  }
}
