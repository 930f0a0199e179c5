package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.program.PageLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the scripts in src/test/resources/scripts. A line is a comment, a statement, or after "> " a
 * line of the previous statement's expected output. With -Dcellgate.rewrite=true the scripts are
 * rewritten with the actual output, for review.
 */
class ScriptTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/scripts");
  private static final String OUTPUT_PREFIX = "> ";
  private static final int SHARD_COUNT = 4;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plans",
        "trees",
        "nested",
        "unsupported",
        "errors",
        "ddl",
        "metadata",
        "select",
        "join",
        "group",
        "write"
      })
  void producesExpectedOutput(String name) throws IOException {
    Path path = DIRECTORY.resolve(name + ".txt");
    String actual = runScript(path, new TestDatabase(SHARD_COUNT, PageLimits.ON_REPLICAS));
    if (Boolean.getBoolean("cellgate.rewrite")) {
      Files.writeString(path, actual);
    }
    assertThat(actual).isEqualTo(Files.readString(path));
  }

  @ParameterizedTest
  @ValueSource(strings = {"nested", "select", "join", "group", "write"})
  void producesSameOutputWithTinyPagesAndRestarts(String name) throws IOException {
    Path path = DIRECTORY.resolve(name + ".txt");
    String expected = runScript(path, new TestDatabase(1, PageLimits.ON_REPLICAS));
    for (int keyCount : List.of(1, 2, 3, 7)) {
      TestDatabase database = new TestDatabase(1 + keyCount % 4, new PageLimits(keyCount, 100));
      database.cluster.enableRestarts(keyCount);
      assertThat(runScript(path, database)).as("%d keys per page", keyCount).isEqualTo(expected);
    }
  }

  private static String runScript(Path path, TestDatabase database) throws IOException {
    Files.readAllLines(DIRECTORY.resolve("schema.txt")).stream()
        .filter(ScriptTest::isStatement)
        .forEach(database::run);
    StringBuilder output = new StringBuilder();
    for (String line : Files.readAllLines(path)) {
      if (!line.startsWith(OUTPUT_PREFIX)) {
        output.append(line).append('\n');
      }
      if (isStatement(line)) {
        runStatement(line, database)
            .forEach(row ->
                output.append(OUTPUT_PREFIX + row.replace("\n", "\n" + OUTPUT_PREFIX) + "\n"));
      }
    }
    database.assertStorageIsConsistent();
    return output.toString();
  }

  private static boolean isStatement(String line) {
    return !line.isBlank() && !line.startsWith("#") && !line.startsWith(OUTPUT_PREFIX);
  }

  private static List<String> runStatement(String sql, TestDatabase database) {
    try {
      // The names of the copies would repeat the shards on every line.
      return database.run(sql).stream()
          .map(row -> row.replaceAll("(shard-\\d+-(primary|replica),?)+", "$2"))
          .toList();
    } catch (DatabaseException e) {
      return List.of("error " + e.getCode() + ": " + e.getMessage());
    }
  }
}
