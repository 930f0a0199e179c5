package io.cellgate.workload.verify.schema;

import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.SchemaRound.Observation;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes its own range of ids beside a round's DDL, and remembers what each row must hold. The
 * effect of each write is independent of the row's state, and no two rows get the same code.
 */
final class RowWriter {
  static final int IDS_PER_WRITER = 1_000_000;

  private static final int ROW_COUNT = 40;
  private static final int TENANT_COUNT = 8;
  private static final int UNKNOWN_TABLE = 1146;
  private static final Duration PAUSE = Duration.ofMillis(10);

  /** {@code row} is null after a DELETE. */
  private record Write(@Nullable String row, long startNanos, long endNanos) {}

  /** When a statement that removes all rows ran. */
  record Interval(long startNanos, long endNanos) {
    static final Interval NONE = new Interval(Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private final Recording recording;
  private final String table;
  private final int firstId;
  private final RandomGenerator random;
  private final Map<Integer, Write> lastWrites = new HashMap<>();

  /** Rows with a write of unknown outcome, which can still take effect at any time. */
  private final Set<Integer> uncertainIds = new HashSet<>();

  private int writeCount;

  RowWriter(Recording recording, String table, int firstId, RandomGenerator random) {
    this.recording = recording;
    this.table = table;
    this.firstId = firstId;
    this.random = random;
  }

  /** Runs one write and pauses. Returns false if {@code client} is no longer usable. */
  boolean writeRow(SchemaClient client, boolean mayLackTable)
      throws SQLException, InterruptedException {
    int id = firstId + random.nextInt(ROW_COUNT);
    String state = random.nextBoolean() ? "new" : "paid";
    int code = firstId + writeCount++;
    String values =
        "INTO %s (tenant, id, state, code) VALUES (%d, %d, '%s', %d)"
            .formatted(table, id % TENANT_COUNT, id, state, code);
    int variant = random.nextInt(4);
    String sql =
        switch (variant) {
          case 0 ->
              "DELETE FROM %s WHERE tenant = %d AND id = %d"
                  .formatted(table, id % TENANT_COUNT, id);
          case 1 -> "REPLACE " + values;
          default ->
              "INSERT "
                  + values
                  + " ON DUPLICATE KEY UPDATE state = VALUES(state), code = VALUES(code)";
        };
    long startNanos = recording.getElapsedNanos();
    try {
      client.execute(sql);
      String row = variant == 0 ? null : id + " " + state + " " + code;
      lastWrites.put(id, new Write(row, startNanos, recording.getElapsedNanos()));
    } catch (SQLException e) {
      boolean hadNoEffect =
          SqlErrors.isRefusal(e)
              || e.getErrorCode() == SchemaClient.SCHEMA_CHANGED
              || (mayLackTable && e.getErrorCode() == UNKNOWN_TABLE);
      if (!hadNoEffect) {
        if (!SchemaClient.isTransient(e)) {
          throw e;
        }
        uncertainIds.add(id);
        return false;
      }
    }
    Thread.sleep(PAUSE);
    return true;
  }

  /** Compares this writer's rows, which {@code client} reads, with its acknowledged writes. */
  Observation compareRows(SchemaClient client, Interval removal) throws SQLException {
    List<String> expected = new ArrayList<>();
    lastWrites.forEach((id, write) -> {
      if (write.startNanos() <= removal.endNanos() && write.endNanos() >= removal.startNanos()) {
        uncertainIds.add(id);
      } else if (write.row() != null
          && write.startNanos() > removal.endNanos()
          && !uncertainIds.contains(id)) {
        expected.add(write.row());
      }
    });
    String query =
        "SELECT id, state, code FROM %s WHERE id BETWEEN %d AND %d"
            .formatted(table, firstId, firstId + ROW_COUNT);
    List<String> actual =
        client.queryRows(query).stream()
            .filter(
                row -> !uncertainIds.contains(Integer.parseInt(row.substring(0, row.indexOf(' ')))))
            .toList();
    return TableComparison.compareRows(query, expected, actual);
  }
}
