package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that read JSON documents. */
final class JsonFunctions {
  private JsonFunctions() {}

  static @Nullable Object extract(Call call, Object[] values) {
    JsonNode node = extractNode(call, values);
    return node == null ? null : JsonText.format(node);
  }

  private static @Nullable JsonNode extractNode(Call call, Object[] values) {
    JsonNode document = parseOperand(call, 0, values[0]);
    ArrayNode matches = JsonNodeFactory.instance.arrayNode();
    boolean returnsArray = values.length > 2;
    for (int index = 1; index < values.length; index++) {
      JsonPath path = JsonPath.parse((String) values[index]);
      returnsArray |= path.hasWildcard();
      ValueBudget.chargeValue(index > 1 ? values[0] : null);
      matches.addAll(path.findNodes(document));
    }
    return matches.isEmpty() ? null : returnsArray ? matches : matches.get(0);
  }

  static @Nullable Object contains(Call call, Object[] values) {
    JsonNode candidate = parseOperand(call, 1, values[1]);
    JsonNode target = findNode(call, values, 2);
    return target == null ? null : Values.fromBoolean(containsNode(target, candidate));
  }

  static Object containsPath(Call call, Object[] values) {
    JsonNode document = parseOperand(call, 0, values[0]);
    boolean needsAll = "all".equalsIgnoreCase((String) values[1]);
    if (!needsAll && !"one".equalsIgnoreCase((String) values[1])) {
      throw SqlError.JSON_ONE_OR_ALL.toException(
          "The oneOrAll argument to json_contains_path may take these values: 'one' or 'all'.");
    }
    Stream<Object> paths = Arrays.stream(values).skip(2);
    Predicate<Object> isPresent = path -> JsonPath.parse((String) path).findNode(document) != null;
    return Values.fromBoolean(needsAll ? paths.allMatch(isPresent) : paths.anyMatch(isPresent));
  }

  static @Nullable Object listKeys(Call call, Object[] values) {
    JsonNode node =
        values.length > 2 ? findNodeWithoutWrapping(call, values) : findNode(call, values, 1);
    if (node == null || !node.isObject()) {
      return null;
    }
    ArrayNode keys = JsonNodeFactory.instance.arrayNode();
    node.fieldNames().forEachRemaining(keys::add);
    return JsonText.format(keys);
  }

  /** Returns the number in {@code node}, for a conversion to {@code target}. */
  static Object toNumber(JsonNode node, TypeFamily target) {
    if (node.isNumber()) {
      return node.isDouble()
          ? (Object) node.doubleValue()
          : node.isIntegralNumber()
              ? Numbers.toIntegerValue(node.decimalValue())
              : node.decimalValue();
    }
    if (node.isBoolean()) {
      return Values.fromBoolean(node.booleanValue());
    }
    String text = node.isTextual() ? node.textValue() : "";
    Object prefix = target == TypeFamily.INTEGER ? Conversions.truncateText(text) : text;
    if (!Numbers.isNumber(text) || !text.equals(prefix)) {
      Warnings.raiseWarning(
          SqlError.INVALID_JSON_CAST,
          "Invalid JSON value for CAST to "
              + (target == TypeFamily.FLOATING_POINT ? "DOUBLE" : target));
    }
    return Numbers.toDecimal(prefix);
  }

  /** An array contains an array if it contains each element, and else what an element contains. */
  private static boolean containsNode(JsonNode target, JsonNode candidate) {
    if (target.isArray()) {
      ValueBudget.chargeSteps((long) target.size() * Math.max(1, candidate.size()));
      return (candidate.isArray() ? candidate.valueStream() : Stream.of(candidate))
          .allMatch(element ->
              target.valueStream().anyMatch(existing -> containsNode(existing, element)));
    }
    if (target.isObject()) {
      return candidate.isObject()
          && candidate
              .propertyStream()
              .allMatch(member ->
                  target.has(member.getKey())
                      && containsNode(target.get(member.getKey()), member.getValue()));
    }
    return JsonComparison.compareNodes(target, candidate) == 0;
  }

  static Object unquote(Call call, Object[] values) {
    String text = (String) values[0];
    boolean isQuoted = text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"");
    return isQuoted ? readArgument(text, JsonText::parse).textValue() : text;
  }

  static @Nullable Object getLength(Call call, Object[] values) {
    JsonNode node =
        values.length == 1 ? parseOperand(call, 0, values[0]) : extractNode(call, values);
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

  /** Parses {@code value}, which is operand {@code index} of {@code call}, in its normal form. */
  static JsonNode parseOperand(Call call, int index, Object value) {
    boolean isNormal = JsonDecimals.canHaveDecimals(call.operands().get(index));
    return readArgument(
        (String) value, text -> JsonText.parse(isNormal ? text : JsonText.normalize(text)));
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

  /** Follows the path at {@code pathIndex}, if there is one, through the first value. */
  private static @Nullable JsonNode findNode(Call call, Object[] values, int pathIndex) {
    JsonNode document = parseOperand(call, 0, values[0]);
    return values.length > pathIndex
        ? JsonPath.parseWithoutWildcard((String) values[pathIndex]).findNode(document)
        : document;
  }

  private static JsonNode findNodeWithoutWrapping(Call call, Object[] values) {
    JsonNode node = parseOperand(call, 0, values[0]);
    for (JsonPath.Step step : JsonPath.parseWithoutWildcard((String) values[1]).steps()) {
      node = step.selectsSelf(node) ? MissingNode.getInstance() : step.select(node);
    }
    return node;
  }
}
