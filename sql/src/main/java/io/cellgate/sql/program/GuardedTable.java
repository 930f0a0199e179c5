package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;

/** A table and the version of it that a program was planned for. */
public record GuardedTable(TableDefinition definition, TableGuard guard) {
  /** Returns the index of the AUTO_INCREMENT column, or -1. */
  public int findAutoIncrementColumn() {
    List<ColumnDefinition> columns = definition.columns();
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).autoIncrement()) {
        return column;
      }
    }
    return -1;
  }

  void writeTo(ByteWriter writer) {
    definition.writeTo(writer);
    guard.writeTo(writer);
  }

  static GuardedTable readFrom(ByteReader reader) {
    return new GuardedTable(TableDefinition.readFrom(reader), TableGuard.readFrom(reader));
  }
}
