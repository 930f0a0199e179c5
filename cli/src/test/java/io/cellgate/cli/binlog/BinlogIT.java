package io.cellgate.cli.binlog;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.executeForCode;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestWatcher;
import org.junit.jupiter.api.io.TempDir;

/** A MySQL 8.4 replica and mysqlbinlog, on one cluster. The last tests end its binlog. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BinlogIT {
  private static TestCluster cluster;
  private static MySqlReplica replica;
  private static Connection source;

  private static boolean hasFailed;

  @RegisterExtension
  final TestWatcher failureWatcher =
      new TestWatcher() {
        @Override
        public void testFailed(ExtensionContext context, Throwable cause) {
          hasFailed = true;
        }
      };

  /** Each later test would only wait for the stopped replica until its timeout. */
  @BeforeEach
  void skipAfterFailure() {
    assumeFalse(hasFailed, "an earlier test has failed");
  }

  @BeforeAll
  static void startReplicaAsTheManualSays() throws Exception {
    MySqlReplica.assumeInstalled();
    cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT.withShardCount(3).withLinkRoundTrip(Duration.ofMillis(4)));
    replica = new MySqlReplica(cluster);
    source = cluster.connect("a");
    execute(source, "SET read_mode = 'strong'");
    RandomWrites.createTables(source);
    try (RandomWrites _ = new RandomWrites(cluster, List.of("a", "b"))) {
      replica.runManualSection("Replicating to MySQL");
    }
    replica.requireEqualTables(source);
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (TestCluster _ = cluster;
        MySqlReplica _ = replica;
        Connection _ = source) {}
  }

  @Test
  @Order(1)
  void everyColumnTypeKeepsItsValues() throws Exception {
    replica.runScript(source, "column-types.sql");
  }

  @Test
  @Order(2)
  void schemaChangesGiveEqualTables() throws Exception {
    replica.runScript(source, "schema-changes.sql");

    assertThat(executeForCode(source, "CREATE TABLE copied AS SELECT 1 AS id")).isEqualTo(1235);
  }

  @Test
  @Order(3)
  void eventLargerThanOnePacketArrives() throws Exception {
    execute(
        source,
        "CREATE TABLE large (id INT PRIMARY KEY, body LONGBLOB)",
        "INSERT INTO large VALUES (1, REPEAT('a', 9000000))",
        "UPDATE large SET body = REPEAT('b', 9000000)");

    replica.waitUntilCurrent(source);
    assertThat(replica.query("SELECT LENGTH(body), RIGHT(body, 1) FROM app.large"))
        .containsExactly("9000000 b");
    execute(source, "DROP TABLE large");
  }

  @Test
  @Order(4)
  void replicaShowsOnlyCutsThroughKilledRoutersAndSiteLoss() throws Exception {
    try (RandomWrites writes = new RandomWrites(cluster, List.of("a", "b"))) {
      replica.connectTo("c");
      requireCutsFor(writes, 200);
      String checkpointRouter = cluster.runCommand("binlog", "status").output();
      assertThat(checkpointRouter).containsPattern("router-c-0 +\\d+ +replica .* \\d+\\.\\d s");
      cluster.killSite("c");
      replica.connectTo("b");
      requireCutsFor(writes, 200);
      execute(
          source, "ALTER TABLE accounts ADD COLUMN note INT NOT NULL DEFAULT 7, ADD KEY (balance)");
      cluster.startStopped();
      cluster.kill("router-b-0");
      replica.continueByOffset("a");
      requireCutsFor(writes, 200);
      cluster.startStopped();
    }
    replica.requireEqualTables(source);
    cluster.waitUntilServing();
  }

  /** Transfers keep the sum, and a cut has no child without its parent. */
  private static void requireCutsFor(RandomWrites writes, int transactionCount) {
    long endCount = writes.getCommitCount() + transactionCount;
    waitUntil(
        "the writers have committed",
        () -> {
          assertThat(replica.query(RandomWrites.INVARIANT_QUERY)).containsExactly("0 0");
          return writes.getCommitCount() >= endCount;
        });
  }

  @Test
  @Order(5)
  void routersSendTheSameFiles() throws Exception {
    List<String> files = queryRows(source, "SHOW BINARY LOGS", "Log_name");
    String[] end = queryRows(source, "SHOW BINARY LOG STATUS").getFirst().split(" ", -1);

    CommandResult first = replica.runMysqlbinlog("a", "--to-last-log", files.getFirst());
    CommandResult second = replica.runMysqlbinlog("c", "--to-last-log", files.getFirst());

    String lastGtid = "GTID_NEXT= '" + end[4].replaceFirst(":1-", ":") + "'";
    assertThat(first.requireSuccess()).contains("### UPDATE `app`.`accounts`", lastGtid);
    // The last file can end between the two commands.
    assertThat(getTextBefore(second.requireSuccess(), lastGtid))
        .isEqualTo(getTextBefore(first.output(), lastGtid));
    assertThat(replica.runMysqlbinlog("a", "--start-position=5", files.getFirst()).output())
        .contains("No event starts at offset 5");
    assertThat(replica.runMysqlbinlog("a", "--start-position=999999999", end[0]).output())
        .contains("The binlog ends before offset");
  }

  private static String getTextBefore(String text, String end) {
    return text.substring(0, text.indexOf(end));
  }

  @Test
  @Order(6)
  void revocationEndsTheDump() throws Exception {
    replica.connectTo("b");
    replica.waitUntilCurrent(source);

    execute(source, "REVOKE REPLICATION SLAVE ON *.* FROM replica");
    execute(source, "INSERT INTO events VALUES (-1, 'after the revocation')");

    waitUntil("the dump has ended", () -> !isReplicaConnected());
    assertThat(replica.query("SELECT * FROM app.events WHERE number = -1")).isEmpty();
    execute(source, "GRANT REPLICATION SLAVE ON *.* TO replica");
    replica.connectTo("a");
    replica.requireEqualTables(source);
  }

  @Test
  @Order(7)
  void switchBackLosesNoAcknowledgedWrite() throws Exception {
    try (RandomWrites writes = new RandomWrites(cluster, List.of("a", "c"))) {
      requireCutsFor(writes, 50);
      replica.runManualSection("Going back to MySQL");
      assertThat(executeForCode(source, "DELETE FROM events")).isEqualTo(1290);
    }

    replica.requireEqualTables(source);
    execute(source, "SET GLOBAL super_read_only = OFF");
  }

  @Test
  @Order(8)
  void consumerBehindTheRetentionGetsError1236() throws Exception {
    RandomWrites.commitTransaction(source, new Random(1));
    execute(source, "INSERT INTO events VALUES (-2, 'not replicated')");
    String executed = queryRows(source, "SELECT @@gtid_executed").getFirst();

    cluster.runCommand("binlog", "enable", "--retention", "10s").requireSuccess();

    waitUntil(
        "the files have expired",
        () -> queryRows(source, "SELECT @@gtid_purged").equals(List.of(executed)));
    replica.connectTo("b");
    requireFatalError("which the binlog has purged");
  }

  @Test
  @Order(9)
  void disablingEndsTheConsumersForGood() throws Exception {
    replica.skipTo(queryRows(source, "SELECT @@gtid_executed").getFirst());
    replica.connectTo("b");
    waitUntil("it is connected", BinlogIT::isReplicaConnected);

    cluster.runCommand("binlog", "disable").requireSuccess();
    requireFatalError("because it was disabled");
    cluster.runCommand("binlog", "enable").requireSuccess();
    assertThat(queryRows(source, "SELECT @@gtid_executed").getFirst()).endsWith(":1");
    replica.connectTo("c");

    requireFatalError("which the binlog has purged");
  }

  @Test
  @Order(10)
  void loadDataHasEventsAndImportEndsTheConsumers(@TempDir Path directory) throws Exception {
    replica.skipTo(queryRows(source, "SELECT @@gtid_executed").getFirst());
    replica.connectTo("b");
    execute(
        source, "CREATE TABLE loaded (id INT PRIMARY KEY)", "CREATE TABLE imported LIKE loaded");
    try (ProtocolClient client = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      client.loadFile("LOAD DATA LOCAL INFILE 'f' INTO TABLE app.loaded", new byte[] {'7'});
    }
    replica.waitUntilCurrent(source);
    assertThat(replica.query("SELECT id FROM app.loaded")).containsExactly("7");

    String file = "--from=" + Files.writeString(directory.resolve("imported.csv"), "id\n1\n");
    assertThat(cluster.runCommand("import", "--database=app", file).requireFailure())
        .contains("--skip-binlog");
    cluster
        .runCommand("import", "--database=app", file, "--work-dir=" + directory, "--skip-binlog")
        .requireSuccess();
    requireFatalError("import");
  }

  private static boolean isReplicaConnected() {
    return cluster.runCommand("binlog", "status").requireSuccess().contains(" replica ");
  }

  private static void requireFatalError(String expectedMessage) throws SQLException {
    waitUntil(
        "the replica has stopped", () -> replica.getStatus("Replica_IO_Running").equals("No"));
    assertThat(replica.getStatus("Last_IO_Error")).contains("fatal error 1236", expectedMessage);
  }
}
