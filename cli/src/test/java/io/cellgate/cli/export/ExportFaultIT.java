package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.bench.BenchCluster;
import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.Loader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Exports the marketplace beside cross-shard writes while processes fail, and reconciles it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExportFaultIT {
  private static final int BUYER_COUNT = 4000;
  private static final Dataset DATASET = new Dataset(BUYER_COUNT, 0, 1);

  /** The buyers come between the two sides of each transaction, and take 8 s at the slow rate. */
  private static final String SELECTION =
      "--database "
          + DATASET.getDatabase()
          + " --tables payments,refunds,buyers,seller_credits,seller_debits,seller_balances";

  private static final String SLOW_SELECTION = SELECTION + " --rate 28kB --file-size 10kB";

  private TestCluster cluster;
  private PaymentTraffic traffic;
  private Path output;

  @BeforeAll
  void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    new Loader(BenchCluster.createTarget(cluster.getConfig(), JdbcDriver.MYSQL, Map.of()), DATASET)
        .load();
    traffic = new PaymentTraffic(cluster, DATASET.getDatabase());
  }

  @BeforeEach
  void restoreCluster(@TempDir Path directory) {
    output = directory.resolve("export");
    cluster.startStopped();
    cluster.waitUntilServing();
    traffic.waitForCommits();
  }

  @AfterAll
  void stopCluster() {
    try (TestCluster _ = cluster) {
      traffic.close();
    }
  }

  @Test
  void reconcilesWithAllSitesUpAndReadsNoPrimary() throws Exception {
    Map<String, Long> pagesBefore = countPagesOfPrimaries();
    long committedCount = traffic.getPaymentCount();
    String token = traffic.getToken();
    try (ExportProcess export =
        new ExportProcess(cluster, output, SLOW_SELECTION + " --token " + token)) {
      assertThat(export.waitForExit().requireSuccess())
          .containsPattern("\\d+%, 0:\\d\\d:\\d\\d left");
    }

    assertReconciled(committedCount);
    Map<String, Long> pagesAfter = countPagesOfPrimaries();
    assertThat(cluster.getStatus().nodes())
        .anyMatch(node ->
            node.process().counters().keySet().stream()
                .anyMatch(name -> name.startsWith("node_replica_export_pages_total{shard=")));
    pagesAfter.keySet().retainAll(pagesBefore.keySet());
    assertThat(pagesBefore).containsAllEntriesOf(pagesAfter);
  }

  @Test
  void reconcilesWithASiteDownFromTheStart() throws Exception {
    cluster.killSite("a");
    traffic.waitForCommits();
    long committedCount = traffic.getPaymentCount();
    try (ExportProcess export =
        new ExportProcess(cluster, output, SELECTION + " --token " + traffic.getToken())) {
      export.waitForExit().requireSuccess();
    }

    assertReconciled(committedCount);
  }

  @Test
  void reconcilesWhenTheSiteThatItReadsIsKilledMidway() throws Exception {
    try (ExportProcess export = new ExportProcess(cluster, output, SLOW_SELECTION + " --site b")) {
      export.waitUntilMidway("buyers");
      cluster.killSite("b");
      export.assertUnfinished();
      export.waitForExit().requireSuccess();
    }

    assertReconciled(1);
  }

  @Test
  void resumeRewritesTheTablesThatFormatVersion1WroteDifferently() throws Exception {
    executeDdl("CREATE TABLE wide (id INT PRIMARY KEY, amount DECIMAL(65,30))");
    executeDdl("INSERT INTO wide VALUES (1, 1.5), (2, 1.5), (3, 1.5), (4, 1.5)");
    String selection = SLOW_SELECTION.replace("refunds,", "refunds,wide,");
    try (ExportProcess export = new ExportProcess(cluster, output, selection)) {
      export.waitUntilMidway("buyers");
    }
    Path state = output.resolve(".work/shard-0.json");
    Files.writeString(state, Files.readString(state).replaceFirst("\"version\" : 2,", ""));
    Files.writeString(output.resolve("wide/shard-0000-00000.parquet"), "version 1");
    // A kill can leave the next file published and not recorded.
    long recordedCount =
        Files.readString(state).lines().filter(line -> line.contains("\"buyers/")).count();
    Files.copy(
        output.resolve("buyers/shard-0000-00000.parquet"),
        output.resolve("buyers/shard-0000-%05d.parquet".formatted(recordedCount)),
        StandardCopyOption.REPLACE_EXISTING);
    Path keptFile = output.resolve("payments/shard-0000-00000.parquet");
    FileTime keptTime = Files.getLastModifiedTime(keptFile);

    runExport(SELECTION.replace("refunds,", "refunds,wide,") + " --resume").requireSuccess();

    assertThat(Files.getLastModifiedTime(keptFile)).isEqualTo(keptTime);
    try (ExportFiles files = new ExportFiles(output)) {
      assertThat(files.queryRows("SELECT amount FROM wide"))
          .hasSize(4)
          .containsOnly("1.5" + "0".repeat(29));
    }
    assertReconciled(1);
  }

  @Test
  void resumesAtTheSameCutAfterIndexChangesAndAKillOfEveryProcess() throws Exception {
    try (ExportProcess export = new ExportProcess(cluster, output, SLOW_SELECTION)) {
      export.waitUntilMidway("buyers");
      export.kill();
      export.assertUnfinished();
    }
    executeDdl("CREATE INDEX by_balance ON seller_balances (balance_cents)");
    executeDdl("DROP INDEX by_balance ON seller_balances");
    cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
    cluster.startStopped();
    traffic.waitForCommits();

    assertThat(runExport(SELECTION).requireFailure()).contains("add --resume");
    assertThat(runExport(SELECTION + " --resume --format csv").requireFailure())
        .contains("a different database, tables");
    runExport(SELECTION + " --resume").requireSuccess();
    assertReconciled(1);
  }

  /**
   * The export starts without site c, and is stopped while both of its holders lose their disks.
   */
  @Test
  void resumesAfterEveryOriginalHolderWasWiped() throws Exception {
    cluster.killSite("c");
    traffic.waitForCommits();
    try (ExportProcess export = new ExportProcess(cluster, output, SLOW_SELECTION)) {
      export.waitUntilMidway("buyers");
    }
    Set<String> originalHolders = findHolderSites().keySet();
    assertThat(originalHolders).hasSizeGreaterThanOrEqualTo(2);
    cluster.startStopped();
    for (String holder : originalHolders) {
      waitForHolderInEverySite();
      cluster.wipe(holder);
      cluster.startStopped();
      cluster.waitUntilServing();
    }

    runExport(SELECTION + " --resume").requireSuccess();
    assertReconciled(1);
  }

  @Test
  void twoWorkersShareOneCut() throws Exception {
    String options = SELECTION + " --worker-count 2 --worker-index ";
    try (ExportProcess second = new ExportProcess(cluster, output, options + "1 --rate 100kB")) {
      runExport(options + "0").requireSuccess();
      second.waitForExit().requireSuccess();
    }

    assertReconciled(1);
  }

  @Test
  void failsClearlyWhenAnOperatorReleasesItsCut() throws Exception {
    try (ExportProcess export =
        new ExportProcess(cluster, output, SELECTION + " --rate 4kB --file-size 1kB")) {
      export.waitUntilMidway("buyers");
      String cuts = cluster.runCommand("cuts", "list").requireSuccess();
      String line =
          cuts.lines().filter(row -> row.endsWith(output.toString())).findAny().orElseThrow();
      cluster.runCommand("cuts", "release", line.substring(0, line.indexOf(' '))).requireSuccess();

      assertThat(export.waitForExit().requireFailure())
          .contains("it was released", "Start a new export");
      export.assertUnfinished();
    }
  }

  @Test
  void failsClearlyWhenItsDiskBudgetIsSpentWhileWritesGoOn() throws Exception {
    assertThat(runExport(SELECTION + " --rate 4kB --disk-budget 1kB").requireFailure())
        .contains("more than its disk budget of 1000 bytes");

    assertThat(output.resolve("manifest.json")).doesNotExist();
    traffic.waitForCommits();
  }

  @Test
  void sqlSnapshotOutlivesTheHistoryADroppedIndexAndARestartOfEveryNode() throws Exception {
    try (Connection connection = cluster.connect("c", DATASET.getDatabase());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE INDEX by_amount ON payments (amount_cents)");
      statement.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
      String payments = sumAmounts(connection, "payments");
      executeDdl("DROP INDEX by_amount ON payments");
      // 16 MB, which is more than the sockets hold, so that the scan waits for this consumer.
      statement.setFetchSize(Integer.MIN_VALUE);
      int rowCount = 0;
      try (ResultSet rows = statement.executeQuery("SELECT REPEAT(address, 42) FROM buyers")) {
        Thread.sleep(Duration.ofSeconds(12));
        traffic.waitForCommits();
        while (rows.next()) {
          rowCount++;
        }
      }
      assertThat(rowCount).isEqualTo(BUYER_COUNT);
      assertThat(sumAmounts(connection, "seller_credits")).isEqualTo(payments);

      cluster.kill(
          cluster.getConfig().getNodes().stream().map(ProcessConfig::id).toArray(String[]::new));
      cluster.startStopped();
      traffic.waitForCommits();
      assertThat(sumAmounts(connection, "payments")).isEqualTo(payments);
      assertThat(sumAmounts(connection, "payments FORCE INDEX (by_amount) WHERE amount_cents > 0"))
          .isEqualTo(payments);
    }
  }

  private CommandResult runExport(String options) throws Exception {
    try (ExportProcess export = new ExportProcess(cluster, output, options)) {
      return export.waitForExit();
    }
  }

  /**
   * Returns the site of each replica of shard 0 that holds this export's cut durably, by replica
   * id.
   */
  private Map<String, String> findHolderSites() {
    try (NodeClient client = ClusterExports.connectToNodes(cluster.getConfig())) {
      return client.listRetainedSnapshots().entrySet().stream()
          .filter(entry -> entry.getKey().shard() == 0)
          .filter(entry ->
              entry.getValue().cuts().stream()
                  .anyMatch(cut -> cut.durable() && cut.owner().endsWith(output.toString())))
          .map(Map.Entry::getKey)
          .collect(Collectors.toMap(ReplicaSpec::id, ReplicaSpec::site));
    }
  }

  private void waitForHolderInEverySite() {
    Waiting.waitUntil(
        "every site holds the cut", () -> Set.copyOf(findHolderSites().values()).size() == 3);
  }

  private void executeDdl(String statement) throws SQLException {
    try (Connection connection = cluster.connect("a", DATASET.getDatabase())) {
      Queries.execute(connection, statement);
    }
  }

  private static String sumAmounts(Connection connection, String table) throws SQLException {
    return Queries.queryRows(connection, "SELECT COUNT(*), SUM(amount_cents) FROM " + table)
        .getFirst();
  }

  private Map<String, Long> countPagesOfPrimaries() {
    ClusterStatus status = cluster.getStatus();
    return status.replicas().stream()
        .filter(replica -> replica.role() == ClusterStatus.Role.PRIMARY)
        .collect(
            Collectors.toMap(
                ClusterStatus.Replica::id,
                replica ->
                    status
                        .getNode(replica.node())
                        .process()
                        .counters()
                        .getOrDefault(
                            "node_replica_export_pages_total{shard=\"" + replica.shard() + "\"}",
                            0L)));
  }

  private void assertReconciled(long minPaymentCount) throws Exception {
    try (ExportFiles files = new ExportFiles(output)) {
      assertThat(files.queryNumber("SELECT COUNT(*) FROM payments"))
          .isGreaterThanOrEqualTo(minPaymentCount);
      assertThat(files.queryRows("SELECT COUNT(*), COUNT(DISTINCT buyer_id) FROM buyers"))
          .containsExactly(BUYER_COUNT + " " + BUYER_COUNT);
      assertThat(files.queryRows("FROM payments ORDER BY order_id"))
          .isEqualTo(files.queryRows("FROM seller_credits ORDER BY order_id"));
      assertThat(files.queryRows("FROM refunds ORDER BY order_id"))
          .isEqualTo(files.queryRows("FROM seller_debits ORDER BY order_id"));
      assertThat(
              files.queryRows(
                  """
                  SELECT seller_id FROM (
                    SELECT seller_id, balance_cents AS cents FROM seller_balances
                    UNION ALL SELECT seller_id, -amount_cents FROM payments
                    UNION ALL SELECT seller_id, amount_cents FROM refunds)
                  GROUP BY seller_id HAVING SUM(cents) <> 0
                  """))
          .isEmpty();
    }
    assertThat(cluster.runCommand("cuts", "list").requireSuccess())
        .doesNotContain(output.toString());
  }
}
