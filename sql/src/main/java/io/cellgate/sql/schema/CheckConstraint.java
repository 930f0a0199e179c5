package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;

/** A CHECK constraint. A row violates it if {@code condition} is false, and not if it is NULL. */
public record CheckConstraint(String name, RowExpression condition, boolean enforced) {
  boolean isViolatedBy(TableDefinition table, Row row) {
    Object result = enforced ? condition.evaluate(table.columns(), null, row) : null;
    return result != null && Numbers.toDouble(result) == 0;
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(name).writeString(condition.getText()).writeBoolean(enforced);
  }

  static CheckConstraint readFrom(ByteReader reader) {
    return new CheckConstraint(
        reader.readString(), new RowExpression(reader.readString()), reader.readBoolean());
  }
}
