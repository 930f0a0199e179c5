package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One expression of ORDER BY or GROUP BY. */
public record SortKey(BoundExpression expression, boolean descending) {
  /** Returns bytes whose unsigned order is the order of {@code keys}. */
  public static byte[] encodeValues(
      List<SortKey> keys, Row row, @Nullable Object[] parameters, ByteWriter scratch) {
    if (keys.isEmpty()) {
      return EncodedRow.NO_KEY;
    }
    scratch.truncate(0);
    for (SortKey key : keys) {
      Keys.appendSortValue(
          scratch, key.expression.type(), key.expression.evaluate(row, parameters), key.descending);
    }
    return scratch.toByteArray();
  }

  public SortKey mapExpression(UnaryOperator<BoundExpression> mapping) {
    return new SortKey(mapping.apply(expression), descending);
  }

  void writeTo(ByteWriter writer) {
    expression.writeTo(writer);
    writer.writeBoolean(descending);
  }

  static SortKey readFrom(ByteReader reader) {
    return new SortKey(BoundExpression.readFrom(reader), reader.readBoolean());
  }

  /** Returns the key for an item of ORDER BY. */
  public static SortKey ofOrderItem(BoundExpression value, boolean descending) {
    return new SortKey(
        value.type().kind() == TypeKind.JSON
            ? Call.of(Operator.JSON_SORT_KEY, SqlType.BYTES, value)
            : value,
        descending);
  }
}
