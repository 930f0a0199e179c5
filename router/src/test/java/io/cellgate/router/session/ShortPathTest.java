package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.router.session.ObservedCluster.Kind;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with an account that has run {@link #READ} on the short path. */
class ShortPathTest extends SessionFixture {
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";

  /** The driver then sends no statements of its own. */
  private static final String DRIVER_OPTIONS = "useServerPrepStmts=true&useLocalSessionState=true";

  private static final List<String> STATEMENTS =
      List.of(
          READ,
          "SELECT quantity FROM stock WHERE id = 4",
          "SELECT * FROM stock WHERE id = 2 LIMIT 0",
          "SELECT * FROM stock WHERE id = 2 LIMIT 21",
          "SELECT * FROM stock WHERE id = '2 boxes'",
          "SELECT * FROM stock WHERE id = 2.5",
          "SELECT * FROM stock WHERE id IN (3, 1, 3, 7, NULL)",
          "SELECT * FROM stock WHERE id = 1 FOR SHARE",
          "SELECT missing FROM stock WHERE id = 1",
          "UPDATE stock SET quantity = quantity WHERE id = 3",
          "SELECT 1",
          "SELECT FOUND_ROWS(), ROW_COUNT(), DATABASE()",
          "SHOW WARNINGS",
          "BEGIN",
          "START TRANSACTION READ ONLY",
          "START TRANSACTION READ ONLY",
          "COMMIT",
          "ROLLBACK",
          "SAVEPOINT first",
          "ROLLBACK TO first",
          "SET TRANSACTION READ ONLY",
          "SET SESSION TRANSACTION READ ONLY",
          "SET SESSION TRANSACTION READ WRITE",
          "SELECT @@session.transaction_read_only",
          "SET autocommit = 0",
          "SET autocommit = 1",
          "SET sql_select_limit = 1",
          "SET sql_select_limit = DEFAULT",
          "SET read_mode = 'primary'",
          "SET read_mode = 'replica'",
          "SET position_token = 'cg1.none'");

  private Connection client;

  /** For exact counts: no check of its account can make it leave the short path. */
  private Connection root;

  @BeforeEach
  void createAccount() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT ALL ON app.* TO ann");
    client = connectAs("ann");
    root = server.connectWithOptions("mysql", DRIVER_OPTIONS);
    warmUp(client, READ);
    warmUp(root, READ);
  }

  /** A temporary table keeps a connection on the general path. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void bothPathsGiveTheSameOutcomes(int seed) throws SQLException {
    Connection general = connectAs("ann");
    execute(general, "CREATE TEMPORARY TABLE scratch (id INT PRIMARY KEY)");
    List<String> expected = runRandomStatements(general, seed);
    long count = countShortStatements();
    List<String> actual = runRandomStatements(connectAs("ann"), seed);
    assertThat(actual).containsExactlyElementsOf(expected);
    assertThat(countShortStatements() - count).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"VARCHAR(20)", "BIGINT UNSIGNED", "VARBINARY(20)", "DECIMAL(6, 2)"})
  void servesPreparedReadsOfACompositeKey(String type) throws SQLException {
    execute(
        connection,
        "CREATE TABLE lots (code %s, number INT, note TEXT, PRIMARY KEY (code, number))"
            .formatted(type),
        "INSERT INTO lots VALUES ('7', 1, 'first'), ('7', 2, 'second'), ('8', 1, 'third')");
    try (PreparedStatement read =
        root.prepareStatement("SELECT note FROM lots WHERE number = ? AND code = ?")) {
      assertThat(queryLot(read, 1, "7")).containsExactly("first");
      long count = countShortStatements();
      assertThat(queryLot(read, 2, "7")).containsExactly("second");
      assertThat(queryLot(read, 1, "8")).containsExactly("third");
      assertThat(queryLot(read, 2, "8")).isEmpty();
      assertThat(countShortStatements() - count).isEqualTo(3);
    }
  }

  @Test
  void servesAReadOnlyTransactionWithItsTokens() throws SQLException {
    warmUp(root, "SELECT @@position_token");
    execute(client, INCREMENT);
    String token = queryRow(client, "SELECT @@position_token");
    long count = countShortStatements();
    execute(root, "SET position_token = '" + token + "'", "START TRANSACTION READ ONLY");
    assertThat(queryRow(root, "SELECT @@position_token")).isEqualTo(token);
    assertThat(queryRow(root, READ)).isEqualTo("11");
    execute(client, INCREMENT);
    assertThat(queryRow(root, READ)).isEqualTo("11");
    execute(root, "COMMIT");
    assertThat(queryRow(root, READ)).isEqualTo("12");
    assertThat(countShortStatements() - count).isEqualTo(7);
  }

  @Test
  void onePlanReadsEachConnectionsAccessMode() throws SQLException {
    String query = "SELECT @@session.transaction_read_only";
    warmUp(client, query);
    execute(client, "SET SESSION TRANSACTION READ ONLY");
    assertThat(queryRow(client, query)).isEqualTo("1");
    assertThat(queryRow(connection, query)).isEqualTo("0");
  }

  @Test
  void constantOfAnEmptyTableHasNoRow() throws SQLException {
    assertThat(queryRows(client, "SELECT (SELECT 1) FROM information_schema.TRIGGERS")).isEmpty();
  }

  @Test
  void hintRaisesTheCut() throws SQLException {
    execute(connection, INCREMENT);
    String token = queryRow(connection, "SELECT @@position_token");
    execute(connection, READ);
    long position = cluster.openings.getLast().minPosition();
    execute(client, READ.replace("SELECT", "SELECT /*+ POSITION_TOKEN('" + token + "') */"));
    assertThat(cluster.openings.getLast().minPosition()).isEqualTo(position);
  }

  @Test
  void planOfOneAccountAuthorizesNoOther() throws SQLException {
    execute(
        connection,
        "CREATE TABLE other (id INT PRIMARY KEY)",
        "CREATE USER bob IDENTIFIED BY 'secret'",
        "GRANT SELECT ON app.other TO bob");
    warmUp(client, READ);
    assertFails(connectAs("bob"), READ, 1142);
  }

  @ParameterizedTest
  @ValueSource(strings = {"REVOKE ALL ON app.* FROM ann", "DROP USER ann"})
  void lostRightEndsTheReads(String change) throws SQLException {
    execute(connection, change, READ);
    assertFails(client, READ, 1142);
  }

  @Test
  void newPasswordEndsTheConnection() throws SQLException {
    execute(connection, "ALTER USER ann IDENTIFIED BY 'other'");
    warmUp(server.connectAs("ann", "other"), READ);
    assertFails(client, READ, 1053);
  }

  @Test
  void sameTextReadsTheCurrentDatabase() throws SQLException {
    execute(
        connection,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO shop.stock VALUES (1, 99)");
    warmUp(connection, READ);
    execute(connection, "USE shop");
    assertThat(queryRow(connection, READ)).isEqualTo("99");
  }

  @Test
  void temporaryTableHidesTheTable() throws SQLException {
    execute(client, "CREATE TEMPORARY TABLE stock (id INT PRIMARY KEY, quantity INT)");
    warmUp(connection, READ);
    assertThat(queryRows(client, READ)).isEmpty();
  }

  @Test
  void retainedSnapshotIsTakenAfterTheSettingChanges() throws SQLException {
    execute(client, "SET retain_snapshot = 1");
    cluster.openings.clear();
    execute(client, "START TRANSACTION READ ONLY", READ);
    assertThat(cluster.takeOpenedKinds()).containsExactly(Kind.LONG_SNAPSHOT);
  }

  @Test
  void changeOfTheTableOnAnotherRouterPlansAgain() throws SQLException {
    String query = "SELECT * FROM stock WHERE id = 1";
    warmUp(client, query);
    Connection otherRouter = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    execute(otherRouter, "ALTER TABLE stock DROP COLUMN quantity");
    assertThat(queryRow(client, query)).isEqualTo("1");
  }

  @Test
  void transactionDoesNotSeeTwoVersionsOfATable() throws SQLException {
    execute(client, "START TRANSACTION READ ONLY", READ);
    execute(connection, "ALTER TABLE stock ADD COLUMN note TEXT");
    warmUp(connectAs("ann"), READ);
    assertFails(client, READ, 1412);
  }

  @Test
  void refusalReachesTheClientAfterOneAttempt() throws SQLException {
    cluster.failures.add(ClusterError.NOT_FRESH);
    assertFails(client, READ, 9001);
    assertThat(queryRow(client, READ)).isEqualTo("10");
  }

  @Test
  void waitingReadIsListedAndCanBeKilled() throws SQLException {
    String id = queryRow(root, "SELECT CONNECTION_ID()");
    long count = countShortStatements();
    CompletableFuture<Integer> errorCode = startBlockedStatement(root, READ);
    assertThat(countShortStatements() - count).isEqualTo(1);
    assertThat(queryRows(connection, "SHOW FULL PROCESSLIST")).anyMatch(row -> row.contains(READ));
    execute(connection, "KILL QUERY " + id);
    assertThat(errorCode.join()).isEqualTo(1317);
  }

  @Test
  void waitingReadTimesOut() throws SQLException {
    execute(client, "SET max_execution_time = 50");
    assertThat(startBlockedStatement(client, READ).join()).isEqualTo(3024);
  }

  private Connection connectAs(String user) throws SQLException {
    return server.connect("mysql", server.getFirstPort(), "app?" + DRIVER_OPTIONS, user, "secret");
  }

  private void warmUp(Connection reader, String query) throws SQLException {
    execute(reader, query);
    // A read takes the general path while the router's last read of the accounts is overdue.
    long count = countShortStatements();
    for (int attempt = 0; countShortStatements() == count; attempt++) {
      assertThat(attempt).as("attempts to take the short path").isLessThan(100);
      execute(reader, query);
    }
  }

  private long countShortStatements() {
    return server.getCounter("sql_short_path_statements_total");
  }

  private static List<String> queryLot(PreparedStatement read, int number, String code)
      throws SQLException {
    read.setInt(1, number);
    read.setString(2, code);
    return Sql.readRows(read.executeQuery());
  }

  private List<String> runRandomStatements(Connection target, int seed) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> outcomes = new ArrayList<>();
    execute(target, "SELECT 1");
    for (int step = 0; step < 2000; step++) {
      String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
      cluster.openings.clear();
      if (random.nextInt(30) == 0) {
        cluster.failures.add(ClusterError.NOT_FRESH);
      }
      outcomes.add(sql + ": " + describeOutcome(target, sql) + " " + cluster.takeOpenedKinds());
      cluster.failures.clear();
    }
    target.close();
    return outcomes;
  }

  private static String describeOutcome(Connection target, String sql) {
    try (Statement statement = target.createStatement()) {
      return statement.execute(sql)
          ? Sql.readRows(statement.getResultSet()).toString()
          : "count " + statement.getUpdateCount();
    } catch (SQLException e) {
      return "error " + e.getErrorCode();
    }
  }
}
