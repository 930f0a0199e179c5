package io.cellgate.cli.command;

import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.backup.restore.Restore;
import io.cellgate.backup.restore.RestorePoint;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Restores a backup into a running, empty cluster with any shard count.")
final class RestoreCommand extends ClusterSubcommand {
  @Option(
      names = "--input",
      paramLabel = ArchiveInput.LABEL,
      description = ArchiveInput.DESCRIPTION)
  private @Nullable String location;

  @Option(
      names = "--to-token",
      paramLabel = "TOKEN",
      description = "Restore the cut of this token, instead of the latest state.")
  private @Nullable String token;

  @Option(
      names = "--to-time",
      paramLabel = "TIME",
      description =
          "Restore the state at this time, such as 2027-01-09T18:30:00Z. Without an offset it is UTC.")
  private @Nullable String time;

  @Option(
      names = "--backup",
      paramLabel = "ID",
      description =
          "Start from this backup of 'backup list', if a newer one is damaged or of another history.")
  private @Nullable String backupId;

  @Option(
      names = "--follow",
      description = "Keep applying the archive until SIGTERM. Resumes when it is run again.")
  private boolean follow;

  @Option(
      names = "--end",
      description =
          "End an interrupted restore without its archive, and allow writes. The cluster keeps the visible transactions.")
  private boolean end;

  @Option(
      names = "--worker",
      paramLabel = "I/N",
      description =
          "Load one of N shares of the backup. Run the same command N times, with I from 1 to N.")
  private Worker worker = Worker.ONLY;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail when a shard accepts no write for this long (default: 2m).")
  private Duration timeout = Duration.ofMinutes(2);

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    RestorePoint point = parsePoint();
    if (end == (location != null)) {
      throw new CommandException("give either --input ARCHIVE or --end");
    }
    if (end && (backupId != null || worker.count() > 1)) {
      throw new CommandException("--end reads no archive, so it takes no --backup or --worker");
    }
    if (location == null) {
      try (TargetCluster target = new TargetCluster(config, timeout)) {
        ArchiveInput.reportFailures(() -> Restore.endInterruptedRestore(target, output));
      }
      return;
    }
    ArchiveInput.useArchive(
        location,
        archive -> {
          try (TargetCluster target = new TargetCluster(config, timeout)) {
            String startId =
                follow && backupId == null && worker.isFirst()
                    ? Restore.findStandbyBackupId(archive, target)
                    : backupId;
            Restore restore = new Restore(archive, target, point, startId, worker, output);
            if (!worker.isFirst()) {
              restore.loadShare();
            } else if (follow) {
              StopSignal.runUntilSignal(output, restore::restoreUntilStopped);
            } else {
              restore.restoreOnce();
            }
          }
        });
  }

  private RestorePoint parsePoint() {
    if (Stream.of(token != null, time != null, follow, end).filter(isGiven -> isGiven).count()
        > 1) {
      throw new CommandException("give at most one of --to-token, --to-time, --follow and --end");
    }
    if (token != null) {
      return new RestorePoint.AtToken(token);
    }
    return time == null ? new RestorePoint.Latest() : new RestorePoint.AtTime(parseTime(time));
  }

  private static Instant parseTime(String text) {
    try {
      return DateTimeFormatter.ISO_DATE_TIME
          .withZone(ZoneOffset.UTC)
          .parse(text.strip().replace(' ', 'T'), Instant::from);
    } catch (DateTimeParseException e) {
      throw new CommandException(
          "--to-time is '" + text + "', expected a time such as 2027-01-09T18:30:00Z", e);
    }
  }
}
