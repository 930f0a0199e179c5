package io.cellgate.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.JsonOrder;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Compares JSON values with each other, and with strings and numbers as JSON scalars. */
final class JsonComparison {
  private JsonComparison() {}

  static boolean isJson(BoundExpression operand) {
    return operand.type().kind() == TypeKind.JSON;
  }

  static Call bindComparison(Operator operator, BoundExpression left, BoundExpression right) {
    // MySQL does not use the collation, but fails if there is none.
    CollationResolution.resolve(List.of(left, right));
    Call order = Call.of(Operator.JSON_COMPARE, SqlType.BIGINT, toOperand(left), toOperand(right));
    if (operator != Operator.NULL_SAFE_EQUAL) {
      return Call.of(operator, SqlType.TRUTH_VALUE, order, Constant.of(0L));
    }
    return Call.of(
        Operator.COALESCE,
        SqlType.TRUTH_VALUE,
        Call.of(Operator.EQUAL, SqlType.TRUTH_VALUE, order, Constant.of(0L)),
        Call.of(
            Operator.AND,
            SqlType.TRUTH_VALUE,
            Call.of(Operator.IS_NULL, SqlType.TRUTH_VALUE, left),
            Call.of(Operator.IS_NULL, SqlType.TRUTH_VALUE, right)));
  }

  static Object compare(Call call, Object[] values) {
    return (long)
        compareNodes(
            toNode(call.getOperandType(0), values[0]), toNode(call.getOperandType(1), values[1]));
  }

  /** A parameter is a scalar, not a document. */
  private static BoundExpression toOperand(BoundExpression operand) {
    boolean isScalar =
        switch (operand.type().getFamily()) {
          case NULL, STRING, FLOATING_POINT -> true;
          case INTEGER -> !mayBeBoolean(operand);
          // A quotient has more digits than its type.
          case DECIMAL -> !(operand instanceof Call call) || call.operator() == Operator.NEGATE;
          case BYTES, DATETIME, TIME -> false;
        };
    if (!isScalar) {
      throw SqlError.unsupported(
          "comparing JSON with this "
              + operand.type().kind()
              + "; compare the text from ->>, or with a value such as CAST('true' AS JSON)");
    }
    return isJson(operand) && operand instanceof ParameterSlot parameter
        ? new ParameterSlot(parameter.slot(), SqlType.STRING)
        : operand;
  }

  /** MySQL makes a condition a JSON boolean. TRUE and FALSE are bound as the constants 1 and 0. */
  private static boolean mayBeBoolean(BoundExpression integer) {
    return integer.type().kind() == TypeKind.BIT
        || switch (integer) {
          case ColumnSlot _, ParameterSlot _ -> false;
          case Constant constant ->
              constant.value() instanceof Long value && (value == 0 || value == 1);
          case Call call -> call.operator() != Operator.NEGATE;
        };
  }

  private static JsonNode toNode(SqlType type, Object value) {
    if (value instanceof String text) {
      return type.kind() == TypeKind.JSON ? JsonText.parse(text) : TextNode.valueOf(text);
    }
    return DecimalNode.valueOf(Numbers.toDecimal(value));
  }

  static int compareNodes(JsonNode left, JsonNode right) {
    if (left.getNodeType() != right.getNodeType()) {
      return JsonOrder.TYPE_ORDER.indexOf(left.getNodeType())
          - JsonOrder.TYPE_ORDER.indexOf(right.getNodeType());
    }
    return switch (left.getNodeType()) {
      case NUMBER -> left.decimalValue().compareTo(right.decimalValue());
      case STRING ->
          Arrays.compareUnsigned(
              left.textValue().getBytes(UTF_8), right.textValue().getBytes(UTF_8));
      case BOOLEAN -> Boolean.compare(left.booleanValue(), right.booleanValue());
      case ARRAY ->
          Arrays.compare(
              left.valueStream().toArray(JsonNode[]::new),
              right.valueStream().toArray(JsonNode[]::new),
              JsonComparison::compareNodes);
      case OBJECT ->
          left.size() != right.size()
              ? left.size() - right.size()
              : Arrays.compare(
                  flattenMembers(left), flattenMembers(right), JsonComparison::compareNodes);
      default -> 0;
    };
  }

  /** Returns each key followed by its value. Documents are normalized, so keys are in order. */
  private static JsonNode[] flattenMembers(JsonNode object) {
    return object
        .propertyStream()
        .flatMap(member -> Stream.of(TextNode.valueOf(member.getKey()), member.getValue()))
        .toArray(JsonNode[]::new);
  }
}
