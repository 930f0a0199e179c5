package io.cellgate.cli.differential;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.core.KnownBugException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Differences from MySQL 8.4.2 that remain. */
class OpenDifferenceIT {
  private String database;
  private ProtocolClient mysql;
  private ProtocolClient cellgate;

  /** Without MySQL, this skips the class before {@link #closeClients} can run. */
  @BeforeAll
  static void startMySql() throws Exception {
    MySqlServer.getShared();
  }

  @BeforeEach
  void createTables() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    database = cluster.createDatabase();
    mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
    cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
    mysql.requireSuccess("CREATE DATABASE " + database);
    for (ProtocolClient client : List.of(mysql, cellgate)) {
      client.requireSuccess("USE " + database);
      client.requireSuccess(
          "CREATE TABLE documents (id INT PRIMARY KEY, body JSON NOT NULL, created DATETIME)");
      client.requireSuccess("INSERT INTO documents VALUES (1, '[]', '2024-01-31')");
    }
  }

  @AfterEach
  void closeClients() throws Exception {
    mysql.requireSuccess("DROP DATABASE " + database);
    mysql.close();
    cellgate.close();
  }

  @Test
  @ExpectedToFail(value = "F149: error 1235", withExceptions = KnownBugException.class)
  void malformedIdOrNonLeadingIndexColumnAgrees() throws Exception {
    for (ProtocolClient client : List.of(mysql, cellgate)) {
      client.requireSuccess(
          "CREATE TABLE tenant_files (id INT PRIMARY KEY, tenant INT, uuid VARCHAR(40),"
              + " title TEXT, KEY (tenant, uuid))");
      client.requireSuccess("INSERT INTO tenant_files VALUES (1, 0, '3e2f9c1a', 'report')");
    }
    runCheck(
        "but was: .*1235",
        () ->
            checkAgreement(
                "SELECT title FROM tenant_files WHERE id = ? OR uuid = '3e2f9c1a' with STRING:3e2f9c1a"));
  }

  @Test
  void distinctAnyValueSortedByItsCastAgrees() {
    checkAgreement(
        "SELECT DISTINCT ANY_VALUE(COALESCE(DATE(created), created)) FROM documents"
            + " ORDER BY CAST(ANY_VALUE(COALESCE(DATE(created), created)) AS DOUBLE)");
  }

  @Test
  @ExpectedToFail(value = "R100: error 1242", withExceptions = KnownBugException.class)
  void uncorrelatedSubqueryBehindTrueConditionAgrees() {
    runCheck(
        "but was: .*1242",
        () ->
            checkAgreement(
                "SELECT id FROM documents WHERE 1 = 1 OR id = (SELECT 1 UNION SELECT 2)"));
  }

  @Test
  @ExpectedToFail(value = "R100: error 1690", withExceptions = KnownBugException.class)
  void derivedColumnOfUnmatchedRowAgrees() {
    runCheck(
        "but was: .*1690",
        () ->
            checkAgreement(
                "SELECT e.total FROM documents d LEFT JOIN (SELECT id, id + 9223372036854775807 AS total FROM documents) e ON e.id = d.id + 1"));
  }

  @Test
  @ExpectedToFail(value = "R188: error 1260", withExceptions = KnownBugException.class)
  void writeThatDiscardsATruncatedGroupAgrees() throws Exception {
    for (ProtocolClient client : List.of(mysql, cellgate)) {
      client.requireSuccess("CREATE TABLE members (id INT PRIMARY KEY, team INT)");
      client.requireSuccess("CREATE TABLE rosters (team INT PRIMARY KEY, ids TEXT)");
      client.requireSuccess("INSERT INTO members VALUES (11, 1), (12, 1), (13, 1), (14, 2)");
      client.requireSuccess("SET group_concat_max_len = 4");
    }
    String write =
        "INSERT INTO rosters SELECT team, GROUP_CONCAT(id ORDER BY id) FROM members"
            + " GROUP BY team HAVING COUNT(*) = 1";
    mysql.requireSuccess(write);

    runCheck("but was: 1260", () -> assertThat(cellgate.query(write).errorCode()).isZero());
  }

  @Test
  void overlappingDelimiterAgrees() throws Exception {
    checkAgreement("SELECT SUBSTRING_INDEX('a:::b', '::', -1)");
  }

  private void checkAgreement(String statement) {
    String expected = ValuesIT.runStatement(mysql, statement);
    assertThat(ValuesIT.runStatement(cellgate, statement)).isEqualTo(expected);
  }
}
