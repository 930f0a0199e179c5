package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Values;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions that read JSON documents. */
final class JsonFunctions {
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

  static JsonNode parseArgument(String text) {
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
    JsonNode document = parseArgument((String) values[0]);
    return values.length > 1 ? JsonPath.parse((String) values[1]).findNode(document) : document;
  }
}
