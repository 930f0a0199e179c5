package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;

/** MySQL's limits on the names and comments of schema objects. */
public final class Names {
  private static final int MAX_NAME_LENGTH = 64;
  private static final int MAX_COMMENT_LENGTH = 2048;

  private Names() {}

  public static String quoteIdentifier(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Throws error 1059 if {@code name} is too long. */
  public static void checkLength(String name) {
    if (name.codePointCount(0, name.length()) > MAX_NAME_LENGTH) {
      throw SqlError.IDENTIFIER_TOO_LONG.toException(
          "Identifier name '%.100s' is longer than %d characters".formatted(name, MAX_NAME_LENGTH));
    }
  }

  /** Returns {@code name}, or throws {@code error} or error 1059. */
  static String checkName(String name, SqlError error, String kind) {
    checkLength(name);
    if (name.isEmpty() || name.endsWith(" ") || name.indexOf('\0') >= 0) {
      throw error.toException("Incorrect " + kind + " name '" + name + "'");
    }
    return name;
  }

  static String checkComment(String comment) {
    if (comment.length() > MAX_COMMENT_LENGTH) {
      throw SqlError.COMMENT_TOO_LONG.toException(
          "A comment has at most " + MAX_COMMENT_LENGTH + " characters");
    }
    return comment;
  }
}
