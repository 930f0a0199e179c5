package io.cellgate.cli.command;

import io.cellgate.backup.ContinuousBackup;
import io.cellgate.backup.FullBackup;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.ArchiveContents;
import io.cellgate.backup.archive.ArchiveMaintenance;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.cli.ClusterLocator;
import io.cellgate.cli.export.ClusterExports;
import io.cellgate.core.position.PositionToken;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = "Backs up the cluster at one cut, from replicas, to a directory or S3.")
final class BackupCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ClusterLocator locator;

  @Option(
      names = "--output",
      paramLabel = "DIR|s3://BUCKET/PREFIX",
      description = "The archive, which can hold many backups of one cluster.")
  private @Nullable String location;

  @Option(
      names = "--follow",
      description = "Archive every change until SIGTERM. Resumes when it is run again.")
  private boolean follow;

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "Copy the cut from this site's replicas while they can serve.")
  private @Nullable String site;

  @Mixin private RetentionLimits limits;

  @Override
  public void run() {
    if (location == null) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--output'");
    }
    ClusterConfig config = locator.loadConfig();
    if (site != null) {
      var _ = config.getProcessIds(site);
    }
    FullBackup.Options options =
        new FullBackup.Options(site, limits.diskBudgetBytes, limits.timeout);
    PrintWriter output = getOutput();
    ArchiveInput.useArchive(
        location,
        archive -> {
          try (NodeClient client = ClusterExports.connectToNodes(config)) {
            if (follow) {
              StopSignal.runUntilSignal(
                  output,
                  stopRequest ->
                      new ContinuousBackup(client, archive, options, output, stopRequest)
                          .archiveUntilStopped());
            } else {
              new FullBackup(client, archive, options, output).createBackup();
            }
          }
        });
  }

  @Command(name = "list", description = "Lists the backups, and the points that each can restore.")
  void listBackups(@Mixin ArchiveInput input) {
    input.useArchive(this::printBackups);
  }

  @Command(name = "verify", description = "Checks every file that a restore can need.")
  void verifyBackups(@Mixin ArchiveInput input) {
    input.useArchive(archive -> {
      List<String> problems = ArchiveMaintenance.findProblems(archive);
      if (!problems.isEmpty()) {
        throw new CommandException(String.join("\n", problems));
      }
      printBackups(archive);
      getOutput().println("All files are present, and their checksums match.");
    });
  }

  @Command(
      name = "prune",
      description = "Deletes old backups, and the changes that only they need.")
  void pruneBackups(
      @Mixin ArchiveInput input,
      @Option(names = "--keep", paramLabel = "N", description = "Keep the newest N backups.")
          @Nullable Integer keptCount,
      @Option(
              names = "--keep-within",
              paramLabel = "DURATION",
              description = "Keep what a restore to any time this recent needs.")
          @Nullable Duration keptAge) {
    if (keptCount == null && keptAge == null) {
      throw new CommandException("give --keep N, --keep-within DURATION or both");
    }
    if (keptCount != null && keptCount < 1) {
      throw new CommandException("--keep is " + keptCount + ", expected at least 1");
    }
    input.useArchive(archive -> {
      ArchiveMaintenance.pruneBackups(
              archive,
              keptCount == null ? 1 : keptCount,
              keptAge == null ? Instant.MAX : Instant.now().minus(keptAge))
          .forEach(id -> getOutput().println("Deleted backup " + id + "."));
      printBackups(archive);
    });
  }

  private void printBackups(Archive archive) {
    ArchiveContents contents = archive.readContents();
    if (contents.getBackupIds().isEmpty()) {
      throw archive.createEmptyError();
    }
    TextTable table = new TextTable("BACKUP", "SHARDS", "BYTES", "FROM", "THROUGH", "LAST TOKEN");
    for (String id : contents.getBackupIds()) {
      addBackupRow(table, contents, id);
    }
    table.print(getOutput());
    getOutput().flush();
  }

  /** A damaged manifest or head hides no other backup. {@code verify} names the file. */
  private static void addBackupRow(TextTable table, ArchiveContents contents, String id) {
    RestorableRange range = contents.findRange(id);
    if (range == null) {
      table.addRow(
          id, "-", "-", contents.hasDamagedManifest(id) ? "damaged" : "incomplete", "-", "-");
      return;
    }
    BackupManifest backup = range.backup();
    table.addRow(
        id,
        backup.fileCounts().size(),
        backup.fileBytes(),
        backup.time(),
        range.getEndTime(),
        PositionToken.encode(backup.clusterId(), range.getEndPosition()));
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
