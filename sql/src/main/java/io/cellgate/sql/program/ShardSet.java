package io.cellgate.sql.program;

import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.List;

/** The shards that a {@link TableWriter} can reach: one on a node, and all in a router. */
public interface ShardSet {
  boolean hasAllShards();

  RemoteStore getStore(long shardHash);

  List<RemoteStore> getAllStores();

  /** Returns the foreign keys to enforce. A write that needs any is planned for the router. */
  ForeignKeyGraph getForeignKeys();

  /** Returns whether the write has read so much that it must leave later rows to its next page. */
  default boolean isPageFull() {
    return false;
  }

  /** Throws if the referential actions of the write reach too many rows. */
  default void countCascadedRow() {}

  /** Makes each shard of the write apply {@link IdCounter#requireCheckedRange}. */
  void requireCheckedRange(long idCheckPosition);

  default EntryStore getRowStore(TableDefinition table, Row row) {
    return getStore(ShardHash.computeHash(table, row));
  }
}
