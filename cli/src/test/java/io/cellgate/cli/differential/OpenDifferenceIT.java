package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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

  /** Outside the test methods, so that a failed setup is not taken for the expected failure. */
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
          "CREATE TABLE t (k INT PRIMARY KEY, id INT AUTO_INCREMENT, created DATETIME, KEY (id))");
      client.requireSuccess("CREATE TABLE shifts (id INT PRIMARY KEY, starts TIME, KEY (starts))");
      client.requireSuccess("INSERT INTO shifts VALUES (1, '10:00:00'), (2, '11:00:00')");
      client.requireSuccess(
          "CREATE TABLE readings (total BIGINT PRIMARY KEY, lowest DOUBLE, price DECIMAL(5,2),"
              + " kind ENUM('a', 'b'), document JSON)");
      client.requireSuccess("INSERT INTO readings VALUES (1, -9223372036854775808, 1, 'a', '1')");
      client.requireSuccess(
          "CREATE TABLE documents (id INT PRIMARY KEY, body JSON NOT NULL, created DATETIME)");
      client.requireSuccess("INSERT INTO documents VALUES (1, '[]', '2024-01-31')");
      client.requireSuccess("SET @starts = '10:00'");
    }
  }

  @AfterEach
  void closeClients() throws Exception {
    mysql.requireSuccess("DROP DATABASE " + database);
    mysql.close();
    cellgate.close();
  }

  @Test
  @ExpectedToFail(
      value = "W8: only MySQL raises warning 1292",
      withExceptions = AssertionFailedError.class)
  void decimalParameterBesideEmptyBytesRaisesWarning() {
    checkAgreement("SELECT ? <> _binary'' with DECIMAL:9.5");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the second parameter is described as a string, not as a DOUBLE",
      withExceptions = AssertionFailedError.class)
  void parameterOfBitOperatorHasTypeOfOtherOperand() {
    checkAgreement("parameters SELECT ABS(?) & ? with LONGLONG:4; LONGLONG:4");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is empty, where MySQL gives error 1525",
      withExceptions = AssertionFailedError.class)
  void comparisonWithInvalidDateFailsWithoutRows() {
    checkAgreement("SELECT created <=> 'abc' FROM t");
  }

  @Test
  @ExpectedToFail(
      value = "W9: MySQL reads the parameter as a date, and gives 00:00:00",
      withExceptions = AssertionFailedError.class)
  void castOfTimeParameterAgrees() {
    checkAgreement("SELECT CONCAT(CAST(? AS TIME)) with STRING:10:11:12");
  }

  @Test
  @ExpectedToFail(
      value = "W9: MySQL reads the parameter as a date, and gives 0",
      withExceptions = AssertionFailedError.class)
  void hourOfTimeParameterAgrees() {
    checkAgreement("SELECT HOUR(?) with STRING:100:00:00");
  }

  @Test
  @ExpectedToFail(
      value = "W9: MySQL reads the parameter as a date, and gives 0",
      withExceptions = AssertionFailedError.class)
  void secondOfTimeParameterAgrees() {
    checkAgreement("SELECT SECOND(?) with STRING:1.005");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is 0, where MySQL gives error 3141",
      withExceptions = AssertionFailedError.class)
  void jsonValidOfInvalidParameterAgrees() {
    checkAgreement("SELECT JSON_VALID(?) with STRING:abc");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the statement succeeds, where MySQL gives error 1869",
      withExceptions = AssertionFailedError.class)
  void upsertThatAssignsGeneratedIdToItselfAgrees() {
    checkAgreement("INSERT INTO t (k) VALUES (1), (1) ON DUPLICATE KEY UPDATE id = id");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the row is found, where MySQL scans a range and compares as text",
      withExceptions = AssertionFailedError.class)
  void indexedTimeAndVariableBesideRangeAgrees() {
    checkAgreement("SELECT id FROM shifts WHERE starts = @starts AND id > 0");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is empty, where MySQL merges the alternatives into one index lookup",
      withExceptions = AssertionFailedError.class)
  void repeatedEqualityOfIndexedTimeAndVariableAgrees() {
    checkAgreement("SELECT id FROM shifts WHERE starts = @starts OR starts = @starts");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the last bit differs from that of MySQL's C library",
      withExceptions = AssertionFailedError.class)
  void exponentialAgreesInLastBit() {
    checkAgreement("SELECT EXP(1)");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the sum is 0.6667, where MySQL's join order makes it round each quotient",
      withExceptions = AssertionFailedError.class)
  void groupedQuotientsOfInnerJoinAgree() {
    checkAgreement(
        "SELECT SUM(SIGN(a.id) / 3), COUNT(DISTINCT a.id) FROM shifts a JOIN shifts b ON a.id = b.id GROUP BY SIGN(a.id), SIGN(b.id)");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the type is DECIMAL, not BIGINT",
      withExceptions = AssertionFailedError.class)
  void choiceOfYearAndParameterHasIntegerType() {
    checkAgreement("types SELECT COALESCE(YEAR(created), ?, k + 1) FROM t with LONGLONG:2");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is empty, where MySQL evaluates the constant and gives error 1690",
      withExceptions = AssertionFailedError.class)
  void overflowOfConstantFailsWithoutRows() {
    checkAgreement("SELECT AVG(DISTINCT YEAR('2024-01-01') * -2) FROM t GROUP BY created");
  }

  @Test
  @ExpectedToFail(
      value = "W8: only MySQL raises warning 1292",
      withExceptions = AssertionFailedError.class)
  void malformedBitOperandBesideNullRaisesWarning() {
    checkAgreement("SELECT 'abc' & ? with NULL:");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is 2, where MySQL gives error 3144",
      withExceptions = AssertionFailedError.class)
  void jsonUnquoteOfBinaryParameterFails() {
    checkAgreement("SELECT JSON_UNQUOTE(?) with BLOB:2");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is xA, where MySQL gives error 1253",
      withExceptions = AssertionFailedError.class)
  void collationOfBinaryParameterFails() {
    checkAgreement("SELECT LPAD(?, ?, 'x') COLLATE utf8mb4_bin with BLOB:A; DOUBLE:1.5");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is 1, where MySQL gives error 1525",
      withExceptions = AssertionFailedError.class)
  void unreachedInvalidDateInRowFails() {
    checkAgreement("SELECT (1, x'FFFE') < (2, DATE '2024-01-01')");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the type is DECIMAL, not BIGINT",
      withExceptions = AssertionFailedError.class)
  void nullIfOfConstantHasTypeOfColumn() {
    checkAgreement("types SELECT NULLIF(COALESCE(2, ~ -1), total) FROM readings");
  }

  @Test
  @ExpectedToFail(
      value = "W8: only MySQL raises warning 1292",
      withExceptions = AssertionFailedError.class)
  void lowestDoublePositionRaisesWarning() {
    checkAgreement("SELECT SUBSTRING('a', lowest) FROM readings");
  }

  @Test
  @ExpectedToFail(
      value = "W8: only cellgate raises warning 1292",
      withExceptions = AssertionFailedError.class)
  void emptyParameterBesideDecimalRaisesNoWarning() {
    checkAgreement("SELECT price = ?, ? + 1 FROM readings with STRING:; DOUBLE:1.5");
  }

  @Test
  @ExpectedToFail(
      value = "W8: error 1265, where MySQL stores the second member",
      withExceptions = AssertionFailedError.class)
  void paddedIndexIsAssignedToEnum() {
    checkAgreement("UPDATE readings SET kind = ' 2'");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the error is 3140, not 3141",
      withExceptions = AssertionFailedError.class)
  void invalidJsonInChoiceHasSameError() {
    checkAgreement("UPDATE readings SET document = IFNULL(?, document) with STRING:abc");
  }

  @Test
  @ExpectedToFail(
      value = "W8: only cellgate adds warning 1105 to 1292",
      withExceptions = AssertionFailedError.class)
  void unsignedCastOfMalformedParameterRaisesOneWarning() {
    for (ProtocolClient client : List.of(mysql, cellgate)) {
      ValuesIT.runStatement(client, "SELECT CAST(? AS UNSIGNED) with STRING:-1x");
    }
    checkAgreement("SELECT @@warning_count");
  }

  @Test
  @ExpectedToFail(
      value = "W8: only MySQL converts the second pair of operands, and warns",
      withExceptions = AssertionFailedError.class)
  void rowComparisonWarnsAboutOperandsThatDoNotDecide() {
    checkAgreement("SELECT (id, starts) = (0, 'bc') FROM shifts");
  }

  @Test
  @ExpectedToFail(
      value = "W8: only MySQL converts the count without a row, and warns",
      withExceptions = AssertionFailedError.class)
  void constantCountWarnsWithoutRows() {
    checkAgreement("SELECT SPACE('abc') FROM t");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the type is LONGLONG, where MySQL has DOUBLE",
      withExceptions = AssertionFailedError.class)
  void sumWithMaximumOfStringParameterIsDouble() {
    checkAgreement("types SELECT COUNT(*) * 2 + MAX(?) FROM shifts with STRING:3");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the text has a time, where MySQL has only the date",
      withExceptions = AssertionFailedError.class)
  void nullIfOfDateParameterHasNoTime() {
    checkAgreement("SELECT NULLIF(?, created) FROM documents with DATE:2024-02-29");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the error is 1048, where MySQL gives 1265",
      withExceptions = AssertionFailedError.class)
  void nullOfJsonFunctionInNotNullColumnIsTruncatedData() {
    checkAgreement("UPDATE documents SET body = JSON_EXTRACT(body, '$.missing')");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is empty, where MySQL's index lookup compares as times",
      withExceptions = AssertionFailedError.class)
  void negatedInequalityOfIndexedTimeAndVariableAgrees() {
    checkAgreement("SELECT id FROM shifts WHERE NOT starts <> @starts");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is empty, where MySQL's index lookup compares as times",
      withExceptions = AssertionFailedError.class)
  void optionalEqualityOfIndexedTimeAndVariableAgrees() {
    checkAgreement("SELECT id FROM shifts WHERE starts = @starts OR @starts IS NULL");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is empty, where MySQL's index lookup rounds 2.5 and finds id 3",
      withExceptions = AssertionFailedError.class)
  void lookupOfFractionalSumAgrees() {
    for (ProtocolClient client : List.of(mysql, cellgate)) {
      client.query("INSERT INTO t (k, id) VALUES (2, 2), (3, 3), (4, 4)");
    }
    checkAgreement("SELECT k FROM t WHERE id = ? + 0 with STRING:2.5");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is 10, where MySQL takes the choice for a TIME and gives 100000",
      withExceptions = AssertionFailedError.class)
  void choiceOfTimeAndStringParameterAsIntegerAgrees() {
    checkAgreement(
        "SELECT CAST(IF(id, starts, ?) AS SIGNED) FROM shifts WHERE id = 1 with STRING:2.5");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is 1, where MySQL reads the parameter's fraction and gives 0",
      withExceptions = AssertionFailedError.class)
  void malformedParameterBesideDecimalBoundAgrees() {
    checkAgreement("SELECT id BETWEEN ? AND 2.7 FROM shifts WHERE id = 2 with STRING:2.5x");
  }

  @Test
  @ExpectedToFail(
      value = "W8: the result is 0.3333, where MySQL keeps all digits of the quotient",
      withExceptions = AssertionFailedError.class)
  void quotientBesideTextAsDoubleAgrees() {
    checkAgreement("SELECT CAST(IF(id, id / 3, 'a') AS DOUBLE) FROM shifts WHERE id = 1");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is empty, where MySQL eliminates NOT and compares as times",
      withExceptions = AssertionFailedError.class)
  void doublyNegatedEqualityOfIndexedTimeAgrees() {
    checkAgreement("SELECT id FROM shifts WHERE NOT NOT starts = @starts");
  }

  @Test
  @ExpectedToFail(
      value = "W9: the result is empty, where MySQL eliminates NOT and compares as times",
      withExceptions = AssertionFailedError.class)
  void negatedAlternativesOfIndexedTimeAgree() {
    checkAgreement("SELECT id FROM shifts WHERE NOT (starts NOT IN (@starts) OR id IS NULL)");
  }

  @Test
  @ExpectedToFail(
      value = "W8: no row matches, where MySQL also converts the upper bound and gives error 1292",
      withExceptions = AssertionFailedError.class)
  void unreachedMalformedUpperBoundFails() {
    checkAgreement(
        "DELETE FROM readings WHERE price BETWEEN ? AND ? with STRING:9; STRING:550e8400-e29b");
  }

  @Test
  @ExpectedToFail(
      value = "X-sql: the quotient is rounded, where MySQL removes the constant grouping key",
      withExceptions = AssertionFailedError.class)
  void quotientGroupedByFixedColumnAgrees() {
    checkAgreement("SELECT AVG(total / 7) FROM readings WHERE price = 1 GROUP BY price");
  }

  @Test
  @ExpectedToFail(
      value = "X-sql: the parameter gets the digits of a time",
      withExceptions = AssertionFailedError.class)
  void coalescedDateParameterAsDecimalAgrees() {
    checkAgreement(
        "SELECT CAST(COALESCE(?, created) AS DECIMAL(20)) FROM documents with DATE:2020-01-31");
  }

  @Test
  @ExpectedToFail(
      value = "X-sql: the alias gets the digits of a time, so no row is found",
      withExceptions = AssertionFailedError.class)
  void aliasOfCoalescedDateAsDoubleAgrees() {
    checkAgreement(
        "SELECT COALESCE(DATE(created), created) AS since FROM documents"
            + " HAVING CAST(since AS DOUBLE) = 20240131");
  }

  @Test
  @ExpectedToFail(value = "F149: error 1235", withExceptions = AssertionFailedError.class)
  void malformedIdOrNonLeadingIndexColumnAgrees() throws Exception {
    for (ProtocolClient client : List.of(mysql, cellgate)) {
      client.requireSuccess(
          "CREATE TABLE tenant_files (id INT PRIMARY KEY, tenant INT, uuid VARCHAR(40),"
              + " title TEXT, KEY (tenant, uuid))");
      client.requireSuccess("INSERT INTO tenant_files VALUES (1, 0, '3e2f9c1a', 'report')");
    }
    checkAgreement(
        "SELECT title FROM tenant_files WHERE id = ? OR uuid = '3e2f9c1a' with STRING:3e2f9c1a");
  }

  @Test
  @ExpectedToFail(
      value = "X-sql: the seconds are not rounded",
      withExceptions = AssertionFailedError.class)
  void unixTimestampOfNullIfOfDateArithmeticAgrees() {
    checkAgreement(
        "SELECT UNIX_TIMESTAMP(NULLIF(CONCAT(created, '.7') + INTERVAL 1 DAY, '5'))"
            + " FROM documents");
  }

  @Test
  @ExpectedToFail(value = "F149: error 3065", withExceptions = AssertionFailedError.class)
  void distinctAnyValueSortedByItsCastAgrees() {
    checkAgreement(
        "SELECT DISTINCT ANY_VALUE(COALESCE(DATE(created), created)) FROM documents"
            + " ORDER BY CAST(ANY_VALUE(COALESCE(DATE(created), created)) AS DOUBLE)");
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
