package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.PortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private MariaDB server on loopback, configured to be as close to MySQL 8 as it can be. */
final class MariaDbServer implements AutoCloseable {
  /** MariaDB's name for the weights and NO PAD rule of cellgate's default collation. */
  static final String DEFAULT_COLLATION = "utf8mb4_uca1400_nopad_ai_ci";

  private static final Path SERVER = Path.of("/usr/sbin/mariadbd");

  private final Process process;
  private final int port = PortAllocator.reserveBlocks().nextPort("127.0.0.1");

  MariaDbServer(Path directory) throws IOException, InterruptedException {
    Path log = directory.resolve("mariadb.log");
    String dataOption = "--datadir=" + directory.resolve("data");
    String userOption = "--user=" + System.getProperty("user.name");
    Process installation =
        startProcess(
            log,
            "mariadb-install-db",
            "--no-defaults",
            dataOption,
            userOption,
            "--auth-root-authentication-method=normal");
    assertThat(installation.waitFor()).as(() -> readLog(log)).isZero();
    process =
        startProcess(
            log,
            SERVER.toString(),
            "--no-defaults",
            dataOption,
            userOption,
            "--socket=" + directory.resolve("socket"),
            "--bind-address=127.0.0.1",
            "--port=" + port,
            "--character-set-server=utf8mb4",
            "--default-time-zone=+00:00",
            "--innodb-flush-log-at-trx-commit=0",
            "--sql-mode=STRICT_ALL_TABLES,NO_ZERO_DATE,NO_ZERO_IN_DATE,ERROR_FOR_DIVISION_BY_ZERO,TIME_ROUND_FRACTIONAL");
    Waiting.waitUntil(
        "MariaDB accepts connections",
        () -> !process.isAlive() || readLog(log).contains("ready for connections"));
    assertThat(process.isAlive()).as(() -> readLog(log)).isTrue();
  }

  static boolean isInstalled() {
    return Files.isExecutable(SERVER);
  }

  String getJdbcUrl() {
    return "jdbc:mariadb://127.0.0.1:" + port + "/?user=root";
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static Process startProcess(Path log, String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private static String readLog(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
