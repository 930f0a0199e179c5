package io.cellgate.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.core.topology.ReplicaSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Changes the shard count from 1 to 16. The target's nodes have small heaps, so a cross-shard
 * transaction can have 4 MiB on each.
 */
class StandbyIT {
  private static final int TABLE_LOCKED = 1027;
  private static final int READ_ONLY_SERVER = 1290;

  /** Their definitions have 2 MB, which every shard stores. */
  private static final int WIDE_TABLE_COUNT = 40;

  private static final int BUYER_COUNT = 4000;

  @TempDir private Path directory;

  @Test
  void followsALargeCatalogALargeInsertAndAKeyChange() throws Exception {
    LocalCluster.Options options =
        LocalCluster.Options.DEFAULT.withLinkRoundTrip(Duration.ofMillis(2));
    try (TestCluster source = TestCluster.start(options.withShardCount(1));
        TestCluster target = TestCluster.start(options.withShardCount(16));
        Connection writer = source.connect("a");
        Connection lockHolder = source.connect("a");
        Connection loader = source.connect("a")) {
      restartNodesWithSmallHeaps(target);
      createTables(writer);
      try (RunningCommand backup =
          new RunningCommand(source, directory, "backup", "--follow", "--output=" + getArchive())) {
        backup.waitForOutput("Archived through");
        assertArchiveNeedsNoTemporaryDirectory();
        try (RunningCommand restore = startRestore(target)) {
          restore.waitForOutput("Following at");
          assertThat(restore.sendHangup().exitCode()).isNotZero();
        }
        try (RunningCommand restore = startRestore(target)) {
          restore.waitForOutput("Resuming the restore");
          Queries.execute(
              writer,
              formatValues("INSERT INTO buyers VALUES ", "(%1$d, 'e%1$d', 'p%1$d')", BUYER_COUNT),
              "DELETE FROM buyers WHERE id > 100 AND id % 2 = 0");
          Queries.execute(lockHolder, "BEGIN", "SELECT * FROM orders WHERE id = 1 FOR UPDATE");
          Thread.startVirtualThread(() -> changeKey(source));
          Waiting.waitUntil("the job runs", () -> readJobs(source).equals(List.of("RUNNING")));
          Queries.execute(
              loader,
              "SET @old_unique_checks = 1, @old_foreign_key_checks = 1",
              "SET unique_checks = 0, foreign_key_checks = 0",
              "LOCK TABLES wide_0 WRITE",
              "INSERT INTO wide_0 (id) VALUES (1)");
          backup.terminateProcess().requireSuccess();
          try (Connection reader = target.connect("a")) {
            assertThat(Queries.executeForCode(reader, "DELETE FROM orders"))
                .isEqualTo(READ_ONLY_SERVER);
            Waiting.waitUntil(
                "the standby hides the table that a dump is loading",
                () -> Queries.executeForCode(reader, "SELECT * FROM wide_0") == TABLE_LOCKED);
            assertReadersKeepNoLocks(reader);
          }
          assertThat(restore.terminateProcess().requireSuccess())
              .contains("a dump or import was loading table app.wide_0");
        }
      }
      assertThat(target.runCommand("restore", "--end").requireFailure())
          .contains("no interrupted restore");
      Waiting.waitUntil("the job completes", () -> readJobs(target).equals(List.of("COMPLETED")));
      try (Connection reader = target.connect("a")) {
        Queries.execute(reader, "SET read_mode = 'strong'");
        assertThat(Queries.queryRows(reader, "SHOW TABLES")).hasSize(WIDE_TABLE_COUNT + 2);
        assertThat(Queries.queryRows(reader, "SELECT id FROM wide_0")).containsExactly("1");
        String query =
            "SELECT id, email FROM buyers FORCE INDEX (email) WHERE email > '' ORDER BY id";
        assertThat(Queries.queryRows(reader, query)).isEqualTo(Queries.queryRows(writer, query));
        // A unique entry that the restore had left behind would refuse one of these.
        Queries.execute(
            reader,
            "INSERT INTO buyers SELECT id + 1, CONCAT('e', id + 1), CONCAT('p', id + 1) FROM buyers WHERE id > 100",
            "INSERT INTO orders (buyer_id) VALUES (0)");
        assertThat(Queries.queryRows(reader, "SELECT LAST_INSERT_ID() > 100")).containsExactly("1");
      }
    }
  }

  @Test
  void resumesWhileTheNewestBackupIsLaterThanTheStream() throws Exception {
    LocalCluster.Options options =
        LocalCluster.Options.DEFAULT.withLinkRoundTrip(Duration.ofMillis(2)).withShardCount(1);
    String output = "--output=" + getArchive();
    try (TestCluster source = TestCluster.start(options);
        TestCluster target = TestCluster.start(options);
        Connection writer = source.connect("a")) {
      Queries.execute(writer, "CREATE TABLE orders (id INT PRIMARY KEY)");
      try (RunningCommand backup =
          new RunningCommand(source, directory, "backup", "--follow", output)) {
        backup.waitForOutput("Archived through");
        try (RunningCommand restore = startRestore(target)) {
          restore.waitForOutput("Following at");
        }
        backup.terminateProcess().requireSuccess();
      }
      Queries.execute(writer, "INSERT INTO orders VALUES (1)");
      source.runCommand("backup", output).requireSuccess();
      // A cluster that is no standby is still refused, and gets no marker that would block DDL.
      assertThat(
              source.runCommand("restore", "--follow", "--input=" + getArchive()).requireFailure())
          .contains("--follow needs an archive");
      Queries.execute(writer, "CREATE TABLE buyers (id INT PRIMARY KEY)");

      try (RunningCommand restore = startRestore(target)) {
        restore.waitForOutput("Following at");
        assertThat(restore.terminateProcess().requireFailure()).contains("has a later state");
      }
      try (RunningCommand restore = startRestore(target)) {
        restore.waitForOutput("Following at");
        try (RunningCommand backup =
            new RunningCommand(source, directory, "backup", "--follow", output)) {
          backup.waitForOutput("Archived through");
          backup.terminateProcess().requireSuccess();
        }
        restore.terminateProcess().requireSuccess();
      }
      try (Connection reader = target.connect("a")) {
        Queries.execute(reader, "SET read_mode = 'strong'");
        assertThat(Queries.queryRows(reader, "SELECT id FROM orders")).containsExactly("1");
      }
    }
  }

  private static void assertReadersKeepNoLocks(Connection reader) throws SQLException {
    Queries.execute(reader, "BEGIN", "SELECT * FROM orders");
    assertThat(Queries.executeForCode(reader, "SELECT * FROM orders FOR SHARE"))
        .isEqualTo(READ_ONLY_SERVER);
    Queries.execute(
        reader, "ROLLBACK", "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN");
    assertThat(Queries.executeForCode(reader, "SELECT * FROM orders")).isEqualTo(READ_ONLY_SERVER);
    Queries.execute(
        reader, "ROLLBACK", "START TRANSACTION READ ONLY", "SELECT * FROM orders", "COMMIT");
  }

  private static void createTables(Connection writer) throws SQLException {
    String members = formatValues("", "'%d" + "x".repeat(200) + "'", 250);
    for (int table = 0; table < WIDE_TABLE_COUNT; table++) {
      Queries.execute(
          writer,
          "CREATE TABLE wide_%d (id INT PRIMARY KEY, kind ENUM(%s))".formatted(table, members));
    }
    Queries.execute(
        writer,
        "CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, buyer_id INT NOT NULL)",
        formatValues("INSERT INTO orders (buyer_id) VALUES ", "(%d)", 100),
        "DELETE FROM orders WHERE id > 10",
        "CREATE TABLE buyers (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE, phone VARCHAR(9) UNIQUE)");
  }

  private static void changeKey(TestCluster cluster) {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "ALTER TABLE orders PARTITION BY KEY (buyer_id)");
    } catch (SQLException _) {
      // The cluster stops while the job waits for its lock.
    }
  }

  private static List<String> readJobs(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      return Queries.queryRows(connection, "SELECT state FROM information_schema.schema_jobs");
    }
  }

  /** A library that is extracted there would not load from a directory with {@code noexec}. */
  private void assertArchiveNeedsNoTemporaryDirectory() {
    runWithJavaOptions(
        "-Djava.io.tmpdir=" + directory.resolve("absent"),
        "backup",
        "verify",
        "--input=" + getArchive());
  }

  private static void restartNodesWithSmallHeaps(TestCluster cluster) {
    cluster.kill(
        cluster.getConfig().getTopology().getReplicas().stream()
            .map(ReplicaSpec::nodeId)
            .distinct()
            .toArray(String[]::new));
    runWithJavaOptions(
        "-Xms256m -Xmx256m", "cluster", "start", "--data-dir=" + cluster.getDataDirectory());
    cluster.waitUntilServing();
  }

  private static void runWithJavaOptions(String options, String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(CommandResult.createCommand(arguments));
    builder
        .environment()
        .merge("CELLGATE_JAVA_OPTIONS", options, (first, last) -> first + " " + last);
    CommandResult.run(builder).requireSuccess();
  }

  private RunningCommand startRestore(TestCluster target) throws IOException {
    return new RunningCommand(target, directory, "restore", "--follow", "--input=" + getArchive());
  }

  private Path getArchive() {
    return directory.resolve("archive");
  }

  private static String formatValues(String prefix, String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(",", prefix, ""));
  }
}
