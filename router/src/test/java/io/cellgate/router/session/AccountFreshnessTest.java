package io.cellgate.router.session;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.assertRolledBack;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The first router's periodic catalog refresh is stuck, and another router changes the accounts.
 */
class AccountFreshnessTest extends SessionFixture {
  private static final long PAUSE_NANOS = SECONDS.toNanos(3);

  private Connection otherRouter;
  private Connection client;

  @BeforeEach
  void createAccountAndDelayRefresh() throws SQLException {
    // No RevocationBarrier informs the first router.
    server.peers = (_, _) -> true;
    execute(
        connection,
        "CREATE USER ann IDENTIFIED BY 'secret'",
        "GRANT ALL ON *.* TO ann",
        "CREATE USER reader IDENTIFIED BY 'secret'",
        "GRANT SELECT ON *.* TO reader");
    cluster.delaysCatalogReads = true;
    // A refresh has two reads, and only one of them starts the next refresh.
    TestServer.waitUntil(() -> cluster.delayedCatalogReads.size() >= 2);
    cluster.delaysCatalogReads = false;
    otherRouter =
        server.connect(server.startRouter(SessionLimits.DEFAULT, null, cluster.createView()));
    String path = "app?useCursorFetch=true&emulateUnsupportedPstmts=false";
    client = server.connect("mysql", server.getFirstPort(), path, "ann", "secret");
  }

  @Test
  void ddlOfRootChecksItsTimeZoneAgainstThePresentColumns() throws SQLException {
    execute(connection, "CREATE TABLE visits (at DATETIME)", "SET time_zone = '+03:00'");
    execute(otherRouter, "ALTER TABLE visits MODIFY at TIMESTAMP NULL");
    assertFails(connection, "ALTER TABLE visits MODIFY at DATETIME(3)", 1235);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {TOTAL, INCREMENT, "SHOW TABLES", "START TRANSACTION WITH CONSISTENT SNAPSHOT"})
  void revokedRightIsDeniedAfterPause(String statement) throws SQLException {
    executeDuringPause("REVOKE ALL ON *.* FROM ann");
    assertFails(client, statement, 1142);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN",
        "START TRANSACTION READ ONLY",
        "START TRANSACTION WITH CONSISTENT SNAPSHOT"
      })
  void openTransactionLosesItsRights(String begin) throws SQLException {
    execute(client, begin, TOTAL);
    executeDuringPause("DROP USER ann");
    assertFails(client, TOTAL, 1142);
  }

  /** A positive {@code fetchSize} opens a cursor. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void preparedStatementLosesItsRights(int fetchSize) throws SQLException {
    PreparedStatement statement = client.prepareStatement(TOTAL);
    statement.setFetchSize(fetchSize);
    executeDuringPause("DROP USER ann");
    assertFails(statement::executeQuery, 1142);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOTAL,
        INCREMENT,
        "SELECT 1 UNION ALL SELECT COUNT(*) FROM stock",
        "SELECT (SELECT 1 FROM stock)",
        "START TRANSACTION WITH CONSISTENT SNAPSHOT"
      })
  void revokedRightIsDeniedAfterASuspensionThatNoClockShows(String statement) throws SQLException {
    executeDuringHiddenSuspension("REVOKE ALL ON *.* FROM ann");
    assertFails(client, statement, 1142);
    assertThat(queryRow(otherRouter, TOTAL)).isEqualTo("60");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedRightIsDeniedOnTheShortPath(boolean isPauseHidden) throws SQLException {
    String read = "SELECT quantity FROM stock WHERE id = 1";
    long count = server.getCounter("sql_short_path_statements_total");
    execute(client, read, read, read);
    assertThat(server.getCounter("sql_short_path_statements_total")).isGreaterThan(count);
    if (isPauseHidden) {
      executeDuringHiddenSuspension("REVOKE ALL ON *.* FROM ann");
    } else {
      executeDuringPause("REVOKE ALL ON *.* FROM ann");
    }
    assertFails(client, read, 1142);
  }

  @Test
  void writesReadTheAccountsOnlyForATokenThatNoReadHasCovered() throws SQLException {
    execute(otherRouter, INCREMENT);
    copyTokenOfOtherRouter(client);
    execute(client, INCREMENT);
    Connection second = server.connectAs("ann", "secret");
    copyTokenOfOtherRouter(second);
    cluster.catalogFailure = ClusterError.NOT_FRESH;
    execute(second, INCREMENT);
    cluster.catalogFailure = null;

    execute(otherRouter, "REVOKE INSERT, UPDATE, DELETE ON *.* FROM ann");
    copyTokenOfOtherRouter(second);
    assertFails(second, INCREMENT, 1142);
  }

  private void copyTokenOfOtherRouter(Connection target) throws SQLException {
    execute(
        target, "SET position_token = '" + queryRow(otherRouter, "SELECT @@position_token") + "'");
  }

  @Test
  void droppedAccountCannotLogInAfterHiddenSuspension() throws SQLException {
    executeDuringHiddenSuspension("DROP USER ann");
    assertFails(() -> server.connectAs("ann", "secret"), 1045);
  }

  @Test
  void droppedAccountCannotPrepareAfterHiddenSuspension() throws SQLException {
    executeDuringHiddenSuspension("DROP USER ann");
    assertFails(() -> client.prepareStatement(TOTAL), 1142);
  }

  @Test
  void droppedAdminCannotKillAfterHiddenSuspension() throws SQLException {
    executeDuringHiddenSuspension("DROP USER ann");
    assertFails(client, "KILL " + queryRow(connection, "SELECT CONNECTION_ID()"), 1095);
  }

  @Test
  void statusPageRefusesDroppedAccountAfterHiddenSuspension() throws SQLException {
    executeDuringHiddenSuspension("DROP USER ann");
    assertThat(server.getFirstRouter().verifyReader("ann", "secret")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET autocommit = 1", "BEGIN", "START TRANSACTION READ ONLY"})
  void unchangedAccountGetsItsRowsOnceAfterHiddenSuspension(String begin) throws SQLException {
    execute(client, begin, TOTAL);
    executeDuringHiddenSuspension("DROP USER reader");
    assertThat(queryRows(client, TOTAL)).containsExactly("60");
  }

  @Test
  void readWithFreshAccountsAsksNoSecondHost() throws SQLException {
    // Keeps a slow machine from ageing the accounts.
    cluster.missedNanos.addAndGet(-SECONDS.toNanos(600));
    int checkCount = cluster.clockCheckCount.get();
    execute(client, TOTAL, "BEGIN", TOTAL, "COMMIT");
    assertThat(cluster.clockCheckCount).hasValue(checkCount);
  }

  @Test
  void droppedAccountCannotPrepare() throws SQLException {
    executeDuringPause("DROP USER ann");
    assertFails(() -> client.prepareStatement(TOTAL), 1142);
  }

  @Test
  void droppedAdminCannotKill() throws SQLException {
    executeDuringPause("DROP USER ann");
    assertFails(client, "KILL " + queryRow(connection, "SELECT CONNECTION_ID()"), 1095);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP USER ann", "ALTER USER ann IDENTIFIED BY 'new'"})
  void oldCredentialsAreRefusedAfterPause(String change) throws SQLException {
    executeDuringPause(change);
    assertFails(() -> server.connectAs("ann", "secret"), 1045);
  }

  @Test
  void statusPageRefusesDroppedAccountAfterPause() throws SQLException {
    executeDuringPause("DROP USER ann");
    assertThat(server.getFirstRouter().verifyReader("ann", "secret")).isFalse();
    assertThat(server.getFirstRouter().verifyReader("reader", "secret")).isTrue();
  }

  @Test
  void jumpOfTheCutRefreshesTheAccounts() throws SQLException {
    execute(otherRouter, "DROP USER ann");
    cluster.cutOffset = PAUSE_NANOS;
    assertFails(client, TOTAL, 1142);
  }

  @Test
  void jumpOfTheCutDuringTheWaitNeedsAnotherRead() {
    cluster.delayedCatalogReads.clear();
    cluster.delaysCatalogReads = true;
    cluster.cutOffset = PAUSE_NANOS;
    CompletableFuture<Void> failure =
        CompletableFuture.runAsync(
            () -> assertFails(client, TOTAL, 9001), Thread.ofPlatform()::start);
    TestServer.waitUntil(() -> cluster.delayedCatalogReads.size() >= 2);
    List<Runnable> earlierReads = List.copyOf(cluster.delayedCatalogReads);

    cluster.cutOffset = 2 * PAUSE_NANOS;
    earlierReads.forEach(Runnable::run);
    failure.join();
  }

  @Test
  void siteCutIsNotTrustedJustAfterPause() throws SQLException {
    cluster.lacksPrimaries = true;
    long startNanoTime = System.nanoTime();
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    execute(client, TOTAL);
    assertThat(System.nanoTime() - startNanoTime).isGreaterThanOrEqualTo(SECONDS.toNanos(1));
  }

  @Test
  void readThatStartedBeforePauseProvesNothing() {
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    cluster.delayedCatalogReads.forEach(Runnable::run);
    cluster.catalogFailure = ClusterError.NOT_FRESH;
    assertFails(client, TOTAL, 9001);
  }

  /** The stalled reads never end, so a statement that waited for one would fail. */
  @Test
  void readsAndLoginsNeedNoPrimaryAndNoParticularShard() throws SQLException {
    cluster.lacksPrimaries = true;
    for (int round = 0; round < 12; round++) {
      cluster.stalledShard = round % cluster.getShardCount();
      cluster.missedNanos.addAndGet(PAUSE_NANOS);
      Connection reader = server.connectAs("reader", "secret");
      reader.setAutoCommit(false);
      cluster.missedNanos.addAndGet(PAUSE_NANOS);
      assertThat(queryRow(reader, TOTAL)).isEqualTo("60");
      assertThat(queryRow(client, TOTAL)).isEqualTo("60");
    }
  }

  /** No catalog read is answered after the first, so a read that waited for one would fail. */
  @Test
  void replicaReadDoesNotWaitWhileOnlyPrimariesAreLate() throws SQLException {
    cluster.lacksPrimaries = true;
    cluster.cutOffset = PAUSE_NANOS;
    execute(client, TOTAL);
    cluster.delaysCatalogReads = true;
    // Keeps a slow machine from ageing that read.
    cluster.missedNanos.addAndGet(-SECONDS.toNanos(60));
    assertThat(queryRow(server.connectAs("reader", "secret"), TOTAL)).isEqualTo("60");
  }

  @Test
  void ddlInDoubtBlocksOnlyChangedAccounts() throws SQLException {
    Connection dropped = server.connectAs("reader", "secret");
    cluster.hasDdlInDoubt = true;
    cluster.stalledShard = 0;
    executeDuringPause("DROP USER reader");

    execute(client, TOTAL);
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    execute(client, INCREMENT);
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    assertThat(queryRow(server.connectAs("ann", "secret"), TOTAL)).isEqualTo("61");
    assertFails(dropped, TOTAL, 9001);
  }

  /** DDL in doubt keeps the cached catalog overdue, so each login checks its database's key. */
  @Test
  void databaseCheckOfLoginNeedsNoParticularShard() throws SQLException {
    cluster.hasDdlInDoubt = true;
    for (int round = 0; round < 12; round++) {
      cluster.stalledShard = round % cluster.getShardCount();
      cluster.missedNanos.addAndGet(2 * PAUSE_NANOS);
      assertThat(queryRow(server.connectAs("ann", "secret"), TOTAL)).isEqualTo("60");
    }
  }

  @Test
  void staleReplicasDoNotAuthorizeWrite() throws SQLException {
    execute(client, "BEGIN", INCREMENT);
    cluster.lacksPrimaries = true;
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    execute(server.connectAs("ann", "secret"), TOTAL);
    assertRolledBack(client, INCREMENT, 9003);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");

    cluster.lacksPrimaries = false;
    execute(client, "ROLLBACK", INCREMENT);
  }

  @Test
  void loginOnStaleReplicasEndsIfItsPasswordHadChanged() throws SQLException {
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    cluster.lacksPrimaries = true;
    Connection changed = server.connectAs("ann", "secret");
    Connection unchanged = server.connectAs("reader", "secret");
    // The first router cannot tell this change from an earlier one that its replicas lacked.
    execute(otherRouter, "ALTER USER ann IDENTIFIED BY 'new'");
    cluster.lacksPrimaries = false;

    TestServer.waitUntil(() -> catchThrowable(() -> execute(changed, "SELECT 1")) != null);
    assertThat(queryRow(unchanged, TOTAL)).isEqualTo("60");
    execute(connection, "ALTER USER reader IDENTIFIED BY 'new'");
    assertFails(unchanged, TOTAL, 1053);
    assertFails(client, TOTAL, 1053);
  }

  @Test
  void routerWithoutFreshReplicasServesOnlyRoot() throws SQLException {
    Connection snapshot = server.connectAs("reader", "secret");
    execute(snapshot, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
    cluster.catalogFailure = ClusterError.NOT_FRESH;
    cluster.missedNanos.addAndGet(PAUSE_NANOS);

    assertFails(client, TOTAL, 9001);
    assertThat(queryRows(client, "SHOW PROCESSLIST")).hasSize(1);
    assertThat(catchThrowable(() -> server.connectAs("ann", "secret")))
        .hasMessageContaining("cannot check the login");
    assertFails(snapshot, TOTAL, 9001);
    assertThat(queryRow(server.connect(), TOTAL)).isEqualTo("60");
  }

  @Test
  void timeoutAndKillEndTheWait() throws SQLException {
    String kill = "KILL QUERY " + queryRow(client, "SELECT CONNECTION_ID()");
    cluster.delaysCatalogReads = true;
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    assertFails(client, "SELECT /*+ MAX_EXECUTION_TIME(20) */ * FROM stock", 3024);

    CompletableFuture<Void> failure =
        CompletableFuture.runAsync(
            () -> assertFails(client, INCREMENT, 1317), Thread.ofPlatform()::start);
    while (!failure.isDone()) {
      execute(connection, kill);
    }
    failure.join();
    cluster.delaysCatalogReads = false;
    assertThat(queryRow(client, TOTAL + " FOR UPDATE")).isEqualTo("60");
  }

  /** A timeout that restarted after the wait would end after the KILL, which gives 1317. */
  @Test
  void timeoutIncludesWaitForAccounts() throws Exception {
    int id = Integer.parseInt(queryRow(client, "SELECT CONNECTION_ID()"));
    int batchCount = cluster.batchCount.get();
    cluster.blocksBatches = true;
    cluster.delaysCatalogReads = true;
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
    CompletableFuture<Void> failure =
        CompletableFuture.runAsync(
            () -> assertFails(client, "SELECT /*+ MAX_EXECUTION_TIME(4000) */ * FROM stock", 3024),
            Thread.ofPlatform()::start);
    LoopState loop = server.getFirstState().loops.getFirst();
    TestServer.waitUntil(() ->
        CompletableFuture.supplyAsync(
                () -> loop.sessions.get(id).getStatus().statementText() != null, loop.loop::execute)
            .join());
    Thread.sleep(2000);
    assertThat(cluster.batchCount).hasValue(batchCount);
    cluster.delaysCatalogReads = false;
    TestServer.waitUntil(() -> cluster.batchCount.get() > batchCount || failure.isDone());

    // One loop runs both timers in the order of their deadlines, however slow the machine is.
    Runnable kill = () -> loop.sessions.get(id).kill(_ -> true, true, loop.loop.nanoTime());
    Cancellable killTimer =
        CompletableFuture.supplyAsync(
                () -> loop.loop.schedule(SECONDS.toNanos(3), kill), loop.loop::execute)
            .join();
    failure.join();
    CompletableFuture.runAsync(killTimer::cancel, loop.loop::execute).join();
  }

  @Test
  void droppedAccountLocksNoTableAfterPause() throws SQLException {
    execute(client, TableLockTest.DUMP_HEADER);
    executeDuringPause("DROP USER ann");
    assertFails(client, "LOCK TABLES stock WRITE", 1142);
  }

  @Test
  void droppedAccountRetainsNoSnapshotAfterPause() throws SQLException {
    execute(client, "SET retain_snapshot = ON");
    executeDuringPause("DROP USER ann");
    execute(client, "START TRANSACTION READ ONLY");
    assertThat(cluster.longSnapshotCount).hasValue(0);
  }

  /** The cached accounts can expire by chance in one round, but not in each. */
  @Test
  @ExpectedToFail(
      value = "K16: REVOKE does not wait for a router that the topology file does not list",
      withExceptions = KnownBugException.class)
  void revocationAppliesOnAnUnlistedRouter() throws SQLException {
    for (int round = 0; round < 20; round++) {
      execute(connection, "GRANT ALL ON *.* TO ann");
      execute(client, TOTAL);
      execute(otherRouter, "REVOKE ALL ON *.* FROM ann");
      runCheck("Expecting code to raise a throwable", () -> assertFails(client, TOTAL, 1142));
    }
  }

  @Test
  void revocationOutwaitsTheBoundsOfARouterThatDoesNotConfirm() throws SQLException {
    server.peers = (_, _) -> false;
    long startNanoTime = System.nanoTime();
    execute(otherRouter, "REVOKE ALL ON *.* FROM ann");
    // A read of the accounts is valid for 2 s, and replicas can be 5 s stale.
    assertThat(System.nanoTime() - startNanoTime).isGreaterThan(SECONDS.toNanos(7));
    assertFails(client, TOTAL, 1142);
  }

  private void executeDuringHiddenSuspension(String statement) throws SQLException {
    execute(otherRouter, statement);
    cluster.hiddenNanos.set(PAUSE_NANOS);
  }

  private void executeDuringPause(String statement) throws SQLException {
    execute(otherRouter, statement);
    cluster.missedNanos.addAndGet(PAUSE_NANOS);
  }
}
