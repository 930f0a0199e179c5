package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The functions that create and change JSON documents. Their value operands are JSON already. */
final class JsonConstruction {
  private static final int MAX_DEPTH = 100;

  /** The characters that assignments can add to a tree between two checks of its size. */
  private static final int MAX_UNCHECKED_LENGTH = 1 << 18;

  private JsonConstruction() {}

  /** Returns a SQL value as a JSON scalar. */
  static Object convertValue(Call call, Object[] values) {
    SqlType type = call.getOperandType(0);
    Object value = values[0];
    return switch (type.getFamily()) {
      case INTEGER, DECIMAL -> TextFormat.toText(value);
      case FLOATING_POINT -> JsonText.format(DoubleNode.valueOf(Numbers.toDouble(value)));

      case DATETIME, TIME ->
          JsonText.format(
              TextNode.valueOf(
                  TextFormat.formatString(
                      type.kind() == TypeKind.DATE
                          ? type
                          : SqlType.of(type.kind(), 0, SqlType.MAX_SECONDS_SCALE),
                      value)));
      case NULL, STRING, BYTES -> JsonText.format(TextNode.valueOf((String) value));
    };
  }

  static Object createArray(Call call, Row row, @Nullable Object[] parameters) {
    StringJoiner array = new StringJoiner(",", "[", "]");
    call.operands().forEach(operand -> array.add(chargeValue(operand.evaluate(row, parameters))));
    return normalizeContainer(array.toString());
  }

  static Object createObject(Call call, Row row, @Nullable Object[] parameters) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    for (int index = 0; index < call.operands().size(); index += 2) {
      Object name = call.evaluateOperand(index, row, parameters);
      if (name == null) {
        throw SqlError.JSON_NULL_KEY.toException(
            "JSON documents may not contain NULL member names.");
      }
      object.add(
          JsonText.format(TextNode.valueOf(chargeValue(name)))
              + ":"
              + chargeValue(call.evaluateOperand(index + 1, row, parameters)));
    }
    return normalizeContainer(object.toString());
  }

  /**
   * Returns JSON_SET, JSON_INSERT or JSON_REPLACE, whose operands are a document, then paths and
   * values.
   */
  static Evaluator createAssignment(boolean inserts, boolean replaces) {
    return (call, row, parameters) -> {
      Object text = call.evaluateOperand(0, row, parameters);
      if (text == null) {
        return null;
      }
      JsonNode document = JsonFunctions.parseOperand(call, 0, text);
      long addedLength = 0;
      for (int index = 1; index < call.operands().size(); index += 2) {
        Object path = call.evaluateOperand(index, row, parameters);
        if (path == null) {
          return null;
        }
        List<JsonPath.Step> steps = parsePath(path);
        String value = chargeValue(call.evaluateOperand(index + 1, row, parameters));
        addedLength += value.length();
        if (addedLength > MAX_UNCHECKED_LENGTH) {
          // The document and the value together must fit the token limit of one tree.
          String pair = "[" + formatDocument(document) + "," + value + "]";
          var _ = JsonText.parse(pair);
          addedLength = 0;
        }
        document = assignValue(document, steps, JsonText.parse(value), inserts, replaces);
      }
      return formatDocument(document);
    };
  }

  static Object removeValues(Call call, Object[] values) {
    JsonNode document = JsonFunctions.parseOperand(call, 0, values[0]);
    for (int index = 1; index < values.length; index++) {
      List<JsonPath.Step> steps = parsePath(values[index]);
      if (steps.isEmpty()) {
        throw SqlError.JSON_ROOT_PATH.toException(
            "The path expression '$' is not allowed in this context.");
      }
      JsonNode parent = new JsonPath(steps.subList(0, steps.size() - 1)).findNode(document);
      JsonPath.Step last = steps.getLast();
      if (parent instanceof ObjectNode object && last.member() != null) {
        object.remove(last.member());
      } else if (parent instanceof ArrayNode array && last.member() == null) {
        array.remove(last.getIndex(array));
      } else if (parent != null && last.selectsSelf(parent)) {
        throw SqlError.unsupported("JSON_REMOVE of element 0 of a value that is not an array");
      }
    }
    return JsonText.format(document);
  }

  /** Returns what {@code node} becomes. It changes containers in place. */
  private static JsonNode assignValue(
      JsonNode node, List<JsonPath.Step> steps, JsonNode value, boolean inserts, boolean replaces) {
    if (steps.isEmpty()) {
      return replaces ? value : node;
    }
    JsonPath.Step step = steps.getFirst();
    JsonNode child = step.select(node);
    if (child.isMissingNode()) {
      return inserts && steps.size() == 1 ? insertValue(node, step, value) : node;
    }
    JsonNode changed = assignValue(child, steps.subList(1, steps.size()), value, inserts, replaces);
    if (step.selectsSelf(node)) {
      return changed;
    }
    if (node instanceof ArrayNode array) {
      array.set(step.getIndex(array), changed);
    } else {
      ((ObjectNode) node).set(step.member(), changed);
    }
    return node;
  }

  private static JsonNode insertValue(JsonNode node, JsonPath.Step step, JsonNode value) {
    if (step.member() != null) {
      return node instanceof ObjectNode object ? object.set(step.member(), value) : node;
    }
    ArrayNode array =
        node instanceof ArrayNode existing
            ? existing
            : JsonNodeFactory.instance.arrayNode().add(node);
    return array.insert(Math.clamp(step.getIndex(node), 0, array.size()), value);
  }

  private static List<JsonPath.Step> parsePath(Object path) {
    List<JsonPath.Step> steps = JsonPath.parseWithoutWildcard((String) path).steps();
    checkDepth(steps.size());
    return steps;
  }

  /** Returns the text of {@code json}, which is about to be copied. */
  private static String chargeValue(@Nullable Object json) {
    ValueBudget.chargeValue(json);
    return json == null ? "null" : (String) json;
  }

  /** Builds no tree. The elements of {@code text} are valid, so only its depth can be invalid. */
  private static String normalizeContainer(String text) {
    try {
      return JsonText.normalize(text, true);
    } catch (DatabaseException e) {
      throw e.hasCode(SqlError.INVALID_JSON) ? createDepthError() : e;
    }
  }

  private static DatabaseException createDepthError() {
    return SqlError.JSON_TOO_DEEP.toException("The JSON document exceeds the maximum depth.");
  }

  private static String formatDocument(JsonNode document) {
    requireDepth(document, 1);
    return JsonText.format(document);
  }

  private static void requireDepth(JsonNode node, int depth) {
    if (node.isContainerNode()) {
      checkDepth(depth);
      node.forEach(child -> requireDepth(child, depth + 1));
    }
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw createDepthError();
    }
  }
}
