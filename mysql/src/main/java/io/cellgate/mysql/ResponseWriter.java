package io.cellgate.mysql;

import static io.cellgate.mysql.WireFormat.writeLengthEncoded;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the results of a connection's current command. The command ends with an error, or with a
 * result whose status lacks {@link StatusFlags#MORE_RESULTS}. The next command can start inside the
 * call that ends it, so that call comes last.
 */
public final class ResponseWriter {
  private static final int OK_HEADER = 0x00;
  private static final int EOF_HEADER = 0xFE;
  private static final int ERROR_HEADER = 0xFF;

  /** MySQL's C library cuts messages at 512 bytes. */
  private static final int MAX_MESSAGE_LENGTH = 512;

  /** Bounds by how much the encoding of one value exceeds its text. */
  private static final int MAX_VALUE_GROWTH_BYTES = 16;

  private final MysqlConnection connection;
  private final PacketWriter packets;
  private final ServerSettings settings;
  private @Nullable ClientCharacterSet characterSet;
  private boolean convertsResults = true;
  private boolean isBinary;

  /** The {@link StatusFlags} of the current command, besides the session's. */
  private int commandFlags;

  /** The prepared statement that the current command executes. */
  private @Nullable StatementBinding statement;

  private boolean opensCursor;

  /** Receives the rows of the current command instead of the client. */
  private @Nullable Cursor cursor;

  private @Nullable StoredResult storedResult;

  ResponseWriter(MysqlConnection connection, PacketWriter packets, ServerSettings settings) {
    this.settings = settings;
    this.connection = connection;
    this.packets = packets;
  }

  /**
   * Sets the character set of result sets and errors. Null stands for utf8mb4.
   *
   * @param convertsResults false if the client has asked for results as they are stored
   */
  public void setCharacterSet(@Nullable ClientCharacterSet characterSet, boolean convertsResults) {
    this.characterSet = characterSet;
    this.convertsResults = convertsResults;
  }

  public void writeOk() {
    writeOk(0, 0, 0, "");
  }

  /** {@code info} is text such as "Rows matched: 1 Changed: 1 Warnings: 0", or empty. */
  public void writeOk(long affectedRows, long lastInsertId, long warningCount, String info) {
    endResult(writeOkPacket(OK_HEADER, affectedRows, lastInsertId, warningCount, info));
  }

  /** Ends the command with {@code error}, also in the middle of a result set. */
  public void writeError(DatabaseException error) {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    closeStoredResult();
    writeErrorPacket(error);
    connection.finishFailedCommand();
  }

  /** Sends the next result at once, as MySQL does for a statement that cannot have a cursor. */
  public void declineCursor() {
    opensCursor = false;
  }

  public void beginResultSet(ResultColumns columns) {
    beginResultSet(columns, false);
  }

  /** If {@code storesRows}, the client gets no packet before {@link #sendStoredRows}. */
  public void beginResultSet(ResultColumns columns, boolean storesRows) {
    if (statement != null && statement.updateColumnCount(columns.getCount())) {
      commandFlags |= StatusFlags.METADATA_CHANGED;
    }
    if (statement != null && opensCursor) {
      cursor = statement.openCursor(connection, columns);
    } else if (storesRows && !connection.isClosed()) {
      cursor = new Cursor(connection, settings, columns);
      storedResult = new StoredResult(connection, packets, cursor);
    } else {
      writeResultHeader(columns);
    }
  }

  public boolean hasStoredRows() {
    return storedResult != null;
  }

  /**
   * Sends the stored rows, if any, and runs {@code onSent}, which ends the result set. On an error
   * it calls {@link CommandHandler#failCommand} instead, and neither if the connection closes.
   */
  public void sendStoredRows(Runnable onSent) {
    if (storedResult == null) {
      onSent.run();
      return;
    }
    storedResult.sendRows(
        Callback.of(
            _ -> {
              closeStoredResult();
              onSent.run();
            },
            connection.getHandler()::failCommand));
  }

  /**
   * Writes a row that is given in the format of the text protocol, or throws if the output budget
   * refuses it.
   */
  public void writeRow(ResultColumns columns, byte[] row, int offset, int length) {
    if (cursor != null) {
      cursor.addRow(row, offset, length);
      if (storedResult != null) {
        storedResult.countRow(computeMaxPayloadLength(columns, length));
      }
    } else if (characterSet == null || !characterSet.differsFromUtf8(row, offset, length)) {
      writeRowPacket(columns, row, offset, length);
    } else {
      byte[] converted = characterSet.convertRow(columns, row, offset);
      writeRowPacket(columns, converted, 0, converted.length);
    }
  }

  /** Like {@link #writeRow} for a short ASCII row without a cursor, even if the budget is full. */
  public void writeUnbudgetedRow(ResultColumns columns, byte[] row, int offset, int length) {
    finishRowPacket(packets.beginPacket(), columns, row, offset, length);
  }

  /** Writes a short row of a text result with one column, even if the output budget is full. */
  public void writeUnbudgetedRow(byte[] row) {
    packets.beginPacket().writeBytes(row);
    packets.endPacket();
  }

  /**
   * Sends packets of {@link BinlogRequest#writeEventPacket}. {@code onSent} runs when the kernel
   * has taken them, or the connection has closed.
   */
  public void writeBinlogPackets(byte[] eventPackets, Runnable onSent) {
    if (eventPackets.length == 0 || connection.isClosed()) {
      onSent.run();
      return;
    }
    packets.writePackets(eventPackets, 0);
    packets.flush();
    var _ =
        connection.getChannel().writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> onSent.run());
  }

  public void endResultSet() {
    endResultSet(0);
  }

  public void endResultSet(long warningCount) {
    if (cursor != null) {
      try {
        cursor.finishResult(0);
      } catch (DatabaseException e) {
        connection.getHandler().failCommand(e);
        return;
      }
      writeColumnCount(cursor.getColumns());
      writeDefinitions(cursor.getColumns());
      commandFlags |= StatusFlags.CURSOR_EXISTS;
      cursor = null;
    }
    endResult(
        connection.hasCapability(Capabilities.DEPRECATE_EOF)
            ? writeOkPacket(EOF_HEADER, 0, 0, warningCount, "")
            : writeEofPacket(warningCount));
  }

  /** Answers COM_FIELD_LIST. */
  public void writeFieldList(ResultColumns columns) {
    for (ColumnDefinition column : columns.getDefinitions()) {
      ByteBuf output = packets.beginPacket();
      column.writeTo(output);
      output.writeByte(WireFormat.NULL_MARKER);
      packets.endPacket();
    }
    endResultSet();
  }

  /** {@code isBinary} selects the row format. */
  void beginCommand(boolean isBinary) {
    this.isBinary = isBinary;
    commandFlags = 0;
    statement = null;
  }

  /** Notes that the current command executes {@code statement}. */
  void setStatement(StatementBinding statement, boolean opensCursor) {
    this.statement = statement;
    this.opensCursor = opensCursor;
  }

  /** Returns whether further rows would pile up in memory before a cursor's file. */
  boolean isWaitingForFile() {
    return cursor != null && cursor.isWaitingForFile();
  }

  /** Later rows go to the client. */
  void writeResultHeader(ResultColumns columns) {
    cursor = null;
    writeColumnCount(columns);
    writeColumns(columns);
  }

  void resumeStoredResult() {
    if (storedResult != null) {
      storedResult.resumeOutput();
    }
  }

  void closeStoredResult() {
    if (storedResult != null) {
      storedResult.close();
      storedResult = null;
    }
  }

  void endFetch(int statusFlag) {
    commandFlags |= statusFlag;
    endResultSet();
  }

  void writePrepareResult(int statementId, StatementDescription description) {
    ResultColumns parameters = description.parameters();
    ResultColumns columns = description.columns();
    packets
        .beginPacket()
        .writeByte(OK_HEADER)
        .writeIntLE(statementId)
        .writeShortLE(columns.getCount())
        .writeShortLE(parameters.getCount())
        .writeZero(3);
    packets.endPacket();
    if (parameters.getCount() > 0) {
      writeColumns(parameters);
    }
    if (columns.getCount() > 0) {
      writeColumns(columns);
    }
    connection.finishCommand();
  }

  void writeText(String text) {
    packets.beginPacket().writeCharSequence(text, UTF_8);
    packets.endPacket();
    connection.finishCommand();
  }

  void writeErrorPacket(DatabaseException error) {
    String message = error.getMessage();
    String text =
        "#"
            + error.getSqlState()
            + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
    packets
        .beginPacket()
        .writeByte(ERROR_HEADER)
        .writeShortLE(error.getCode())
        .writeBytes(characterSet == null ? text.getBytes(UTF_8) : characterSet.encodeText(text));
    packets.endPacket();
  }

  private void writeRowPacket(ResultColumns columns, byte[] row, int offset, int length) {
    ByteBuf output = packets.beginBudgetedPacket(computeMaxPayloadLength(columns, length));
    finishRowPacket(output, columns, row, offset, length);
  }

  private static int computeMaxPayloadLength(ResultColumns columns, int rowLength) {
    return rowLength + MAX_VALUE_GROWTH_BYTES * columns.getCount();
  }

  private void finishRowPacket(
      ByteBuf output, ResultColumns columns, byte[] row, int offset, int length) {
    if (isBinary) {
      BinaryRowEncoder.writeRow(output, columns, row, offset);
    } else {
      TextRowEncoder.writeRow(output, columns, row, offset, length, connection.isDumpProgram());
    }
    packets.endPacket();
  }

  private void writeColumnCount(ResultColumns columns) {
    writeLengthEncoded(packets.beginPacket(), columns.getCount());
    packets.endPacket();
  }

  private void writeDefinitions(ResultColumns columns) {
    packets.writePackets(
        characterSet == null
            ? columns.getPackets(convertsResults)
            : columns.getPackets(characterSet),
        columns.getCount());
  }

  private void writeColumns(ResultColumns columns) {
    writeDefinitions(columns);
    if (!connection.hasCapability(Capabilities.DEPRECATE_EOF)) {
      writeEofPacket(0);
    }
  }

  /** Returns the status flags that it wrote. */
  private int writeOkPacket(
      int header, long affectedRows, long lastInsertId, long warningCount, String info) {
    CommandHandler handler = connection.getHandler();
    List<StateChange> changes =
        connection.hasCapability(Capabilities.SESSION_TRACK)
            ? handler.takeStateChanges()
            : List.of();
    int status =
        handler.getStatusFlags()
            | commandFlags
            | (changes.isEmpty() ? 0 : StatusFlags.SESSION_STATE_CHANGED);
    ByteBuf output = packets.beginPacket();
    if (affectedRows == 0 && lastInsertId == 0) {
      output.writeMediumLE(header);
    } else {
      writeLengthEncoded(output.writeByte(header), affectedRows);
      writeLengthEncoded(output, lastInsertId);
    }
    output.writeIntLE(status | limitWarningCount(warningCount) << Short.SIZE);
    // MySQL writes a length before the text even for a client without session tracking.
    if (!info.isEmpty()) {
      writeLengthEncoded(output, info);
    } else if (!changes.isEmpty()) {
      output.writeByte(0);
    }
    if (!changes.isEmpty()) {
      StateChange.writeAll(output, changes);
    }
    packets.endPacket();
    return status;
  }

  /** Returns the status flags that it wrote. */
  private int writeEofPacket(long warningCount) {
    int status = connection.getHandler().getStatusFlags() | commandFlags;
    packets
        .beginPacket()
        .writeByte(EOF_HEADER)
        .writeShortLE(limitWarningCount(warningCount))
        .writeShortLE(status);
    packets.endPacket();
    return status;
  }

  private static int limitWarningCount(long warningCount) {
    return (int) Math.min(warningCount, 0xFFFF);
  }

  private void endResult(int status) {
    if ((status & StatusFlags.MORE_RESULTS) == 0 || connection.isClosed()) {
      connection.finishCommand();
    }
  }
}
