package io.cellgate.sql.expression;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How GROUP_CONCAT and the JSON aggregates join their values.
 *
 * @param orderKey bytes whose order is that of the values
 * @param distinctKey bytes that are equal for duplicates, or NULL without DISTINCT
 * @param maxLength the most bytes of the result
 */
public record Concatenation(
    BoundExpression orderKey,
    BoundExpression distinctKey,
    String separator,
    BoundExpression maxLength) {
  /** Returns an expression for bytes that sort as {@code values} do; NULL sorts first. */
  public static BoundExpression createSortKey(
      List<BoundExpression> values, List<Boolean> descending) {
    List<BoundExpression> operands = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index).type().kind() == TypeKind.JSON) {
        throw SqlError.unsupported("ORDER BY and DISTINCT on JSON values in an aggregate");
      }
      operands.add(values.get(index));
      operands.add(Constant.of(Values.fromBoolean(descending.get(index))));
    }
    return new Call(Operator.SORT_KEY, SqlType.BYTES, operands);
  }

  /** Returns an expression for bytes that are equal if {@code values} are; NULL if one is NULL. */
  static BoundExpression createDistinctKey(List<BoundExpression> values) {
    List<BoundExpression> nullTests =
        values.stream()
            .<BoundExpression>map(value -> Call.of(Operator.IS_NULL, SqlType.TRUTH_VALUE, value))
            .toList();
    return Call.of(
        Operator.CASE,
        SqlType.BYTES,
        new Call(Operator.OR, SqlType.TRUTH_VALUE, nullTests),
        new Constant(null, SqlType.BYTES),
        createSortKey(values, Collections.nCopies(values.size(), false)));
  }

  static Object evaluateSortKey(Call call, Row row, @Nullable Object[] parameters) {
    ByteWriter key = new ByteWriter();
    for (int index = 0; index < call.operands().size(); index += 2) {
      Keys.appendSortValue(
          key,
          call.getOperandType(index),
          call.evaluateOperand(index, row, parameters),
          Values.isTrue(call.evaluateOperand(index + 1, row, parameters)));
    }
    return key.toByteArray();
  }

  Concatenation mapExpressions(UnaryOperator<BoundExpression> mapping) {
    return new Concatenation(
        mapping.apply(orderKey), mapping.apply(distinctKey), separator, maxLength);
  }

  void writeTo(ByteWriter writer) {
    orderKey.writeTo(writer);
    distinctKey.writeTo(writer);
    maxLength.writeTo(writer.writeString(separator));
  }

  static Concatenation readFrom(ByteReader reader) {
    return new Concatenation(
        BoundExpression.readFrom(reader),
        BoundExpression.readFrom(reader),
        reader.readString(),
        BoundExpression.readFrom(reader));
  }
}
