package io.cellgate.workload.verify;

import static java.util.Objects.requireNonNull;

import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.verify.history.IsolationLevel;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. It records every statement and response, and decides nothing but whether
 * an error leaves the outcome unknown. Not thread-safe.
 */
final class RecordingSession implements AutoCloseable {
  static final Duration DEFAULT_STALENESS = Duration.ofSeconds(5);

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);
  private static final String DEFAULT_READ_MODE = "replica";
  private static final int LOCK_WAIT_SECONDS = 5;

  /** The statements of one operation. Returns false if it rolled back. */
  interface Body {
    boolean run() throws SQLException, InterruptedException;
  }

  /** A token that was taken after the operation {@code sourceIndex}. */
  record Token(String text, int sourceIndex) {}

  private final Target target;
  private final Recording recording;
  private final Duration maxStaleness;
  private final int homeRouterIndex;
  private int routerIndex;
  private @Nullable Connection connection;
  private String readMode = DEFAULT_READ_MODE;
  private IsolationLevel connectionIsolation = IsolationLevel.REPEATABLE_READ;
  private IsolationLevel isolation = IsolationLevel.REPEATABLE_READ;

  /** The last operation that is known to have raised this connection's token, or -1. */
  private int previousIndex = -1;

  private final List<Step> steps = new ArrayList<>();
  private final List<Integer> tokenSources = new ArrayList<>();
  private final List<Operation.Failure> errors = new ArrayList<>();
  private boolean isCommitSent;
  private String hint = "";

  RecordingSession(Target target, Recording recording, int homeRouterIndex, Duration maxStaleness) {
    this.target = target;
    this.recording = recording;
    this.maxStaleness = maxStaleness;
    this.homeRouterIndex = homeRouterIndex;
    this.routerIndex = homeRouterIndex;
  }

  /** Sets the level of all later operations. */
  void setIsolation(IsolationLevel newIsolation) {
    isolation = newIsolation;
  }

  IsolationLevel getIsolation() {
    return isolation;
  }

  /** Runs and records one operation, and returns whether it succeeded. */
  boolean runOperation(Operation.Kind kind, Body body) throws InterruptedException {
    resetOperation();
    long startNanos = recording.getElapsedNanos();
    Operation.Outcome outcome;
    boolean isRolledBack = false;
    try {
      prepareConnection(kind);
      if (previousIndex >= 0) {
        tokenSources.add(previousIndex);
      }
      outcome = body.run() ? Operation.Outcome.SUCCEEDED : Operation.Outcome.ROLLED_BACK;
    } catch (SQLException e) {
      isRolledBack = SqlErrors.isRollback(e);
      boolean isDefinite = addError(e).isDefinite();
      outcome = isCommitSent && !isDefinite ? Operation.Outcome.UNKNOWN : Operation.Outcome.FAILED;
    }
    int index = recordOperation(kind, startNanos, outcome);
    boolean hasRead =
        steps.stream().anyMatch(step -> step.type().isRead() && !step.rows().isEmpty());
    if (outcome == Operation.Outcome.SUCCEEDED || (hasRead && !outcome.mayHaveEffect())) {
      previousIndex = index;
    }
    if (outcome == Operation.Outcome.FAILED || outcome == Operation.Outcome.UNKNOWN) {
      recoverConnection(isRolledBack);
    }
    return outcome == Operation.Outcome.SUCCEEDED;
  }

  /** Records an operation that found no idle connection in time. */
  void recordUnsentOperation(Operation.Kind kind, long intendedNanos) {
    resetOperation();
    errors.add(new Operation.Failure(Operation.Failure.NO_RESPONSE, "every connection was busy"));
    recordOperation(kind, intendedNanos, Operation.Outcome.FAILED);
  }

  /** Returns the token after an operation that succeeded, or null if the router is gone. */
  @Nullable Token fetchToken() {
    try {
      return new Token(Statements.getToken(getConnection()), previousIndex);
    } catch (SQLException _) {
      switchRouter();
      return null;
    }
  }

  void setToken(Token token) throws SQLException {
    Statements.setToken(getConnection(), token.text());
    tokenSources.add(token.sourceIndex());
  }

  /** Presents {@code token} with the operation's reads, as a hint. */
  void setTokenHint(Token token) {
    hint = "/*+ POSITION_TOKEN(" + Statements.quoteString(token.text()) + ") */ ";
    tokenSources.add(token.sourceIndex());
  }

  void execute(String sql) throws SQLException {
    Statements.execute(getConnection(), sql);
  }

  List<Step.Row> read(ListTable.Query query) throws SQLException {
    long startNanos = recording.getElapsedNanos();
    Step.Type type = query.locksRows() ? Step.Type.LOCKING_READ : Step.Type.READ;
    steps.add(new Step(type, startNanos, List.of()));
    List<Step.Row> rows = queryRows("SELECT " + hint + query.text(), query.parameters());
    Set<Long> absentKeys = new LinkedHashSet<>(query.keys());
    rows.forEach(row -> absentKeys.remove(row.key()));
    absentKeys.forEach(key -> rows.add(new Step.Row(key, "")));
    steps.set(steps.size() - 1, new Step(type, startNanos, rows));
    return rows;
  }

  /** Sends {@code sql}, which performs {@code appends} unless it matches no row. */
  void append(String sql, List<Step.Row> appends) throws SQLException {
    steps.add(new Step(Step.Type.APPEND, recording.getElapsedNanos(), appends));
    try (Statement statement = getConnection().createStatement()) {
      if (statement.executeUpdate(sql) == 0) {
        markLastAppendUndone();
      }
    }
  }

  void appendAndCommit(String sql, List<Step.Row> appends) throws SQLException {
    isCommitSent = true;
    append(sql, appends);
  }

  /** Returns false after a duplicate key error, which promises that no list was created. */
  boolean insertAndCommit(String sql, List<Step.Row> appends) throws SQLException {
    try {
      appendAndCommit(sql, appends);
      return true;
    } catch (SQLException e) {
      if (!SqlErrors.isDuplicateKey(e)) {
        throw e;
      }
      markLastAppendUndone();
      return false;
    }
  }

  /** Returns normally after an error that promises to undo only this statement. */
  void appendOrContinue(String sql, List<Step.Row> appends) throws SQLException {
    try {
      append(sql, appends);
    } catch (SQLException e) {
      if (!SqlErrors.isRefusal(e) || SqlErrors.isRollback(e)) {
        throw e;
      }
      addError(e);
      markLastAppendUndone();
    }
  }

  void markLastAppendUndone() {
    Step append = steps.removeLast();
    steps.add(new Step(Step.Type.UNDONE_APPEND, append.startNanos(), append.rows()));
  }

  void commit() throws SQLException {
    isCommitSent = steps.stream().anyMatch(step -> step.type() == Step.Type.APPEND);
    steps.add(new Step(Step.Type.COMMIT, recording.getElapsedNanos(), List.of()));
    execute("COMMIT");
  }

  /** Makes the next operation use the client's own router again. */
  void returnToHomeRouter() {
    if (routerIndex != homeRouterIndex) {
      close();
      routerIndex = homeRouterIndex;
    }
  }

  @Override
  public void close() {
    ConnectionFactory.closeQuietly(connection);
    connection = null;
    readMode = DEFAULT_READ_MODE;
    connectionIsolation = IsolationLevel.REPEATABLE_READ;
    previousIndex = -1;
  }

  private List<Step.Row> queryRows(String sql, List<Long> parameters) throws SQLException {
    Statements.RowMapper<Step.Row> mapper =
        row -> new Step.Row(row.getLong(1), String.valueOf(row.getString(2)));
    if (parameters.isEmpty()) {
      return Statements.queryRows(getConnection(), sql, mapper);
    }
    try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
      for (int i = 0; i < parameters.size(); i++) {
        statement.setLong(i + 1, parameters.get(i));
      }
      return Statements.mapRows(statement.executeQuery(), mapper);
    }
  }

  private void resetOperation() {
    steps.clear();
    tokenSources.clear();
    errors.clear();
    isCommitSent = false;
    hint = "";
  }

  private int recordOperation(Operation.Kind kind, long startNanos, Operation.Outcome outcome) {
    return recording
        .historyFile()
        .appendOperation(
            new Operation(
                kind,
                isolation,
                target.routers().get(routerIndex).site(),
                target.routers().get(routerIndex).toString(),
                startNanos,
                recording.getElapsedNanos(),
                maxStaleness.toNanos(),
                tokenSources,
                steps,
                outcome,
                errors));
  }

  private Operation.Failure addError(SQLException error) {
    errors.add(Operation.Failure.fromException(error));
    return errors.getLast();
  }

  private void prepareConnection(Operation.Kind kind) throws SQLException {
    if (connection == null) {
      connection =
          target.connectionFactory().open(target.routers().get(routerIndex), SOCKET_TIMEOUT);
      execute(
          "SET innodb_lock_wait_timeout = %s, max_staleness = '%sms'"
              .formatted(LOCK_WAIT_SECONDS, maxStaleness.toMillis()));
    }
    if (isolation != connectionIsolation) {
      execute(isolation.formatStatement());
      connectionIsolation = isolation;
    }
    String mode =
        kind.isOnPrimaries()
            ? "primary"
            : kind == Operation.Kind.STRONG_READ ? "strong" : DEFAULT_READ_MODE;
    if (!kind.isWrite() && !mode.equals(readMode)) {
      execute("SET read_mode = " + Statements.quoteString(mode));
      readMode = mode;
    }
  }

  /**
   * COMMIT tests {@code isRolledBack}: if it is not true, the history has an aborted write. A
   * client stays with a router that answers, even a cut-off one: its answers matter most.
   */
  private void recoverConnection(boolean isRolledBack) {
    if (connection == null || errors.getLast().code() == Operation.Failure.NO_RESPONSE) {
      switchRouter();
      return;
    }
    try {
      execute(isRolledBack ? "COMMIT" : "ROLLBACK");
    } catch (SQLException e) {
      if (!SqlErrors.isRollback(e)) {
        switchRouter();
      }
    }
  }

  private void switchRouter() {
    close();
    routerIndex = (routerIndex + 1) % target.routers().size();
  }

  private Connection getConnection() {
    return requireNonNull(connection);
  }
}
