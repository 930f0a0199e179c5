package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Another router drops an account while the first router's periodic catalog refresh is delayed. */
class StaleAccountTest extends SessionFixture {
  /** Exceeds the refresh interval of 1 s plus the replicas' maximum staleness of 5 s. */
  private static final long REFRESH_DELAY_NANOS = SECONDS.toNanos(7);

  @Test
  void droppedAccountCannotReadWhileRefreshIsDelayed() throws SQLException {
    assertDeniedAfterDelay(connectAndDropAccount(), TOTAL);
  }

  @Test
  void droppedAccountCannotWriteWhileRefreshIsDelayed() throws SQLException {
    assertDeniedAfterDelay(connectAndDropAccount(), INCREMENT);
  }

  @Test
  void droppedAccountLosesItsRightsAfterRefreshResumes() throws SQLException {
    Connection client = connectAndDropAccount();
    cluster.delayedCatalogReads.remove().run();
    TestServer.waitUntil(() -> catchThrowable(() -> execute(client, TOTAL)) != null);
    assertFails(client, TOTAL, 1142);
    assertFails(client, INCREMENT, 1142);
  }

  /** Leaves one periodic refresh of the first router pending. All later catalog reads succeed. */
  private Connection connectAndDropAccount() throws SQLException {
    // No RevocationBarrier informs the first router.
    server.peers = (_, _) -> true;
    execute(
        connection,
        "CREATE USER ann IDENTIFIED BY 'secret'",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO ann");
    Connection client = server.connectAs("ann", "secret");
    execute(client, TOTAL, INCREMENT);
    cluster.delaysCatalogReads = true;
    TestServer.waitUntil(() -> !cluster.delayedCatalogReads.isEmpty());
    cluster.delaysCatalogReads = false;
    execute(server.connect(server.startRouter(SessionLimits.DEFAULT, null)), "DROP USER ann");
    return client;
  }

  private static void assertDeniedAfterDelay(Connection client, String statement) {
    long startNanoTime = System.nanoTime();
    TestServer.waitUntil(() -> System.nanoTime() - startNanoTime > REFRESH_DELAY_NANOS);
    try {
      execute(client, statement);
    } catch (SQLException e) {
      assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(1142);
      return;
    }
    throw new StatementAcceptedException(statement);
  }

  /** Distinguishes the expected failure from a failed assertion or a timeout in the setup. */
  static final class StatementAcceptedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StatementAcceptedException(String statement) {
      super("Expected error 1142 for a dropped account, but the statement succeeded: " + statement);
    }
  }
}
