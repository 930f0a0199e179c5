package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import org.jspecify.annotations.Nullable;

/** Decodes the commands of an authenticated connection and passes them to its handler. */
final class CommandDispatcher {
  private static final int QUIT = 0x01;
  private static final int INIT_DB = 0x02;
  private static final int QUERY = 0x03;
  private static final int FIELD_LIST = 0x04;
  private static final int STATISTICS = 0x09;
  private static final int PROCESS_KILL = 0x0C;
  private static final int PING = 0x0E;
  private static final int CHANGE_USER = 0x11;
  private static final int BINLOG_DUMP = 0x12;
  private static final int REGISTER_REPLICA = 0x15;
  private static final int STMT_PREPARE = 0x16;
  private static final int STMT_EXECUTE = 0x17;
  private static final int STMT_SEND_LONG_DATA = 0x18;
  private static final int STMT_CLOSE = 0x19;
  private static final int STMT_RESET = 0x1A;
  private static final int SET_OPTION = 0x1B;
  private static final int STMT_FETCH = 0x1C;
  private static final int BINLOG_DUMP_GTID = 0x1E;
  private static final int RESET_CONNECTION = 0x1F;

  private static final int READ_ONLY_CURSOR_FLAG = 1;
  private static final int ITERATION_COUNT_LENGTH = 4;

  private final MysqlConnection connection;
  private final ResponseWriter responses;
  private final StatementTable statements;
  private @Nullable Cursor fetchedCursor;
  private boolean isStatementCommand;

  CommandDispatcher(MysqlConnection connection, ResponseWriter responses, ServerSettings settings) {
    this.connection = connection;
    this.responses = responses;
    this.statements = new StatementTable(settings, connection.getMemoryBudget());
  }

  void dispatch(byte[] payload) {
    CommandHandler handler = connection.getHandler();
    PayloadReader reader = new PayloadReader(payload);
    int command = reader.readByte();
    isStatementCommand = command == QUERY || command == STMT_EXECUTE || command == STMT_FETCH;
    responses.beginCommand(command == STMT_EXECUTE || command == STMT_FETCH);
    if (command == PING && handler.refusesPing()) {
      // Every pool takes this for a lost connection. SQLAlchemy raises an error packet instead.
      connection.closeAfterOutput();
      return;
    }
    switch (command) {
      case QUERY -> handler.executeQuery(payload, 1);
      case STMT_EXECUTE -> executeStatement(reader);
      case STMT_FETCH -> fetchRows(reader);
      case STMT_PREPARE -> prepareStatement(payload);
      case STMT_SEND_LONG_DATA -> appendLongData(reader);
      case STMT_CLOSE -> {
        statements.removeStatement(readStatementId(reader));
        connection.finishCommand();
      }
      case STMT_RESET -> {
        statements.getBinding(readStatementId(reader)).reset();
        handler.acknowledgeCommand();
      }
      case BINLOG_DUMP -> handler.dumpBinlog(BinlogRequest.readDump(reader));
      case BINLOG_DUMP_GTID -> handler.dumpBinlog(BinlogRequest.readGtidDump(reader));
      case PING, REGISTER_REPLICA -> handler.acknowledgeCommand();
      case QUIT -> connection.closeAfterOutput();
      case INIT_DB -> handler.useDatabase(new String(reader.readRemaining(), UTF_8));
      case FIELD_LIST -> handler.listFields(reader.readTerminatedString());
      case STATISTICS -> responses.writeText(handler.getStatistics());
      case PROCESS_KILL -> handler.killConnection(reader.readInteger(Integer.BYTES));
      case SET_OPTION -> {
        connection.setMultiStatements(reader.readInteger(Short.BYTES) == 0);
        responses.endResultSet();
      }
      case RESET_CONNECTION -> {
        statements.clear();
        handler.resetSession();
      }
      case CHANGE_USER -> {
        statements.clear();
        connection.changeUser(reader);
      }
      default -> throw ProtocolError.UNKNOWN_COMMAND.toException("Unknown command " + command);
    }
  }

  boolean isStatementCommand() {
    return isStatementCommand;
  }

  void resumeFetch() {
    if (fetchedCursor != null) {
      fetchedCursor.resumeFetch();
    }
  }

  boolean hasOpenCursor() {
    return statements.hasOpenCursor();
  }

  void closeStatements() {
    statements.clear();
  }

  private void prepareStatement(byte[] payload) {
    connection
        .getHandler()
        .prepareStatement(
            payload,
            1,
            (statement, description) -> addStatement(statement, description, payload.length));
  }

  private void addStatement(
      PreparedStatement statement, StatementDescription description, int textLength) {
    if (connection.isClosed()) {
      return;
    }
    int id;
    try {
      id = statements.addStatement(statement, description.columns().getCount(), textLength);
    } catch (DatabaseException e) {
      connection.getHandler().failCommand(e);
      return;
    }
    responses.writePrepareResult(id, description);
  }

  private void executeStatement(PayloadReader reader) {
    StatementBinding binding = statements.getBinding(readStatementId(reader));
    binding.closeCursor();
    responses.setStatement(binding, (reader.readByte() & READ_ONLY_CURSOR_FLAG) != 0);
    reader.skip(ITERATION_COUNT_LENGTH);
    binding.getStatement().execute(binding.readParameters(reader));
  }

  private void fetchRows(PayloadReader reader) {
    StatementBinding binding = statements.getBinding(readStatementId(reader));
    Cursor cursor = binding.getCursor();
    long rowCount = reader.readInteger(Integer.BYTES);
    binding
        .getStatement()
        .authorizeFetch(() -> {
          fetchedCursor = cursor;
          cursor.fetchRows(
              rowCount, Callback.of(responses::endFetch, connection.getHandler()::failCommand));
        });
  }

  private void appendLongData(PayloadReader reader) {
    StatementBinding binding = statements.findBinding(readStatementId(reader));
    int parameterIndex = (int) reader.readInteger(Short.BYTES);
    if (binding != null) {
      binding.appendLongData(parameterIndex, reader.readRemaining());
    }
    connection.finishCommand();
  }

  private static int readStatementId(PayloadReader reader) {
    return (int) reader.readInteger(Integer.BYTES);
  }
}
