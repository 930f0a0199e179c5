package io.cellgate.cli.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence and the deadlock detection of GET_LOCK, with the row locks of real shards. */
class NamedLockIT extends AbstractTransactionIT {
  private static final long SEED = 64;
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final String ACQUIRE = "DO GET_LOCK(DATABASE(), -1)";
  private static final String INCREMENT = "UPDATE t SET v = v + 1";
  private static final String SUM = "SELECT SUM(v) FROM t";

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

  @ParameterizedTest
  @ValueSource(strings = {"(id INT)", "SELECT id FROM t"})
  void temporaryTableDoesNotWaitForTheFenceOfItsOwnTransaction(String definition) throws Exception {
    first.execute(ACQUIRE, "BEGIN", INCREMENT);

    first.execute(
        "CREATE TEMPORARY TABLE staging " + definition,
        "DROP TEMPORARY TABLE staging",
        "DO RELEASE_LOCK(DATABASE())",
        "COMMIT");

    assertThat(second.run(SUM)).isEqualTo("12");
  }

  @Test
  void holderRunsASchemaJobAndReleasesItsLock() throws Exception {
    first.execute(ACQUIRE, "ALTER TABLE t ADD KEY (v)");
    assertThat(second.run("SELECT GET_LOCK(DATABASE(), 0)")).isEqualTo("0");

    first.execute("DO RELEASE_LOCK(DATABASE())");

    assertThat(second.run("SELECT GET_LOCK(DATABASE(), 0)")).isEqualTo("1");
  }

  @Test
  void fenceOfCommitKeepsTheSnapshot() throws Exception {
    first.begin(REPEATABLE_READ);
    first.execute("UPDATE t SET v = 1 WHERE id = 10", ACQUIRE, SUM);
    second.execute("UPDATE t SET v = 1 WHERE id > 10");

    assertThat(first.run("COMMIT")).isEqualTo("0");
  }

  /** A holder releases its lock, or is killed at a random time of its commit. */
  @Test
  void eachHolderSeesAllCommitsOfEarlierHolders() throws Exception {
    Random random = new Random(SEED);
    int acknowledgedSum = 0;
    for (int round = 0; round < 24; round++) {
      try (Client holder = connect(SITES.get(round % SITES.size()));
          Client next = connect(SITES.get((round + 1) % SITES.size()))) {
        String kill = "KILL " + holder.run("SELECT CONNECTION_ID()");
        boolean writesBeforeLock = random.nextInt(4) == 0;
        holder.execute(
            "BEGIN",
            writesBeforeLock ? INCREMENT : ACQUIRE,
            writesBeforeLock ? ACQUIRE : INCREMENT);
        next.execute("SET read_mode = 'replica'", SUM);
        Future<String> firstSum = next.start(ACQUIRE, SUM);
        Future<String> commit = holder.start("COMMIT", "DO RELEASE_LOCK(DATABASE())");
        if (random.nextInt(3) > 0) {
          Thread.sleep(random.nextInt(40));
          List.of(first, second, third).get(round % SITES.size()).execute(kill);
        }
        boolean isAcknowledged = Client.await(commit).equals("0");
        int sum = Integer.parseInt(Client.await(firstSum));

        assertThat(sum)
            .as("round %d", round)
            .isGreaterThanOrEqualTo(acknowledgedSum + (isAcknowledged ? 12 : 0));
        // The locking read waits for a commit that is still in flight.
        assertThat(next.run("SET read_mode = 'primary'", SUM + " FOR UPDATE"))
            .as("round %d", round)
            .isEqualTo(Integer.toString(sum));
        next.execute("DO RELEASE_LOCK(DATABASE())");
        acknowledgedSum = sum;
      }
    }
  }

  private static String acquireAndReleaseAll(Client client, int lockNumber) throws SQLException {
    String result = client.run("SELECT GET_LOCK(CONCAT(DATABASE(), %d), 50)".formatted(lockNumber));
    client.execute("DO RELEASE_ALL_LOCKS()");
    return result;
  }
}
