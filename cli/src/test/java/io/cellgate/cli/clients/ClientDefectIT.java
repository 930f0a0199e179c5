package io.cellgate.cli.clients;

import static io.cellgate.cli.harness.Queries.execute;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mysql.cj.jdbc.JdbcConnection;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.sessions.ComparedServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * These client options and statements lose data in the same way against cellgate and against MySQL
 * 8.4.
 */
@ParameterizedClass
@EnumSource(ComparedServer.class)
class ClientDefectIT {
  private static final String INCREMENT = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";

  @Parameter ComparedServer server;
  @AutoClose Connection administrator;
  private String database;

  @BeforeEach
  void createTable() throws Exception {
    database = server.createDatabase();
    administrator = server.connect(database, "");
    execute(
        administrator,
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 0)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ON", "COMMENTED", "AUTO"})
  void dumpThatRequiresGtidsExitsWithZeroAndHasNoTable(String mode) throws Exception {
    ExternalProgram.Result result =
        ExternalProgram.MYSQL_DUMP_84.tryRun(
            List.of(
                "--no-defaults",
                "-h127.0.0.1",
                "-P" + server.getPort(),
                "-uroot",
                "--password=" + server.getPassword(),
                "--set-gtid-purged=" + mode,
                database),
            new byte[0]);
    boolean isDefault = mode.equals("AUTO");
    assertThat(result.exitCode()).as(result.errors()).isZero();
    assertThat(new String(result.output(), UTF_8).contains("`stock`")).isEqualTo(isDefault);
    assertThat(result.errors().contains("Server has GTIDs disabled")).isEqualTo(!isDefault);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localTransactionStateHidesDisconnectInClosedStream(boolean usesLocalState) throws Exception {
    execute(
        administrator,
        IntStream.rangeClosed(2, 2000)
            .mapToObj(id -> "(" + id + ", 0)")
            .collect(Collectors.joining(", ", "INSERT INTO stock VALUES ", "")));
    Connection client = connectAndWrite(usesLocalState);
    try {
      long connectionId = client.unwrap(JdbcConnection.class).getId();
      try (Statement statement = client.createStatement()) {
        statement.setFetchSize(Integer.MIN_VALUE);
        // The result exceeds the socket buffers.
        assertThat(statement.executeQuery("SELECT REPEAT('x', 30000) FROM stock").next()).isTrue();
        execute(administrator, "KILL " + connectionId);
      }
      assertThat(catchThrowable(client::commit) == null).isEqualTo(usesLocalState);
    } finally {
      client.abort(Runnable::run);
    }
    assertQuantity(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localTransactionStateSkipsRollbackAfterErrorInSecondStatement(boolean usesLocalState)
      throws Exception {
    try (Connection client = connectAndWrite(usesLocalState)) {
      assertThat(Queries.executeForCode(client, INCREMENT + "; INSERT INTO stock VALUES (1, 0)"))
          .isEqualTo(1062);
      client.rollback();
      execute(client, INCREMENT);
      client.commit();
    }
    assertQuantity(usesLocalState ? 3 : 1);
  }

  @Test
  void dumpWithoutTableLocksExitsWithZeroIfItsLastTableListFails() throws Exception {
    int listCount;
    try (DisconnectingProxy proxy =
        new DisconnectingProxy(server.getPort(), "show tables", Integer.MAX_VALUE)) {
      ExternalProgram.Result result = dumpWithoutTableLocks(proxy.getPort());
      assertThat(result.exitCode()).as(result.errors()).isZero();
      assertThat(new String(result.output(), UTF_8)).contains("`stock`");
      listCount = proxy.getMatchCount();
    }
    try (DisconnectingProxy proxy =
        new DisconnectingProxy(server.getPort(), "show tables", listCount)) {
      ExternalProgram.Result result = dumpWithoutTableLocks(proxy.getPort());
      assertThat(result.exitCode()).as(result.errors()).isZero();
      assertThat(new String(result.output(), UTF_8)).doesNotContain("`stock`");
    }
  }

  /** An asynchronous client sends such a write if the application has not awaited it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatFollowsRollbackCommitsWithoutItsTransaction(boolean isAutocommit) throws Exception {
    try (Connection client = server.connect(database, "")) {
      client.setAutoCommit(isAutocommit);
      execute(client, "BEGIN", INCREMENT);
      assertThat(Queries.executeForCode(client, "INSERT INTO stock VALUES (1, 0)")).isEqualTo(1062);
      execute(client, "ROLLBACK", INCREMENT);
      if (!isAutocommit) {
        execute(client, "INSERT INTO stock VALUES (2, 0)", "COMMIT");
      }
    }
    assertQuantity(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"BEGIN TRANSACTION | 1064", "INSERT INTO stock VALUES (1, 0); BEGIN | 1062"})
  void writeAfterABeginThatDidNotRunSurvivesRollback(String statements, int errorCode)
      throws Exception {
    try (Connection client = server.connect(database, "allowMultiQueries=true")) {
      assertThat(Queries.executeForCode(client, statements)).isEqualTo(errorCode);
      execute(client, INCREMENT, "ROLLBACK");
    }
    assertQuantity(1);
  }

  @Test
  void writeAfterAFailedPrepareOfBeginSurvivesRollback() throws Exception {
    try (Connection client =
        server.connect(database, "useServerPrepStmts=true&emulateUnsupportedPstmts=false")) {
      assertThat(catchThrowable(() -> client.prepareStatement("BEGIN TRANSACTION")))
          .hasFieldOrPropertyWithValue("errorCode", 1064);
      execute(client, INCREMENT, "ROLLBACK");
    }
    assertQuantity(1);
  }

  private ExternalProgram.Result dumpWithoutTableLocks(int port) throws Exception {
    return ExternalProgram.MYSQL_DUMP_84.tryRun(
        List.of(
            "--no-defaults",
            "-h127.0.0.1",
            "-P" + port,
            "-uroot",
            "--password=" + server.getPassword(),
            "--ssl-mode=DISABLED",
            "--skip-lock-tables",
            database),
        new byte[0]);
  }

  private Connection connectAndWrite(boolean usesLocalState) throws Exception {
    Connection client =
        server.connect(
            database, "allowMultiQueries=true&useLocalTransactionState=" + usesLocalState);
    client.setAutoCommit(false);
    execute(client, INCREMENT);
    return client;
  }

  private void assertQuantity(int expected) throws SQLException {
    try (Statement statement = administrator.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT quantity FROM stock WHERE id = 1 FOR UPDATE")) {
      assertThat(row.next()).isTrue();
      assertThat(row.getInt(1)).isEqualTo(expected);
    }
  }
}
