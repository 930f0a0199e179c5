package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One expression of ORDER BY or GROUP BY. */
public record SortKey(BoundExpression expression, boolean descending) {
  /** Returns bytes whose unsigned order is the order of {@code keys}. */
  static byte[] encodeValues(
      List<SortKey> keys, Row row, @Nullable Object[] parameters, ByteWriter scratch) {
    if (keys.isEmpty()) {
      return EncodedRow.NO_KEY;
    }
    scratch.truncate(0);
    for (SortKey key : keys) {
      int start = scratch.getSize();
      Keys.appendValue(scratch, key.expression.type(), key.expression.evaluate(row, parameters));
      // No encoded value is a prefix of another, so inverting its bytes reverses the order.
      for (int index = start; key.descending && index < scratch.getSize(); index++) {
        scratch.getBuffer()[index] ^= (byte) 0xFF;
      }
    }
    return scratch.toByteArray();
  }

  void writeTo(ByteWriter writer) {
    expression.writeTo(writer);
    writer.writeBoolean(descending);
  }

  static SortKey readFrom(ByteReader reader) {
    return new SortKey(BoundExpression.readFrom(reader), reader.readBoolean());
  }
}
