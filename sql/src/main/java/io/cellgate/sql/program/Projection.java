package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes result rows.
 *
 * @param sortKeys empty if rows need neither sorting nor an ordered merge
 * @param sorted whether the input already is in the order of {@code sortKeys}
 */
public record Projection(
    List<BoundExpression> outputs, List<SortKey> sortKeys, boolean sorted, boolean distinct)
    implements RowOutput {
  public byte[] encodeSortKey(Row row, @Nullable Object[] parameters, ByteWriter scratch) {
    return SortKey.encodeValues(sortKeys, row, parameters, scratch);
  }

  /** Returns a row whose payload is valid until the next use of {@code scratch}. */
  public EncodedRow encodeRow(
      byte[] sortKey, Row row, @Nullable Object[] parameters, ByteWriter scratch) {
    byte[] distinctKey = EncodedRow.NO_KEY;
    if (distinct) {
      scratch.truncate(0);
      for (BoundExpression output : outputs) {
        Keys.appendValue(scratch, output.type(), output.evaluate(row, parameters));
      }
      distinctKey = scratch.toByteArray();
    }
    scratch.truncate(0);
    for (BoundExpression output : outputs) {
      if (output instanceof ColumnSlot column && row instanceof JoinedRow joinedRow) {
        joinedRow.copyValue(column, scratch);
      } else {
        TextRows.writeValue(scratch, output.type(), output.evaluate(row, parameters));
      }
    }
    return new EncodedRow(sortKey, distinctKey, scratch.getBuffer(), 0, scratch.getSize());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(outputs, BoundExpression::writeTo).writeList(sortKeys, SortKey::writeTo);
    writer.writeBoolean(sorted).writeBoolean(distinct);
  }

  static Projection readFrom(ByteReader reader) {
    return new Projection(
        reader.readList(BoundExpression::readFrom),
        reader.readList(SortKey::readFrom),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
