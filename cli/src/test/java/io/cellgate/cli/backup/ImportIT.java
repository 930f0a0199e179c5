package io.cellgate.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class ImportIT {
  private static final int TABLE_LOCKED = 1027;
  private static final int DUPLICATE_KEY = 1062;
  private static final List<String> TABLES = List.of("buyers", "notes", "orders");
  private static final String[] SCHEMA = {
    """
    CREATE TABLE buyers (
      id BIGINT UNSIGNED PRIMARY KEY, email VARCHAR(40) NOT NULL UNIQUE, name VARCHAR(40), active BIT,
      level ENUM('new', '=gold') NOT NULL DEFAULT 'new', score FLOAT, rate DOUBLE, born DATE,
      seen TIMESTAMP(3) NULL, pause TIME, wealth DECIMAL(50, 2), image VARBINARY(8), tags JSON,
      age TINYINT UNSIGNED, domain VARCHAR(40) AS (SUBSTRING_INDEX(email, '@', -1)), INDEX (domain))
    """,
    """
    CREATE TABLE orders (
      id INT PRIMARY KEY AUTO_INCREMENT, buyer_id BIGINT UNSIGNED, amount DECIMAL(8, 2) CHECK (amount > 0),
      status CHAR(4) DEFAULT (LOWER('OPEN')), FOREIGN KEY (buyer_id) REFERENCES buyers (id)) AUTO_INCREMENT = 10
    """,
    "CREATE TABLE notes (note TEXT)"
  };

  private Path directory;
  private TestCluster cluster;
  private int directoryCount;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT.withShardCount(3).withLinkRoundTrip(Duration.ofMillis(2)));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void filesAndExportsGiveTheRowsOfInsert() throws Exception {
    String source = createDatabase();
    try (Connection connection = connect(source)) {
      Queries.execute(
          connection,
          """
          INSERT INTO buyers (id, email, name, active, level, score, rate, born, seen, pause, wealth, image, tags, age) VALUES
          (18446744073709551615, 'a@x.org', '=1+1,"\\n', 1, '=gold', 1.1, -1e300, '0001-02-03', '2030-01-31 11:00:00.25',
            '-100:00:00', 12345678901234567890123456789012345678901.5, x'00ff', '{"a": [1]}', 255),
          (0, 'b@y.org', '', 0, 'new', NULL, NULL, NULL, NULL, NULL, NULL, '', NULL, NULL)
          """,
          "INSERT INTO orders (id, buyer_id, amount) VALUES (NULL, 0, 1.5), (20, NULL, 2)",
          "INSERT INTO orders (id, buyer_id, amount) VALUES (NULL, 18446744073709551615, 3)",
          "INSERT INTO notes VALUES (\"'@a\"), (\"'@a\"), (NULL)");
    }
    Path files =
        writeFiles(
            "buyers.csv",
            """
            ID,email,name,active,level,score,rate,born,seen,pause,wealth,image,tags,age
            18446744073709551615,a@x.org,"=1+1,""
            ",true,=gold,1.1,-1e300,0001-02-03,2030-01-31T12:00:00.25+01,-100:00:00,12345678901234567890123456789012345678901.5,00ff,"{""a"":[1]}",255
            0,b@y.org,"",0,new,,,,,,,"",,
            """,
            "Orders.CSV",
            "id;buyer_id;amount\r\n;0;1.5\r\n20;;2\r\n;18446744073709551615;3\r\n",
            "notes/1.csv",
            "note\n'@a\n\\N\n");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      Queries.execute(
          duckDb,
          "COPY (SELECT chr(39) || '@a' AS note) TO '%s' (COMPRESSION snappy)"
              .formatted(files.resolve("notes/2.parquet")));
    }
    assertImportEquals(files, source);

    for (String format : List.of("parquet", "csv")) {
      Path export = directory.resolve(format);
      exportTables(source, export, "--format=" + format).requireSuccess();
      assertImportEquals(export, source);
    }
  }

  private void assertImportEquals(Path files, String source) throws SQLException {
    String database = createDatabase();
    importFiles(database, files).requireSuccess();
    try (Connection expected = connect(source);
        Connection imported = connect(database)) {
      for (String query :
          List.of(
              "SELECT *, HEX(image) FROM buyers ORDER BY id",
              "SELECT id FROM buyers FORCE INDEX (domain) WHERE domain = 'X.ORG'",
              "SELECT id FROM buyers WHERE email = 'b@y.org'",
              "SELECT * FROM orders ORDER BY id",
              "SELECT note FROM notes ORDER BY note")) {
        assertThat(Queries.queryRows(imported, query))
            .isNotEmpty()
            .isEqualTo(Queries.queryRows(expected, query));
      }
      assertThat(
              Queries.executeForCode(
                  imported, "INSERT INTO buyers (id, email) VALUES (5, 'A@x.org')"))
          .isEqualTo(DUPLICATE_KEY);
      Queries.execute(
          imported, "INSERT INTO notes VALUES ('b')", "INSERT INTO orders (amount) VALUES (1)");
      assertThat(Queries.queryRows(imported, "SELECT LAST_INSERT_ID()")).containsExactly("22");
    }
  }

  @Test
  void invalidRowsAreNamedAndNothingIsImported() throws Exception {
    String database = createDatabase();
    assertThat(
            importFiles(database, writeFiles("orders.csv", "id,amount\n1,0\n2,1000000\n"))
                .requireFailure())
        .contains(
            "orders.csv, line 2: Check constraint",
            "orders.csv, line 3: Out of range value for column 'amount'");

    Path files =
        writeFiles(
            "buyers.csv",
            "id,email\n1,a@x\n2,b@x\n3,A@x\n2,c@x\n",
            "orders.csv",
            "buyer_id\n1\n9\n");
    assertThat(importFiles(database, files).requireFailure())
        .contains(
            "buyers.csv, line 4: duplicate of buyers.csv, line 2 in key 'buyers.email'",
            "buyers.csv, line 5: duplicate of buyers.csv, line 3 in key 'buyers.PRIMARY'",
            "orders.csv, line 3: no row of table 'buyers' has its buyer_id");

    try (Connection connection = connect(database)) {
      assertThat(Queries.queryRows(connection, "SELECT id FROM buyers UNION SELECT id FROM orders"))
          .isEmpty();
      Queries.execute(connection, "BEGIN", "INSERT INTO buyers (id, email) VALUES (1, 'a@x')");
      try (RunningCommand blocked = startImport(database, files.resolve("buyers.csv"))) {
        Thread.sleep(Duration.ofSeconds(3));
        Queries.execute(connection, "COMMIT");
        assertThat(blocked.waitForExit().requireFailure()).contains("table 'buyers' has rows");
      }
      assertThat(importFiles(database, files.resolve("orders.csv")).requireFailure())
          .contains("orders.csv, line 3: no row")
          .doesNotContain("line 2");
    }
  }

  @Test
  void killedImportResumesAndCutsOfItsTimeRefuseItsTable() throws Exception {
    String database = createDatabase();
    int rowCount = 150_000;
    Path files =
        writeFiles(
            "buyers.csv",
            IntStream.range(0, rowCount)
                .mapToObj("%1$d,%1$d@x\n"::formatted)
                .collect(Collectors.joining("", "id,email\n", "")));
    Path archive = directory.resolve("archive");
    try (Connection connection = connect(database);
        RunningCommand backup =
            new RunningCommand(cluster, directory, "backup", "--follow", "--output=" + archive)) {
      backup.waitForOutput("is complete");
      try (RunningCommand killed = startImport(database, files)) {
        killed.waitForOutput("Importing buyers");
      }
      assertThat(importFiles(database, writeFiles("buyers.csv", "id,email\n")).requireFailure())
          .contains("import cancel");
      assertThat(
              cluster
                  .runCommand(
                      "import", "cancel", "--database=" + database, "--work-dir=" + directory)
                  .requireSuccess())
          .contains("Cancelled the import of buyers");
      assertThat(Queries.queryRows(connection, "SELECT id FROM buyers")).isEmpty();

      try (RunningCommand killed = startImport(database, files)) {
        killed.waitForOutput("Sorted");
      }
      assertThat(Queries.executeForCode(connection, "SELECT * FROM buyers"))
          .isEqualTo(TABLE_LOCKED);
      cluster.runCommand("cuts", "create", "during").requireSuccess();
      assertThat(backup.getOutput()).doesNotContain("Warning");

      assertThat(importFiles(database, files).requireSuccess())
          .contains("Resuming")
          .doesNotContain("Sorted");
      assertThat(Queries.queryRows(connection, "SELECT COUNT(*) FROM buyers"))
          .containsExactly("" + rowCount);
      backup.waitForOutput("an import has added rows");
      backup.waitForOutput("Backup 000002");

      cluster.runCommand("cuts", "create", "after").requireSuccess();
      for (String[] options :
          List.of(new String[] {"--cut=during"}, new String[] {"--cut=after", "--since=during"})) {
        assertThat(exportTables(database, createDirectory(), options).requireFailure())
            .contains("during its import");
      }
      Queries.execute(connection, "SET read_mode = DEFAULT", "SET read_cut = 'during'");
      assertThat(Queries.executeForCode(connection, "SELECT * FROM buyers"))
          .isEqualTo(TABLE_LOCKED);
    }
    try (Stream<Path> paths = Files.list(directory)) {
      assertThat(paths).noneMatch(path -> path.toString().contains("cellgate-import"));
    }
  }

  private String createDatabase() throws SQLException {
    String database = cluster.createDatabase();
    try (Connection connection = connect(database)) {
      Queries.execute(connection, SCHEMA);
    }
    return database;
  }

  private Connection connect(String database) throws SQLException {
    Connection connection = cluster.connect("a", database);
    Queries.execute(connection, "SET read_mode = 'strong'");
    return connection;
  }

  private Path createDirectory() throws IOException {
    return Files.createDirectory(directory.resolve("files-" + directoryCount++));
  }

  private Path writeFiles(String... namesAndContents) throws IOException {
    Path files = createDirectory();
    for (int index = 0; index < namesAndContents.length; index += 2) {
      Path file = files.resolve(namesAndContents[index]);
      Files.createDirectories(file.getParent());
      Files.writeString(file, namesAndContents[index + 1]);
    }
    return files;
  }

  private String[] listImportArguments(String database, Path files) {
    return new String[] {
      "import", "--from=" + files, "--database=" + database, "--work-dir=" + directory
    };
  }

  private CommandResult importFiles(String database, Path files) {
    return cluster.runCommand(listImportArguments(database, files));
  }

  private RunningCommand startImport(String database, Path files) throws IOException {
    return new RunningCommand(cluster, directory, listImportArguments(database, files));
  }

  private CommandResult exportTables(String database, Path output, String... options) {
    return cluster.runCommand(
        Stream.concat(
                Stream.of(
                    "export",
                    "--database=" + database,
                    "--tables=" + String.join(",", TABLES),
                    "--output=" + output),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
