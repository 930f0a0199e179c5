package io.cellgate.importer;

import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Numbers the partitions of the sorted entries. There is one on each shard for each imported table,
 * and for each other table that a foreign key of theirs refers to.
 */
final class Partitions {
  private final List<Long> tableIds;
  private final int importedCount;
  private final int shardCount;

  Partitions(Catalog catalog, List<TableDefinition> tables, int shardCount) {
    this.shardCount = shardCount;
    this.importedCount = tables.size();
    this.tableIds =
        Stream.concat(
                tables.stream(),
                tables.stream()
                    .flatMap(table -> catalog.getForeignKeys().getEdgesToParents(table).stream())
                    .flatMap(edge -> Stream.ofNullable(edge.parent()))
                    .map(GuardedTable::definition))
            .map(TableDefinition::id)
            .distinct()
            .toList();
  }

  /** Returns the partition of shard 0, which those of the other shards follow. */
  int getFirstPartition(TableDefinition table) {
    return tableIds.indexOf(table.id()) * shardCount;
  }

  int getShardCount() {
    return shardCount;
  }

  List<Integer> listImportedPartitions() {
    return IntStream.range(0, importedCount * shardCount).boxed().toList();
  }

  /** Returns the partitions that have only references to rows which the cluster has already. */
  List<Integer> listParentPartitions() {
    return IntStream.range(importedCount * shardCount, tableIds.size() * shardCount)
        .boxed()
        .toList();
  }

  /** Returns the ids of the tables, on which the numbers and the keys of references depend. */
  List<Long> getTableIds() {
    return tableIds;
  }
}
