package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.server.config.Secrets;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/deployment.md with the release archive, outside the checkout. Each host is a
 * loopback address, with a directory that holds only the files that the document lists for it.
 */
@Tag("release-archive")
class DeploymentIT {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String NEW_HOST = "127.0.0.4";

  @TempDir Path directory;
  private Path topologyFile;
  private int mysqlPort;

  @AfterEach
  void stopHosts() {
    for (String host : Stream.concat(HOSTS.stream(), Stream.of(NEW_HOST)).toList()) {
      if (Files.exists(getHostFile(host))) {
        runOnHost(host, "down").requireSuccess();
      }
    }
  }

  @Test
  void deploysOverTlsSurvivesSiteLossAndReplacesNode() throws Exception {
    CommandResult.run(
            new ProcessBuilder(
                "tar",
                "-xzf",
                System.getProperty("cellgate.archive"),
                "--strip-components=1",
                "-C",
                directory.toString()))
        .requireSuccess();
    assertThat(directory.resolve("lib")).isDirectoryNotContaining("glob:**/mysql-connector*");
    assertThat(directory.resolve("THIRD-PARTY.txt")).content().contains("rocksdbjni");
    assertThat(directory.resolve("systemd/cellgate-node@.service")).exists();
    topologyFile = directory.resolve("operator/topology.json");
    mysqlPort = PortAllocator.reserveBlocks().getMysqlPort(0);
    runCellgate(
            "topology",
            "generate",
            "--site",
            "east=" + HOSTS.get(0),
            "--site",
            "west=" + HOSTS.get(1),
            "--site",
            "north=" + HOSTS.get(2),
            "--shards",
            "1",
            "--data-dir",
            "data",
            "--port",
            "" + mysqlPort,
            "--first-port",
            "" + (mysqlPort + 1),
            "--output",
            topologyFile.toString())
        .requireSuccess();
    Files.writeString(
        topologyFile,
        Files.readString(topologyFile).replace("\"router_threads\": 0", "\"router_threads\": 2"));
    assertThat(runAsOperator("cluster", "status").requireFailure())
        .contains("TLS is required", "cellgate certificates");
    runAsOperator("certificates").requireSuccess();
    for (String host : HOSTS) {
      copyFilesToHost(host);
      runOnHost(host, "create").requireSuccess();
      runOnHost(host, "start").requireSuccess();
    }
    waitUntilServing();

    Notes.Connector connector = () -> openConnection(HOSTS.getFirst(), "app?sslMode=verify-full");
    Notes.createTable(connector);
    assertThat(
            runAsOperator(
                    "bench",
                    "--buyers=1000",
                    "--read-rate=200",
                    "--pool-wait=10s",
                    "--warmup=0s",
                    "--duration=1s")
                .requireSuccess())
        .containsPattern("point read +[1-9]");
    assertThatThrownBy(() -> openConnection(HOSTS.getFirst(), "app?sslMode=disable"))
        .isInstanceOf(SQLException.class);
    assertThat(runAsOperator("fault", "partition", "--site", "west").requireFailure())
        .contains("allow_faults is false");
    assertThat(
            runCellgate("cluster", "status", "--config", getHostFile(HOSTS.getFirst()).toString())
                .requireFailure())
        .contains("operator.crt is missing");

    String[] replaceCommand = {
      "cluster", "replace-node", "--old-host", HOSTS.get(1), "--host", NEW_HOST
    };
    assertThat(runAsOperator(replaceCommand).requireFailure()).contains("still running");
    runOnHost(HOSTS.get(1), "down").requireSuccess();
    Notes.assertServing(connector);
    assertThat(runAsOperator(replaceCommand).requireSuccess())
        .contains("Processes informed: 6", "router-west-0 is now at", "node-west-0 is now at");
    assertThat(runAsOperator("certificates").requireSuccess())
        .contains("Issued certificates for " + NEW_HOST + ".");
    copyFilesToHost(NEW_HOST);
    runOnHost(NEW_HOST, "start").requireSuccess();
    waitUntilServing();

    // The other hosts keep their old file.
    assertThat(
            runAsOperator(
                    "cluster",
                    "add-node",
                    "--site",
                    "west",
                    "--host",
                    NEW_HOST,
                    "--port",
                    "" + (mysqlPort + 40),
                    "--http-port",
                    "" + (mysqlPort + 41))
                .requireSuccess())
        .contains("cluster start --id node-west-1");
    Files.copy(topologyFile, getHostFile(NEW_HOST), StandardCopyOption.REPLACE_EXISTING);
    runOnHost(NEW_HOST, "start").requireSuccess();
    assertThat(runAsOperator("cluster", "remove-node", "--id", "node-west-0").requireSuccess())
        .contains("Done");
    assertThat(runAsOperator("cluster", "status").requireSuccess())
        .contains("@node-west-1")
        .doesNotContain("node-west-0");

    // Only the replacement can now complete a quorum.
    runOnHost(HOSTS.get(2), "down").requireSuccess();
    Notes.assertServing(connector);
  }

  private void waitUntilServing() {
    try (ClusterAdmin admin = new ClusterAdmin(TopologyFile.read(topologyFile))) {
      admin.waitUntilServing(Duration.ofMinutes(2));
    }
  }

  private void copyFilesToHost(String host) throws IOException {
    Path secrets = Files.createDirectories(getHostFile(host).resolveSibling("secrets"));
    Files.copy(topologyFile, getHostFile(host));
    ProcessOwner.writeCurrentProcess(TopologyFile.read(getHostFile(host)));
    for (String name :
        List.of("ca.crt", "cluster.secret", "root.hash", host + ".crt", host + ".key")) {
      Files.copy(topologyFile.resolveSibling("secrets").resolve(name), secrets.resolve(name));
    }
  }

  private Connection openConnection(String host, String databaseAndOptions) throws SQLException {
    ClusterConfig config = TopologyFile.read(topologyFile);
    String url =
        "jdbc:mariadb://%s:%d/%s&serverSslCert=%s"
            .formatted(
                host,
                mysqlPort,
                databaseAndOptions,
                config.getSecrets().getCertificateFile(Secrets.AUTHORITY_NAME));
    return DriverManager.getConnection(url, "root", config.getRootPassword());
  }

  private Path getHostFile(String host) {
    return directory.resolve(host).resolve("topology.json");
  }

  private CommandResult runOnHost(String host, String subcommand) {
    return runCellgate(
        "cluster", subcommand, "--config", getHostFile(host).toString(), "--host", host);
  }

  private CommandResult runAsOperator(String... arguments) {
    return runCellgate(
        Stream.concat(Stream.of(arguments), Stream.of("--config", topologyFile.toString()))
            .toArray(String[]::new));
  }

  private CommandResult runCellgate(String... arguments) {
    List<String> command = new ArrayList<>(List.of(directory.resolve("bin/cellgate").toString()));
    command.addAll(List.of(arguments));
    return CommandResult.run(new ProcessBuilder(command).directory(directory.toFile()));
  }
}
