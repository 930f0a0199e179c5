package io.cellgate.sql.program;

import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.RowCopy;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;

/** Applies a statement's writes to the {@link RowCopy}s of a table that a schema job is copying. */
record CopyWriter(TableDefinition table, ShardSet shards) {
  /** A duplicate in the copy fails the job, and not the write. */
  void insertCopy(Row row) {
    RowCopy copy = RowCopy.create(table, row);
    EntryStore store = shards.getRowStore(table, row);
    for (RowCopy.Entry entry : copy.entries()) {
      if (entry.duplicateError() != null
          && shards.getStore(entry.shardHash()).lockKey(entry.key(), true) != null) {
        TableWriter.failPendingJob(table, store, entry.duplicateError().get());
        return;
      }
    }
    store.put(copy.markerKey(), copy.sourceKey());
    copy.entries()
        .forEach(entry -> shards.getStore(entry.shardHash()).put(entry.key(), entry.value()));
  }

  void deleteCopy(Row row) {
    EntryStore store = shards.getRowStore(table, row);
    byte[] markerKey =
        RowCopy.getMarkerKey(table, Keys.encodeKey(table, table.getPrimaryKey(), row));
    if (store.lockKey(markerKey, true) != null) {
      store.delete(markerKey);
      RowCopy.create(table, row)
          .entries()
          .forEach(entry -> shards.getStore(entry.shardHash()).delete(entry.key()));
    }
  }
}
