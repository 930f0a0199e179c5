package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Random batches of a command fail. The command's error must match what is stored. */
class ErrorAfterCommitTest extends SessionFixture {
  private static final long SEED = Long.getLong("cellgate.seed", 1);
  private static final int ROUND_COUNT = 150;
  private static final Set<Integer> RETRYABLE_CODES = Set.of(1205, 1213, 1412, 9001, 9002, 9003);

  private static final List<ClusterError> FAILURES =
      List.of(
          ClusterError.CONFLICT,
          ClusterError.NO_PRIMARY,
          ClusterError.NOT_FRESH,
          ClusterError.OVERLOADED);

  /** Each commits the open transaction. {@code #} is the round's number. */
  private static final List<String> COMMITTING_COMMANDS =
      List.of(
          "COMMIT",
          "COMMIT AND CHAIN",
          "BEGIN",
          "START TRANSACTION WITH CONSISTENT SNAPSHOT",
          "SET autocommit = 0, autocommit = 1",
          "CREATE TABLE table_# (id INT PRIMARY KEY)",
          "CREATE TABLE table_# (id INT PRIMARY KEY) SELECT id FROM stock",
          "CREATE VIEW view_# AS SELECT id FROM stock",
          "CREATE USER user_# IDENTIFIED BY 'secret'",
          "ALTER TABLE counters AUTO_INCREMENT = #",
          "TRUNCATE counters",
          "ANALYZE TABLE stock");

  /** Each stores a row whose {@code code} is the round's number. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO marks (code) VALUES (#)",
          "INSERT INTO marks (code) VALUES (#), (-#), (100000 + #)",
          "INSERT INTO marks VALUES (1000 * #, #) ON DUPLICATE KEY UPDATE code = #",
          "INSERT INTO marks (code) SELECT # FROM stock WHERE id = 1",
          "REPLACE INTO marks (code) VALUES (#)");

  private final Random random = new Random(SEED);

  @Test
  void commandThatHasCommittedReportsNoRetryableError() throws SQLException {
    createTables();
    Set<Integer> codes = new HashSet<>();
    for (int round = 1; round <= ROUND_COUNT; round++) {
      String command = chooseStatement(COMMITTING_COMMANDS, round);
      int code =
          runWithFailures(
              command,
              random.nextBoolean() ? "BEGIN" : "SET autocommit = 0",
              chooseStatement(WRITES, round));

      if (isStored(round)) {
        assertThat(code).as(command).isNotIn(RETRYABLE_CODES);
      } else {
        assertThat(code).as(command).isEqualTo(1213);
      }
      codes.add(code);
    }
    assertThat(codes).contains(0, 1213, 9007);
  }

  @Test
  void autocommitWriteIsStoredExactlyIfItSucceeds() throws SQLException {
    createTables();
    Set<Boolean> outcomes = new HashSet<>();
    for (int round = 1; round <= ROUND_COUNT; round++) {
      String write = chooseStatement(WRITES, round);
      boolean isAcknowledged = runWithFailures(write) == 0;

      assertThat(isStored(round)).as(write).isEqualTo(isAcknowledged);
      outcomes.add(isAcknowledged);
    }
    assertThat(outcomes).hasSize(2);
  }

  private void createTables() throws SQLException {
    execute(
        connection,
        "CREATE TABLE marks (id INT AUTO_INCREMENT PRIMARY KEY, code INT, UNIQUE KEY (code))",
        "CREATE TABLE counters (id INT AUTO_INCREMENT PRIMARY KEY)",
        "SET read_mode = 'primary'");
  }

  private String chooseStatement(List<String> templates, int round) {
    return templates.get(random.nextInt(templates.size())).replace("#", Integer.toString(round));
  }

  /** Returns the error code of {@code command}, or 0. */
  private int runWithFailures(String command, String... precedingStatements) throws SQLException {
    try (Connection client = server.connect()) {
      execute(client, precedingStatements);
      ClusterError failure = FAILURES.get(random.nextInt(FAILURES.size()));
      int firstIndex = random.nextInt(8);
      // DDL retries for 40 s, so the failures end.
      int endIndex = firstIndex + 1 + random.nextInt(2);
      AtomicInteger operationCount = new AtomicInteger();
      cluster.failureSource =
          () -> {
            int index = operationCount.getAndIncrement();
            return index >= firstIndex && index < endIndex ? failure : null;
          };
      int code = startStatement(client, command).join();
      cluster.failureSource = null;
      return code;
    }
  }

  private boolean isStored(int round) throws SQLException {
    return !queryRows(connection, "SELECT id FROM marks WHERE code = " + round).isEmpty();
  }
}
