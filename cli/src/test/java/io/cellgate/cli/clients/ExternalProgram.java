package io.cellgate.cli.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A client program that the tests do not build. .ci/install installs them all. */
public enum ExternalProgram {
  JAVA(System.getProperty("java.home") + "/bin/java", "--version"),
  MARIADB("mariadb", "--version"),
  MARIADB_DUMP("mariadb-dump", "--version"),
  MYSQL("../.tools/mysql/bin/mysql", "--version"),
  MYSQL_DUMP("../.tools/mysql/bin/mysqldump", "--version"),
  MYSQL_84("../.tools/mysql84/bin/mysql", "--version"),
  MYSQL_DUMP_84("../.tools/mysql84/bin/mysqldump", "--version"),
  NODE_MYSQL2("node", "-e", "require('mysql2')"),
  PYMYSQL("/usr/bin/python3", "-c", "import pymysql"),
  ACTIVE_RECORD("/usr/bin/ruby", "-ractive_record", "-rmysql2", "-e", "0"),
  NODE_FRAMEWORKS(
      "node", "-e", "['knex', 'sequelize', 'typeorm'].forEach(name => require.resolve(name))"),
  PYTHON_FRAMEWORKS("../.tools/python/bin/python", "--version"),
  SYSBENCH("sysbench", "--version");

  private static final long TIMEOUT_SECONDS = 300;

  record Result(int exitCode, byte[] output, String errors) {}

  private final String executable;
  private final String probeArguments;

  ExternalProgram(String executable, String... probeArguments) {
    this.executable = executable;
    this.probeArguments = String.join("\n", probeArguments);
  }

  /** Runs the program, expects exit code 0, and returns its standard output. */
  public byte[] run(List<String> arguments, byte[] input) throws IOException, InterruptedException {
    Result result = tryRun(arguments, input);
    assertThat(result.exitCode())
        .as("%s %s: %s%s", this, arguments, result.errors(), new String(result.output(), UTF_8))
        .isZero();
    return result.output();
  }

  String run(List<String> arguments) throws IOException, InterruptedException {
    return new String(run(arguments, new byte[0]), UTF_8);
  }

  /** Skips the calling test if the program is missing, except in CI, where that is a failure. */
  Result tryRun(List<String> arguments, byte[] input) throws IOException, InterruptedException {
    assumeTrue(
        System.getenv("CI") != null || isInstalled(), this + " is not installed; run .ci/install");
    return runProcess(arguments, input, TestCluster.getShared().getPassword());
  }

  private boolean isInstalled() throws InterruptedException {
    try {
      return runProcess(probeArguments.lines().toList(), new byte[0], "").exitCode() == 0;
    } catch (IOException e) {
      return false;
    }
  }

  private Result runProcess(List<String> arguments, byte[] input, String password)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Path.of("target"), "client-");
    Path outputFile = directory.resolve("output");
    Path errorFile = directory.resolve("errors");
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of(executable), arguments.stream()).toList())
            .redirectInput(Files.write(directory.resolve("input"), input).toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("MYSQL_PWD", password);
    builder.environment().put("NODE_PATH", "../.tools/node_modules");
    Process process = builder.start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, SECONDS)).as("%s exited", this).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return new Result(
        process.exitValue(),
        Files.readAllBytes(outputFile),
        new String(Files.readAllBytes(errorFile), UTF_8));
  }
}
