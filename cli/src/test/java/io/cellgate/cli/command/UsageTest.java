package io.cellgate.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad command lines fail with a message that names the cause, and create nothing. */
class UsageTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          cluster                                                | Missing required subcommand
          cluster stats                                          | Did you mean: cluster status
          cluster status                                         | give either --data-dir DIR
          cluster status --data-dir DIR                          | holds no cluster
          cluster down --config DIR/none.json                    | none.json does not exist
          cluster up --data-dir DIR/new --shards 0               | --shards is 0, expected 1 to 4096
          cluster up --data-dir DIR/new --port 70000             | --port is 70000
          cluster up --data-dir DIR/new --link-rtt 40            | '40' is not a duration
          topology generate --site a=h1 --site b=h2 --shards 1 --output DIR/t.json             | exactly 3 sites
          topology generate --site a=h1 --site b=h2 --site c=h1 --shards 1 --output DIR/t.json | host h1 is in both site
          topology generate --site a --shards 1 --output DIR/t.json                            | expected SITE=HOST
          topology generate --site a=h1 --routers d=h2 --shards 1 --output DIR/t.json          | --routers names the sites [d]
          """)
  void reportsTheCause(String commandLine, String expectedMessage) {
    StringWriter errors = new StringWriter();
    String[] arguments =
        Arrays.stream(commandLine.split(" "))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    int exitCode =
        CellgateCommand.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute(arguments);
    assertThat(exitCode).isNotZero();
    assertThat(errors.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void generateWarnsOfARouterWithNoSecondHostInItsSite() {
    StringWriter output = new StringWriter();
    int exitCode =
        CellgateCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .execute(
                "topology",
                "generate",
                "--site=a=a1",
                "--site=b=b1,b2",
                "--site=c=c1",
                "--routers=c=c2",
                "--shards=2",
                "--output=" + directory.resolve("topology.json"));

    assertThat(exitCode).isZero();
    assertThat(output.toString().lines().filter(line -> line.startsWith("Warning")))
        .singleElement()
        .asString()
        .contains("site a ", "round trip to another site");
  }
}
