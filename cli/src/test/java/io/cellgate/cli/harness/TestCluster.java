package io.cellgate.cli.harness;

import io.cellgate.cli.local.LocalCluster;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.PlacementFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A cluster of real processes in a temporary directory. Closing it stops the processes, copies
 * their logs to target/cluster-logs and deletes the data. They also stop if this JVM is killed.
 */
public final class TestCluster implements AutoCloseable {
  private static final Duration SERVING_TIMEOUT = Duration.ofMinutes(2);
  private static final String PASSWORD = "test-password";
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

  private static TestCluster shared;

  public enum Driver {
    MYSQL,
    MARIADB;

    String formatUrl(int port, String database) {
      return "jdbc:%s://127.0.0.1:%d/%s".formatted(name().toLowerCase(Locale.ROOT), port, database);
    }
  }

  private final ClusterAdmin admin;
  private final List<Integer> initialPorts;
  private final Thread shutdownHook = new Thread(this::destroyCluster);
  private final AtomicBoolean destroyed = new AtomicBoolean();

  private TestCluster(ClusterConfig config) {
    this.admin = new ClusterAdmin(config);
    this.initialPorts =
        config.getProcesses().stream().flatMap(process -> process.getPorts().stream()).toList();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the cluster for tests that inject no fault: 3 shards, 10 ms between sites. */
  public static synchronized TestCluster getShared() {
    if (shared == null) {
      shared =
          start(
              LocalCluster.Options.DEFAULT
                  .withShardCount(3)
                  .withLinkRoundTrip(Duration.ofMillis(10)));
    }
    return shared;
  }

  /** Starts a cluster with 40 ms between sites. */
  public static TestCluster start(int shardCount) {
    return start(LocalCluster.Options.DEFAULT.withShardCount(shardCount));
  }

  public static TestCluster start(int shardCount, NodeLayout layout) {
    return start(LocalCluster.Options.DEFAULT.withShardCount(shardCount).withLayout(layout));
  }

  /** Starts a cluster on free ports. */
  public static TestCluster start(LocalCluster.Options options) {
    return start(
        Path.of(System.getProperty("java.io.tmpdir"), "cellgate-test-" + UUID.randomUUID()),
        options);
  }

  /** Starts the cluster in {@code directory}, which may hold a stopped one, on free ports. */
  public static TestCluster start(Path directory, LocalCluster.Options options) {
    return new TestCluster(
        LocalCluster.up(
            directory,
            options
                .withFreePort()
                .withPassword(Objects.requireNonNullElse(options.password(), PASSWORD))));
  }

  /** Returns the configuration as of the last status, or the last command that was run. */
  public ClusterConfig getConfig() {
    return admin.getConfig();
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public ClusterStatus getStatus() {
    return admin.getStatus();
  }

  public Path getDataDirectory() {
    return getConfig().getDataRoot();
  }

  public String getPassword() {
    return getConfig().getRootPassword();
  }

  public int getPort(String site) {
    return getConfig().getProcess("router-" + site + "-0").mysqlPort();
  }

  /** Returns a URL without credentials. {@code database} may be empty. */
  public String getJdbcUrl(Driver driver, String site, String database) {
    return driver.formatUrl(getPort(site), database);
  }

  /** Connects as root to database app through Connector/J. */
  public Connection connect(String site) throws SQLException {
    return connect(site, "app");
  }

  public Connection connect(String site, String database) throws SQLException {
    return connect(Driver.MYSQL, site, database);
  }

  public Connection connect(Driver driver, String site, String database) throws SQLException {
    // MariaDB's connector refuses a server without TLS unless told otherwise.
    String options = "?socketTimeout=120000" + (driver == Driver.MARIADB ? "&sslMode=disable" : "");
    return DriverManager.getConnection(
        getJdbcUrl(driver, site, database) + options, "root", getPassword());
  }

  /** Creates a database that no other test uses, and returns its name. */
  public String createDatabase() throws SQLException {
    String name = "test_" + DATABASE_COUNT.incrementAndGet();
    try (Connection connection = connect("a", "");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + name);
    }
    return name;
  }

  /** Sends SIGKILL and waits for the exits. Here and below, a replica's id names its node. */
  public void kill(String... ids) {
    getLauncher().killProcesses(getProcessIds(ids));
  }

  public void killSite(String site) {
    getLauncher().killProcesses(getConfig().getProcessIds(site));
  }

  public void pause(String... ids) {
    getLauncher().pauseProcesses(getProcessIds(ids));
  }

  public void resume(String... ids) {
    getLauncher().resumeProcesses(getProcessIds(ids));
  }

  /** Kills {@code id} and deletes its data directory. */
  public void wipe(String id) {
    kill(id);
    DurableFiles.deleteTree(getProcessDirectory(id));
  }

  /** Returns the data directory of the process {@code id}, or of the replica's node. */
  public Path getProcessDirectory(String id) {
    return new DataDirectory(getConfig(), getConfig().getTopology().getProcessId(id)).getPath();
  }

  public Path getEngineDirectory(String replicaId) {
    boolean hasOwnNode = getConfig().getTopology().getProcessId(replicaId).equals(replicaId);
    return getProcessDirectory(replicaId)
        .resolve(hasOwnNode ? "state/engine" : "state/replicas/" + replicaId + "/engine");
  }

  public ProcessLauncher getLauncher() {
    return new ProcessLauncher(getConfig());
  }

  /** Starts every process that is not running, and returns when they listen. */
  public void startStopped() {
    getLauncher().startProcesses(getConfig().getProcessIds());
  }

  /** Waits until every shard has a primary and every running process serves. */
  public void waitUntilServing() {
    admin.waitUntilServing(SERVING_TIMEOUT);
  }

  /** Runs {@code cellgate ARGUMENTS --data-dir DIR}. */
  public CommandResult runCommand(String... arguments) {
    CommandResult result =
        CommandResult.runCellgate(
            Stream.concat(
                    Stream.of(arguments), Stream.of("--data-dir", getDataDirectory().toString()))
                .toArray(String[]::new));
    reloadPlacement();
    return result;
  }

  /** Reads the placement that the processes have stored, as {@code cluster start} does. */
  public void reloadPlacement() {
    if (Files.exists(getConfig().getFile())) {
      admin
          .getView()
          .merge(PlacementFile.readWithTopology(getConfig().getFile()).getPlacementMap());
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    destroyCluster();
  }

  private List<String> getProcessIds(String... ids) {
    return Stream.of(ids).map(getConfig().getTopology()::getProcessId).distinct().toList();
  }

  private void destroyCluster() {
    if (destroyed.getAndSet(true)) {
      return;
    }
    getLauncher().killProcesses(getConfig().getProcessIds());
    getLauncher().releaseResources(getConfig().getProcessIds());
    admin.close();
    PortAllocator.releaseBlocks(initialPorts);
    Path logDirectory =
        Path.of("target", "cluster-logs", getDataDirectory().getFileName().toString());
    DurableFiles.createDirectories(logDirectory);
    try {
      for (String id : getConfig().getProcessIds()) {
        Files.copy(
            new DataDirectory(getConfig(), id).getLogFile(), logDirectory.resolve(id + ".log"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      DurableFiles.deleteTree(getDataDirectory());
    }
  }
}
