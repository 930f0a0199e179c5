package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.mysql.ResponseWriter;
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
  private @Nullable Runnable nextStatement;

  /** The next statement, while it waits for the client to read the earlier results. */
  private @Nullable Runnable pausedStatement;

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

  /**
   * Notes that {@code statement}, which is {@code text} from {@code start} to {@code end}, runs.
   */
  void beginStatement(Statement statement, byte[] text, int start, int end) {
    state.beginStatement();
    keepsFoundRows = statement instanceof ShowStatement show && show.subject().keepsFoundRows();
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
    statementText = null;
    state.transaction.reportSuccess();
    responses.writeOk(affectedRows, lastInsertId, finishDiagnostics(affectedRows), info);
    scheduleStatement(next);
  }

  void endResultSet() {
    Runnable next = nextStatement;
    statementText = null;
    responses.endResultSet(finishDiagnostics(-1));
    scheduleStatement(next);
  }

  void sendError(DatabaseException cause) {
    DatabaseException error = state.transaction.reportFailure(cause);
    nextStatement = null;
    statementText = null;
    state.diagnostics.failStatement(error, recordsNotes());
    state.server.counters.countError(error);
    responses.writeError(error);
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

  /** Runs {@code step} once the router's account lease is valid again, or sends error 9001. */
  void continueAfterLeaseRenewal(Runnable step) {
    state.server.accountLease.waitUntilValid(state.loop.loop, continueWith(_ -> step.run()));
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
    state.loop.loop.executeAfterIo(() -> {
      if (state.connection.isWritable()) {
        runGuarded(statement);
      } else {
        pausedStatement = statement;
      }
    });
  }
}
