package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each kind of statement with each kind of grant, as docs/sessions.md describes them. */
class GrantMatrixTest extends SessionFixture {
  private static final Set<Integer> DENIAL_CODES = Set.of(1044, 1142, 1227);

  /** What a statement needs. */
  private enum Right {
    NONE,
    READ_TABLE,
    READ_VIEW,
    WRITE_TABLE,
    LOCK_VIEW,
    CHANGE_SCHEMA,
    ADMINISTER
  }

  private enum Mode {
    TEXT,
    PREPARED,
    /** The account prepares as an administrator, and executes with the grant under test. */
    PREPARED_BEFORE_REVOKE,
    /** The cut was made while the account was an administrator. */
    NAMED_CUT
  }

  /** Those of one right run in order, and all succeed if the account has it. */
  private static final Map<Right, List<String>> STATEMENTS =
      Map.of(
          Right.NONE,
          List.of("SELECT 1", "SET @a = 1", "SHOW VARIABLES LIKE 'version'", "SHOW GRANTS"),
          Right.READ_TABLE,
          List.of(
              "SELECT quantity FROM app.stock WHERE id = 1",
              "SELECT COUNT(*) FROM app.stock a JOIN app.stock b USING (id)",
              "SELECT (SELECT MAX(id) FROM app.stock)",
              "SELECT 1 UNION SELECT id FROM app.stock",
              "WITH c AS (SELECT id FROM app.stock) SELECT * FROM c",
              "SELECT * FROM (SELECT id FROM app.stock) d",
              "EXPLAIN SELECT * FROM app.stock",
              "EXPLAIN ANALYZE SELECT * FROM app.stock"),
          Right.READ_VIEW,
          List.of(
              "SELECT * FROM app.amounts",
              "SELECT EXISTS (SELECT 1 FROM app.amounts)",
              "EXPLAIN ANALYZE SELECT * FROM app.amounts"),
          Right.WRITE_TABLE,
          List.of(
              "SELECT id FROM app.stock FOR UPDATE",
              "SELECT id FROM app.stock FOR SHARE",
              "SELECT * FROM (SELECT id FROM app.stock FOR UPDATE) d",
              "INSERT INTO app.stock VALUES (4, 40)",
              "INSERT IGNORE INTO app.stock SELECT id + 10, 1 FROM app.stock",
              "INSERT INTO app.stock VALUES (1, 0) ON DUPLICATE KEY UPDATE quantity = 11",
              "REPLACE INTO app.stock VALUES (2, 21)",
              "UPDATE app.stock SET quantity = 31 WHERE id = 3",
              "UPDATE app.stock a JOIN app.stock b USING (id) SET a.quantity = 5",
              "DELETE a FROM app.stock a JOIN app.stock b USING (id) WHERE a.id = 2",
              "DELETE FROM app.stock WHERE id = 3"),
          Right.LOCK_VIEW,
          List.of("SELECT * FROM app.amounts FOR UPDATE", "SELECT * FROM app.amounts FOR SHARE"),
          Right.CHANGE_SCHEMA,
          List.of(
              "CREATE TABLE app.created (id INT PRIMARY KEY)",
              "CREATE TABLE app.similar LIKE app.stock",
              "CREATE TABLE app.copied SELECT * FROM app.stock",
              "CREATE VIEW app.ids AS SELECT id FROM app.stock",
              "ALTER TABLE app.stock ADD note INT",
              "CREATE INDEX by_quantity ON app.stock (quantity)",
              "ALTER DATABASE app COLLATE utf8mb4_bin",
              "DROP VIEW app.amounts",
              "TRUNCATE app.stock",
              "RENAME TABLE app.stock TO app.renamed",
              "DROP TABLE IF EXISTS app.stock, app.renamed",
              "DROP DATABASE app"),
          Right.ADMINISTER,
          List.of(
              "CREATE USER bob IDENTIFIED BY 'p'",
              "ALTER USER bob IDENTIFIED BY 'q'",
              "GRANT SELECT ON app.* TO bob",
              "SHOW GRANTS FOR bob",
              "REVOKE SELECT ON app.* FROM bob",
              "DROP USER bob",
              "FLUSH PRIVILEGES",
              "SHOW STATEMENT DIGESTS"));

  private record Grant(List<String> clauses, Set<Right> rights) {}

  private static Stream<Arguments> listCases() {
    String write = "SELECT, INSERT, UPDATE, DELETE ON ";
    Set<Right> none = EnumSet.of(Right.NONE);
    Set<Right> reader = EnumSet.range(Right.NONE, Right.READ_VIEW);
    Set<Right> writer = EnumSet.range(Right.NONE, Right.LOCK_VIEW);
    return Stream.of(
            new Grant(List.of(), none),
            new Grant(List.of("ALL ON other.*"), none),
            new Grant(List.of(write + "app.amounts"), none),
            new Grant(List.of("SELECT ON app.stock"), EnumSet.of(Right.NONE, Right.READ_TABLE)),
            new Grant(List.of("SELECT ON app.stock", write + "app.amounts"), reader),
            new Grant(List.of("SELECT ON app.*"), reader),
            new Grant(List.of("SELECT ON *.*"), reader),
            new Grant(List.of("SELECT ON *.*", "ALL ON other.*"), reader),
            new Grant(
                List.of(write + "app.stock"),
                EnumSet.of(Right.NONE, Right.READ_TABLE, Right.WRITE_TABLE)),
            new Grant(
                List.of(write + "app.stock", "SELECT ON app.amounts"),
                EnumSet.range(Right.NONE, Right.WRITE_TABLE)),
            new Grant(List.of(write + "app.stock", write + "app.amounts"), writer),
            new Grant(List.of(write + "app.*"), writer),
            new Grant(List.of(write + "*.*"), writer),
            new Grant(List.of("ALL ON app.*"), EnumSet.range(Right.NONE, Right.CHANGE_SCHEMA)),
            new Grant(List.of("ALL ON *.*"), EnumSet.allOf(Right.class)))
        .flatMap(grant -> Stream.of(Mode.values()).map(mode -> Arguments.of(grant, mode)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void statementSucceedsExactlyIfTheGrantCoversIt(Grant grant, Mode mode) throws SQLException {
    execute(
        connection,
        "CREATE VIEW amounts AS SELECT quantity FROM stock",
        "CREATE USER ann IDENTIFIED BY 'p'",
        "GRANT ALL ON *.* TO ann");
    cluster.createNamedCut("nightly");
    Connection ann =
        server.connect("mysql", server.getFirstPort(), "?useServerPrepStmts=true", "ann", "p");
    List<Case> cases = new ArrayList<>();
    for (Right right :
        mode == Mode.NAMED_CUT
            ? EnumSet.range(Right.NONE, Right.READ_VIEW)
            : EnumSet.allOf(Right.class)) {
      for (String sql : STATEMENTS.get(right)) {
        cases.add(new Case(right, sql, createAction(ann, sql, mode)));
      }
    }
    if (mode == Mode.NAMED_CUT) {
      execute(ann, "SET read_cut = 'nightly'");
    }
    execute(connection, "REVOKE ALL ON *.* FROM ann");
    for (String clause : grant.clauses) {
      execute(connection, "GRANT " + clause + " TO ann");
    }

    SoftAssertions assertions = new SoftAssertions();
    for (Case statement : cases) {
      if (grant.rights.contains(statement.right)) {
        assertions.assertThat(statement.getErrorCode()).as(statement.sql).isZero();
      } else {

        assertions.assertThat(statement.getErrorCode()).as(statement.sql).isIn(DENIAL_CODES);
      }
    }
    assertions.assertAll();
    if (!grant.rights.contains(Right.WRITE_TABLE)) {
      assertThat(queryRows(connection, TOTAL)).containsExactly("60");
    }
  }

  private interface Action {
    void run() throws SQLException;
  }

  private record Case(Right right, String sql, Action action) {
    /** Returns 0 after a success. */
    int getErrorCode() {
      try {
        action.run();
        return 0;
      } catch (SQLException e) {
        return e.getErrorCode();
      }
    }
  }

  private static Action createAction(Connection account, String sql, Mode mode)
      throws SQLException {
    return switch (mode) {
      case TEXT, NAMED_CUT -> () -> execute(account, sql);
      case PREPARED -> () -> account.prepareStatement(sql).execute();
      case PREPARED_BEFORE_REVOKE -> {
        PreparedStatement prepared = account.prepareStatement(sql);
        yield prepared::execute;
      }
    };
  }
}
