package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A deployment with one host per site, whose routers need another site's clock for their own nodes.
 * Only named hosts are shared, so a hosts file maps the names to loopback addresses.
 */
class SharedHostIT {
  private static final List<String> HOSTS = List.of("a.test", "b.test", "c.test");
  private static final String HOSTS_FILE =
      "127.0.0.1 a.test localhost\n127.0.0.2 b.test\n127.0.0.3 c.test\n";

  @TempDir Path directory;
  private Path topologyFile;
  private int mysqlPort;

  @BeforeEach
  void generateTopology() throws IOException {
    Files.writeString(directory.resolve("hosts"), HOSTS_FILE);
    topologyFile = directory.resolve("topology.json");
    mysqlPort = PortAllocator.reserveBlocks().getMysqlPort(0);
    runCellgate(
            "topology",
            "generate",
            "--site=a=a.test",
            "--site=b=b.test",
            "--site=c=c.test",
            "--shards=1",
            "--no-tls",
            "--data-dir=data",
            "--port=" + mysqlPort,
            "--first-port=" + (mysqlPort + 1),
            "--output=" + topologyFile)
        .requireSuccess();
    Files.writeString(
        topologyFile,
        Files.readString(topologyFile).replace("\"router_threads\": 0", "\"router_threads\": 2"));
    ProcessOwner.writeCurrentProcess(TopologyFile.read(topologyFile));
  }

  @AfterEach
  void stopHosts() {
    HOSTS.forEach(host -> runOnHost(host, "down"));
  }

  @Test
  void routerChecksItsClockAndSurvivesTheLossOfEitherOtherHost() throws Exception {
    for (String host : HOSTS) {
      runOnHost(host, "create");
      runOnHost(host, "start");
    }
    waitUntilReady();
    Notes.createTable(this::openConnection);

    for (String host : HOSTS.subList(1, HOSTS.size())) {
      runOnHost(host, "down");
      long requestCount = readClockRequestCount();
      Waiting.waitUntil(
          "a request to a node on the router's host follows a clock request",
          () -> {
            Notes.assertServing(this::openConnection);
            return readClockRequestCount() > requestCount;
          });
      runOnHost(host, "start");
      waitUntilReady();
    }
  }

  private void waitUntilReady() {
    for (ProcessConfig process : TopologyFile.read(topologyFile).getProcesses()) {
      Waiting.waitUntil(
          process.id() + " is ready",
          () -> {
            var _ = fetchPage(process, "/ready");
            return true;
          });
    }
  }

  private long readClockRequestCount() throws IOException {
    return fetchPage(TopologyFile.read(topologyFile).getProcess("router-a-0"), "/metrics")
        .lines()
        .filter(line -> line.startsWith("cellgate_router_clock_requests_total"))
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  /** Throws IOException for an error status. */
  private static String fetchPage(ProcessConfig process, String path) throws IOException {
    String address = "127.0.0." + (HOSTS.indexOf(process.host()) + 1) + ":" + process.httpPort();
    try (InputStream input = URI.create("http://" + address + path).toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mariadb://127.0.0.1:" + mysqlPort + "/app?sslMode=disable",
        "root",
        TopologyFile.read(topologyFile).getRootPassword());
  }

  private void runOnHost(String host, String subcommand) {
    runCellgate("cluster", subcommand, "--config=" + topologyFile, "--host=" + host)
        .requireSuccess();
  }

  private CommandResult runCellgate(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(CommandResult.createCommand(arguments));
    builder
        .environment()
        .merge(
            "CELLGATE_JAVA_OPTIONS",
            "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
            (options, option) -> options + " " + option);
    return CommandResult.run(builder);
  }
}
