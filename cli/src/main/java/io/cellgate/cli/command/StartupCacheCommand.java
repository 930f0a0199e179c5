package io.cellgate.cli.command;

import io.cellgate.cli.local.ClusterCreation;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.Secrets;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * The training run for the JVM's ahead-of-time cache: a whole one-shard cluster inside this JVM.
 * bin/cellgate adds the option that records it. See journal/process-footprint.md.
 */
@Command(
    name = "startup-cache",
    description =
        "Builds the cache that makes processes start faster and share memory. 'cluster up' and 'cluster start' do so when it is missing.")
final class StartupCacheCommand implements Callable<Integer> {
  private static final List<String> STATEMENTS =
      List.of(
          "CREATE DATABASE training",
          "CREATE TABLE training.items (id BIGINT PRIMARY KEY, name VARCHAR(20), price DECIMAL(9, 2), KEY (name))",
          "INSERT INTO training.items VALUES (1, 'a', 1.50), (2, 'b', 2.50)",
          "BEGIN",
          "UPDATE training.items SET price = price + 1 WHERE id = 1",
          "DELETE FROM training.items WHERE id = 2",
          "COMMIT",
          "SELECT * FROM training.items WHERE id = 1",
          "SELECT name, SUM(price) FROM training.items WHERE name >= 'a' GROUP BY name ORDER BY name");

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    Path directory = Files.createTempDirectory("cellgate-training");
    ClusterConfig config =
        LocalCluster.planCluster(
            directory, LocalCluster.Options.DEFAULT.withShardCount(1).withFreePort(), true);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteFiles(config)));
    config.getSecrets().createSecrets(Secrets.generatePassword());

    ClusterCreation.markNodes(config, config.getProcessIds());
    TopologyFile.write(config);
    issueCertificates(config);
    for (ProcessConfig process : config.getProcesses()) {
      String[] arguments = {
        process.getKind(), "--config", config.getFile().toString(), "--id", process.id()
      };
      Thread.ofPlatform()
          .daemon()
          .start(() -> CellgateCommand.createCommandLine(arguments).execute(arguments));
    }
    ProcessConfig router = config.getRouters().getFirst();
    // As a router, since the operator would test the locks that this JVM holds.
    try (ClusterAdmin admin =
        new ClusterAdmin(new PlacementView(config), config.createCredentials(router.id()))) {
      admin.waitUntilServing(Duration.ofSeconds(60));
    }
    String url =
        "jdbc:mariadb://"
            + Hosts.formatAddress(router.host(), router.mysqlPort())
            + "/?sslMode=trust&socketTimeout=30000";
    try (Connection connection =
            DriverManager.getConnection(url, "root", config.getRootPassword());
        Statement statement = connection.createStatement()) {
      for (String sql : STATEMENTS) {
        statement.execute(sql);
      }
    }
    return 0;
  }

  /**
   * In another JVM: a cache that refers to Bouncy Castle makes each start verify its signed jars.
   */
  private static void issueCertificates(ClusterConfig config)
      throws IOException, InterruptedException {
    int exitStatus =
        ProcessLauncher.createCommand("certificates", "--config", config.getFile().toString())
            .inheritIO()
            .start()
            .waitFor();
    if (exitStatus != 0) {
      throw new CommandException("'cellgate certificates' exited with status " + exitStatus);
    }
  }

  private static void deleteFiles(ClusterConfig config) {
    config.getProcessIds().forEach(id -> new DataDirectory(config, id).deleteRollbackRecord());
    DurableFiles.deleteTree(config.getDataRoot());
  }
}
