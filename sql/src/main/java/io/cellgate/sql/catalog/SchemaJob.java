package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a schema change that reads every row: it backfills indexes, checks the rows against
 * the table's {@link io.cellgate.sql.schema.PendingDefinition} if that has the job's id, or
 * rewrites them. All its steps are idempotent, so several routers can run one job.
 *
 * @param id that of its pending definition, or else of its first index
 * @param checksParents whether it validates new foreign keys
 * @param copiesRows whether it makes a {@link io.cellgate.sql.schema.RowCopy} of each row
 */
record SchemaJob(
    long tableId,
    int id,
    List<Integer> indexIds,
    boolean rewritesRows,
    boolean checksParents,
    boolean copiesRows) {
  static SchemaJob ofIndexes(long tableId, List<IndexDefinition> indexes) {
    return new SchemaJob(
        tableId,
        indexes.getFirst().id(),
        indexes.stream().map(IndexDefinition::id).toList(),
        false,
        false,
        false);
  }

  boolean includes(IndexDefinition index) {
    return indexIds.contains(index.id());
  }

  /** Returns false for a job that only checks rows. */
  boolean locksRows() {
    return rewritesRows || copiesRows || checksParents || !indexIds.isEmpty();
  }

  @Nullable PendingDefinition findPendingDefinition(TableDefinition table) {
    PendingDefinition pending = table.pending();
    return pending != null && pending.jobId() == id ? pending : null;
  }

  boolean isComplete(CatalogTable table) {
    StatementJob recorded = table.findJob(id);
    return recorded != null
        ? recorded.state() == StatementJob.State.COMPLETED
        : !indexIds.isEmpty()
            && indexIds.stream()
                .map(table::findIndex)
                .allMatch(index -> index != null && index.readable());
  }

  /** Returns {@code table}, a later version of the table, or throws if the job has failed in it. */
  CatalogTable requireUnfailed(@Nullable CatalogTable table) {
    if (table == null) {
      throw ClusterError.INTERRUPTED.toException(
          "Another statement dropped or truncated the table during its schema job");
    }
    StatementJob recorded = table.findJob(id);
    if (recorded != null && recorded.error() != null) {
      throw recorded.error();
    }
    if (recorded == null
        && (indexIds.isEmpty()
            || indexIds.stream().anyMatch(indexId -> table.findIndex(indexId) == null))) {
      throw ClusterError.OUTCOME_UNKNOWN.toException(
          "Schema job %d of table '%s' has ended, and its outcome is not stored; see SHOW CREATE TABLE"
              .formatted(id, table.definition().name()));
    }
    return table;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeVarInt(id);
    writer
        .writeList(indexIds, (indexId, output) -> output.writeVarInt(indexId))
        .writeBoolean(rewritesRows)
        .writeBoolean(checksParents)
        .writeBoolean(copiesRows);
  }

  static SchemaJob readFrom(ByteReader reader) {
    return new SchemaJob(
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readList(ByteReader::readVarInt),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
