package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The router retains the warnings of a committed write, but has no memory to send them all. */
class ShowWarningsMemoryTest extends SessionFixture {
  /** Enough for the warnings, but for neither an output buffer of 64 KiB nor a cursor. */
  private static final int MEMORY_BYTES = 32_000;

  private static final String WRITE_WITH_WARNINGS =
      "INSERT IGNORE INTO stock VALUES (4, 1%s)".formatted(" + REPEAT('€', 128)".repeat(100));

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void driverReadsWarningsOfCommittedWrite(String driver) throws SQLException {
    try (Statement statement = connectWithLimit(driver, "").createStatement()) {
      assertThat(statement.executeUpdate(WRITE_WITH_WARNINGS)).isOne();
      assertThat(statement.getWarnings().getErrorCode()).isEqualTo(1292);
    }
  }

  @ParameterizedTest
  @CsvSource({"''", "useServerPrepStmts=true", "useCursorFetch=true"})
  void incompleteListEndsWithItsCause(String options) throws SQLException {
    Connection client = connectWithLimit("mysql", options);
    try (PreparedStatement show = client.prepareStatement("SHOW WARNINGS")) {
      show.setFetchSize(1000);
      execute(client, "BEGIN", WRITE_WITH_WARNINGS);
      List<String> warnings = readRows(show.executeQuery());
      assertThat(warnings).hasSizeBetween(2, 99);
      assertThat(warnings.subList(0, warnings.size() - 1))
          .allMatch(warning -> warning.startsWith("Warning|1292|"));
      assertThat(warnings.getLast()).startsWith("Warning|9002|").contains("100 conditions");
    }
    assertThat(queryRow(client, "SHOW COUNT(*) WARNINGS")).isEqualTo("100");
    execute(client, "COMMIT");
    assertThat(queryRow(client, TOTAL)).isEqualTo("61");
  }

  @Test
  void listEndsWithItsCauseWhenQueryMemoryIsExhausted() throws SQLException {
    execute(connection, "INSERT IGNORE INTO stock VALUES (4, 1)" + ", (1, 1)".repeat(1000));
    exhaustQueryMemory();
    try (Statement statement = connection.createStatement()) {
      List<String> warnings = readRows(statement.executeQuery("SHOW WARNINGS"));
      assertThat(warnings.getLast()).startsWith("Warning|9002|").contains("1000 conditions");
    }
    assertThat(queryRow(connection, "SHOW COUNT(*) WARNINGS")).isEqualTo("1000");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  private Connection connectWithLimit(String driver, String options) throws SQLException {
    Duration timeout = Duration.ofMinutes(1);
    int port =
        server.startRouter(
            new SessionLimits(9, 1 << 20, 9, 9, 1, timeout, timeout, MEMORY_BYTES), null);
    return server.connect(driver, port, "app?" + options, "root", TestServer.PASSWORD);
  }
}
