package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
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

  private record Effects(
      boolean consumesAccessMode, boolean opensTransaction, boolean takesSnapshot) {}

  private int lastRowId;

  @Test
  void effectsEqualThoseOfMySql() throws Exception {
    Map<String, Effects> expected = observeAllEffects(ComparedServer.MYSQL);

    assertThat(observeAllEffects(ComparedServer.CELLGATE))
        .containsExactlyEntriesOf(expected)
        .containsEntry("SHOW TABLES", new Effects(true, true, true));
  }

  private Map<String, Effects> observeAllEffects(ComparedServer server) throws Exception {
    String database = server.createDatabase();
    Map<String, Effects> effects = new LinkedHashMap<>();
    try (Connection client = server.connect(database, "");
        Connection writer = server.connect(database, "")) {
      execute(client, "CREATE TABLE t (id INT PRIMARY KEY)");
      for (String statement : STATEMENTS.lines().toList()) {
        effects.put(statement, observeEffects(statement, client, writer));
      }
    }
    return effects;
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
