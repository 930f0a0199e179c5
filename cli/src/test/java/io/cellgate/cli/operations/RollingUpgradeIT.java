package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades to {@link NextRelease} one process at a time, as docs/deployment.md describes. */
class RollingUpgradeIT {
  private static final List<String> SITES = List.of("a", "b", "c");

  /**
   * HikariCP pings a connection that was idle for 500 ms, which moves it off a stopping router. One
   * that the threads use in turn is never pinged, and moves only at its maxLifetime.
   */
  private static final Duration THINK_TIME = Duration.ofMillis(700);

  private final Path currentHome = Path.of(System.getProperty("cellgate.home"));

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start(
          LocalCluster.Options.DEFAULT.withShardCount(3).withLinkRoundTrip(Duration.ofMillis(10)));

  @TempDir Path nextHome;
  private long incrementCount;

  @Test
  void upgradeAndRollbackFailNoRequest() throws Exception {
    NextRelease.installRelease(nextHome);
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "CREATE TABLE events (id INT PRIMARY KEY)");
    }
    createAccount("app");
    try (PooledApplication application = new PooledApplication(createPoolSettings(), THINK_TIME)) {
      restartSite("a", nextHome);
      createAccount("unfinalized");
      assertThat(runCommand(nextHome, "finalize-upgrade").requireFailure())
          .contains("nothing was changed", "router-b-0 runs a release");
      assertThat(runCommand(currentHome, "status").requireSuccess())
          .contains("3 of 9 processes run a release");

      restartSite("a", currentHome);
      assertThat(isStoredInNewFormat("unfinalized")).isFalse();

      for (String site : SITES) {
        restartSite(site, nextHome);
      }
      createAccount("upgraded");
      assertThat(isStoredInNewFormat("upgraded")).isFalse();
      assertThat(runCommand(nextHome, "create", "--id", "node-a-0").requireFailure())
          .contains("already runs this cluster at version");

      assertThat(runCommand(nextHome, "finalize-upgrade").requireSuccess())
          .contains("is at version " + NextRelease.VERSION);
      createAccount("finalized");
      assertThat(isStoredInNewFormat("finalized")).isTrue();
      assertThat(application.takeErrors()).isEmpty();
      assertThat(application.isServedBy("router-a-0", "router-b-0", "router-c-0")).isTrue();
    }
    assertThat(CounterLoad.readSum(cluster, "a")).isEqualTo(incrementCount);
    assertOldReleaseIsRefused();
  }

  private void assertOldReleaseIsRefused() {
    assertThat(runCommand(currentHome, "status").output()).contains("incompatible releases");
    cluster.kill("node-a-0");
    assertThat(runCommand(currentHome, "start").requireFailure())
        .contains("was finalized at cluster version");

    // An empty disk learns the version from its peers.
    cluster.wipe("node-a-0");
    runCommand(nextHome, "start").requireSuccess();
    Waiting.waitUntil(
        "the node has the cluster version",
        () ->
            runCommand(nextHome, "finalize-upgrade", "--dry-run")
                .output()
                .contains("already at version"));
  }

  /** Clients of the other sites' routers write and read without a pause meanwhile. */
  private void restartSite(String site, Path home) throws Exception {
    String[] otherSites =
        SITES.stream().filter(other -> !other.equals(site)).toArray(String[]::new);
    try (CounterLoad load = new CounterLoad(cluster, otherSites)) {
      for (String id : cluster.getConfig().getProcessIds(site)) {
        for (String command : List.of("drain", "down", "start", "undrain")) {
          runCommand(home, command, "--id", id).requireSuccess();
        }
        cluster.waitUntilServing();
      }
      incrementCount += load.stopClients();
    }
  }

  private void createAccount(String user) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(
          connection,
          "CREATE USER " + user + " IDENTIFIED BY 'secret'",
          "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO " + user);
    }
  }

  /** Asks another router than the one that created the account, so that it is decoded. */
  private boolean isStoredInNewFormat(String user) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "b", "app"), user, "secret")) {
      return Queries.queryRows(connection, "SELECT @@sql_select_limit")
          .contains(Long.toString(NextRelease.STORED_SELECT_LIMIT));
    }
  }

  private Properties createPoolSettings() {
    Properties settings = new Properties();
    settings.put("username", "app");
    settings.put("password", "secret");
    settings.put("maxLifetime", "30000");
    settings.put(
        "jdbcUrl",
        SITES.stream()
            .map(site -> "127.0.0.1:" + cluster.getPort(site))
            .collect(
                Collectors.joining(
                    ",",
                    "jdbc:mysql://",
                    "/app?failOverReadOnly=false&queriesBeforeRetrySource=0&secondsBeforeRetrySource=0")));
    return settings;
  }

  private CommandResult runCommand(Path home, String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", home.resolve("bin/cellgate").toString(), "cluster");
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of("--data-dir", cluster.getDataDirectory().toString()));
    return CommandResult.run(builder);
  }
}
