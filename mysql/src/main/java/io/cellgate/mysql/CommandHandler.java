package io.cellgate.mysql;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.SharedBudget;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The session behind one connection, called on the connection's event loop, one command at a time.
 * A method without a result or callback answers through {@link ResponseWriter}, at once or later. A
 * {@link DatabaseException} that a method throws is sent as its response.
 */
public interface CommandHandler {
  /** Reports whether the account {@code user} exists and its hash satisfies {@code isMatch}. */
  void verifyPassword(String user, Predicate<PasswordHash> isMatch, Callback<Boolean> callback);

  /**
   * Starts a fresh session for {@code user}, whose password was verified, and answers OK.
   *
   * @param database empty for none
   * @param collationId MySQL's number for the client's collation, or 0 for the server's default
   */
  void logIn(String user, String database, int collationId);

  /** Called before each command, with the time since the end of the previous one. */
  default void recordThinkTime(long thinkTimeNanos) {}

  /** Returns the owner that a {@link SharedBudget} charges for this connection's memory. */
  long getBudgetOwner();

  /** Returns how long the client may send nothing in the middle of a command. */
  Duration getReadTimeout();

  /** Called when a command has its whole response, before the next one starts. */
  default void finishCommand() {}

  /** Returns whether the connection must close in place of an answer to COM_PING. */
  default boolean refusesPing() {
    return false;
  }

  /** Runs the statements in {@code payload} from {@code offset}. The handler may keep the array. */
  void executeQuery(byte[] payload, int offset);

  /** Passes the statement and its description to {@code onPrepared}, or answers an error. */
  void prepareStatement(
      byte[] payload, int offset, BiConsumer<PreparedStatement, StatementDescription> onPrepared);

  void useDatabase(String database);

  void listFields(String table);

  void killConnection(long connectionId);

  /** Answers with {@link ResponseWriter#writeBinlogPackets}, and then the end of a result set. */
  default void dumpBinlog(BinlogRequest request) {
    throw ProtocolError.UNKNOWN_COMMAND.toException("This server has no binlog");
  }

  /** Rolls back and restores the state after login. */
  void resetSession();

  String getStatistics();

  /** Answers OK to a command that the protocol layer has run, such as COM_PING. */
  void acknowledgeCommand();

  /** Answers the current command with {@code error}, which the protocol layer raised. */
  void failCommand(DatabaseException error);

  /** Returns whether the running command can have no lasting effect without another command. */
  boolean isCommandDiscardable();

  /** Returns the {@link StatusFlags} for the result that is being written. */
  int getStatusFlags();

  /** Returns the changes since the last call. Called only if the client can receive them. */
  List<StateChange> takeStateChanges();

  /** Called when {@link MysqlConnection#isWritable} has become true again. */
  void resumeOutput();

  /** Called once when the connection has closed, even in the middle of a command. */
  void close();
}
