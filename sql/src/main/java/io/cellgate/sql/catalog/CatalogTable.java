package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition and the state that only DDL needs.
 *
 * @param version the generation of the catalog in which the table last changed
 * @param nextIndexId above the id of every index that the table ever had
 * @param autoIncrementStart the lowest value that AUTO_INCREMENT may generate
 */
record CatalogTable(
    TableDefinition definition, long version, int nextIndexId, long autoIncrementStart) {
  TableGuard getGuard() {
    return new TableGuard(definition.id(), version);
  }

  CatalogTable withVersion(long newVersion) {
    return new CatalogTable(definition, newVersion, nextIndexId, autoIncrementStart);
  }

  @Nullable IndexDefinition findIndex(int indexId) {
    return definition.indexes().stream()
        .filter(index -> index.id() == indexId)
        .findFirst()
        .orElse(null);
  }

  /** Returns the indexes that this table has gained since it was {@code previous}. */
  List<IndexDefinition> findIndexesAddedTo(CatalogTable previous) {
    return definition.indexes().stream()
        .filter(index -> index.id() >= previous.nextIndexId())
        .toList();
  }

  void writeTo(ByteWriter writer) {
    definition.writeTo(writer);
    writer.writeVarLong(version).writeVarInt(nextIndexId).writeVarLong(autoIncrementStart);
  }

  static CatalogTable readFrom(ByteReader reader) {
    return new CatalogTable(
        TableDefinition.readFrom(reader),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong());
  }
}
