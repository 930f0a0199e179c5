package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Values;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** JSON functions. A path has member names and array indexes, such as {@code $.items[0]."id"}. */
final class JsonFunctions {
  private static final Pattern PATH_STEP =
      Pattern.compile(
          "\\G\\s*(?:\\.\\s*([\\p{L}_$][\\p{L}\\d_$]*+)|\\.\"([^\"\\\\]*+)\"|\\[\\s*(?:(\\d{1,9})|last(?:\\s*-\\s*(\\d{1,9}))?)\\s*])\\s*");

  private JsonFunctions() {}

  static @Nullable Object extract(Call call, Object[] values) {
    JsonNode node = findNode(values);
    return node == null ? null : JsonText.format(node);
  }

  static Object unquote(Call call, Object[] values) {
    String text = (String) values[0];
    boolean isQuoted = text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"");
    return isQuoted ? parseArgument(text).textValue() : text;
  }

  static @Nullable Object getLength(Call call, Object[] values) {
    JsonNode node = findNode(values);
    return node == null ? null : (Object) (node.isContainerNode() ? node.size() : 1L);
  }

  static Object isValid(Call call, Object[] values) {
    try {
      JsonText.normalize((String) values[0]);
      return Values.fromBoolean(true);
    } catch (DatabaseException e) {
      requireSyntaxError(e);
      return Values.fromBoolean(false);
    }
  }

  static String normalizeArgument(String text) {
    return readArgument(text, JsonText::normalize);
  }

  private static JsonNode parseArgument(String text) {
    return readArgument(text, JsonText::parse);
  }

  private static <T> T readArgument(String text, Function<String, T> reader) {
    try {
      return reader.apply(text);
    } catch (DatabaseException e) {
      requireSyntaxError(e);
      throw SqlError.INVALID_JSON_ARGUMENT.toException(String.valueOf(e.getMessage()));
    }
  }

  /** A document that exceeds a limit is not invalid. */
  private static void requireSyntaxError(DatabaseException error) {
    if (!error.hasCode(SqlError.INVALID_JSON)) {
      throw error;
    }
  }

  /** Follows the path in the second value, if there is one, through the document in the first. */
  private static @Nullable JsonNode findNode(Object[] values) {
    JsonNode node = parseArgument((String) values[0]);
    String path = values.length > 1 ? ((String) values[1]).strip() : "$";
    if (!path.startsWith("$")) {
      throw createPathError(path);
    }
    Matcher step = PATH_STEP.matcher(path).region(1, path.length());
    int end = 1;
    while (step.find()) {
      end = step.end();
      if (step.group(1) != null || step.group(2) != null) {
        node = node.path(step.group(1) != null ? step.group(1) : step.group(2));
      } else {
        int index =
            step.group(3) != null
                ? Integer.parseInt(step.group(3))
                : (node.isArray() ? node.size() - 1 : 0)
                    - (step.group(4) == null ? 0 : Integer.parseInt(step.group(4)));
        // MySQL treats any other value as an array that holds only it.
        node = index == 0 && !node.isArray() ? node : node.path(index);
      }
    }
    if (end < path.length()) {
      throw createPathError(path);
    }
    return node.isMissingNode() ? null : node;
  }

  private static DatabaseException createPathError(String path) {
    return Stream.of("*", " to ", "\\").anyMatch(path::contains)
        ? SqlError.unsupported("wildcards, ranges and escapes in JSON paths")
        : SqlError.INVALID_JSON_PATH.toException("Invalid JSON path " + Assignment.quote(path));
  }
}
