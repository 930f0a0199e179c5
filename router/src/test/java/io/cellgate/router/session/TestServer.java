package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.runtime.Counters;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.InjectedLinks;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Routers that accept connections on one event loop, over an in-memory cluster with a database
 * {@code app}.
 */
final class TestServer implements AutoCloseable {
  static final long CLUSTER_ID = 42;
  static final String PASSWORD = "root-secret";

  final Counters counters = new Counters();
  final ObservedCluster cluster;

  /** By default it makes every router read a change of accounts before that is acknowledged. */
  volatile RouterPeers peers = this::confirmCatalog;

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final EventLoops loops = new EventLoops("sql-test", 2, fatalErrors::add);
  private final List<SqlServer> routers = new CopyOnWriteArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private final int firstPort;

  TestServer() throws SQLException {
    loops.setActiveCount(1);
    cluster = new ObservedCluster(loops.getLoops().getFirst());
    firstPort = startRouter(SessionLimits.DEFAULT, null);
    try (Connection connection = connect("mysql", firstPort, "", "root", PASSWORD)) {
      Sql.execute(connection, "CREATE DATABASE IF NOT EXISTS app");
    }
  }

  /** Starts another router, with its own catalog and plan caches, and returns its port. */
  int startRouter(SessionLimits limits, Path readLog) {
    return startRouter(limits, readLog, cluster);
  }

  int startRouter(SessionLimits limits, Path readLog, ObservedCluster view) {
    return startRouter(limits, readLog, view, null);
  }

  int startRouter(SessionLimits limits, Path readLog, SslContext tls) {
    return startRouter(limits, readLog, cluster, tls);
  }

  /** The second loop has a cluster of its own, so its sessions can use no table or account. */
  int startRouterWithTwoLoops(SslContext tls) {
    NettyEventLoop secondLoop = loops.getLoops().getLast();
    return startRouter(
        SessionLimits.DEFAULT,
        null,
        cluster,
        tls,
        new SqlLoop(secondLoop, new ObservedCluster(secondLoop)));
  }

  private int startRouter(
      SessionLimits limits,
      Path readLog,
      ObservedCluster view,
      SslContext tls,
      SqlLoop... otherLoops) {
    NettyEventLoop loop = loops.getLoops().getFirst();
    SqlServerOptions options =
        new SqlServerOptions(
            CLUSTER_ID,
            "router",
            PasswordHash.compute(PASSWORD),
            tls,
            tls != null,
            limits,
            readLog,
            (generation, position) -> peers.confirmCatalog(generation, position));
    Credentials credentials =
        new Credentials(
            CLUSTER_ID, "router", Map.of(), new byte[32], null, InjectedLinks.createDisabled());
    RouterLinks links =
        new RouterLinks(loop, new NettyNetwork(loop, credentials), () -> List.of("router"));
    SqlServer router =
        new SqlServer(
            options,
            Stream.concat(Stream.of(new SqlLoop(loop, view)), Stream.of(otherLoops)).toList(),
            links,
            counters);
    routers.add(router);
    return router
        .listen(
            loops.getGroup(),
            new ReflectiveChannelFactory<>(EventLoops.getServerChannelType()),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .getPort();
  }

  SqlServer getFirstRouter() {
    return routers.getFirst();
  }

  ServerState getFirstState() {
    return routers.getFirst().getState();
  }

  ServerState getLastState() {
    return routers.getLast().getState();
  }

  int getFirstPort() {
    return firstPort;
  }

  ClientGate getGate() {
    return routers.getFirst().getGate();
  }

  private boolean confirmCatalog(long generation, long position) {
    return routers.stream().allMatch(router -> router.requestCatalog(generation, position));
  }

  Connection connect() throws SQLException {
    return connect(firstPort);
  }

  Connection connect(int port) throws SQLException {
    return connect("mysql", port, "app", "root", PASSWORD);
  }

  Connection connectWithOptions(String driver, String options) throws SQLException {
    return connect(driver, firstPort, "app?" + options, "root", PASSWORD);
  }

  Connection connectAs(String user, String password) throws SQLException {
    return connect("mysql", firstPort, "app", user, password);
  }

  Connection connect(String driver, int port, String path, String user, String password)
      throws SQLException {
    Properties properties = new Properties();
    properties.putAll(Map.of("user", user, "password", password));
    properties.put("sslMode", driver.equals("mariadb") ? "disable" : "PREFERRED");
    // After a fatal error the loop answers nothing, which must fail the test instead of hanging it.
    properties.put("socketTimeout", String.valueOf(SECONDS.toMillis(120)));
    Connection connection =
        DriverManager.getConnection(
            "jdbc:%s://localhost:%d/%s".formatted(driver, port, path), properties);
    connections.add(connection);
    return connection;
  }

  long getCounter(String name) {
    return counters.getCounter(name).sum();
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadline = System.nanoTime() + SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("nanoseconds before the deadline").isPositive();
      LockSupport.parkNanos(MILLISECONDS.toNanos(2));
    }
  }

  /** Also verifies that no statement leaked its session or threw an exception into the loop. */
  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
    waitUntil(() -> cluster.openSessionCount.get() == 0 || !fatalErrors.isEmpty());
    routers.forEach(SqlServer::close);
    loops.close();
    assertThat(fatalErrors).isEmpty();
  }
}
