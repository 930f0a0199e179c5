package io.cellgate.cli.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Waiting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A connection to one server, with two databases and an account of its own. A second connection
 * administers them, and a third keeps the row of the table {@code locked} locked.
 */
final class SessionUnderTest implements AutoCloseable {
  private static final int DEFAULT_COLLATION_ID = 255;

  final CommandClient administrator;

  /** Ids stay here after a reset, so that later commands use them although they are invalid. */
  final List<Integer> statementIds = new ArrayList<>();

  CommandClient client;

  private final int port;
  private final String password;
  private final String name;
  private final CommandClient lockHolder;

  /** {@code name} is that of the account and the first database. The second adds "_other". */
  SessionUnderTest(int port, String password, String name) throws IOException {
    this.port = port;
    this.password = password;
    this.name = name;
    administrator = new CommandClient(port, password, "", DEFAULT_COLLATION_ID);
    runSetup(
        administrator,
        """
        CREATE DATABASE %1$s_other COLLATE utf8mb4_bin; USE %1$s_other;
        CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL);
        CREATE DATABASE %1$s; USE %1$s; CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL);
        CREATE TABLE locked (id INT PRIMARY KEY, v INT); INSERT INTO locked VALUES (1, 1);
        CREATE TABLE texts (id INT PRIMARY KEY, v VARCHAR(9), b VARBINARY(9));
        INSERT INTO texts VALUES (1, 'é€ж', 'é'), (2, NULL, NULL);
        CREATE TABLE altered (id INT PRIMARY KEY); CREATE USER %1$s IDENTIFIED BY ''
        """
            .formatted(name));
    lockHolder = new CommandClient(port, password, name, DEFAULT_COLLATION_ID);
    runSetup(lockHolder, "BEGIN; UPDATE locked SET v = 2 WHERE id = 1");
    client = new CommandClient(port, password, name, DEFAULT_COLLATION_ID);
  }

  /** Replaces {@link #client}, and restores the rows and the account. */
  void restart(int collationId) throws IOException {
    client.close();
    statementIds.clear();
    runSetup(
        administrator,
        """
        DELETE FROM %1$s_other.t; DELETE FROM t; INSERT INTO t VALUES (1, 10), (2, 20), (3, 30);
        DROP TABLE altered; CREATE TABLE altered (id INT PRIMARY KEY);
        DROP USER %1$s; CREATE USER %1$s IDENTIFIED BY ''; GRANT SELECT ON *.* TO %1$s
        """
            .formatted(name));
    client = new CommandClient(port, password, name, collationId);
  }

  int getStatementId(int distanceFromNewest) {
    int index = statementIds.size() - 1 - distanceFromNewest;
    return index < 0 ? Integer.MAX_VALUE : statementIds.get(index);
  }

  /** Runs {@code statement}, and kills it if it waits for the locked row. */
  String runAndKill(String statement) throws IOException {
    client.sendCommand(CommandClient.QUERY, statement);
    Waiting.waitUntil(
        "the statement waits for the lock or has failed",
        () -> client.hasResponse() || isWaitingForLock(statement));
    if (!client.hasResponse()) {
      runSetup(administrator, "KILL QUERY " + client.getConnectionId());
    }
    return client.readResponse();
  }

  @Override
  public void close() throws IOException {
    client.close();
    lockHolder.close();
    administrator.close();
  }

  /** A router lists a statement once it has started it. MySQL lists it before it opens tables. */
  private boolean isWaitingForLock(String statement) {
    String waits =
        administrator.query(
            "SELECT 'waiting' FROM performance_schema.data_locks"
                + " WHERE lock_status = 'WAITING' AND object_schema = DATABASE()");
    return waits.startsWith("ERROR")
        ? administrator.query("SHOW FULL PROCESSLIST").contains(statement)
        : waits.contains("waiting");
  }

  private static void runSetup(CommandClient connection, String statements) {
    assertThat(connection.query(statements.strip())).doesNotContain("ERROR");
  }
}
