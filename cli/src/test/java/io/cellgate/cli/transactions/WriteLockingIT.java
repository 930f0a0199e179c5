package io.cellgate.cli.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks of writes that read other tables, of global lookups, and of GET_LOCK. */
class WriteLockingIT extends AbstractTransactionIT {
  @BeforeEach
  void createTarget() throws SQLException {
    first.execute(
        "CREATE TABLE target (id INT PRIMARY KEY, code INT UNIQUE, v INT)",
        "INSERT INTO target VALUES (10, 1, 0)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO target SELECT id + 1, NULL, v FROM t WHERE id = 10  | false",
        "UPDATE target SET v = (SELECT v + 1 FROM t WHERE id = 10)       | false",
        "UPDATE target JOIN t USING (id) SET target.v = t.k              | true",
        "DELETE FROM target WHERE id IN (SELECT id FROM t WHERE id = 10) | true"
      })
  void sourceRowHasSharedLock(String write, boolean locksAtReadCommitted) throws Exception {
    for (String level : List.of(REPEATABLE_READ, READ_COMMITTED)) {
      first.begin(level);
      assertThat(first.run(write)).isEqualTo("1");

      assertThat(second.run("SELECT k FROM t WHERE id = 10 FOR SHARE NOWAIT")).isEqualTo("1");
      assertThat(second.run("SELECT k FROM t WHERE id = 10 FOR UPDATE NOWAIT"))
          .as(level)
          .isEqualTo(level.equals(REPEATABLE_READ) || locksAtReadCommitted ? "error 3572" : "1");
      first.execute("ROLLBACK");
    }
  }

  @Test
  void joinedUpdateWaitsForChangeOfSourceRow() throws Exception {
    first.execute("BEGIN", "UPDATE t SET v = 7 WHERE id = 10");
    Future<String> update =
        second.startBlocked(
            "UPDATE target JOIN t USING (id) SET target.v = t.v", "SELECT v FROM target");
    first.execute("COMMIT");

    assertThat(Client.await(update)).isEqualTo("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {REPEATABLE_READ, READ_COMMITTED})
  void lockingLookupFollowsKeyToAnotherRow(String level) throws Exception {
    first.execute("BEGIN", "UPDATE target SET id = 11 WHERE id = 10");
    second.begin(level);
    Future<String> lookup = second.startBlocked("SELECT id FROM target WHERE code = 1 FOR UPDATE");
    first.execute("UPDATE target SET id = 12 WHERE id = 11", "COMMIT");

    assertThat(Client.await(lookup)).isEqualTo("12");
  }

  @Test
  void lockingLookupOfAbsentKeyBlocksItsInsert() throws Exception {
    first.execute("BEGIN", "SELECT id FROM target WHERE code = 2 FOR UPDATE");
    Future<String> insert = second.startBlocked("INSERT INTO target VALUES (20, 2, 0)");
    first.execute("COMMIT");

    assertThat(Client.await(insert)).isEqualTo("1");
  }

  @Test
  void namedLockExcludesOtherRouters() throws Exception {
    assertThat(first.run("SELECT GET_LOCK(DATABASE(), 0)")).isEqualTo("1");
    assertThat(third.run("SELECT GET_LOCK(DATABASE(), 0)")).isEqualTo("0");
    Future<String> waiter = second.startBlocked("SELECT GET_LOCK(DATABASE(), 50)");
    first.close();

    assertThat(Client.await(waiter)).isEqualTo("1");
  }
}
