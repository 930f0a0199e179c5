package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRows;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends commands on a connection, and judges the stored rows only by what it has sent and received.
 * It reacts to no error, like a driver that has queued the commands or discards their errors.
 */
final class TransactionClient {
  /** The commands whose names end in REFUSED get 9003, and those in LOST get 1105, from a shard. */
  enum Command {
    BEGIN,
    BEGIN_READ_ONLY,
    BEGIN_REFUSED,
    BEGIN_UNKNOWN,
    SNAPSHOT_REFUSED,
    READ,
    READ_REFUSED,
    WRITE,
    WRITE_REFUSED,
    WRITE_LOST,
    SHOW,
    SHOW_REFUSED,
    COMMIT,
    COMMIT_REFUSED,
    COMMIT_AND_CHAIN,
    DDL,
    ROLLBACK,
    SAVEPOINT,
    ROLLBACK_TO,
    RELEASE,
    AUTOCOMMIT_OFF,
    AUTOCOMMIT_ON,
    KILL_QUERY
  }

  /** The statements that the client means to be one transaction. */
  private static final class IntendedTransaction {
    final Set<String> acknowledgedIds = new HashSet<>();
    final Set<String> refusedIds = new HashSet<>();
    boolean isRolledBack;
    boolean mayBeLost;
    boolean isCommitted;
    int pendingSavepointCount;
  }

  private final TestServer server;
  private final ObservedCluster cluster;
  private final Connection connection;
  private final Connection observer;
  private final int connectionId;
  private final List<IntendedTransaction> transactions = new ArrayList<>();
  private IntendedTransaction current;
  private boolean isAutocommit = true;
  private boolean hasSavepoint;
  private int nextRowId;

  /** Resets {@code connection}, and empties the table {@code writes} through {@code observer}. */
  TransactionClient(TestServer server, Connection connection, Connection observer)
      throws SQLException {
    this.server = server;
    this.cluster = server.cluster;
    this.connection = connection;
    this.observer = observer;
    this.connectionId = (int) connection.unwrap(JdbcConnection.class).getId();
    execute(connection, "SET autocommit = 0", "ROLLBACK", "SET autocommit = 1");
    execute(observer, "DELETE FROM writes");
  }

  void runCommand(Command command) throws SQLException {
    injectFault(command);
    switch (command) {
      case BEGIN, BEGIN_REFUSED, BEGIN_UNKNOWN -> runBegin("BEGIN");
      case BEGIN_READ_ONLY -> runBegin("START TRANSACTION READ ONLY");
      case SNAPSHOT_REFUSED -> runBegin("START TRANSACTION WITH CONSISTENT SNAPSHOT");
      case COMMIT_AND_CHAIN -> runBegin("COMMIT AND CHAIN");
      case READ, READ_REFUSED -> runOnRows("SELECT * FROM writes WHERE id = -1", null);
      case WRITE, WRITE_REFUSED, WRITE_LOST -> {
        String rowId = Integer.toString(nextRowId++);
        runOnRows("INSERT INTO writes VALUES (" + rowId + ")", rowId);
      }
      case SHOW, SHOW_REFUSED -> runStatement("SHOW TABLES");
      case COMMIT, COMMIT_REFUSED -> runCommit("COMMIT", true);
      case DDL -> runCommit("DROP TABLE IF EXISTS missing", true);
      case ROLLBACK -> runRollback();
      case SAVEPOINT -> runSavepoint("SAVEPOINT nested", 1);
      case ROLLBACK_TO -> runSavepoint("ROLLBACK TO nested", -1);
      case RELEASE -> hasSavepoint &= runStatement("RELEASE SAVEPOINT nested") != 0;
      case AUTOCOMMIT_OFF -> isAutocommit = runStatement("SET autocommit = 0") != 0;
      case AUTOCOMMIT_ON ->
          isAutocommit = isAutocommit || runCommit("SET autocommit = 1", true) == 0;
      case KILL_QUERY -> execute(observer, "KILL QUERY " + connectionId);
    }
    cluster.failures.clear();
    cluster.commitFailures.clear();
    cluster.longSnapshotFailure = null;
    cluster.declaredStatementFailure = null;
    cluster.openings.clear();
    cluster.isolationLevels.clear();
  }

  /** Describes the session's state and this client's, without the ids of rows. */
  String describeState() {
    LoopState loop = server.getFirstState().loops.getFirst();
    Supplier<String> describeSession =
        () -> {
          TransactionState transaction = loop.sessions.get(connectionId).getState().transaction;
          return transaction.getPhase() + " " + (transaction.getSnapshotPosition() > 0);
        };
    List<Object> intention =
        current == null
            ? List.of()
            : List.of(
                current.acknowledgedIds.isEmpty(),
                current.isRolledBack,
                current.mayBeLost,
                current.pendingSavepointCount);
    return List.of(
            CompletableFuture.supplyAsync(describeSession, loop.loop::execute).join(),
            isAutocommit,
            hasSavepoint,
            intention)
        .toString();
  }

  void checkStoredRows(List<Command> history) throws SQLException {
    Set<String> storedIds = Set.copyOf(queryRows(observer, "SELECT id FROM writes"));
    for (IntendedTransaction transaction : transactions) {
      assertThat(transaction.refusedIds)
          .as("failed writes of %s", history)
          .noneMatch(storedIds::contains);
      long storedCount = transaction.acknowledgedIds.stream().filter(storedIds::contains).count();
      if (transaction.isRolledBack) {
        assertThat(storedCount).as("rows of a rolled back transaction of %s", history).isZero();
      }
      if (transaction.isCommitted || storedCount > 0) {
        assertThat(storedCount)
            .as("rows of a committed transaction of %s", history)
            .isEqualTo(transaction.acknowledgedIds.size());
      }
    }
  }

  private void injectFault(Command command) {
    switch (command) {
      case READ_REFUSED, WRITE_REFUSED -> cluster.failures.add(ClusterError.NO_PRIMARY);
      case WRITE_LOST -> cluster.failures.add(ClusterError.INTERNAL);
      case BEGIN_REFUSED, COMMIT_REFUSED -> cluster.commitFailures.add(ClusterError.NO_PRIMARY);
      case BEGIN_UNKNOWN -> cluster.commitFailures.add(ClusterError.OUTCOME_UNKNOWN);
      case SNAPSHOT_REFUSED -> cluster.longSnapshotFailure = ClusterError.NO_PRIMARY;
      case SHOW_REFUSED -> cluster.declaredStatementFailure = ClusterError.NO_PRIMARY;
      default -> {}
    }
  }

  /** BEGIN also restarts a transaction whose rollback was reported, and then confirms no write. */
  private void runBegin(String sql) {
    int errorCode =
        runCommit(sql, sql.startsWith("COMMIT") || current == null || !current.isRolledBack);
    if (errorCode == 0 || isAutocommit) {
      startTransaction();
      current.isRolledBack = errorCode != 0;
    }
  }

  private int runCommit(String sql, boolean confirmsWrites) {
    int errorCode = runStatement(sql);
    if (current != null) {
      current.isCommitted = confirmsWrites && (errorCode == 0 || errorCode == 9007);
    }
    current = null;
    hasSavepoint = false;
    return errorCode;
  }

  /** The writes of a nested transaction that began after the error can follow the ROLLBACK. */
  private void runRollback() {
    runStatement("ROLLBACK");
    hasSavepoint = false;
    if (current != null) {
      current.isRolledBack = true;
      current = isAutocommit && current.pendingSavepointCount > 0 ? current : null;
    }
  }

  private void runSavepoint(String sql, int countChange) {
    if (runStatement(sql) == 0) {
      hasSavepoint |= countChange > 0 && (current != null || !isAutocommit);
      if (current != null && current.isRolledBack) {
        current.pendingSavepointCount = Math.max(0, current.pendingSavepointCount + countChange);
      }
    }
  }

  /** {@code rowId} is null for a read. */
  private void runOnRows(String sql, String rowId) {
    boolean commits = current == null && isAutocommit;
    if (current == null) {
      startTransaction();
    }
    int errorCode = runStatement(sql);
    if (rowId != null) {
      (errorCode == 0 ? current.acknowledgedIds : current.refusedIds).add(rowId);
    }
    current.mayBeLost |= errorCode == 1105;
    if (commits) {
      current.isCommitted = errorCode == 0;
      current = null;
    }
  }

  private void startTransaction() {
    current = new IntendedTransaction();
    transactions.add(current);
  }

  /** Returns the error code, or 0. */
  private int runStatement(String sql) {
    try {
      execute(connection, sql);
      return 0;
    } catch (SQLException e) {
      assertThat(e.getErrorCode())
          .as("%s: %s", sql, e)
          .isIn(1105, 1213, 1305, 1792, 9003, 9004, 9007);
      if (current != null && e.getSQLState().startsWith("40")) {
        current.isRolledBack = true;
      }
      return e.getErrorCode();
    }
  }
}
