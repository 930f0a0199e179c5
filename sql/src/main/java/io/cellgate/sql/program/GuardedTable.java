package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.schema.TableDefinition;

/** A table and the version of it that a program was planned for. */
public record GuardedTable(TableDefinition definition, TableGuard guard) {
  void writeTo(ByteWriter writer) {
    definition.writeTo(writer);
    guard.writeTo(writer);
  }

  static GuardedTable readFrom(ByteReader reader) {
    return new GuardedTable(TableDefinition.readFrom(reader), TableGuard.readFrom(reader));
  }
}
