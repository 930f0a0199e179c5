package io.cellgate.cli.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements of an ORM's findOrCreate, when another request creates the row first. */
class FindOrCreateIT extends AbstractTransactionIT {
  private static final String FIND = "SELECT id FROM users WHERE code = 5";

  @BeforeEach
  void createUsers() throws SQLException {
    first.execute(
        "CREATE TABLE users (id INT PRIMARY KEY, code INT, parent INT, UNIQUE KEY (code), FOREIGN KEY (parent) REFERENCES t (id))");
    first.begin(REPEATABLE_READ);
  }

  @Test
  void insertOfKeyThatWasReadAsAbsentIsADuplicate() throws Exception {
    first.execute("SELECT * FROM t WHERE id = 1");
    second.execute("INSERT INTO t VALUES (1, 0, 0)");

    assertThat(first.run("INSERT INTO t VALUES (1, 0, 0)")).isEqualTo("error 1062");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(2, 5, NULL)", "(2, 2, 10), (3, 3, 20), (4, 5, 30), (5, 6, 40)"})
  void duplicateKeepsTheSnapshotAndTheEarlierWrites(String rows) throws Exception {
    first.execute(FIND, "UPDATE t SET v = 1 WHERE id = 120");
    second.execute("BEGIN", "INSERT INTO users VALUES (1, 5, NULL)");
    var insert = first.startBlocked("INSERT INTO users VALUES " + rows);
    second.execute("COMMIT");

    assertThat(Client.await(insert)).isEqualTo("error 1062");
    try (Client reader = connect("a")) {
      assertThat(reader.run("SET read_mode = 'replica'", FIND)).isEqualTo("1");
    }
    assertThat(first.run("SELECT COUNT(*) FROM users")).isEqualTo("0");
    first.execute("COMMIT", "SET read_mode = 'replica'");
    assertThat(first.run("SELECT id FROM users")).isEqualTo("1");
    assertThat(third.run("SELECT v FROM t WHERE id = 120")).isEqualTo("1");
  }

  /** Both rows are on one shard, which for most owners is not that of their global entry. */
  @ParameterizedTest
  @ValueSource(strings = {READ_COMMITTED, REPEATABLE_READ})
  void simultaneousInsertsOfOneGlobalKeyDoNotDeadlock(String level) throws Exception {
    first.execute(
        "CREATE TABLE items (owner INT, id INT, code INT, PRIMARY KEY (owner, id), UNIQUE KEY (code))");
    for (int owner = 1; owner <= 3; owner++) {
      String find = "SELECT id FROM items WHERE code = 5";
      third.execute("DELETE FROM items", "BEGIN", find + " FOR UPDATE");
      first.begin(level);
      first.execute(find);
      second.begin(level);
      second.execute(find);
      String insert = "INSERT INTO items VALUES (" + owner + ", %d, 5)";
      var younger = second.startBlocked(insert.formatted(2), "COMMIT");
      var older = first.startBlocked(insert.formatted(1), "COMMIT");
      third.execute("COMMIT");

      assertThat(List.of(Client.await(older), Client.await(younger)))
          .containsExactlyInAnyOrder("0", "error 1062");
      first.execute("ROLLBACK");
      second.execute("ROLLBACK");
    }
  }

  /** The statements of Rails' find_or_create_by in a transaction, since version 7.1. */
  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR SHARE"})
  void lockingReadReturnsTheDuplicateAndKeepsTheSnapshot(String clause) throws Exception {
    first.execute(FIND, "UPDATE t SET v = 1 WHERE id = 120", "SAVEPOINT creation");
    second.execute("INSERT INTO users VALUES (1, 5, NULL)");
    assertThat(first.run("INSERT INTO users VALUES (2, 5, NULL)")).isEqualTo("error 1062");

    assertThat(first.run("ROLLBACK TO creation", FIND + " LIMIT 1 " + clause)).isEqualTo("1");

    assertThat(second.run(FIND + " FOR UPDATE NOWAIT")).isEqualTo("error 3572");
    assertThat(first.run("SELECT COUNT(*) FROM users")).isEqualTo("0");
    first.execute("UPDATE t SET v = v + 1 WHERE id = 120", "COMMIT", "SET read_mode = 'replica'");
    assertThat(first.run(FIND)).isEqualTo("1");
    assertThat(third.run("SELECT v FROM t WHERE id = 120")).isEqualTo("2");
  }

  @Test
  void lostUpdateAfterTheLockingReadOfADuplicateIsAConflict() throws Exception {
    first.execute("SELECT v FROM t WHERE id = 10");
    second.execute("INSERT INTO users VALUES (1, 5, NULL)", "UPDATE t SET v = 7 WHERE id = 10");
    assertThat(first.run("INSERT INTO users VALUES (2, 5, NULL)")).isEqualTo("error 1062");
    assertThat(first.run("SELECT v FROM t WHERE id = 10 FOR UPDATE")).isEqualTo("7");

    assertThat(first.run("UPDATE t SET v = 1 WHERE id = 10")).isEqualTo("error 1213");
  }

  @Test
  void updateOfTheDuplicateIsAConflict() throws Exception {
    first.execute(FIND);
    second.execute("INSERT INTO users VALUES (1, 5, NULL)");
    assertThat(first.run("INSERT INTO users VALUES (1, 5, NULL)")).isEqualTo("error 1062");

    assertThat(first.run("UPDATE users SET parent = 10 WHERE id = 1")).isEqualTo("error 1213");
  }

  @Test
  void insertOfKeyThatWasReadAndThenDeletedIsAConflict() throws Exception {
    first.execute("SELECT * FROM t WHERE id = 10");
    second.execute("DELETE FROM t WHERE id = 10");

    assertThat(first.run("INSERT INTO t VALUES (10, 0, 0)")).isEqualTo("error 1213");
  }

  @Test
  void successfulInsertMovesTheSnapshot() throws Exception {
    first.execute("SELECT * FROM t WHERE id = 120");
    second.execute("DELETE FROM t WHERE id IN (10, 20)");

    first.execute("INSERT INTO t VALUES (10, 2, 7)");

    assertThat(first.run("SELECT v FROM t FORCE INDEX (k) WHERE k <= 2")).isEqualTo("7");
  }
}
