package io.cellgate.cli.command;

import io.cellgate.backup.store.ObjectStore;
import io.cellgate.cli.export.ClusterExports;
import io.cellgate.export.ExportOptions;
import io.cellgate.export.Manifest;
import io.cellgate.export.OutputStore;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Exports tables at one cut, from replicas, to Parquet or CSV files.")
final class ExportCommand extends ClusterSubcommand {

  private static final int MAX_WORKER_COUNT = 4096;

  @Mixin private ExportSelection selection;

  @Option(
      names = "--output",
      required = true,
      paramLabel = ArchiveInput.LABEL,
      description = "An empty or new directory, or an unused prefix of a bucket.")
  private String location;

  @Option(names = "--resume", description = "Continue the export in DIR, at its cut.")
  private boolean resume;

  @Option(
      names = "--rate",
      paramLabel = "SIZE",
      converter = ByteSizes.RateConverter.class,
      description = "Row data per second and shard, or 'unlimited' (default: 2MB).")
  private long bytesPerSecond = ExportOptions.DEFAULT.bytesPerSecond();

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "Read from this site's replicas while they can serve.")
  private @Nullable String site;

  @Option(
      names = "--worker-count",
      paramLabel = "N",
      description = "The number of processes that share the export and DIR (default: 1).")
  private int workerCount = 1;

  @Option(
      names = "--worker-index",
      paramLabel = "I",
      description = "This process's number, from 0. Worker 0 retains the cut.")
  private int workerIndex;

  @Option(
      names = "--file-size",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "Start a new file after reading this much row data (default: 256MB).")
  private long fileBytes = ExportOptions.DEFAULT.fileBytes();

  @Option(
      names = "--lease",
      paramLabel = "DURATION",
      description = "How long the cut outlives a stopped export (default: 1h).")
  private Duration lease = ExportOptions.DEFAULT.lease();

  @Mixin private RetentionLimits limits;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    ArchiveInput.reportFailures(() -> {
      try (OutputStore store = ObjectStore.openExportOutput(location, System.getenv())) {
        exportTables(config, store, output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private void exportTables(ClusterConfig config, OutputStore store, PrintWriter output) {
    Optional<Manifest> manifest =
        ClusterExports.runExport(
            config, store, selection.createDefinition(), createOptions(config), output);
    if (manifest.isEmpty()) {
      output.println("This process is done. The last worker to finish writes manifest.json.");
      return;
    }
    TextTable table = new TextTable("TABLE", "ROWS", "FILES", "BYTES");
    for (Manifest.Table exported : manifest.get().tables()) {
      table.addRow(
          exported.name(),
          exported.rowCount(),
          exported.files().size(),
          exported.files().stream().mapToLong(Manifest.DataFile::byteCount).sum());
    }
    table.print(output);
    output.println("The export is complete: " + store.getLocation(Manifest.FILE_NAME));
  }

  private ExportOptions createOptions(ClusterConfig config) {
    TopologyCommand.requireRange("--worker-count", workerCount, MAX_WORKER_COUNT);
    if (workerIndex < 0 || workerIndex >= workerCount) {
      throw new CommandException(
          "--worker-index is " + workerIndex + ", expected 0 to " + (workerCount - 1));
    }
    CutsCommand.checkLease(lease);
    if (site != null) {
      var _ = config.getProcessIds(site);
    }
    return new ExportOptions(
        resume,
        bytesPerSecond,
        site,
        workerIndex,
        workerCount,
        fileBytes,
        lease,
        limits.diskBudgetBytes,
        limits.timeout);
  }
}
