package io.cellgate.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of a cluster under writes and faults, and their restores into other shard counts. */
class BackupIT {
  private static final int ROW_COUNT = 300;
  private static final List<String> ACCOUNT_QUERIES =
      List.of(
          "SELECT * FROM accounts ORDER BY id",
          "SELECT id, cents FROM accounts FORCE INDEX (by_cents) WHERE cents > -9999 ORDER BY id",
          "SELECT id, email FROM accounts FORCE INDEX (email) WHERE email > '' ORDER BY id",
          formatValues("SELECT id, email FROM accounts WHERE email IN (", "'e%s'")
              + ") ORDER BY id");

  @TempDir private Path directory;

  @Test
  void restoresEachPointOfAHistoryWithFaults() throws Exception {
    try (TestCluster source = startCluster(3);
        TestCluster larger = startCluster(5);
        TestCluster smaller = startCluster(1);
        Connection writer = source.connect("c")) {
      Queries.execute(
          writer,
          "CREATE TABLE accounts (id INT PRIMARY KEY, cents INT, email VARCHAR(40) UNIQUE, KEY by_cents (cents))",
          formatValues("INSERT INTO accounts VALUES ", "(%1$s, 100, 'e%1$s')"),
          "CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY, note MEDIUMTEXT)",
          "INSERT INTO events VALUES (NULL, 'first'), (5000, 'deleted')",
          "DELETE FROM events WHERE id = 5000",
          "CREATE USER clerk IDENTIFIED BY 'clerk-password'",
          "GRANT SELECT ON *.* TO clerk");
      String token;
      List<String> rowsAtToken;
      try (Transfers transfers = new Transfers(source)) {
        try (RunningCommand backup = startBackup(source)) {
          backup.waitForOutput("is complete");
          assertThat(backup.getOutput()).doesNotContain("Warning");
          Queries.execute(
              writer,
              "CREATE TABLE tags (name VARCHAR(20) PRIMARY KEY, n INT)",
              formatValues("INSERT INTO tags VALUES ", "('Täg %1$s', %1$s)"),
              "CREATE UNIQUE INDEX by_n ON tags (n)",
              "CREATE TEMPORARY TABLE scratch (id INT PRIMARY KEY)",
              "INSERT INTO scratch VALUES (1), (2)",
              "CREATE TABLE copied SELECT id FROM scratch",
              "ALTER TABLE accounts ADD COLUMN tier INT DEFAULT 7");
          transfers.waitForCommits();
        }
        Queries.execute(writer, "INSERT INTO events VALUES (NULL, REPEAT('fragments', 100000))");
        try (RunningCommand backup = startBackup(source)) {
          backup.waitForOutput("Archived through");
          try (RunningCommand restore = startRestore(larger)) {
            restore.waitForOutput("Following at");
            source.killSite("b");
            transfers.waitForCommits();
          }
          try (RunningCommand restore = startRestore(larger);
              Connection reader = larger.connect("a")) {
            restore.waitForOutput("Resuming the restore");
            Queries.execute(writer, "START TRANSACTION READ ONLY");
            rowsAtToken = readAccounts(writer);
            token = Queries.queryRows(writer, "SELECT @@position_token").getFirst();
            Queries.execute(writer, "COMMIT");
            transfers.waitForCommits();
            assertThat(Queries.queryRows(reader, "SELECT SUM(cents) FROM accounts"))
                .containsExactly("30000");
            assertThatThrownBy(() -> Queries.execute(reader, "DROP TABLE tags"))
                .hasMessageContaining("cellgate restore");
            transfers.stopWriters();
            Queries.execute(writer, "DELETE FROM accounts WHERE id >= 10");
            assertThat(backup.terminateProcess().requireSuccess()).doesNotContain("Backing up");
            restore.terminateProcess().requireSuccess();

            Queries.execute(reader, "SET read_mode = 'strong'");
            assertThat(readAccounts(reader)).hasSize(40).isEqualTo(readAccounts(writer));
            assertRestoredObjects(larger, reader);
          }
        }
      }
      assertThat(larger.runCommand("restore", getInput()).requireFailure()).contains("not empty");
      assertCorruptionIsNamed(smaller, token);
      smaller.runCommand("restore", getInput(), "--to-token", token).requireSuccess();
      try (Connection reader = smaller.connect("a")) {
        assertThat(readAccounts(reader)).hasSize(4 * ROW_COUNT).isEqualTo(rowsAtToken);
      }
    }
  }

  private static void assertRestoredObjects(TestCluster cluster, Connection root)
      throws SQLException {
    assertThat(Queries.queryRows(root, "SELECT LENGTH(note) FROM events ORDER BY id"))
        .containsExactly("5", "900000");
    // CREATE TABLE ... SELECT fills a hidden table, like a temporary one, and then renames it.
    assertThat(Queries.queryRows(root, "SELECT id FROM copied ORDER BY id"))
        .containsExactly("1", "2");
    assertThat(Queries.queryRows(root, "SHOW TABLES"))
        .containsExactlyInAnyOrder("accounts", "copied", "events", "tags");
    Queries.execute(
        root, "INSERT INTO events VALUES (NULL, 'new')", "CREATE TABLE later (id INT PRIMARY KEY)");
    assertThat(Queries.queryRows(root, "SELECT LAST_INSERT_ID() > 5000")).containsExactly("1");
    String url = cluster.getJdbcUrl(TestCluster.Driver.values()[0], "b", "app");
    try (Connection clerk = DriverManager.getConnection(url, "clerk", "clerk-password")) {
      assertThat(
              Queries.queryRows(
                  clerk, formatValues("SELECT n FROM tags WHERE name IN (", "'tag %s'") + ")"))
          .hasSize(ROW_COUNT);
      assertThat(
              Queries.queryRows(
                  clerk, formatValues("SELECT name FROM tags WHERE n IN (", "%s") + ")"))
          .hasSize(ROW_COUNT);
    }
  }

  private void assertCorruptionIsNamed(TestCluster target, String token) throws Exception {
    Path file;
    try (Stream<Path> files = Files.walk(directory)) {
      file = files.filter(path -> path.endsWith("0002-000000.data")).findFirst().orElseThrow();
    }
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 1));
    assertThat(CommandResult.runCellgate("backup", "verify", getInput()).requireFailure())
        .contains(file.toString());
    assertThat(target.runCommand("restore", getInput(), "--to-token", token).requireFailure())
        .contains(file.toString());
    try (Connection reader = target.connect("a")) {
      assertThat(Queries.queryRows(reader, "SHOW TABLES")).isEmpty();
    }
    Files.write(file, content);
    CommandResult.runCellgate("backup", "verify", getInput()).requireSuccess();
  }

  private static TestCluster startCluster(int shardCount) {
    return TestCluster.start(
        LocalCluster.Options.DEFAULT
            .withShardCount(shardCount)
            .withLinkRoundTrip(Duration.ofMillis(2)));
  }

  private RunningCommand startBackup(TestCluster source) throws IOException {
    return new RunningCommand(
        source, directory, "backup", "--follow", "--output=" + directory.resolve("archive"));
  }

  private RunningCommand startRestore(TestCluster target) throws IOException {
    return new RunningCommand(target, directory, "restore", "--follow", getInput());
  }

  private String getInput() {
    return "--input=" + directory.resolve("archive");
  }

  private static String formatValues(String prefix, String format) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(",", prefix, ""));
  }

  private static List<String> readAccounts(Connection connection) throws SQLException {
    List<String> rows = new ArrayList<>();
    for (String query : ACCOUNT_QUERIES) {
      rows.addAll(Queries.queryRows(connection, query));
    }
    return rows;
  }

  /** Cross-shard transactions, each of which moves a cent and swaps two unique keys. */
  private static final class Transfers implements AutoCloseable {
    private final AtomicInteger commitCount = new AtomicInteger();
    private final ExecutorService executor = Executors.newCachedThreadPool();

    Transfers(TestCluster cluster) {
      IntStream.range(0, 3).forEach(_ -> executor.execute(() -> runTransfers(cluster)));
    }

    private void runTransfers(TestCluster cluster) {
      while (!executor.isShutdown()) {
        try (Connection connection = cluster.connect("c")) {
          while (!executor.isShutdown()) {
            runTransfer(connection);
            commitCount.incrementAndGet();
          }
        } catch (SQLException _) {
          // Faults and conflicts fail transactions. waitForCommits fails if none commits.
        }
      }
    }

    private static void runTransfer(Connection connection) throws SQLException {
      int first = ThreadLocalRandom.current().nextInt(ROW_COUNT / 2);
      int second = ThreadLocalRandom.current().nextInt(ROW_COUNT / 2, ROW_COUNT);
      Queries.execute(connection, "BEGIN");
      List<String> emails =
          Queries.queryRows(
              connection,
              "SELECT email FROM accounts WHERE id IN (%s, %s) ORDER BY id FOR UPDATE"
                  .formatted(first, second));
      Queries.execute(
          connection,
          "UPDATE accounts SET cents = cents - 1, email = NULL WHERE id = " + first,
          "UPDATE accounts SET cents = cents + 1, email = '%s' WHERE id = %s"
              .formatted(emails.getFirst(), second),
          "UPDATE accounts SET email = '%s' WHERE id = %s".formatted(emails.getLast(), first),
          "COMMIT");
    }

    void waitForCommits() {
      int expectedCount = commitCount.get() + 30;
      Waiting.waitUntil("transfers commit", () -> commitCount.get() >= expectedCount);
    }

    void stopWriters() {
      executor.close();
    }

    @Override
    public void close() {
      stopWriters();
    }
  }
}
