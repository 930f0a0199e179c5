package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a server, a table {@code stock} with ids 1 to 3, and a root connection. */
abstract class SessionFixture {
  static final String TOTAL = "SELECT SUM(quantity) FROM stock";
  static final String INCREMENT = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";

  static final long FIRST_OTHER_OWNER = 1000;

  TestServer server;
  ObservedCluster cluster;
  Connection connection;

  @BeforeEach
  void startServer() throws SQLException {
    server = new TestServer();
    cluster = server.cluster;
    connection = server.connect();
    Sql.execute(
        connection,
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT NOT NULL)",
        "INSERT INTO stock VALUES (1, 10), (2, 20), (3, 30)");
    cluster.openings.clear();
  }

  @AfterEach
  void stopServer() throws SQLException {
    server.close();
  }

  /** Leaves 32 KiB, which suffices for the small statements. */
  void exhaustQueryMemory() {
    long nextOwner = FIRST_OTHER_OWNER;
    long byteCount = Long.highestOneBit(Runtime.getRuntime().maxMemory());
    while (byteCount >= 32 << 10) {
      long owner = nextOwner++;
      try {
        server.getFirstState().queryResources.createParseMemory(() -> owner).setBytes(byteCount);
      } catch (DatabaseException _) {
        byteCount /= 2;
      }
    }
  }

  /** Starts {@code statement} and returns, once it waits in the cluster, its future error code. */
  CompletableFuture<Integer> startBlockedStatement(Connection blocked, String statement) {
    int batchCount = cluster.batchCount.get();
    cluster.blocksBatches = true;
    CompletableFuture<Integer> errorCode = startStatement(blocked, statement);
    TestServer.waitUntil(() -> cluster.batchCount.get() > batchCount);
    cluster.blocksBatches = false;
    return errorCode;
  }

  /** Runs {@code statement} on another thread, and returns its future error code, or 0. */
  static CompletableFuture<Integer> startStatement(Connection target, String statement) {
    Supplier<Integer> run =
        () -> {
          try {
            Sql.execute(target, statement);
            return 0;
          } catch (SQLException e) {
            return e.getErrorCode();
          }
        };
    return CompletableFuture.supplyAsync(run, Thread.ofPlatform()::start);
  }
}
