package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.core.KnownBugException;
import io.cellgate.server.config.ProcessConfig;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two applications in site a, with the settings that docs/clients.md gives for each. */
class ClientFailoverIT {
  private static final String[] OTHER_ROUTERS = {"router-b-0", "router-c-0"};
  private static final PortAllocator PROXY_PORTS = PortAllocator.reserveBlocks();

  private static TestCluster cluster;

  @TempDir Path directory;
  private final List<PooledApplication> applications = new ArrayList<>();
  private Process proxy;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(3);
    try (Connection connection = cluster.connect("a")) {
      execute(
          connection,
          "CREATE TABLE events (id INT PRIMARY KEY)",
          "CREATE USER app IDENTIFIED BY 'secret'",
          "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO app");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startApplications() throws IOException {
    cluster.startStopped();
    cluster.waitUntilServing();
    Properties direct = createCredentials();
    direct.load(new StringReader(readDocumentedBlock("properties")));
    Properties proxied = createCredentials();
    proxied.put("jdbcUrl", "jdbc:mysql://127.0.0.1:" + startProxy() + "/app");
    proxied.put("maxLifetime", direct.get("maxLifetime"));
    applications.add(new PooledApplication(direct));
    applications.add(new PooledApplication(proxied));
    waitUntilServedBy("the start", "router-a-0");
  }

  @AfterEach
  void stopApplications() {
    cluster.resume(cluster.getConfig().getProcessIds("a").toArray(String[]::new));
    cluster.getAdmin().healFaults();
    applications.forEach(PooledApplication::close);
    if (proxy != null) {
      proxy.destroyForcibly();
    }
  }

  @Test
  void applicationsSeeNoErrorInARollingRestartOfTheirSite() {
    cluster.runCommand("cluster", "drain", "--site", "a").requireSuccess();
    cluster.runCommand("cluster", "down", "--site", "a").requireSuccess();
    cluster.runCommand("cluster", "start").requireSuccess();
    cluster.runCommand("cluster", "undrain").requireSuccess();
    cluster.waitUntilServing();

    applications.forEach(application -> assertThat(application.takeErrors()).isEmpty());
  }

  @Test
  void applicationsLeaveASiteThatIsCutOff() {
    cluster.getAdmin().partitionSite("a");
    waitUntilServedBy("the partition", OTHER_ROUTERS);
  }

  @Test
  void applicationsLeaveASiteThatIsKilled() {
    cluster.killSite("a");
    waitUntilServedBy("the kill", OTHER_ROUTERS);
  }

  @Test
  void applicationsLeaveASiteThatIsUnresponsive() {
    cluster.pause(cluster.getConfig().getProcessIds("a").toArray(String[]::new));
    waitUntilServedBy("the pause", OTHER_ROUTERS);
  }

  /** A pool opens one connection at a time, and each waits for the paused router. */
  @Test
  @ExpectedToFail(
      value = "R80: each new connection waits 5 s for the handshake of a hung router",
      withExceptions = KnownBugException.class)
  void poolFillsBesideAnUnresponsiveRouter() throws Exception {
    Properties settings = createCredentials();
    settings.load(new StringReader(readDocumentedBlock("properties")));
    settings.put("maximumPoolSize", "10");
    settings.put("initializationFailTimeout", "-1");
    cluster.pause("router-a-0");

    try (HikariDataSource pool = new HikariDataSource(new HikariConfig(settings))) {
      Thread.sleep(Duration.ofSeconds(12));

      int connectionCount = pool.getHikariPoolMXBean().getTotalConnections();
      runCheck("expected: 10 but was: \\d$", () -> assertThat(connectionCount).isEqualTo(10));
    }
  }

  /** The timeout is below {@code maxLifetime}, which would move the connections by itself. */
  private void waitUntilServedBy(String event, String... routerIds) {
    long startNanoTime = System.nanoTime();
    for (PooledApplication application : applications) {
      waitUntil(
          "the application uses " + List.of(routerIds),
          Duration.ofSeconds(25),
          () -> application.isServedBy(routerIds));
      System.out.printf(
          "Application %d was served at most %d ms after %s%n",
          applications.indexOf(application),
          Duration.ofNanos(System.nanoTime() - startNanoTime).toMillis(),
          event);
    }
  }

  private static Properties createCredentials() {
    Properties settings = new Properties();
    settings.put("username", "app");
    settings.put("password", "secret");
    return settings;
  }

  private int startProxy() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    // An outbound connection could take an ephemeral port before HAProxy binds it.
    int port = PROXY_PORTS.nextPort(loopback.getHostAddress());
    Path file = directory.resolve("haproxy.cfg");
    Files.writeString(
        file,
        "global\n  maxconn 100\n  nbthread 1\n"
            + readDocumentedBlock("haproxy")
                .replace("127.0.0.1:3306\n", "127.0.0.1:" + port + "\n")
                .replace(" check-ssl ca-file ca.crt", ""));
    proxy =
        new ProcessBuilder("/usr/sbin/haproxy", "-db", "-f", file.toString())
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "haproxy.log").toFile())
            .start();
    waitUntil(
        "HAProxy listens",
        () -> {
          try (Socket socket = new Socket(loopback, port)) {
            return socket.isConnected();
          } catch (IOException _) {
            return false;
          }
        });
    return port;
  }

  /** Returns the manual's code block of {@code language}, with this cluster's addresses. */
  private String readDocumentedBlock(String language) throws IOException {
    Matcher matcher =
        Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/clients.md")));
    assertThat(matcher.find()).isTrue();
    String block = matcher.group(1);
    List<ProcessConfig> routers = cluster.getConfig().getRouters();
    for (int index = 0; index < routers.size(); index++) {
      String example = "db" + (2 * index + 1) + ".example:15306";
      block =
          block
              .replace(example + " port 16001", example + " port " + routers.get(index).httpPort())
              .replace(example, "127.0.0.1:" + routers.get(index).mysqlPort());
    }
    return block;
  }
}
