package io.cellgate.mysql;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Answers a query with its own bytes as the only row, and records prepared parameters. */
final class EchoHandler implements CommandHandler {
  static final String PASSWORD = "secret";
  static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final ResultColumns COLUMNS =
      new ResultColumns(
          List.of(new ColumnDefinition("", "", "", "c", "", 63, 0, FieldType.BLOB, 0, 0)));

  final List<Runnable> delayedResponses = new ArrayList<>();
  boolean delaysResponses;
  List<StateChange> stateChanges = List.of();
  Object[] lastParameters;

  /** What a prepared statement returns; null for an OK packet. */
  List<byte[]> rows;

  boolean storesRows;
  long budgetOwner;
  int closeCount;
  private final ResponseWriter responses;

  EchoHandler(ResponseWriter responses) {
    this.responses = responses;
  }

  @Override
  public void verifyPassword(
      String user, Predicate<PasswordHash> isMatch, Callback<Boolean> callback) {
    callback.onSuccess(isMatch.test(PasswordHash.parse(PasswordHash.compute(PASSWORD).encode())));
  }

  @Override
  public void logIn(String user, String database, int collationId) {
    responses.writeOk();
  }

  @Override
  public long getBudgetOwner() {
    return budgetOwner;
  }

  @Override
  public Duration getReadTimeout() {
    return READ_TIMEOUT;
  }

  @Override
  public void executeQuery(byte[] payload, int offset) {
    Runnable response =
        () -> {
          responses.beginResultSet(COLUMNS);
          responses.writeRow(COLUMNS, payload, offset, payload.length - offset);
          responses.endResultSet();
        };
    if (delaysResponses) {
      delayedResponses.add(response);
    } else {
      response.run();
    }
  }

  /** Prepares a statement with one parameter per byte of text. */
  @Override
  public void prepareStatement(
      byte[] payload, int offset, BiConsumer<PreparedStatement, StatementDescription> onPrepared) {
    onPrepared.accept(
        new PreparedStatement() {
          @Override
          public int getParameterCount() {
            return payload.length - offset;
          }

          @Override
          public void execute(Object[] parameters) {
            lastParameters = parameters;
            if (rows == null) {
              responses.writeOk();
              return;
            }
            responses.beginResultSet(COLUMNS, storesRows);
            rows.forEach(row -> responses.writeRow(COLUMNS, row, 0, row.length));
            responses.sendStoredRows(responses::endResultSet);
          }
        },
        new StatementDescription(
            new ResultColumns(
                Collections.nCopies(payload.length - offset, COLUMNS.getDefinitions().getFirst())),
            ResultColumns.NONE));
  }

  @Override
  public void useDatabase(String database) {
    responses.writeOk();
  }

  @Override
  public void listFields(String table) {
    responses.writeFieldList(COLUMNS);
  }

  @Override
  public void killConnection(long connectionId) {
    responses.writeOk();
  }

  @Override
  public void resetSession() {
    responses.writeOk();
  }

  @Override
  public String getStatistics() {
    return "Uptime: 1";
  }

  @Override
  public void acknowledgeCommand() {
    responses.writeOk();
  }

  @Override
  public void failCommand(DatabaseException error) {
    responses.writeError(error);
  }

  @Override
  public boolean isCommandDiscardable() {
    return true;
  }

  @Override
  public int getStatusFlags() {
    return StatusFlags.AUTOCOMMIT;
  }

  @Override
  public List<StateChange> takeStateChanges() {
    return stateChanges;
  }

  @Override
  public void resumeOutput() {}

  @Override
  public void close() {
    closeCount++;
  }
}
