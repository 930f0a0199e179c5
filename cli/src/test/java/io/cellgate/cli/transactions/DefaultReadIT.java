package io.cellgate.cli.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads in the default mode, which use the router's cache and its record of recent writes. */
class DefaultReadIT extends AbstractTransactionIT {
  private static final int ROW_COUNT = 12;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT UUID() FROM t WHERE id = 10",
        "SELECT RAND() FROM t WHERE id IN (10, 20)",
        "SELECT token FROM tokens WHERE id = 10"
      })
  void volatileValueIsNeverRepeated(String query) throws Exception {
    first.execute(
        "CREATE VIEW tokens AS SELECT id, UUID() AS token FROM t", "SET read_mode = 'replica'");

    assertThat(IntStream.range(0, 1000).mapToObj(_ -> first.run(query))).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM users WHERE code = ", "DELETE FROM t WHERE id = 10 * "})
  void readIncludesDeleteThatItsRouterHasRepeated(String delete) throws Exception {
    first.execute(
        "CREATE TABLE users (id INT PRIMARY KEY, code INT, parent INT, UNIQUE KEY (code), FOREIGN KEY (parent) REFERENCES t (id) ON DELETE CASCADE)",
        "INSERT INTO users SELECT 100 + k, k, id FROM t");
    try (Client reader = connect("b")) {
      reader.execute("SELECT * FROM users", "SET read_mode = 'replica'");
      for (int code = 1; code <= ROW_COUNT; code++) {
        var original = first.start(delete + code);
        second.execute(delete + code);

        assertThat(reader.run("SELECT id FROM users WHERE id = " + (100 + code))).isEmpty();
        assertThat(Client.await(original)).isIn("0", "1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE parents SET code = 100 + id WHERE id = %d",
        "INSERT INTO parents VALUES (%d, 0, 0) ON DUPLICATE KEY UPDATE code = 100 + id",
        "UPDATE parents SET code = 100 + id, n = n + 1 WHERE id = %d",
        "INSERT INTO parents VALUES (%d, 0, 0) ON DUPLICATE KEY UPDATE code = 100 + id, n = n + 1"
      })
  void readIncludesCascadeOfUpdateThatItsRouterHasRepeated(String update) throws Exception {
    first.execute(
        "CREATE TABLE parents (id INT PRIMARY KEY, code INT, n INT, UNIQUE KEY (code))",
        "CREATE TABLE children (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES parents (code) ON UPDATE CASCADE)",
        "INSERT INTO parents SELECT k, k, 0 FROM t",
        "INSERT INTO children SELECT id, k FROM t");
    try (Client reader = connect("b")) {
      reader.execute("SELECT * FROM children", "SET read_mode = 'replica'");
      for (int id = 1; id <= ROW_COUNT; id++) {
        var original = first.start(update.formatted(id));
        second.execute(update.formatted(id));

        assertThat(reader.run("SELECT code FROM children WHERE id = " + 10 * id))
            .isEqualTo(Integer.toString(100 + id));
        Client.await(original);
      }
    }
  }

  @Test
  void readIncludesRowThatARepeatedInsertHasSkipped() throws Exception {
    first.execute("CREATE TABLE seen (id INT PRIMARY KEY)");
    second.execute("SET SESSION TRANSACTION ISOLATION LEVEL " + READ_COMMITTED);
    try (Client reader = connect("b")) {
      reader.execute("SELECT * FROM seen", "SET read_mode = 'replica'");
      for (int id = 10; id <= 10 * ROW_COUNT; id += 10) {
        first.execute("INSERT INTO seen VALUES (%d)".formatted(id));
        second.execute(
            "INSERT INTO seen SELECT id FROM t WHERE id = %1$d AND NOT EXISTS (SELECT 1 FROM seen WHERE id = %1$d)"
                .formatted(id));

        assertThat(reader.run("SELECT id FROM seen WHERE id = " + id)).isNotEmpty();
      }
    }
  }

  /**
   * The second execution of each statement finds no trace of the row that the first has removed.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REPLACE INTO parents VALUES (#, NOW(6))                                | children WHERE id = 100 + #
          REPLACE INTO users VALUES (200 + #, #, 0)                              | users WHERE id = 100 + #
          UPDATE users SET id = 200 + #, n = n + 1 WHERE code = #                | users WHERE id = 100 + #
          REPLACE INTO items VALUES (#, 2, 7, 0)                                 | items WHERE owner = # AND id = 1
          DELETE FROM items WHERE owner = # AND code = 7                         | items WHERE owner = # AND id = 1
          UPDATE items SET id = 2, n = n + 1 WHERE owner = # AND code = 7        | items WHERE owner = # AND id = 1
          INSERT INTO items VALUES (#, 3, 7, 0) ON DUPLICATE KEY UPDATE id = 2   | items WHERE owner = # AND id = 1
          """)
  void readOmitsRowThatARepeatedWriteHasRemoved(String write, String removedRow) throws Exception {
    first.execute(
        "CREATE TABLE parents (id INT PRIMARY KEY, updated_at DATETIME(6))",
        "CREATE TABLE children (id INT PRIMARY KEY, parent INT, UNIQUE KEY (parent), FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE)",
        "CREATE TABLE users (id INT PRIMARY KEY, code INT, n INT, UNIQUE KEY (code))",
        "CREATE TABLE items (owner INT, id INT, code INT, n INT, PRIMARY KEY (owner, id), UNIQUE KEY (owner, code))",
        "INSERT INTO parents SELECT k, NULL FROM t",
        "INSERT INTO children SELECT 100 + k, k FROM t",
        "INSERT INTO users SELECT 100 + k, k, 0 FROM t",
        "INSERT INTO items SELECT k, 1, 7, 0 FROM t");
    try (Client reader = connect("b")) {
      reader.execute("SELECT * FROM items", "SET read_mode = 'replica'");
      for (int row = 1; row <= ROW_COUNT; row++) {
        String statement = write.replace("#", Integer.toString(row));
        var original = first.start(statement);
        second.execute(statement);

        assertThat(reader.run("SELECT id FROM " + removedRow.replace("#", Integer.toString(row))))
            .isEmpty();
        Client.await(original);
      }
    }
  }
}
