package io.cellgate.cli.verify;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.export.ClusterExports;
import io.cellgate.cli.export.CsvExports;
import io.cellgate.core.error.ClusterError;
import io.cellgate.export.ExportDefinition;
import io.cellgate.export.ExportOptions;
import io.cellgate.export.format.FileFormat;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.verify.Recording;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates one named cut after another. Each is exported, and recorded as a read of all lists at its
 * creation. SQL must then read the same rows, at this cut and at the previous one, and the changes
 * between the two must turn the earlier export into the later one.
 */
public record RepeatedNamedCuts(ClusterConfig config, Target target) implements Recording.Activity {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepeatedNamedCuts.class);
  private static final Duration PAUSE = Duration.ofSeconds(2);
  private static final Duration LEASE = Duration.ofMinutes(15);
  private static final Duration TIMEOUT = ExportOptions.DEFAULT.timeout();

  /** {@code lines} are those of its export, in any order. */
  private record Cut(String name, List<String> lines) {}

  @Override
  public void run(Recording recording) throws IOException, InterruptedException {
    Deque<String> heldNames = new ArrayDeque<>();
    try {
      Cut previous = null;
      for (int number = 0; recording.getRemainingNanos() > PAUSE.toNanos(); number++) {
        Thread.sleep(PAUSE);
        String name = recording.table().database() + "-" + number;
        long startNanos = recording.getElapsedNanos();
        var _ =
            ClusterExports.createNamedCut(
                config, name, null, LEASE, ExportOptions.DEFAULT.diskBudgetBytes(), TIMEOUT);
        long endNanos = recording.getElapsedNanos();
        heldNames.addLast(name);
        RepeatedExports exports = new RepeatedExports(config);
        long bytesPerSecond =
            exports.getBytesPerSecond(previous == null ? 0 : previous.lines().size());
        Cut cut = new Cut(name, exportLines(recording, name, null, bytesPerSecond));
        exports.recordRead(recording, cut.lines(), startNanos, endNanos);
        checkLines(recording, cut, "SQL", queryLines(recording, name, number));
        if (previous != null) {
          checkLines(recording, previous, "SQL", queryLines(recording, previous.name(), number));
          List<String> changes = exportLines(recording, name, previous.name(), bytesPerSecond);
          checkLines(
              recording,
              cut,
              "--since " + previous.name(),
              applyChanges(previous.lines(), changes));
          releaseCuts(heldNames, 1);
        }
        previous = cut;
      }
      releaseCuts(heldNames, 0);
    } catch (CommandException | SQLException e) {
      RepeatedExports.recordFailure(
          recording, "a named cut failed, and " + heldNames + " stay retained: " + e.getMessage());
    }
  }

  /**
   * Returns {@code lines} after {@code changes}, with a line of its own for each impossible change.
   */
  static List<String> applyChanges(List<String> lines, List<String> changes) {
    Map<String, String> linesByKey = new HashMap<>();
    lines.forEach(line -> linesByKey.put(getKey(line), line));
    List<String> result = new ArrayList<>();
    for (String change : changes) {
      String line = change.substring(0, change.lastIndexOf(','));
      boolean isPossible =
          switch (change.substring(line.length() + 1)) {
            case "\"insert\"" -> linesByKey.put(getKey(line), line) == null;
            case "\"update\"" ->
                !line.equals(Objects.requireNonNullElse(linesByKey.put(getKey(line), line), line));
            case "\"delete\"" -> linesByKey.remove(getKey(line), line);
            default -> false;
          };
      if (!isPossible) {
        result.add("impossible change " + change);
      }
    }
    result.addAll(linesByKey.values());
    return result;
  }

  /** A release fails while all nodes are down. The next call repeats it, or the lease expires. */
  private void releaseCuts(Deque<String> heldNames, int keptCount) {
    for (String name : List.copyOf(heldNames).subList(0, heldNames.size() - keptCount)) {
      try {
        var _ = ClusterExports.releaseCut(config, name);
        heldNames.remove(name);
      } catch (CommandException e) {
        LOGGER.warn("Cannot release cut {}: {}", name, e.getMessage());
      }
    }
  }

  private static String getKey(String line) {
    return line.substring(0, line.indexOf('"'));
  }

  private static void checkLines(Recording recording, Cut cut, String source, List<String> lines) {
    if (!lines.stream().sorted().toList().equals(cut.lines().stream().sorted().toList())) {
      Set<String> expected = new HashSet<>(cut.lines());
      RepeatedExports.recordFailure(
          recording,
          "%s gives %d rows of cut %s, and its export %d. Unexpected rows: %s"
              .formatted(
                  source,
                  lines.size(),
                  cut.name(),
                  cut.lines().size(),
                  lines.stream().filter(line -> !expected.contains(line)).limit(3).toList()));
    }
  }

  private List<String> exportLines(
      Recording recording, String name, @Nullable String sinceName, long bytesPerSecond)
      throws IOException {
    ExportDefinition definition =
        new ExportDefinition(
            recording.table().database(),
            List.of(RepeatedExports.TABLE),
            FileFormat.RAW_CSV,
            null,
            name,
            sinceName);
    return requireNonNull(
        CsvExports.exportLines(config, definition, bytesPerSecond)
            .get(RepeatedExports.TABLE.name()));
  }

  /** Like an export, it waits for up to {@link #TIMEOUT} while a shard has no reachable holder. */
  private List<String> queryLines(Recording recording, String name, int firstRouterIndex)
      throws SQLException, InterruptedException {
    long startNanos = recording.getElapsedNanos();
    try (RetryingConnection retrying =
        new RetryingConnection(target.connectionFactory(), target.routers(), firstRouterIndex)) {
      while (true) {
        try {
          return retrying.run(connection -> {
            Statements.execute(connection, "SET read_cut = " + Statements.quoteString(name));
            return Statements.queryRows(
                connection,
                "SELECT slot, id, elements FROM " + recording.table().getName(),
                row ->
                    "%s,%s,\"%s\"".formatted(row.getString(1), row.getString(2), row.getString(3)));
          });
        } catch (SQLException e) {
          if (e.getErrorCode() != ClusterError.SNAPSHOT_UNAVAILABLE.getCode()
              || recording.getElapsedNanos() - startNanos > TIMEOUT.toNanos()) {
            throw e;
          }
          Thread.sleep(PAUSE);
        }
      }
    }
  }
}
