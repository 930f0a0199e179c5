package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;

/** The indexes that one statement added to {@code table}, and that it must backfill. */
record IndexBuild(TableDefinition table, List<IndexDefinition> indexes) {
  boolean includes(IndexDefinition index) {
    return indexes.stream().anyMatch(added -> added.id() == index.id());
  }

  void writeTo(ByteWriter writer) {
    table.writeTo(writer);
    writer.writeList(indexes, IndexDefinition::writeTo);
  }

  static IndexBuild readFrom(ByteReader reader) {
    return new IndexBuild(
        TableDefinition.readFrom(reader), reader.readList(IndexDefinition::readFrom));
  }
}
