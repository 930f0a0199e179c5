package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what earlier releases stored: a cluster with a log tail and an undecided transaction, two
 * exports and a token. compatibility/create-fixture.sh wrote them; format-1 is 711bf83, killed.
 * 8202c94-killed and the later ones have shared nodes, and the others a node per replica.
 */
@ParameterizedClass
@ValueSource(
    strings = {
      "format-1",
      "711bf83-stopped",
      "8202c94-killed",
      "8202c94-stopped",
      "b02c3719-killed",
      "7db1afcd-killed",
      "1750bcff-killed"
    })
class CompatibilityIT {
  private static final List<String> UNICODE_14_FIXTURES = List.of("format-1", "711bf83-stopped");

  @Parameter String fixture;

  @TempDir static Path temporaryDirectory;
  private static Path directory;

  private static TestCluster cluster;

  /** The stored database. */
  private static Connection stored;

  /** A database that this build loads from the same statements. */
  private static Connection reloaded;

  @BeforeParameterizedClassInvocation
  static void startCluster(String fixture) throws Exception {
    directory = Files.createDirectory(temporaryDirectory.resolve(fixture));
    cluster = CompatibilityFixtures.startCluster(fixture, directory);
    stored = cluster.connect("b");
    reloaded = cluster.connect("b", cluster.createDatabase());
    execute(
        reloaded,
        Files.readAllLines(CompatibilityFixtures.DIRECTORY.resolve("data.sql"))
            .toArray(String[]::new));
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws SQLException {
    stored.close();
    reloaded.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM all_types ORDER BY id",
        "SELECT HEX(c_binary), HEX(c_varbinary), HEX(c_blob) FROM all_types ORDER BY id",
        "SELECT id FROM all_types WHERE c_varchar = 'UNI 😀' AND c_int > 0",
        "SELECT id FROM all_types WHERE c_enum = 'paid'",
        "SELECT id FROM all_types WHERE c_datetime < '2000-01-01'",
        "SELECT id FROM all_types WHERE c_decimal < 0",
        "SHOW COLUMNS FROM all_types"
      })
  void everyTypeAndIndexReadsAsIfWrittenNow(String sql) throws SQLException {
    assertThat(queryRows(stored, sql)).isNotEmpty().isEqualTo(queryRows(reloaded, sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int",
        "decimal",
        "double",
        "text",
        "general",
        "unicode",
        "bin",
        "bytes",
        "datetime",
        "enum"
      })
  void everyKeyKeepsItsOrderAndItsShard(String keyType) throws SQLException {
    String query = "SELECT k FROM key_" + keyType;
    assertThat(queryRows(stored, query + " ORDER BY k"))
        .hasSize(8)
        .isEqualTo(queryRows(reloaded, query + " ORDER BY k"));
    try (Statement scan = reloaded.createStatement();
        ResultSet keys = scan.executeQuery(query);
        PreparedStatement lookup = stored.prepareStatement(query + " WHERE k = ?")) {
      while (keys.next()) {
        lookup.setObject(1, keys.getObject(1));
        assertThat(Queries.readRows(lookup.executeQuery())).containsExactly(keys.getString(1));
      }
    }
  }

  @Test
  void logTailAndUndecidedTransactionAreAppliedAndTheTokenIsValid() throws Exception {
    try (Connection connection = cluster.connect("c")) {
      String token = Files.readString(directory.resolve("token.txt")).strip();
      execute(connection, "SET position_token = '" + token + "'");
      assertThat(queryRows(connection, "SELECT balance % 1000 FROM accounts WHERE id = 8"))
          .containsExactly("108");
      execute(connection, "SET read_mode = 'primary'");
      assertThat(
              queryRows(
                  connection, "SELECT id, balance FROM accounts WHERE balance > 1000 ORDER BY id"))
          .isEqualTo(IntStream.rangeClosed(1, 8).mapToObj(id -> id + " " + (1100 + id)).toList());
      // The undecided transaction had locked these rows.
      assertThat(queryRows(connection, "SELECT k FROM key_int FOR UPDATE")).hasSize(8);
    }
    assertThat(cluster.getStatus().nodes())
        .as("the fixture holds an undecided transaction")
        .anyMatch(node ->
            node.process().counters().getOrDefault("node_recovered_transactions_total", 0L) > 0);
  }

  @Test
  void storedColumnsKeepUnicode14WeightsAndNewColumnsGetUnicode9() throws SQLException {
    String definition = queryRows(stored, "SHOW CREATE TABLE key_text").getFirst();
    if (!UNICODE_14_FIXTURES.contains(fixture)) {
      assertThat(definition).contains("COLLATE=utf8mb4_0900_ai_ci");
      return;
    }
    assertThat(definition).contains("COLLATE=utf8mb4_uca1400_nopad_ai_ci");
    execute(
        stored,
        definition.substring(definition.indexOf("CREATE")).replace("key_text", "old_weights"),
        "CREATE TABLE new_weights (k VARCHAR(20) PRIMARY KEY)",
        "ALTER TABLE old_weights ADD v VARCHAR(20) COLLATE utf8mb4_0900_ai_ci");
    // U+1DF6 is an accent since Unicode 10.
    String accented = "'a\u1DF6'";
    execute(
        stored,
        "INSERT INTO old_weights VALUES (" + accented + ", 'a')",
        "INSERT INTO new_weights VALUES (" + accented + ")");
    assertThat(queryRows(stored, "SELECT k = v FROM old_weights WHERE k = 'a'"))
        .containsExactly("0");
    assertThat(queryRows(stored, "SELECT k FROM new_weights WHERE k = 'a'")).isEmpty();
    // Equal keys of the two tables hash differently, so this join cannot run inside each shard.
    for (char letter = 'b'; letter <= 'z'; letter++) {
      String key = accented.replace('a', letter);
      execute(
          stored,
          "INSERT INTO old_weights (k) VALUES (" + key + ")",
          "INSERT INTO new_weights VALUES (" + key + ")");
    }
    execute(stored, "INSERT INTO new_weights VALUES ('a')");
    assertThat(queryRows(stored, "SELECT COUNT(*) FROM old_weights JOIN new_weights USING (k)"))
        .containsExactly("26");
  }

  @Test
  void generatedIdsAreNotReused() throws SQLException {
    execute(stored, "INSERT INTO generated_ids (note) VALUES ('d')");
    assertThat(queryRows(stored, "SELECT note FROM generated_ids WHERE id > 3"))
        .containsExactly("d");
  }

  @Test
  void accountsKeepTheirPasswordsAndRights() throws SQLException {
    List<String> users = List.of("no_rights", "reader", "writer", "administrator");
    List<String> statements =
        List.of(
            "SELECT * FROM accounts",
            "DELETE FROM accounts WHERE id = 0",
            "CREATE TABLE added (id INT PRIMARY KEY)");
    String url = cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", "app");
    for (int level = 1; level < users.size(); level++) {
      String sql = statements.get(level - 1);
      String lowerUser = users.get(level - 1);
      assertThatThrownBy(() -> executeAs(url, lowerUser, sql))
          .hasMessageMatching("(?is).*(denied|read.only).*")
          .hasMessageNotContaining("using password");
      executeAs(url, users.get(level), sql);
    }
  }

  @Test
  void finishedExportIsReadable() throws Exception {
    try (ExportFiles files = new ExportFiles(directory.resolve("export"))) {
      assertThat(files.queryNumber("SELECT SUM(balance) FROM accounts")).isEqualTo(800);
    }
  }

  @Test
  void unfinishedExportResumesAtItsCut() throws Exception {
    Path output = directory.resolve("unfinished-export");
    cluster
        .runCommand(
            "export",
            "--database",
            "app",
            "--tables",
            "all_types,accounts",
            "--format",
            "csv",
            "--resume",
            "--output",
            output.toString())
        .requireSuccess();
    try (ExportFiles files = new ExportFiles(output)) {
      assertThat(files.queryRows("SELECT balance FROM accounts")).hasSize(8).containsOnly("100");
      assertThat(files.queryNumber("SELECT COUNT(*) FROM all_types")).isEqualTo(3);
    }
  }

  private static void executeAs(String url, String user, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url, user, "secret")) {
      execute(connection, sql);
    }
  }
}
