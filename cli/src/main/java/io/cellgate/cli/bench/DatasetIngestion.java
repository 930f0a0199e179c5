package io.cellgate.cli.bench;

import static java.util.Objects.requireNonNull;

import io.cellgate.backup.TransferProgress;
import io.cellgate.backup.load.TableFileSender;
import io.cellgate.backup.load.TableLoader;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.RowCopy;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.workload.marketplace.LoadedTable;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Loads the benchmark's empty tables as table files, with the mechanism of {@code import}. */
public final class DatasetIngestion {
  /** Every load of one of these tables has the same rows, since the names have the sizes. */
  private static final long OWNER_ID = 0;

  private final TargetCluster target;
  private final String database;

  public DatasetIngestion(TargetCluster target, String database) {
    this.target = target;
    this.database = database;
  }

  /** Returns those of {@code tables} that have no visible row. */
  public List<LoadedTable> listUnloadedTables(List<LoadedTable> tables)
      throws InterruptedException {
    List<LoadedTable> unloaded = new ArrayList<>();
    for (LoadedTable table : tables) {
      if (!TableLoader.hasVisibleRows(target, new TableName(database, table.name()))) {
        unloaded.add(table);
      }
    }
    return unloaded;
  }

  /** Loads the share of {@code worker}, and returns whether all rows are now visible. */
  public boolean loadTables(List<LoadedTable> tables, Worker worker, PrintWriter output)
      throws InterruptedException {
    Map<String, LoadedTable> tablesByName =
        tables.stream().collect(Collectors.toMap(LoadedTable::name, table -> table));
    TransferProgress progress = new TransferProgress(output, "Generated", 0);
    boolean isVisible =
        TableLoader.beginLoad(
                target,
                tables.stream().map(table -> new TableName(database, table.name())).toList(),
                OWNER_ID)
            .loadParts(
                worker,
                /* isServing= */ false,
                (table, shard, files) ->
                    writeRows(
                        requireNonNull(tablesByName.get(table.name())),
                        table,
                        shard,
                        files,
                        progress));
    progress.printProgress();
    return isVisible;
  }

  private void writeRows(
      LoadedTable rows,
      TableDefinition table,
      int shard,
      TableFileSender.Output files,
      TransferProgress progress)
      throws InterruptedException {
    int shardCount = target.getShardCount();
    TransferProgress.Counter counter = progress.createCounter();
    for (long key = 1; key <= rows.keyCount(); key++) {
      if (ShardHash.getShard(SqlType.BIGINT, key, shardCount) != shard) {
        continue;
      }
      for (Object[] values : rows.createRows().apply(key)) {
        // A secondary index would break the key order, which the table file refuses.
        for (RowCopy.Entry entry : RowCopy.listEntries(table, values)) {
          files.addEntry(entry.key(), entry.value());
          counter.addBytes(entry.key().length + entry.value().length);
        }
      }
    }
    counter.flushBytes();
  }
}
