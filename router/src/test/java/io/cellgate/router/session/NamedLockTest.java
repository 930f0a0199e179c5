package io.cellgate.router.session;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.JdbcConnection;
import io.cellgate.core.KnownBugException;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.position.PositionToken;
import io.cellgate.sql.catalog.NamedLockStore;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** GET_LOCK between connections. */
class NamedLockTest extends SessionFixture {
  @Test
  void excludesOtherConnectionUntilHolderCloses() throws SQLException {
    try (Connection holder = server.connect()) {
      assertThat(Sql.queryRow(holder, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
      Sql.execute(holder, "BEGIN", "ROLLBACK");

      assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 1)")).isEqualTo("0");
      assertThat(Sql.queryRow(connection, "SELECT RELEASE_LOCK('job')")).isEqualTo("0");
      assertThat(Sql.queryRow(connection, "SELECT IS_USED_LOCK('job')"))
          .isEqualTo(Sql.queryRow(holder, "SELECT CONNECTION_ID()"));
    }
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
  }

  @Test
  void preparedCallTakesLockOnlyWhenExecuted() throws SQLException {
    Connection preparing =
        server.connectWithOptions(
            "mysql", "useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    try (PreparedStatement statement =
        preparing.prepareStatement("SELECT GET_LOCK(?, ?), JSON_ARRAY(?, ?)")) {
      statement.setString(1, "job");
      statement.setInt(2, 0);
      statement.setInt(3, 5);
      statement.setString(4, "5");
      assertThat(Sql.readRows(statement.executeQuery())).containsExactly("1|[5, \"5\"]");
    }

    assertThat(Sql.queryRow(preparing, "SELECT RELEASE_ALL_LOCKS()")).isEqualTo("1");
  }

  @Test
  void closesHolderWhoseLeaseHasExpired() throws SQLException {
    try (Connection holder = server.connect()) {
      assertThat(Sql.queryRow(holder, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
      cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);

      assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
      TestServer.waitUntil(() -> !isValid(holder));
    }
  }

  @Test
  void refusesCallThatWouldRunForEachRow() {
    Sql.assertFails(connection, "SELECT GET_LOCK('job', 0) FROM stock", 1235);
  }

  @Test
  void refusesCallWhoseRowTheLimitOmits() throws SQLException {
    Sql.assertFails(connection, "SELECT GET_LOCK('job', 0) LIMIT 0", 1235);
    Sql.execute(connection, "SET sql_select_limit = 0");
    Sql.assertFails(connection, "SELECT GET_LOCK('job', 0)", 1235);
  }

  /** The router's own clock has not advanced, so only the shard can know of the expiry. */
  @ParameterizedTest
  @ValueSource(strings = {"SET autocommit = 1", "BEGIN"})
  void writeOfPreviousHolderDoesNotCommit(String begin) throws SQLException {
    Connection holder = server.connect();
    Sql.execute(holder, "DO GET_LOCK('job', 0)", INCREMENT, begin);
    cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");

    assertThatThrownBy(() -> Sql.execute(holder, INCREMENT, "COMMIT"))
        .isInstanceOf(SQLException.class);
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
    Sql.execute(connection, INCREMENT);
  }

  @Test
  void closesHolderAfterSuspensionOfItsRouter() throws SQLException {
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    cluster.missedNanos.addAndGet(NamedLockStore.LEASE.toNanos());
    assertThatThrownBy(() -> Sql.execute(connection, TOTAL)).isInstanceOf(SQLException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {TOTAL, INCREMENT, "SELECT 1", "SELECT GET_LOCK('job', 0)", "/* ping */"})
  void closesHolderAfterASuspensionThatNoClockShows(String statement) throws SQLException {
    Connection holder = server.connectWithOptions("mysql", "useServerPrepStmts=false");
    Sql.execute(holder, "DO GET_LOCK('job', 0)", statement);
    cluster.hiddenNanos.set(NamedLockStore.LEASE.toNanos());
    assertThatThrownBy(() -> Sql.execute(holder, statement)).isInstanceOf(SQLException.class);
  }

  @Test
  void readOfHolderAsksNoSecondHost() throws SQLException {
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    int checkCount = cluster.clockCheckCount.get();
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("60");
    assertThat(cluster.clockCheckCount).hasValue(checkCount);
  }

  @Test
  void expiryDuringCommitReportsUnknownOutcome() throws SQLException {
    Connection holder = server.connect();
    Sql.execute(holder, "DO GET_LOCK('job', 0)", "BEGIN", INCREMENT);
    cluster.onUnacknowledgedCommit =
        () -> cluster.missedNanos.addAndGet(NamedLockStore.LEASE.toNanos());
    Sql.assertFails(holder, "COMMIT", 9004);
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void exactlyOneWaitOfACycleFails(int connectionCount) throws SQLException {
    List<Connection> holders = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      holders.add(server.connect(server.startRouter(SessionLimits.DEFAULT, null)));
      Sql.execute(holders.getLast(), "DO GET_LOCK('lock%d', 0)".formatted(index));
    }
    List<CompletableFuture<String>> results =
        IntStream.range(0, connectionCount)
            .mapToObj(
                index -> startWait(holders.get(index), "lock" + (index + 1) % connectionCount))
            .toList();
    assertThat(results.stream().map(CompletableFuture::join))
        .containsOnly("1", "3058")
        .containsOnlyOnce("3058");
  }

  @Test
  void waitThatHasEndedCausesNoDeadlock() throws SQLException {
    Connection other = server.connect();
    Sql.execute(connection, "DO GET_LOCK('first', 0)");
    assertThat(Sql.queryRow(other, "SELECT GET_LOCK('second', 0), GET_LOCK('first', 1)"))
        .isEqualTo("1|0");
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('second', 1)")).isEqualTo("0");
  }

  @Test
  void killQueryEndsWaitAndKeepsTransaction() throws SQLException {
    Connection waiter = server.connect();
    String kill = "KILL QUERY " + Sql.queryRow(waiter, "SELECT CONNECTION_ID()");
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    Sql.execute(waiter, "DO GET_LOCK('other', 0)", "BEGIN", INCREMENT);
    CompletableFuture<Void> failure =
        CompletableFuture.runAsync(
            () -> Sql.assertFails(waiter, "SELECT GET_LOCK('job', -1)", 1317),
            Thread.ofPlatform()::start);
    while (!failure.isDone()) {
      Sql.execute(connection, kill);
    }
    failure.join();
    Sql.execute(waiter, "COMMIT");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET_LOCK('job', 0)", "IS_FREE_LOCK('job')", "IS_USED_LOCK('job')"})
  void readAfterCallIncludesCommitsOfPreviousHolder(String call) throws SQLException {
    Connection next = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    Sql.execute(next, TOTAL);
    Sql.execute(connection, "DO GET_LOCK('job', 0)", INCREMENT);
    long commitPosition =
        PositionToken.decode(
            TestServer.CLUSTER_ID, Sql.queryRow(connection, "SELECT @@position_token"));
    Sql.execute(connection, "DO RELEASE_LOCK('job')");

    Sql.execute(next, "DO " + call, TOTAL);

    assertThat(cluster.openings.getLast().minPosition()).isGreaterThanOrEqualTo(commitPosition);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killedHolderDoesNotCommitUnderNextHolder(boolean writesBeforeLock) throws Exception {
    Connection holder = server.connect();
    String kill = "KILL " + Sql.queryRow(holder, "SELECT CONNECTION_ID()");
    String acquire = "DO GET_LOCK('job', 0)";
    Sql.execute(
        holder,
        "BEGIN",
        writesBeforeLock ? INCREMENT : acquire,
        writesBeforeLock ? acquire : INCREMENT);
    cluster.delaysCommits = true;
    CompletableFuture<Integer> commit = startStatement(holder, "COMMIT");
    TestServer.waitUntil(() -> !cluster.delayedCommits.isEmpty());
    cluster.delaysCommits = false;

    Sql.execute(connection, kill);
    String acquired = Sql.queryRow(connection, "SELECT GET_LOCK('job', 1)");
    cluster.delayedCommits.remove().run();

    assertThat(acquired).isEqualTo("0");
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
    commit.join();
  }

  @Test
  void ddlOfPreviousHolderDoesNotCommit() throws SQLException {
    Connection holder = server.connect();
    Sql.execute(holder, "DO GET_LOCK('job', 0)", "CREATE TABLE applied (id INT PRIMARY KEY)");
    cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");

    assertThatThrownBy(() -> Sql.execute(holder, "DROP TABLE stock"))
        .isInstanceOf(SQLException.class);

    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void killedHolderKeepsLockUntilItsSchemaJobEnds() throws SQLException {
    Connection holder = server.connect();
    String kill = "KILL " + Sql.queryRow(holder, "SELECT CONNECTION_ID()");
    Sql.execute(holder, "DO GET_LOCK('job', 0)");
    CompletableFuture<Runnable> continuation = new CompletableFuture<>();
    cluster.onCatalogChange = continuation::complete;
    CompletableFuture<Integer> ddl =
        startStatement(holder, "CREATE INDEX by_quantity ON stock (quantity)");
    Runnable continueJob = continuation.join();

    Sql.execute(connection, kill);
    String acquired = Sql.queryRow(connection, "SELECT GET_LOCK('job', 1)");
    continueJob.run();

    assertThat(acquired).isEqualTo("0");
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
    Sql.assertFails(connection, "CREATE INDEX by_quantity ON stock (quantity)", 1061);
    ddl.join();
  }

  @Test
  @ExpectedToFail(
      value = "K12: each takeover leaves its fence key for good",
      withExceptions = KnownBugException.class)
  void takeoverLeavesNoKey() throws SQLException {
    Sql.execute(server.connect(), "DO GET_LOCK('job', 0)");
    int keyCount = cluster.countKeys();
    cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);

    Sql.execute(connection, "DO GET_LOCK('job', 0)");

    runCheck("expected: 0 but was: 1$", () -> assertThat(cluster.countKeys() - keyCount).isZero());
  }

  @Test
  void changeOfUserReturnsOnlyAfterTheRelease() throws Exception {
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    cluster.delaysCatalogReads = true;
    FutureTask<Object> change =
        new FutureTask<>(() -> {
          connection.unwrap(JdbcConnection.class).changeUser("root", TestServer.PASSWORD);
          return true;
        });
    Thread.ofPlatform().start(change);

    assertThat(change).failsWithin(Duration.ofMillis(500));

    cluster.delaysCatalogReads = false;
    TestServer.waitUntil(() -> {
      Optional.ofNullable(cluster.delayedCatalogReads.poll()).ifPresent(Runnable::run);
      return change.isDone();
    });
    change.get();
    assertThat(Sql.queryRow(server.connect(), "SELECT IS_FREE_LOCK('job')")).isEqualTo("1");
  }

  @Test
  void releaseDoesNotWaitForOwnTransaction() throws SQLException {
    Sql.execute(connection, "DO GET_LOCK('job', 0)", "BEGIN", INCREMENT, "DO GET_LOCK('other', 0)");

    assertThat(Sql.queryRow(connection, "SELECT RELEASE_LOCK('job')")).isEqualTo("1");

    assertThat(Sql.queryRow(server.connect(), "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
    Sql.execute(connection, "COMMIT");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RELEASE_LOCK('job')", "RELEASE_ALL_LOCKS()"})
  void releaseDoesNotWaitForAPartlyGrantedFence(String call) throws SQLException {
    Sql.execute(connection, "DO GET_LOCK('job', 0), GET_LOCK('other', 0)", "BEGIN", TOTAL);
    cluster.failsAfterCatalogLocks = true;
    Sql.assertFails(connection, INCREMENT, 1205);

    assertThat(startStatement(connection, "DO " + call))
        .succeedsWithin(Duration.ofSeconds(20))
        .isEqualTo(0);

    assertThat(Sql.queryRow(server.connect(), "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
    Sql.execute(connection, INCREMENT, "COMMIT");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void timeoutEndsTheWaitOfATakeoverForAnUndecidedCommit() throws SQLException {
    Connection holder = server.connect();
    Sql.execute(holder, "DO GET_LOCK('job', 0)", "BEGIN", INCREMENT);
    cluster.delaysCommits = true;
    CompletableFuture<Integer> commit = startStatement(holder, "COMMIT");
    TestServer.waitUntil(() -> !cluster.delayedCommits.isEmpty());
    cluster.delaysCommits = false;
    cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);

    assertThat(startStatement(connection, "SET @acquired = GET_LOCK('job', 1)"))
        .succeedsWithin(Duration.ofSeconds(25))
        .isEqualTo(0);

    assertThat(Sql.queryRow(connection, "SELECT @acquired")).isEqualTo("0");
    cluster.delayedCommits.remove().run();
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
    commit.join();
  }

  @Test
  void timeoutEndsTheRetriesWhileTheShardHasNoPrimary() throws SQLException {
    cluster.failureSource = () -> ClusterError.NO_PRIMARY;

    assertThat(startStatement(connection, "DO GET_LOCK('job', 1)"))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(9003);

    cluster.failureSource = null;
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
  }

  @Test
  void refusedCallRollsBackTheOpenTransaction() throws SQLException {
    Sql.execute(connection, "BEGIN", INCREMENT);
    cluster.catalogFailure = ClusterError.NO_PRIMARY;

    Sql.assertRolledBack(connection, "SELECT GET_LOCK('job', 0)", 9003);

    cluster.catalogFailure = null;
    Sql.assertFails(connection, "COMMIT", 1213);
    Sql.execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** Each such batch blocks the holder's renewal and release for a round trip. */
  @Test
  void waiterLocksKeyForOneRoundTripOnly() throws SQLException {
    Connection waiter = server.connect();
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    cluster.lockingCatalogBatchCount.set(0);
    long startNanoTime = System.nanoTime();

    assertThat(Sql.queryRow(waiter, "SELECT GET_LOCK('job', 1)")).isEqualTo("0");

    // Renewals and the router's catalog refresh can add one batch each in a second.
    long elapsedSeconds = NANOSECONDS.toSeconds(System.nanoTime() - startNanoTime) + 1;
    assertThat(cluster.lockingCatalogBatchCount.get())
        .isLessThanOrEqualTo((int) (1 + 2 * elapsedSeconds));
  }

  @Test
  void disconnectEndsWaitAndFreesLocks() throws SQLException {
    Connection waiter = server.connect();
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    Sql.execute(waiter, "DO GET_LOCK('other', 0)");
    waiter.setNetworkTimeout(Runnable::run, 300);

    assertThatThrownBy(() -> Sql.execute(waiter, "DO GET_LOCK('job', -1)"))
        .isInstanceOf(SQLException.class);

    assertThat(Sql.queryRow(server.connect(), "SELECT GET_LOCK('other', 20)")).isEqualTo("1");
  }

  @Test
  void statementTimeoutEndsWait() throws SQLException {
    Connection waiter = server.connect();
    Sql.execute(connection, "DO GET_LOCK('job', 0)");
    Sql.execute(waiter, "SET max_execution_time = 200");

    Sql.assertFails(waiter, "SELECT GET_LOCK('job', 10)", 3024);
  }

  /** Returns the result or error code of GET_LOCK, after which {@code waiter} is closed. */
  private static CompletableFuture<String> startWait(Connection waiter, String name) {
    Supplier<String> acquire =
        () -> {
          try (waiter) {
            return Sql.queryRow(waiter, "SELECT GET_LOCK('%s', 60)".formatted(name));
          } catch (SQLException e) {
            return Integer.toString(e.getErrorCode());
          }
        };
    return CompletableFuture.supplyAsync(acquire, Thread.ofPlatform()::start);
  }

  private static boolean isValid(Connection checked) {
    try {
      return checked.isValid(1);
    } catch (SQLException _) {
      return false;
    }
  }
}
