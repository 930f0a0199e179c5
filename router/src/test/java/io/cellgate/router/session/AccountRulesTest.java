package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rights and defaults of the account ann, which may read the database app. */
class AccountRulesTest extends SessionFixture {
  private static final String DUMP_PATH = "app?connectionAttributes=program_name:mysqldump";

  @BeforeEach
  void createAccount() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT SELECT ON app.* TO ann");
  }

  @Test
  void primaryReadModeOfReaderBecomesStrong() throws SQLException {
    execute(connection, "ALTER USER ann SET read_mode = 'primary'");

    assertThat(queryRow(connectAnn("app"), "SELECT @@read_mode")).isEqualTo("strong");
  }

  @Test
  void defaultKeywordRestoresTheAccountsValue() throws SQLException {
    execute(
        connection,
        "ALTER USER ann SET read_mode = 'strong'",
        "ALTER USER ann SET max_staleness = '2s'",
        "ALTER USER ann SET max_statement_time = 1.5",
        "ALTER USER ann SET transaction_isolation = 'READ-COMMITTED'");
    Connection ann = connectAnn("app");
    List<String> expected = queryRows(ann, "SHOW VARIABLES");

    execute(
        ann,
        "SET read_mode = 'replica', max_staleness = '3s', max_statement_time = 9, sql_select_limit = 900",
        "SET read_mode = DEFAULT, max_staleness = DEFAULT, max_statement_time = DEFAULT, sql_select_limit = DEFAULT, transaction_isolation = DEFAULT, retain_snapshot = DEFAULT, read_cut = DEFAULT");

    assertThat(queryRows(ann, "SHOW VARIABLES")).isEqualTo(expected);
  }

  @Test
  void rowLimitDoesNotTruncateDump() throws SQLException {
    execute(connection, "ALTER USER ann SET sql_select_limit = 1");

    assertThat(queryRows(connectAnn(DUMP_PATH), "SELECT * FROM stock")).hasSize(3);
  }

  @Test
  void dumpContinuesAfterDeniedProbe() throws SQLException {
    Connection dump = connectAnn(DUMP_PATH);

    assertFails(dump, "SELECT * FROM performance_schema.column_masking_policy", 1142);

    assertThat(queryRow(dump, TOTAL)).isEqualTo("60");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP USER ann", "REVOKE SELECT ON app.* FROM ann"})
  void namedLocksEndWithTheRights(String revocation) throws SQLException {
    Connection other = connectAnn("app");
    execute(connectAnn("app"), "DO GET_LOCK('job', 0)");

    execute(connection, revocation);

    assertFails(other, "DO GET_LOCK('other', 0)", 1142);
    assertThat(queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
  }

  @Test
  void newPasswordClosesOtherConnections() throws SQLException {
    Connection changing = connectAnn("app");
    Connection other = connectAnn("app");
    Connection pooled = connectAnn("app");

    execute(changing, "SET PASSWORD = 'second'");

    assertThat(pooled.isValid(0)).isFalse();

    assertThat(queryRow(changing, TOTAL)).isEqualTo("60");
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> execute(other, "SET PASSWORD = 'secret'"))
        .returns("08S01", SQLException::getSQLState);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stock", "quantities"})
  void cursorEndsWithTheRights(String table) throws SQLException {
    execute(
        connection,
        "CREATE VIEW quantities AS SELECT quantity FROM stock",
        "GRANT SELECT ON app.quantities TO ann");
    PreparedStatement statement =
        connectAnn("app?useCursorFetch=true").prepareStatement("SELECT * FROM " + table);
    statement.setFetchSize(1);
    ResultSet rows = statement.executeQuery();
    assertThat(rows.next()).isTrue();
    execute(connection, "GRANT SELECT ON other.* TO ann");
    assertThat(rows.next()).isTrue();

    execute(connection, "REVOKE SELECT ON app.* FROM ann");

    assertFails(rows::next, 1142);
  }

  @Test
  void cursorOnReplacedViewEndsWithTheRightsOnItsOldTable() throws SQLException {
    execute(
        connection,
        "CREATE DATABASE own",
        "GRANT ALL ON own.* TO ann",
        "CREATE VIEW own.quantities AS SELECT quantity FROM app.stock");
    PreparedStatement statement =
        connectAnn("own?useCursorFetch=true").prepareStatement("SELECT * FROM quantities");
    statement.setFetchSize(1);
    ResultSet rows = statement.executeQuery();
    assertThat(rows.next()).isTrue();
    execute(connection, "CREATE OR REPLACE VIEW own.quantities AS SELECT 1 AS quantity");

    execute(connection, "REVOKE SELECT ON app.* FROM ann");

    assertFails(rows::next, 1142);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE stock", "ALTER TABLE stock RENAME COLUMN quantity TO amount"})
  void cursorOutlastsDdlAndAnUnrelatedGrant(String ddl) throws SQLException {
    PreparedStatement statement =
        connectAnn("app?useCursorFetch=true").prepareStatement("SELECT quantity FROM stock");
    statement.setFetchSize(1);
    ResultSet rows = statement.executeQuery();
    assertThat(rows.next()).isTrue();

    execute(connection, ddl, "GRANT SELECT ON other.* TO ann");

    assertThat(rows.next()).isTrue();
  }

  @Test
  void newPasswordSparesCommitAndTheStatementsThatFollowIt() throws SQLException {
    execute(connection, "GRANT ALL ON app.* TO ann");
    Connection ann = connectAnn("app");
    execute(ann, "SET autocommit = 0", INCREMENT);
    execute(connection, "ALTER USER ann IDENTIFIED BY 'second'");

    execute(ann, "COMMIT", "SET autocommit = 1");

    assertFails(ann, INCREMENT, 1053);
  }

  @Test
  void oldPasswordNeitherListsNorKillsConnections() throws SQLException {
    execute(connection, "GRANT ALL ON app.* TO ann");
    Connection listing = connectAnn("app");
    Connection killing = connectAnn("app");
    Connection current = connectAnn("app");
    String id = Sql.queryRow(current, "SELECT CONNECTION_ID()");
    execute(current, "SET PASSWORD = 'second'");

    assertFails(listing, "SHOW FULL PROCESSLIST", 1053);
    assertFails(killing, "KILL " + id, 1053);
    execute(current, INCREMENT);
  }

  @Test
  void preparedLockTablesKeepsItsDatabase() throws SQLException {
    execute(
        connection,
        "CREATE DATABASE scratch",
        "CREATE TABLE scratch.stock (id INT PRIMARY KEY)",
        "GRANT ALL ON scratch.* TO ann");
    Connection ann = connectAnn("scratch?useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    execute(
        ann,
        "SET @old_unique_checks = 1, @old_foreign_key_checks = 1, unique_checks = 0, foreign_key_checks = 0");
    PreparedStatement lock = ann.prepareStatement("LOCK TABLES stock WRITE");
    execute(ann, "USE app");

    lock.execute();

    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertFails(connection, "SELECT * FROM scratch.stock", 1027);
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.*", "*.*"})
  void viewGivesNoRightToLockItsTables(String readScope) throws SQLException {
    execute(
        connection,
        "CREATE DATABASE scratch",
        "GRANT ALL ON scratch.* TO ann",
        "GRANT SELECT ON " + readScope + " TO ann");
    Connection ann = connectAnn("scratch");
    execute(
        ann,
        "CREATE VIEW items AS SELECT * FROM app.stock",
        "CREATE TABLE copied (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO copied SELECT * FROM items");

    assertFails(ann, "SELECT * FROM items FOR UPDATE", 1142);
    assertFails(ann, "UPDATE copied JOIN items USING (id) SET copied.quantity = 0", 1142);
  }

  private Connection connectAnn(String path) throws SQLException {
    return server.connect("mysql", server.getFirstPort(), path, "ann", "secret");
  }
}
