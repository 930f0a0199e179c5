package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.mysql.ProtocolError;
import io.cellgate.mysql.ResponseWriter;
import io.cellgate.mysql.ResultColumns;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.session.TransactionEvent.Step;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.type.Values;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks a connection's current statement, ends it, and starts the next one of its command. */
public final class Responder {
  private static final Logger LOGGER = LoggerFactory.getLogger(Responder.class);
  private static final int MAX_REPORTED_TEXT_BYTES = 4096;

  private final SessionState state;
  private final ResponseWriter responses;
  private final DumpErrors dumpErrors = new DumpErrors();
  private @Nullable Runnable nextStatement;

  /** The next statement, while it waits for the client to read the earlier results. */
  private @Nullable Runnable pausedStatement;

  /** Null between statements, and during a command that runs none. */
  private @Nullable Statement runningStatement;

  /** Whether KILL QUERY has arrived, and the command has a statement that has not started. */
  private boolean isCommandInterrupted;

  /** Whether KILL QUERY has arrived during the running statement. */
  private boolean isStatementInterrupted;

  /** Identifies the read that {@link #abandonRead} would end, else null. */
  private @Nullable Object awaitedRead;

  /** Whether the connection has had its first OK packet, which is that of its login. */
  private boolean isLoggedIn;

  private boolean hasScheduledStatement;
  private boolean hasBegunResultSet;
  private byte @Nullable [] statementText;
  private boolean keepsFoundRows;
  private int textStart;
  private int textLength;

  Responder(SessionState state) {
    this.state = state;
    this.responses = state.connection.getResponses();
  }

  /** Asks the client's statement, since the query that runs can be a rewrite of it. */
  boolean keepsFoundRows() {
    return keepsFoundRows;
  }

  void setNextStatement(Runnable statement) {
    nextStatement = statement;
  }

  boolean hasNextStatement() {
    return nextStatement != null;
  }

  /** Makes the command end with error 1317 in place of its next statement, if it has one. */
  void interruptCommand() {
    isCommandInterrupted = nextStatement != null || hasScheduledStatement;
    // Once Connector/J has sent the kill, it replaces the statement's error, even an earlier one.
    isStatementInterrupted = runningStatement != null;
    state.transaction.applyEvent(Step.DISCARD_ERROR);
  }

  /** Throws if the client is a dump program that has missed a result. */
  void checkDumpIsIntact() {
    dumpErrors.checkNoFailure();
  }

  /** Notes that {@code template}, which is {@code text} from {@code start} to {@code end}, runs. */
  void beginStatement(StatementTemplate template, byte[] text, int start, int end) {
    Statement statement = template.getStatement();
    state.timer.beginStatement(statement, template.getDigest(text, start, end));
    state.beginStatement();
    keepsFoundRows = statement instanceof ShowStatement show && show.subject().keepsFoundRows();
    state.transaction.applyEvent(Step.START_STATEMENT);
    runningStatement = statement;
    statementText = text;
    textStart = start;
    boolean hasPassword =
        statement instanceof DdlStatement.CreateUser || statement instanceof DdlStatement.AlterUser;
    textLength = hasPassword ? 0 : Math.min(end - start, MAX_REPORTED_TEXT_BYTES);
  }

  /** Returns the running statement for SHOW PROCESSLIST, or null if there is none. */
  @Nullable String getStatementText() {
    return statementText == null ? null : new String(statementText, textStart, textLength, UTF_8);
  }

  public void sendOk() {
    sendOk(0, 0, "");
  }

  void sendOk(long affectedRows, long lastInsertId, String info) {
    Runnable next = nextStatement;
    isLoggedIn = true;
    clearStatement();
    state.transaction.applyEvent(Step.REPORT_SUCCESS);
    long warningCount = finishDiagnostics(affectedRows);
    finishResponse(() -> responses.writeOk(affectedRows, lastInsertId, warningCount, info), next);
  }

  void beginResultSet(ResultColumns columns, boolean storesRows) {
    hasBegunResultSet = true;
    responses.beginResultSet(columns, storesRows);
  }

  void endResultSet() {
    if (responses.hasStoredRows()) {
      responses.sendStoredRows(this::finishResultSet);
    } else {
      finishResultSet();
    }
  }

  private void finishResultSet() {
    Runnable next = nextStatement;
    clearStatement();
    state.transaction.applyEvent(Step.REPORT_SUCCESS);
    long warningCount = finishDiagnostics(-1);
    finishResponse(() -> responses.endResultSet(warningCount), next);
  }

  void sendError(DatabaseException cause) {
    DatabaseException error =
        isLoggedIn
            ? state.transaction.reportFailure(cause, runningStatement)
            : convertLoginError(cause);
    // A driver that closes a partly read result discards the error at its end.
    if (hasBegunResultSet || isStatementInterrupted) {
      state.transaction.applyEvent(Step.DISCARD_ERROR);
    }
    state.timer.recordFailure();
    boolean isDump = state.connection.isDumpProgram();
    if (isDump) {
      dumpErrors.recordFailure(cause, runningStatement);
    }
    boolean needsPlaceholder = isDump && DumpErrors.listsTables(runningStatement);
    boolean hasColumns = hasBegunResultSet;
    nextStatement = null;
    isCommandInterrupted = false;
    clearStatement();
    state.diagnostics.failStatement(error, recordsNotes());
    state.server.counters.countError(error.hasCode(ClusterError.CONFLICT) ? cause : error);
    if (needsPlaceholder) {
      finishResponse(() -> DumpErrors.writePlaceholderTable(responses, hasColumns), null);
    } else {
      finishResponse(() -> responses.writeError(error), null);
    }
  }

  /**
   * Connector/J's failover throws a login's error from commit(), where the code of a rollback would
   * make the application repeat a commit whose outcome is unknown.
   */
  private static DatabaseException convertLoginError(DatabaseException cause) {
    return cause.isRollback()
        ? ProtocolError.SERVER_SHUTDOWN.toException(
            "This router cannot check the login now (%d: %s); connect again, or to another router"
                .formatted(cause.getCode(), cause.getMessage()))
        : cause;
  }

  private void finishResponse(Runnable writeLastPacket, @Nullable Runnable next) {
    if (state.isHoldRequired()) {
      state.loop.cluster.holdReply(
          state.getObservedPosition(), () -> writeResponse(writeLastPacket, next));
    } else {
      writeResponse(writeLastPacket, next);
    }
  }

  private void writeResponse(Runnable writeLastPacket, @Nullable Runnable next) {
    if (state.transaction.mayHoldLocks()) {
      state.transaction.whenLocksReleased(() -> writeLastPacket(writeLastPacket, next));
    } else {
      writeLastPacket(writeLastPacket, next);
    }
  }

  private void writeLastPacket(Runnable write, @Nullable Runnable next) {
    if (!state.connection.isClosed()) {
      state.timer.finishStatement();
      write.run();
      scheduleStatement(next);
    }
  }

  boolean isLoggedIn() {
    return isLoggedIn;
  }

  void resumeOutput() {
    Runnable paused = pausedStatement;
    pausedStatement = null;
    scheduleStatement(paused);
  }

  /** Runs part of a statement. A defect in it closes this connection instead of the router. */
  void runGuarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      handleException(e);
    }
  }

  void handleException(RuntimeException exception) {
    if (exception instanceof DatabaseException error) {
      sendError(error);
    } else {
      LOGGER.error(
          "Closing connection {} after an internal error", state.connection.getId(), exception);
      state.connection.closeWithError(
          ClusterError.INTERNAL.toException("Internal error; see the router's log"));
    }
  }

  /** Returns a callback that continues the statement with {@code step}, unless the client left. */
  public <T> Callback<T> continueWith(Consumer<T> step) {
    return Callback.of(
        result -> {
          if (!state.connection.isClosed()) {
            runGuarded(() -> step.accept(result));
          }
        },
        this::sendError);
  }

  /** Like {@link #continueWith}, for a read that uses no session of the open transaction. */
  <T> Callback<T> continueUnlessAbandoned(Consumer<T> step) {
    Object read = new Object();
    awaitedRead = read;
    Callback<T> next = continueWith(step);
    return Callback.of(
        result -> finishRead(read, () -> next.onSuccess(result)),
        error -> finishRead(read, () -> next.onFailure(error)));
  }

  /** Fails the command with 1317 if it waits in {@link #continueUnlessAbandoned}. */
  boolean abandonRead() {
    if (awaitedRead == null) {
      return false;
    }
    sendError(ClusterClient.createInterruptedError());
    return true;
  }

  private void finishRead(Object read, Runnable next) {
    if (read.equals(awaitedRead)) {
      awaitedRead = null;
      next.run();
    }
  }

  private void clearStatement() {
    awaitedRead = null;
    runningStatement = null;
    hasBegunResultSet = false;
    isStatementInterrupted = false;
    statementText = null;
  }

  private long finishDiagnostics(long affectedRows) {
    return state.diagnostics.finishStatement(affectedRows, recordsNotes());
  }

  /** Looks {@code sql_notes} up only if it matters. */
  private boolean recordsNotes() {
    return state.getWarnings().getNoteCount() == 0
        || Values.isTrue(state.getSettings().getValue("sql_notes"));
  }

  /** Uses a task, so that a long command neither grows the stack nor monopolizes the loop. */
  private void scheduleStatement(@Nullable Runnable statement) {
    if (statement == null) {
      return;
    }
    nextStatement = null;
    hasScheduledStatement = true;
    state.loop.loop.executeAfterIo(() -> {
      if (!state.connection.isWritable()) {
        pausedStatement = statement;
        return;
      }
      hasScheduledStatement = false;
      if (isCommandInterrupted) {
        sendError(ClusterClient.createInterruptedError());
      } else {
        runGuarded(statement);
      }
    });
  }
}
