package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The indexes that one statement added to a table, and that it must backfill. */
record IndexBuild(long tableId, List<IndexDefinition> indexes) {
  boolean isResumable() {
    return indexes.getFirst().resumable();
  }

  /** {@code table} came from {@link #requireIndexes}. */
  boolean isComplete(CatalogTable table) {
    return indexes.stream()
        .allMatch(index -> requireNonNull(table.findIndex(index.id())).readable());
  }

  List<byte[]> getCheckpointKeys() {
    return indexes.stream()
        .map(index -> CatalogKeys.getCheckpointKey(tableId, index.id()))
        .toList();
  }

  boolean includes(IndexDefinition index) {
    return indexes.stream().anyMatch(added -> added.id() == index.id());
  }

  /** Returns {@code table}, a later version of the table, or throws if an index is gone. */
  CatalogTable requireIndexes(@Nullable CatalogTable table) {
    if (table == null || indexes.stream().anyMatch(index -> table.findIndex(index.id()) == null)) {
      throw ClusterError.INTERRUPTED.toException(
          "Another statement dropped or replaced index '%s', or its table, while it was being built"
              .formatted(indexes.getFirst().name()));
    }
    return table;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeList(indexes, IndexDefinition::writeTo);
  }

  static IndexBuild readFrom(ByteReader reader) {
    return new IndexBuild(reader.readVarLong(), reader.readList(IndexDefinition::readFrom));
  }
}
