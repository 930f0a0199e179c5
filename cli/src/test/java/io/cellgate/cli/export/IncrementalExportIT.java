package io.cellgate.cli.export;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.Manifest;
import io.cellgate.export.cut.CutLostException;
import io.cellgate.export.cut.DurableCut;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.export.cut.ShardReader;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An older export, merged with its increment on the manifest's key, equals the newer export. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IncrementalExportIT {
  private static final long SEED = 26;
  private static final int KEY_COUNT = 30;
  private static final String COLUMNS = "id VARCHAR(9) NOT NULL, buyer INT, amount INT, fee INT, ";
  private static final List<String> KEYS =
      List.of(
          "PRIMARY KEY (id))",
          "PRIMARY KEY (id(3)))",
          "PRIMARY KEY (id)) PARTITION BY KEY (buyer)");

  /** The empty text stands for no change. */
  private static final List<String> ALTERATIONS =
      List.of(
          "",
          "MODIFY fee INT NOT NULL",
          "MODIFY fee INT AFTER buyer",
          "MODIFY fee BIGINT",
          "DROP fee",
          "DROP fee, ADD fee INT DEFAULT 7",
          "ADD note INT DEFAULT 7",
          "RENAME COLUMN fee TO amount, RENAME COLUMN amount TO fee",
          "ALTER fee SET DEFAULT 7",
          "ADD INDEX (fee)");

  private TestCluster cluster;
  private final List<String> cutNames = new ArrayList<>();
  private String database;
  private Connection writer;
  private Path directory;

  @BeforeAll
  void startCluster() {
    cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT.withShardCount(3).withLinkRoundTrip(Duration.ofMillis(2)));
  }

  @BeforeEach
  void createDatabase(@TempDir Path newDirectory) throws SQLException {
    directory = newDirectory;
    database = cluster.createDatabase();
    writer = cluster.connect("a", database);
  }

  @AfterEach
  void releaseCuts() throws SQLException {
    writer.close();
    cutNames.forEach(name -> cluster.runCommand("cuts", "release", name));
    cutNames.clear();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void incrementAfterRandomWritesAndDdlIsRefusedOrGivesTheNewerExport() throws Exception {
    Random random = new Random(SEED);
    // The first tables are not altered, and have each kind of key.
    List<String> alterations = new ArrayList<>(List.of("", ""));
    alterations.addAll(ALTERATIONS);
    List<String> tables =
        IntStream.range(0, alterations.size()).mapToObj(index -> "t" + index).toList();
    for (int index = 0; index < tables.size(); index++) {
      String table = tables.get(index);
      Queries.execute(
          writer, "CREATE TABLE " + table + " (" + COLUMNS + KEYS.get(index % KEYS.size()));
      insertRandomRows(table, 25, random);
    }
    createCut("old");
    for (int index = 0; index < tables.size(); index++) {
      String table = tables.get(index);
      changeRandomRows(table, random);
      Queries.execute(writer, "DELETE FROM " + table + " WHERE fee IS NULL");
      if (!alterations.get(index).isEmpty()) {
        Queries.execute(writer, "ALTER TABLE " + table + " " + alterations.get(index));
      }
    }
    createCut("new");
    for (String cut : cutNames) {
      runExport(directory.resolve(cut), "--tables " + String.join(",", tables) + " --cut " + cut)
          .requireSuccess();
    }

    List<String> acceptedAlterations = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      Path output = Files.createTempDirectory(directory, "changes");
      CommandResult result =
          runExport(output, "--cut new --since old --tables " + tables.get(index));
      if (Files.exists(output.resolve("manifest.json"))) {
        acceptedAlterations.add(alterations.get(index));
        assertMergeEqualsNewerExport(output, "seed " + SEED + ", " + alterations.get(index));
      } else {
        assertThat(result.requireFailure()).contains("--since cannot export table");
      }
    }
    assertThat(acceptedAlterations)
        .containsExactly("", "", "", "ALTER fee SET DEFAULT 7", "ADD INDEX (fee)");
  }

  @Test
  void changesOfColumnsThatAreNotExportedAreAccepted() throws Exception {
    Queries.execute(
        writer,
        "CREATE TABLE t (" + COLUMNS + "PRIMARY KEY (id)) PARTITION BY KEY (buyer)",
        "INSERT INTO t VALUES ('a', 1, 1, NULL), ('b', NULL, 1, 1)");
    createCut("old");
    Queries.execute(
        writer,
        "DELETE FROM t WHERE id = 'a'",
        "UPDATE t SET amount = 2",
        "ALTER TABLE t MODIFY fee INT NOT NULL AFTER id, ADD note INT");
    createCut("new");
    runExport(directory, "--tables t --columns id,amount --cut new --since old").requireSuccess();
    try (ExportFiles changes = new ExportFiles(directory)) {
      assertThat(changes.queryRows("FROM t ORDER BY id"))
          .containsExactly("a 1 delete", "b 2 update");
    }
  }

  @Test
  void unchangedRowsCountAsRead() throws Exception {
    Queries.execute(
        writer,
        "CREATE TABLE t (id INT PRIMARY KEY, amount INT, note MEDIUMTEXT)",
        IntStream.range(0, 10)
            .mapToObj(id -> "(%d, 0, REPEAT('n', 100000))".formatted(id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    createCut("old");
    Queries.execute(writer, "UPDATE t SET amount = 1", "UPDATE t SET amount = 0");
    createCut("new");
    assertThat(
            runExport(directory, "--tables t --cut new --since old --rate unlimited")
                .requireSuccess())
        .contains("0 rows, 2.0 MB read");
  }

  @Test
  void tableThatADumpIsLoadingIsRefused() throws Exception {
    Queries.execute(
        writer,
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "SET @old_unique_checks = 1, @old_foreign_key_checks = 1, unique_checks = 0, foreign_key_checks = 0",
        "LOCK TABLES t WRITE",
        "INSERT INTO t VALUES (1)");
    createCut("loading");
    assertThat(runExport(directory, "--tables t").requireFailure()).contains("LOCK TABLES");
    Queries.execute(writer, "INSERT INTO t VALUES (2)", "UNLOCK TABLES");
    assertThat(runExport(directory, "--tables t --cut loading").requireFailure())
        .contains("LOCK TABLES");
    assertThat(runExport(directory, "--tables t").requireSuccess()).contains("2 rows");
  }

  @Test
  void minorityDoesNotResolveAName() throws Exception {
    Queries.execute(writer, "CREATE TABLE t (id INT PRIMARY KEY)");
    createCut("nightly");
    String[] nodeIds =
        cluster.getConfig().getNodes().stream()
            .filter(node -> !node.site().equals("c"))
            .map(node -> node.id())
            .toArray(String[]::new);
    try (Connection reader = cluster.connect("c", database)) {
      cluster.pause(nodeIds);
      try {
        assertThatThrownBy(() -> Queries.execute(reader, "SET read_cut = 'nightly'"))
            .hasMessageContaining("no majority");
        assertThat(runExport(directory, "--tables t --cut nightly --timeout 1s").requireFailure())
            .contains("no majority");
      } finally {
        cluster.resume(nodeIds);
        cluster.waitUntilServing();
      }
    }
  }

  @Test
  void incrementWaitsUntilAFollowerHasReceivedBothCuts() throws Exception {
    Queries.execute(writer, "CREATE TABLE orders (id INT PRIMARY KEY)");
    ReplicaSpec lagging = cluster.getConfig().getTopology().getReplicas(0).getLast();
    cluster.getAdmin().setLag(lagging.id(), Duration.ofMinutes(1));
    try (NodeClient client = ClusterExports.connectToNodes(cluster.getConfig())) {
      Waiting.waitUntil(
          lagging.id() + " is too far behind to receive a cut",
          () ->
              client.call(lagging, new SnapshotRequest.ListSnapshots()).join()
                      instanceof Reply.SnapshotList list
                  && !list.readable());
      DurableCut oldCut = retainCut(client, "old", 0, 1);
      Queries.execute(writer, "INSERT INTO orders VALUES (1)");
      DurableCut newCut = retainCut(client, "new", 2, 3);
      ShardReader reader =
          new ShardReader(
              client,
              newCut,
              oldCut,
              0,
              new ShardReader.Policy(null, false, Duration.ofSeconds(1)));

      assertThat(
              catchThrowable(
                      () -> reader.requestPage(RestorePrograms.createMarkerRequest(0)).getPage())
                  instanceof CutLostException)
          .as("the reader has given up the cuts")
          .isFalse();
    } finally {
      cluster.getAdmin().setLag(lagging.id(), Duration.ZERO);
    }

    runExport(directory, "--tables orders --cut new --since old").requireSuccess();

    try (ExportFiles changes = new ExportFiles(directory)) {
      assertThat(changes.queryRows("SELECT id FROM orders WHERE _change = 'insert'"))
          .containsExactly("1");
    }
  }

  private void assertMergeEqualsNewerExport(Path output, String description) throws Exception {
    try (ExportFiles changes = new ExportFiles(output)) {
      Manifest.Table table = changes.getManifest().tables().getFirst();
      String merge =
          """
          FROM '%1$s/old/%2$s/*.parquet' ANTI JOIN %2$s USING (%3$s)
          UNION ALL SELECT * EXCLUDE (_change) FROM %2$s WHERE _change <> 'delete' ORDER BY ALL
          """
              .formatted(directory, table.name(), String.join(",", table.primaryKey()));
      assertThat(changes.queryRows(merge))
          .as(description)
          .isNotEmpty()
          .isEqualTo(
              changes.queryRows(
                  "FROM '%s/new/%s/*.parquet' ORDER BY ALL".formatted(directory, table.name())));
    }
  }

  private void insertRandomRows(String table, int rowCount, Random random) throws SQLException {
    Queries.execute(
        writer,
        IntStream.range(0, rowCount)
            .mapToObj(_ ->
                "('%03da', %s, %s, %s)"
                    .formatted(
                        random.nextInt(KEY_COUNT),
                        createValue(random),
                        createValue(random),
                        createValue(random)))
            .collect(Collectors.joining(",", "INSERT IGNORE INTO " + table + " VALUES ", "")));
  }

  private void changeRandomRows(String table, Random random) throws SQLException {
    insertRandomRows(table, 5, random);
    for (String assignment :
        List.of(
            "amount = " + random.nextInt(9),
            "buyer = " + createValue(random),
            "id = CONCAT(LEFT(id, 3), 'b')",
            "id = UPPER(id)")) {
      Queries.execute(
          writer,
          "UPDATE %s SET %s WHERE id LIKE '0%d%%'".formatted(table, assignment, random.nextInt(3)));
    }
    Queries.execute(
        writer, "DELETE FROM %s WHERE id LIKE '0_%d%%'".formatted(table, random.nextInt(10)));
  }

  private static String createValue(Random random) {
    return random.nextInt(3) == 0 ? "NULL" : Integer.toString(random.nextInt(100));
  }

  /**
   * Retains a present cut on the replicas {@code replicaIndexes} of each shard, and on no other.
   */
  private DurableCut retainCut(NodeClient client, String name, int... replicaIndexes)
      throws InterruptedException {
    var _ = client.listRetainedSnapshots();
    Request request =
        new CutRequest.RetainSnapshot(
            new ReadOptions(client.getPosition(), ReadOptions.UNCHECKED, SECONDS.toNanos(4)),
            new RetentionOptions(
                Duration.between(Instant.EPOCH, Instant.now()).toNanos(),
                SnapshotKind.NAMED,
                "",
                name,
                HOURS.toNanos(1),
                Long.MAX_VALUE),
            /* durable= */ true);
    cutNames.add(name);
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, client.getTopology().getShardCount())
            .mapToObj(client.getTopology()::getReplicas)
            .flatMap(replicas -> IntStream.of(replicaIndexes).mapToObj(replicas::get))
            .map(replica -> client.call(replica, request))
            .toList();
    assertThat(replies.stream().map(CompletableFuture::join))
        .allMatch(Reply.Reached.class::isInstance);
    return DurableCut.findByName(client, name, Duration.ofMinutes(2));
  }

  private void createCut(String name) {
    cluster.runCommand("cuts", "create", name).requireSuccess();
    cutNames.add(name);
  }

  private CommandResult runExport(Path output, String options) {
    return cluster.runCommand(
        "export --database %s --output %s %s".formatted(database, output, options).split(" "));
  }
}
