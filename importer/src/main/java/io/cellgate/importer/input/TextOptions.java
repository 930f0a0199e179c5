package io.cellgate.importer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about the input, where a file cannot show it.
 *
 * @param skippedLineCount the lines before a CSV file's header
 * @param nullText the unquoted field that means NULL, or null for an empty one and {@code \N}
 * @param datePattern that of {@link java.time.format.DateTimeFormatter}, or null for ISO 8601
 */
public record TextOptions(
    Charset encoding,
    int skippedLineCount,
    @Nullable String nullText,
    boolean hasDecimalComma,
    @Nullable String datePattern) {
  public static final TextOptions DEFAULT = new TextOptions(UTF_8, 0, null, false, null);
}
