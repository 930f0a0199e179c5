package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants on one database or table. The account ann may read app.stock and change app.notes. */
class ScopedGrantTest extends SessionFixture {
  private Connection ann;

  @BeforeEach
  void createAccount() throws SQLException {
    execute(
        connection,
        "CREATE TABLE payments (id INT PRIMARY KEY AUTO_INCREMENT, card INT)",
        "INSERT INTO payments VALUES (1, 4242)",
        "CREATE TABLE notes (id INT PRIMARY KEY, payment INT,"
            + " FOREIGN KEY (payment) REFERENCES payments (id))",
        "CREATE VIEW cards AS SELECT card FROM payments",
        "CREATE DATABASE hidden",
        "CREATE TABLE hidden.salaries (id INT PRIMARY KEY)",
        "CREATE USER ann IDENTIFIED BY 'p'",
        "GRANT SELECT ON app.stock TO ann",
        "GRANT SELECT ON app.cards TO ann",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON TABLE app.notes TO ann");
    ann = server.connectAs("ann", "p");
  }

  @Test
  void privilegeTablesListTheGrantsThatTheReaderMaySee() throws SQLException {
    execute(
        connection,
        "CREATE USER bob IDENTIFIED BY 'p'",
        "GRANT SELECT ON hidden.salaries TO bob",
        "GRANT SELECT ON app.* TO bob");
    String tables =
        "SELECT GROUP_CONCAT(grantee, table_name, ':', privilege_type ORDER BY grantee, table_name, privilege_type) FROM information_schema.table_privileges WHERE privilege_type IN ('SELECT', 'UPDATE')";
    String annRows =
        "'ann'@'%'cards:SELECT,'ann'@'%'notes:SELECT,'ann'@'%'notes:UPDATE,'ann'@'%'stock:SELECT";
    String databases =
        "SELECT COUNT(*) FROM information_schema.schema_privileges WHERE table_schema = 'app'";

    assertThat(queryRow(connection, tables)).isEqualTo(annRows + ",'bob'@'%'salaries:SELECT");
    assertThat(queryRow(ann, tables)).isEqualTo(annRows);
    assertThat(queryRow(connection, databases)).isEqualTo("1");
    assertThat(queryRow(ann, databases)).isEqualTo("0");
  }

  @Test
  void tableSizesAreEstimated() throws SQLException {
    assertThat(
            queryRow(
                ann,
                "SELECT table_rows FROM information_schema.tables WHERE table_name = 'stock' AND data_length > 0"))
        .isEqualTo("3");
  }

  @Test
  void viewShowsItsQueryOnlyToAReaderOfItsTables() throws SQLException {
    String query = "SELECT view_definition, security_type FROM information_schema.views";
    assertFails(ann, "SHOW CREATE VIEW cards", 1345);
    assertFails(ann, "SHOW CREATE TABLE cards", 1345);
    assertThat(queryRow(ann, query)).doesNotContain("payments").contains("INVOKER");

    execute(connection, "GRANT SELECT ON app.payments TO ann");
    try (Connection reader = server.connectAs("ann", "p")) {
      assertThat(queryRow(reader, "SHOW CREATE VIEW cards"))
          .contains("SQL SECURITY INVOKER", "payments");
      assertThat(queryRow(reader, query)).contains("payments");
    }
  }

  @Test
  void metadataQueryThatReadsAViewOfHiddenTablesIsDenied() {
    assertFails(ann, "SELECT card FROM information_schema.views, cards", 1142);
    assertFails(ann, "SELECT (SELECT MAX(card) FROM cards) FROM information_schema.views", 1142);
  }

  @Test
  void grantedTablesWork() throws SQLException {
    execute(
        ann,
        "INSERT INTO notes SELECT id, 1 FROM stock",
        "UPDATE notes SET payment = NULL WHERE id IN (SELECT MIN(id) FROM stock)",
        "DELETE FROM notes WHERE id = 3",
        "SELECT id FROM notes n FOR UPDATE OF n");
    assertThat(
            queryRow(
                ann,
                "WITH payments AS (SELECT id FROM notes)"
                    + " SELECT SUM(quantity) FROM stock JOIN payments USING (id)"))
        .isEqualTo("30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT card FROM payments",
        "SELECT missing FROM payments",
        "SELECT * FROM missing",
        "SELECT * FROM hidden.salaries",
        "SELECT * FROM cards",
        "SELECT id FROM stock WHERE EXISTS (SELECT 1 FROM payments)",
        "SELECT id FROM stock UNION SELECT card FROM payments",
        "WITH payments AS (SELECT missing FROM payments) SELECT * FROM payments",
        "SELECT (WITH payments AS (SELECT 1) SELECT * FROM payments), missing FROM payments",
        "EXPLAIN SELECT card FROM payments",
        "EXPLAIN ANALYZE SELECT * FROM cards",
        "SELECT id FROM stock FOR UPDATE",
        "INSERT INTO notes SELECT card, NULL FROM payments",
        "INSERT INTO notes SELECT card, NULL FROM cards",
        "INSERT INTO notes SELECT COUNT(*), NULL FROM information_schema.tables",
        "INSERT INTO notes VALUES ((SELECT card FROM payments), NULL)",
        "INSERT INTO stock VALUES (9, 9)",
        "REPLACE INTO stock VALUES (1, 9)",
        "UPDATE stock SET quantity = 0",
        "UPDATE notes JOIN stock USING (id) SET quantity = 0",
        "DELETE FROM stock",
        "DELETE stock FROM notes JOIN stock USING (id)",
        "DELETE FROM stock USING notes JOIN stock USING (id)",
        "LOCK TABLES stock WRITE",
        "CREATE TEMPORARY TABLE notes SELECT card FROM payments",
        "CREATE TEMPORARY TABLE notes LIKE payments",
        "TRUNCATE notes",
        "DROP TABLE notes",
        "SHOW STATEMENT DIGESTS"
      })
  void otherAccessIsDenied(String statement) throws SQLException {
    assertFails(ann, statement, 1142);
  }

  @Test
  void foreignKeyErrorNamesNoHiddenTable() throws SQLException {
    execute(
        connection,
        "INSERT INTO notes VALUES (1, NULL)",
        "CREATE TABLE audits (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES notes (id))",
        "INSERT INTO audits VALUES (1)");
    assertThatThrownBy(() -> execute(connection, "DELETE FROM notes"))
        .hasMessageContaining("audits");
    assertThatThrownBy(() -> execute(ann, "DELETE FROM notes"))
        .hasMessageContaining("parent row")
        .hasMessageNotContaining("audits");
  }

  @Test
  void planOfAnotherAccountGivesNoAccess() throws SQLException {
    assertThat(queryRow(connection, "SELECT * FROM cards")).isEqualTo("4242");
    assertFails(ann, "SELECT * FROM cards", 1142);
    execute(connection, "GRANT SELECT ON app.payments TO ann");
    assertThat(queryRow(ann, "SELECT * FROM cards")).isEqualTo("4242");
  }

  @Test
  void metadataShowsOnlyGrantedObjects() throws SQLException {
    assertThat(queryRows(ann, "SHOW TABLES")).containsExactly("cards", "notes", "stock");
    assertThat(queryRows(ann, "SHOW DATABASES")).contains("app").doesNotContain("hidden");
    for (String table : new String[] {"tables", "columns"}) {
      String query = "SELECT DISTINCT table_name FROM information_schema." + table;
      assertThat(queryRows(connection, query)).contains("payments", "salaries");
      assertThat(queryRows(ann, query)).containsExactlyInAnyOrder("cards", "notes", "stock");
      assertThat(queryRow(ann, "SELECT (SELECT COUNT(*) FROM (" + query + ") t)")).isEqualTo("3");
    }
    assertThat(queryRows(ann, "SHOW TABLE STATUS")).hasSize(3);
    assertThat(queryRow(ann, "SHOW CREATE TABLE notes")).contains("FOREIGN KEY");
    assertFails(ann, "SHOW CREATE TABLE payments", 1146);
    assertFails(ann, "DESCRIBE payments", 1146);
    assertFails(ann, "USE hidden", 1044);
    assertFails(ann, "USE missing", 1044);
  }

  @Test
  void allOnDatabasePermitsItsDdlOnly() throws SQLException {
    execute(connection, "GRANT ALL ON `my\\_shop`.* TO ann");
    execute(
        ann,
        "CREATE DATABASE my_shop",
        "USE my_shop",
        "CREATE TABLE items (id INT PRIMARY KEY)",
        "ALTER TABLE items ADD price INT",
        "INSERT INTO items VALUES (1, 5)",
        "CREATE TABLE copies SELECT * FROM app.stock");
    assertThat(queryRow(ann, "SELECT COUNT(*) FROM copies")).isEqualTo("3");
    assertFails(ann, "CREATE DATABASE myxshop", 1044);
    assertFails(ann, "DROP DATABASE app", 1044);
    assertFails(ann, "RENAME TABLE app.payments TO mine", 1142);
    assertFails(ann, "ALTER TABLE items RENAME TO app.items", 1142);
    assertFails(ann, "ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES app.payments (id)", 1142);
    assertFails(ann, "CREATE VIEW v AS SELECT * FROM app.payments", 1142);
    assertFails(ann, "CREATE VIEW v AS SELECT table_name FROM information_schema.tables", 1142);
    assertFails(ann, "CREATE TABLE c SELECT * FROM app.cards", 1142);
    assertFails(ann, "GRANT SELECT ON app.* TO ann", 1227);
    assertFails(ann, "CREATE USER bob IDENTIFIED BY 'p'", 1227);
    execute(ann, "DROP DATABASE my_shop");
  }

  @Test
  void revokeNamesTheScopeOfItsGrant() throws SQLException {
    execute(connection, "GRANT SELECT ON hidden.* TO ann");
    assertFails(connection, "REVOKE SELECT ON hidden.salaries FROM ann", 1141);
    assertFails(connection, "GRANT SELECT ON app.missing TO ann", 1146);
    execute(
        connection,
        "REVOKE SELECT ON app.stock FROM ann",
        "REVOKE INSERT, UPDATE, DELETE ON app.notes FROM ann",
        "ALTER USER ann IDENTIFIED BY 'q'");
    assertThat(queryRows(connection, "SHOW GRANTS FOR ann"))
        .containsExactly(
            "GRANT USAGE ON *.* TO `ann`@`%`",
            "GRANT SELECT ON `app`.`cards` TO `ann`@`%`",
            "GRANT SELECT ON `app`.`notes` TO `ann`@`%`",
            "GRANT SELECT ON `hidden`.* TO `ann`@`%`");
    Connection renewed = server.connectAs("ann", "q");
    assertFails(renewed, "SELECT * FROM stock", 1142);
    execute(renewed, "SELECT * FROM hidden.salaries");
    execute(connection, "REVOKE ALL PRIVILEGES, GRANT OPTION FROM ann");
    assertFails(renewed, "SELECT * FROM hidden.salaries", 1142);
  }
}
