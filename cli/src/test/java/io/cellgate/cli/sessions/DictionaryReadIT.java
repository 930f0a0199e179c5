package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Statements on metadata affect the transaction as in MySQL. */
class DictionaryReadIT {
  private static final String STATEMENTS =
      """
      SHOW DATABASES
      SHOW TABLES
      SHOW TABLES LIKE 'missing'
      SHOW TABLES WHERE 1 = 0
      SHOW TABLES FROM missing
      SHOW TABLE STATUS
      SHOW COLUMNS FROM t
      SHOW COLUMNS FROM missing
      DESCRIBE t
      SHOW INDEX FROM t
      SHOW CREATE TABLE t
      SHOW TRIGGERS
      SHOW EVENTS
      SHOW PROCEDURE STATUS
      SHOW CHARACTER SET
      SHOW COLLATION
      SHOW ENGINES
      SHOW PLUGINS
      SHOW GRANTS
      SHOW VARIABLES
      SELECT * FROM information_schema.tables WHERE table_schema = DATABASE()
      SELECT * FROM information_schema.schemata WHERE schema_name <> '' AND 1 = 0
      SELECT * FROM information_schema.schemata LIMIT 0
      SELECT (SELECT COUNT(*) FROM information_schema.schemata)
      SELECT * FROM information_schema.engines
      SELECT * FROM information_schema.keywords
      SELECT * FROM information_schema.table_privileges
      SELECT * FROM information_schema.column_privileges
      EXPLAIN SELECT * FROM t
      EXPLAIN SELECT 1
      """;

  private static final int MAX_OBSERVATIONS_PER_STATEMENT = 10;
  private static final URI METRICS_URI =
      URI.create(
          "http://127.0.0.1:%d/metrics"
              .formatted(TestCluster.getShared().getStatus().routers().getFirst().httpPort()));

  private record Effects(
      boolean consumesAccessMode, boolean opensTransaction, boolean takesSnapshot) {
    /** Returns the effects if the snapshot moves past the later insert. */
    Effects withMovedSnapshot() {
      return new Effects(consumesAccessMode, opensTransaction, false);
    }
  }

  private int lastRowId;

  @Test
  void effectsEqualThoseOfMySql() throws Exception {
    Map<String, Effects> expected = observeAllEffects(ComparedServer.MYSQL, Map.of());

    assertThat(observeAllEffects(ComparedServer.CELLGATE, expected))
        .containsExactlyEntriesOf(expected)
        .containsEntry("SHOW TABLES", new Effects(true, true, true));
  }

  private Map<String, Effects> observeAllEffects(
      ComparedServer server, Map<String, Effects> expected) throws Exception {
    String database = server.createDatabase();
    Map<String, Effects> effects = new LinkedHashMap<>();
    try (Connection client = server.connect(database, "");
        Connection writer = server.connect(database, "")) {
      execute(client, "CREATE TABLE t (id INT PRIMARY KEY)");
      for (String statement : STATEMENTS.lines().toList()) {
        Effects expectedEffects = expected.get(statement);
        effects.put(
            statement,
            expectedEffects != null && expectedEffects.takesSnapshot()
                ? observeFixedSnapshot(statement, expectedEffects, client, writer)
                : observeEffects(statement, client, writer));
      }
    }
    return effects;
  }

  /**
   * A snapshot can move forward if a shard missed its round (docs/consistency.md). Only that
   * difference from {@code expected}, during such a round, repeats the observation.
   */
  private Effects observeFixedSnapshot(
      String statement, Effects expected, Connection client, Connection writer) throws Exception {
    for (int count = 1; ; count++) {
      String incompleteRounds = readIncompleteRounds();
      Effects effects = observeEffects(statement, client, writer);
      if (count == MAX_OBSERVATIONS_PER_STATEMENT
          || !effects.equals(expected.withMovedSnapshot())
          || incompleteRounds.equals(readIncompleteRounds())) {
        return effects;
      }
      TestCluster.getShared().waitUntilServing();
    }
  }

  private static String readIncompleteRounds() throws IOException {
    try (InputStream input = METRICS_URI.toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("cellgate_router_snapshot_rounds_incomplete_total"))
          .findFirst()
          .orElseThrow();
    }
  }

  private Effects observeEffects(String statement, Connection client, Connection writer)
      throws SQLException {
    int rowId = ++lastRowId;
    execute(client, "SET autocommit = 1", "SET TRANSACTION READ ONLY");
    assertThat(Queries.executeForCode(client, statement)).as(statement).isIn(0, 1049, 1146);
    boolean consumesAccessMode =
        Queries.executeForCode(client, "DELETE FROM t WHERE id = -1") != 1792;
    execute(client, "ROLLBACK", "SET autocommit = 0");
    assertThat(Queries.executeForCode(client, statement)).as(statement).isIn(0, 1049, 1146);
    boolean opensTransaction = Queries.executeForCode(client, "SET TRANSACTION READ WRITE") == 1568;
    execute(writer, "INSERT INTO t VALUES (" + rowId + ")");
    boolean takesSnapshot = queryRows(client, "SELECT * FROM t WHERE id = " + rowId).isEmpty();
    execute(client, "ROLLBACK");
    return new Effects(consumesAccessMode, opensTransaction, takesSnapshot);
  }
}
