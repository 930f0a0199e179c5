package io.cellgate.cli.verify;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.export.CsvExports;
import io.cellgate.export.ExportDefinition;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.IsolationLevel;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Exports the lists again and again, and records each export as one read of all of them. */
public record RepeatedExports(ClusterConfig config) implements Recording.Activity {
  /** The rate makes an export last about this long, so that faults occur in the middle of it. */
  private static final int EXPORT_SECONDS = 10;

  /** The mean, including the few large rows. */
  private static final int STORED_BYTES_PER_LIST = 8000;

  /** One large row takes at most 9 s at this rate. */
  private static final long MIN_BYTES_PER_SECOND = 150_000;

  private static final Duration PAUSE = Duration.ofSeconds(2);
  static final ExportDefinition.Table TABLE =
      new ExportDefinition.Table("lists", List.of("slot", "id", "elements"), null);

  @Override
  public void run(Recording recording) throws IOException, InterruptedException {
    long listCount = 0;
    while (recording.getRemainingNanos() > PAUSE.toNanos()) {
      Thread.sleep(PAUSE);
      try {
        listCount = recordExport(recording, getBytesPerSecond(listCount));
      } catch (CommandException e) {
        recordFailure(recording, "an export failed: " + e.getMessage());
      }
    }
  }

  long getBytesPerSecond(long listCount) {
    long shardBytes = listCount * STORED_BYTES_PER_LIST / config.getTopology().getShardCount();
    return Math.max(MIN_BYTES_PER_SECOND, shardBytes / EXPORT_SECONDS);
  }

  static void recordFailure(Recording recording, String description) {
    recording
        .historyFile()
        .appendClusterFailure(new Event.ClusterFailure(description, recording.getElapsedNanos()));
  }

  /** Returns the number of lists that were exported. */
  private int recordExport(Recording recording, long bytesPerSecond) throws IOException {
    long startNanos = recording.getElapsedNanos();
    List<String> lines =
        requireNonNull(
            CsvExports.exportLines(
                    config, recording.table().database(), List.of(TABLE), bytesPerSecond)
                .get(TABLE.name()));
    recordRead(recording, lines, startNanos, recording.getElapsedNanos());
    return lines.size();
  }

  /** Records the CSV {@code lines} of a cut that was chosen between the two times. */
  void recordRead(Recording recording, List<String> lines, long startNanos, long endNanos) {
    List<Step.Row> rows = new ArrayList<>(lines.stream().map(RepeatedExports::parseRow).toList());
    Set<Long> keys = rows.stream().map(Step.Row::key).collect(Collectors.toSet());
    LongStream.range(0, keys.stream().max(Long::compare).orElse(0L))
        .filter(key -> !keys.contains(key))
        .forEach(key -> rows.add(new Step.Row(key, "")));
    recording
        .historyFile()
        .appendOperation(
            new Operation(
                Operation.Kind.EXPORT,
                IsolationLevel.REPEATABLE_READ,
                config.getRouters().getFirst().site(),
                "",
                startNanos,
                endNanos,
                0,
                List.of(),
                List.of(new Step(Step.Type.READ, startNanos, rows)),
                Operation.Outcome.SUCCEEDED,
                List.of()));
  }

  /** Parses {@code slot,id,"elements"}. */
  private static Step.Row parseRow(String line) {
    int idStart = line.indexOf(',') + 1;
    int separator = line.indexOf(',', idStart);
    return new Step.Row(
        Long.parseLong(line.substring(idStart, separator)),
        line.substring(separator + 2, line.length() - 1));
  }
}
