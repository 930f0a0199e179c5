package io.cellgate.cli.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence and the deadlock detection of GET_LOCK, with the row locks of real shards. */
class NamedLockIT extends AbstractTransactionIT {
  @Test
  void exactlyOneOfTwoSimultaneousWaitsFails() throws Exception {
    first.execute("DO GET_LOCK(CONCAT(DATABASE(), 1), 0)");
    second.execute("DO GET_LOCK(CONCAT(DATABASE(), 2), 0)");
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      Future<String> left = executor.submit(() -> acquireAndReleaseAll(first, 2));
      Future<String> right = executor.submit(() -> acquireAndReleaseAll(second, 1));
      assertThat(List.of(left.get(), right.get()))
          .contains("1")
          .anyMatch(result -> result.contains("3058"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE})
  void writesOfAHolderCommit(String level) throws Exception {
    first.begin(level);
    first.execute(
        "SELECT * FROM t",
        "DO GET_LOCK(DATABASE(), 0)",
        "UPDATE t SET v = v + 1 WHERE id = 10",
        "COMMIT",
        "UPDATE t SET v = v + 1",
        "UPDATE t SET v = v + 1 ORDER BY k LIMIT 2",
        "INSERT INTO t VALUES (1, 0, 100), (2, 0, 100), (3, 0, 100)",
        "INSERT INTO t SELECT id + 3, k, v FROM t WHERE id < 4",
        "DELETE FROM t WHERE id = 1");
    assertThat(first.run("INSERT INTO t VALUES (7, 0, 1), (2, 0, 1)")).contains("1062");
    assertThat(second.run("SELECT SUM(v) FROM t")).isEqualTo("515");
  }

  private static String acquireAndReleaseAll(Client client, int lockNumber) throws SQLException {
    String result = client.run("SELECT GET_LOCK(CONCAT(DATABASE(), %d), 50)".formatted(lockNumber));
    client.execute("DO RELEASE_ALL_LOCKS()");
    return result;
  }
}
