package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Removes rights through the router of site a, and uses them at once through that of site b. */
class RevocationIT {
  private static final String POINT_READ = "SELECT id FROM t WHERE id = 1";
  private static final String GRANT = "GRANT SELECT ON *.* TO ann";
  private static final String REVOKE = "REVOKE ALL ON *.* FROM ann";

  private static TestCluster cluster;
  private String database;
  private Connection administrator;
  private Connection reader;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createAccount() throws SQLException {
    database = cluster.createDatabase();
    administrator = cluster.connect("a", database);
    execute(
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
        "CREATE USER ann IDENTIFIED BY 'first'",
        GRANT);
    reader = logIn("first");
    Statements.execute(reader, POINT_READ);
  }

  @AfterEach
  void dropAccount() throws SQLException {
    reader.close();
    cluster.getAdmin().healFaults();
    cluster.waitUntilServing();
    execute("DROP USER IF EXISTS ann");
    administrator.close();
  }

  @Test
  void oldRightsAndPasswordsEndBeforeTheStatementReturns() throws SQLException {
    for (int round = 0; round < 5; round++) {
      execute(REVOKE);
      assertFails(() -> Statements.execute(reader, POINT_READ), 1142);
      execute(GRANT, "ALTER USER ann IDENTIFIED BY 'second'");
      assertFails(() -> logIn("first"), 1045);
      assertFails(() -> Statements.execute(reader, POINT_READ), 1053);
      execute("ALTER USER ann IDENTIFIED BY 'first'");
      assertFails(() -> logIn("second"), 1045);
      reader.close();
      reader = logIn("first");
      Statements.execute(reader, POINT_READ);
    }
    execute("DROP USER ann");
    assertFails(() -> Statements.execute(reader, POINT_READ), 1142);
    assertFails(() -> logIn("first"), 1045);
  }

  @Test
  void tableGrantLimitsStatementsThatAnotherRouterHasPrepared() throws SQLException {
    execute("CREATE TABLE hidden (id INT PRIMARY KEY)", "CREATE VIEW v AS SELECT id FROM hidden");
    String url = cluster.getJdbcUrl(TestCluster.Driver.MARIADB, "b", database);
    try (Connection connection =
            DriverManager.getConnection(
                url + "?sslMode=disable&useServerPrepStmts=true", "ann", "first");
        PreparedStatement tableRead = connection.prepareStatement(POINT_READ);
        PreparedStatement viewRead = connection.prepareStatement("SELECT id FROM v")) {
      assertThat(tableRead.execute()).isTrue();
      assertThat(viewRead.execute()).isTrue();

      execute(
          "GRANT SELECT ON " + database + ".t TO ann",
          "GRANT SELECT ON " + database + ".v TO ann",
          "REVOKE SELECT ON *.* FROM ann");
      assertThat(tableRead.execute()).isTrue();
      assertFails(viewRead::execute, 1142);
      assertFails(() -> Statements.execute(connection, "SELECT id FROM hidden"), 1142);
      assertFails(() -> Statements.execute(connection, "SHOW CREATE TABLE hidden"), 1146);

      execute("REVOKE SELECT ON " + database + ".t FROM ann");
      assertFails(tableRead::execute, 1142);
    }
  }

  @Test
  void pausedRouterDoesNotUseOldRightsWhenItResumes() throws SQLException {
    String routerId =
        cluster.getConfig().getRouters().stream()
            .filter(router -> router.site().equals("b"))
            .findFirst()
            .orElseThrow()
            .id();
    cluster.pause(routerId);
    try {
      execute(REVOKE);
    } finally {
      cluster.resume(routerId);
    }
    assertFails(() -> Statements.execute(reader, POINT_READ), 1142);
  }

  /** A long snapshot needs no other site, so only the expired lease can refuse its read. */
  @Test
  void cutOffRouterRefusesAccountsWhoseRightsItCannotCheck() throws Exception {
    try (Connection plainReader = logIn("first")) {
      Statements.execute(plainReader, POINT_READ);
      Statements.execute(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
      cluster.getAdmin().partitionSite("b");
      repeatUntilCommitted("DROP USER IF EXISTS ann");

      assertIsRefusedOrClosed(() -> Statements.execute(plainReader, POINT_READ));
      assertFails(() -> logIn("first"), 1053);
      assertFails(() -> Statements.execute(reader, POINT_READ), 9001);
    }
  }

  /** The router closes connections once it has been cut off for 5 s. */
  private static void assertIsRefusedOrClosed(ThrowingCallable action) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(action)
        .matches(e -> e.getErrorCode() == 9001 || e.getSQLState().startsWith("08"));
  }

  /** DDL needs every shard's primary, and one is being elected. */
  private void repeatUntilCommitted(String statement) throws SQLException {
    for (int attempt = 0; ; attempt++) {
      try {
        execute(statement);
        return;
      } catch (SQLException e) {
        assertThat(e.getErrorCode()).isIn(9003, 9004);
        assertThat(attempt).isLessThan(10);
      }
    }
  }

  private Connection logIn(String password) throws SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(TestCluster.Driver.MARIADB, "b", database) + "?sslMode=disable",
        "ann",
        password);
  }

  private void execute(String... statements) throws SQLException {
    for (String statement : statements) {
      Statements.execute(administrator, statement);
    }
  }

  private static void assertFails(ThrowingCallable action, int errorCode) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(action)
        .extracting(SQLException::getErrorCode)
        .isEqualTo(errorCode);
  }
}
