package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports whose filters and table names are not ASCII. */
class ExportTextIT {
  private static final String FILTER = "--tables cities --where \"name = 'München'\"";

  private final TestCluster cluster = TestCluster.getShared();
  @TempDir Path directory;
  private String database;

  @BeforeEach
  void createCities() throws SQLException {
    database = cluster.createDatabase();
    createTable("cities", "(1, 'München'), (2, 'Berlin')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "C", "xx_XX.UTF-8"})
  void filterSelectsTheSameRowsInEveryLocale(String locale) throws Exception {
    runExport(locale, FILTER, UTF_8).requireSuccess();
    try (ExportFiles files = new ExportFiles(directory.resolve("export"))) {
      assertThat(files.queryRows("SELECT id FROM cities")).containsExactly("1");
    }
  }

  @Test
  void filterThatIsNotUtf8IsRefused() throws IOException {
    assertThat(runExport("C", FILTER, ISO_8859_1).requireFailure()).contains("cannot be decoded");
    assertThat(directory.resolve("export")).doesNotExist();
  }

  @Test
  void longTableNamesGetDistinctDirectories() throws Exception {
    String prefix = "ж".repeat(63);
    createTable(prefix + "a", "(3, 'a')");
    createTable(prefix + "b", "(4, 'b')");
    runExport("C.UTF-8", "--tables %sa,%sb".formatted(prefix, prefix), UTF_8).requireSuccess();
    try (ExportFiles files = new ExportFiles(directory.resolve("export"))) {
      assertThat(files.queryRows("SELECT id FROM \"" + prefix + "a\"")).containsExactly("3");
      assertThat(files.queryRows("SELECT id FROM \"" + prefix + "b\"")).containsExactly("4");
    }
  }

  private void createTable(String name, String rows) throws SQLException {
    try (Connection connection = cluster.connect("a", database)) {
      execute(
          connection,
          "CREATE TABLE `" + name + "` (id INT PRIMARY KEY, name VARCHAR(20))",
          "INSERT INTO `" + name + "` VALUES " + rows);
    }
  }

  /** A script carries {@code options}, so that their bytes do not depend on this JVM's locale. */
  private CommandResult runExport(String locale, String options, Charset charset)
      throws IOException {
    Path script = Files.writeString(directory.resolve("job.sh"), "exec \"$@\" " + options, charset);
    List<String> command =
        CommandResult.createCommand(
            "export",
            "--data-dir",
            cluster.getDataDirectory().toString(),
            "--database",
            database,
            "--output",
            directory.resolve("export").toString());
    command.addAll(0, List.of("bash", script.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put("LANG", locale);
    return CommandResult.run(builder);
  }
}
