package io.cellgate.workload.verify.locks;

import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The SQL of the guards. The entries of an even subject are on one shard. Those of an odd subject
 * are on all shards, and a secondary index finds them.
 */
record GuardTables(String database) {
  static final int COUNTERS_PER_SUBJECT = 4;

  private static final List<String> ENTRY_TABLES = List.of("local_entries", "spread_entries");
  private static final List<String> DEFINITIONS =
      List.of(
          "payments (id BIGINT PRIMARY KEY, is_closed INT NOT NULL)",
          "local_entries (subject_id BIGINT, id BIGINT, PRIMARY KEY (subject_id, id))",
          "spread_entries (subject_id BIGINT, id BIGINT PRIMARY KEY, KEY by_subject (subject_id))",
          "counters (id BIGINT PRIMARY KEY, total INT NOT NULL)",
          "jobs (id BIGINT PRIMARY KEY, is_done INT NOT NULL, KEY by_state (is_done))");

  void createTables(Connection connection) throws SQLException {
    for (String definition : DEFINITIONS) {
      Statements.execute(connection, "CREATE TABLE IF NOT EXISTS " + database + "." + definition);
    }
  }

  List<Long> queryEntryIds(Connection connection) throws SQLException {
    List<Long> ids = new ArrayList<>();
    for (String table : ENTRY_TABLES) {
      String sql = "SELECT id FROM %s.%s".formatted(database, table);
      ids.addAll(Statements.queryRows(connection, sql, row -> row.getLong(1)));
    }
    return ids;
  }

  String insertPayment(long id) {
    return "INSERT INTO %s.payments VALUES (%d, 0)".formatted(database, id);
  }

  String selectIsClosed(long id, String lockClause) {
    return "SELECT is_closed FROM %s.payments WHERE id = %d %s".formatted(database, id, lockClause);
  }

  String updateIsClosed(long id, String expression) {
    return "UPDATE %s.payments SET is_closed = %s WHERE id = %d"
        .formatted(database, expression, id);
  }

  String countEntries(long subjectId, String lockClause) {
    return "SELECT COUNT(*) FROM %s WHERE subject_id = %d %s"
        .formatted(getEntryTable(subjectId), subjectId, lockClause);
  }

  String insertEntry(long subjectId, long id) {
    return "INSERT INTO %s VALUES (%d, %d)".formatted(getEntryTable(subjectId), subjectId, id);
  }

  String sumCounters(long subjectId) {
    return LongStream.range(0, COUNTERS_PER_SUBJECT)
        .mapToObj(index -> Long.toString(subjectId * COUNTERS_PER_SUBJECT + index))
        .collect(
            Collectors.joining(
                ", ",
                "SELECT COALESCE(SUM(total), 0) FROM " + database + ".counters WHERE id IN (",
                ")"));
  }

  String incrementCounter(long subjectId, int index) {
    return "INSERT INTO %s.counters VALUES (%d, 1) ON DUPLICATE KEY UPDATE total = total + 1"
        .formatted(database, subjectId * COUNTERS_PER_SUBJECT + index);
  }

  String insertJob(long id) {
    return "INSERT INTO %s.jobs VALUES (%d, 0)".formatted(database, id);
  }

  String selectNextJob(String lockClause) {
    return "SELECT id FROM %s.jobs WHERE is_done = 0 ORDER BY id LIMIT 1 %s"
        .formatted(database, lockClause);
  }

  /** Neither statement repeats the condition on {@code is_done}, so only the lock protects it. */
  String finishJob(long id, boolean deletes) {
    return (deletes ? "DELETE FROM %s.jobs" : "UPDATE %s.jobs SET is_done = 1").formatted(database)
        + " WHERE id = "
        + id;
  }

  private String getEntryTable(long subjectId) {
    return database + "." + ENTRY_TABLES.get((int) (subjectId % 2));
  }
}
