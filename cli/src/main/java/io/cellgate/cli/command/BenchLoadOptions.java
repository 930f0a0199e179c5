package io.cellgate.cli.command;

import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.cli.bench.DatasetIngestion;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.LoadedTable;
import io.cellgate.workload.marketplace.Loader;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of {@code bench} that say how its dataset is loaded. */
final class BenchLoadOptions {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--messages",
      paramLabel = "N",
      defaultValue = "0",
      description = "Also load N rows of about 1 KB, which no request uses, into table messages_N.")
  private long messageCount;

  @Option(
      names = "--worker",
      paramLabel = "I/N",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "With --load-only, load one of N shares, with I from 1 to N. The last to end makes the rows visible.")
  private Worker worker = Worker.ONLY;

  @Option(
      names = "--load-with-insert",
      description = "Load with INSERT statements, even if the cluster can ingest table files.")
  private boolean usesInsert;

  void checkOptions(boolean loadOnly) {
    if (messageCount < 0) {
      throw new CommandException("--messages is " + messageCount + ", expected at least 0");
    }
    if (worker.count() > 1 && (!loadOnly || usesInsert)) {
      throw new CommandException("--worker needs --load-only, and excludes --load-with-insert");
    }
  }

  /**
   * Ingests the empty tables if the cluster can, and {@code noAdmin} is false. Inserts the rest.
   */
  void loadDataset(
      ClusterConfig config, Target target, Dataset dataset, boolean noAdmin, PrintWriter output)
      throws SQLException, InterruptedException {
    Loader loader = new Loader(target, dataset, messageCount);
    String schemaToken = loader.createSchema();
    List<LoadedTable> tables = new ArrayList<>(loader.listTables());
    // Each of several client machines inserts its own rows, and waits for no other.
    if (worker.count() > 1 || !(usesInsert || noAdmin || dataset.getClientCount() > 1)) {
      ArchiveInput.reportFailures(
          () -> tables.removeAll(ingestTables(config, dataset, tables, output)));
    }
    if (worker.count() == 1) {
      if (tables.stream().anyMatch(table -> table.keyCount() > Integer.MAX_VALUE)) {
        throw new CommandException(
            "the table of --messages is loaded already, or too large for INSERT; use --skip-load or omit --messages");
      }
      loader.insertRows(schemaToken, tables);
    }
  }

  /** Returns the tables that were ingested. */
  private List<LoadedTable> ingestTables(
      ClusterConfig config, Dataset dataset, List<LoadedTable> tables, PrintWriter output)
      throws InterruptedException {
    try (TargetCluster cluster = new TargetCluster(config, TIMEOUT)) {
      if (!cluster.hasIngestion()) {
        if (worker.count() > 1) {
          throw TargetCluster.createUnfinalizedError();
        }
        return List.of();
      }
      if (worker.count() == 1 && cluster.readCatalog().findBinlog() != null) {
        // Ingested rows have no events, and would end the binlog for its consumers.
        return List.of();
      }
      DatasetIngestion ingestion = new DatasetIngestion(cluster, dataset.getDatabase());
      List<LoadedTable> unloaded = ingestion.listUnloadedTables(tables);
      if (!unloaded.isEmpty() && !ingestion.loadTables(unloaded, worker, output)) {
        output.println("The rows become visible when the other workers have loaded their shares.");
      }
      return unloaded;
    }
  }
}
