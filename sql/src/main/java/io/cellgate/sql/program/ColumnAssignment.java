package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;

/** Sets a column to {@code value}. */
public record ColumnAssignment(int column, BoundExpression value) {
  void writeTo(ByteWriter writer) {
    value.writeTo(writer.writeVarInt(column));
  }

  static ColumnAssignment readFrom(ByteReader reader) {
    return new ColumnAssignment(reader.readVarInt(), BoundExpression.readFrom(reader));
  }
}
