package io.cellgate.sql.catalog;

import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Derives the primary index, which stores the rows, from the declared primary key and the shard
 * key. If the first lacks the second, a hidden primary index has both, and the declared key is a
 * global unique index like any other. See journal/shard-keys.md.
 */
final class RowKeys {
  private RowKeys() {}

  static boolean isReservedName(String indexName) {
    return indexName.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME)
        || indexName.equalsIgnoreCase(IndexDefinition.HIDDEN_PRIMARY_NAME);
  }

  /** Returns whether {@link #createIndexes} replaces {@code index}, whose id may have changed. */
  static boolean isRowKey(IndexDefinition index) {
    return isReservedName(index.name());
  }

  /** Returns the PRIMARY KEY among {@code indexes}, or else the key of the row id. */
  static IndexDefinition findDeclaredKey(List<IndexDefinition> indexes) {
    return indexes.stream()
        .filter(IndexDefinition::isDeclaredPrimary)
        .findFirst()
        .orElse(IndexDefinition.ofPrimaryKey(List.of(0)));
  }

  /**
   * Returns whether each row of {@code original} keeps its key and shard. {@code shardColumn} is
   * that of {@code altered}, or -1 for the default.
   */
  static boolean keepsRowKeys(TableDefinition original, TableDefinition altered, int shardColumn) {
    return listRowKeyIds(original).equals(listRowKeyIds(altered))
        && altered.shardKeyColumn()
            == (shardColumn < 0 ? altered.getPrimaryKey().columns().getFirst() : shardColumn);
  }

  private static List<Integer> listRowKeyIds(TableDefinition table) {
    return table.indexes().stream().filter(RowKeys::isRowKey).map(IndexDefinition::id).toList();
  }

  /**
   * Returns the indexes that implement the primary key {@code declared} of {@code table}, the
   * primary index first.
   */
  static List<IndexDefinition> createIndexes(
      TableDefinition table, IndexDefinition declared, IntSupplier allocateIndexId) {
    if (declared.columns().contains(table.shardKeyColumn())) {
      return List.of(declared.withState(IndexDefinition.PRIMARY_ID, true, false));
    }
    // With the shard key last, rows are still in the order of the declared key.
    IndexDefinition hidden =
        IndexDefinition.ofPrimaryKey(
                Stream.concat(declared.columns().stream(), Stream.of(table.shardKeyColumn()))
                    .toList())
            .withName(IndexDefinition.HIDDEN_PRIMARY_NAME);
    return RowIdColumn.getFirstVisibleColumn(table) > 0
        ? List.of(hidden)
        : List.of(hidden, declared.withState(allocateIndexId.getAsInt(), true, false));
  }
}
