package io.cellgate.cli.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellgate.cli.local.PortAllocator;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Stream;

/** A private MySQL 8.4 on loopback with default semantics: the reference for comparisons. */
public final class MySqlServer implements AutoCloseable {
  /** Where .ci/install puts the server and its client programs. */
  public static final Path PROGRAM_DIRECTORY = Path.of("../.tools/mysql84/bin").toAbsolutePath();

  private static final Path SERVER = PROGRAM_DIRECTORY.resolve("mysqld");

  private static MySqlServer shared;

  private final Path directory = Files.createTempDirectory("cellgate-mysql-");
  private final int port = PortAllocator.reserveBlocks().nextPort("127.0.0.1");
  private final Process process;

  /** Starts a server for a test that changes global variables. Others use {@link #getShared}. */
  public MySqlServer() throws IOException {
    assertThat(startProcess("--initialize-insecure").onExit().join().exitValue())
        .as(this::readLog)
        .isZero();
    process =
        startProcess(
            "--socket=" + directory.resolve("socket"),
            "--bind-address=127.0.0.1",
            "--port=" + port,
            "--local-infile",
            "--mysqlx=OFF",
            "--skip-log-bin",
            // conda-forge's build defaults to utf8mb3, unlike Oracle's.
            "--character-set-server=utf8mb4",
            "--collation-server=utf8mb4_0900_ai_ci",
            "--max-connections=1000",
            "--default-time-zone=+00:00",
            "--innodb-flush-log-at-trx-commit=0");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    Waiting.waitUntil(
        "MySQL accepts connections",
        () -> !process.isAlive() || readLog().contains("ready for connections"));
    assertThat(process.isAlive()).as(this::readLog).isTrue();
  }

  /** Skips the calling test if MySQL is missing, except in CI, where that is a failure. */
  public static synchronized MySqlServer getShared() throws IOException {
    assumeTrue(
        System.getenv("CI") != null || Files.isExecutable(SERVER),
        "MySQL 8.4 is not installed; run .ci/install");
    if (shared == null) {
      shared = new MySqlServer();
    }
    return shared;
  }

  public int getPort() {
    return port;
  }

  /** Returns a URL without credentials; root has no password. {@code database} may be empty. */
  public String getJdbcUrl(TestCluster.Driver driver, String database) {
    return driver.formatUrl(port, database);
  }

  /** Connects as root through Connector/J. */
  public Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(TestCluster.Driver.MYSQL, database), "root", "");
  }

  private Process startProcess(String... options) throws IOException {
    Stream<String> command =
        Stream.of(
            SERVER.toString(),
            "--no-defaults",
            "--datadir=" + directory.resolve("data"),
            "--user=" + System.getProperty("user.name"));
    return new ProcessBuilder(Stream.concat(command, Stream.of(options)).toList())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("mysql.log").toFile())
        .start();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    DurableFiles.deleteTree(directory);
  }

  private String readLog() {
    try {
      return Files.readString(directory.resolve("mysql.log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
