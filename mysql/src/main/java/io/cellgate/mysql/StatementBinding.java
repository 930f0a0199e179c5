package io.cellgate.mysql;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The protocol state of one prepared statement: parameter types, long data and cursor. */
final class StatementBinding {
  private static final int UNSIGNED_FLAG = 0x80;

  private final PreparedStatement statement;
  private final ServerSettings settings;
  private final ConnectionBudget memoryBudget;

  /** Two bytes per parameter: type and flags. Clients send them only when they change. */
  private byte @Nullable [] types;

  private @Nullable Map<Integer, ByteWriter> longData;
  private long longDataBytes;

  /** COM_STMT_SEND_LONG_DATA has no response, so its error waits for the next execution. */
  private @Nullable DatabaseException longDataError;

  private int columnCount;
  private @Nullable Cursor cursor;

  StatementBinding(
      PreparedStatement statement,
      int columnCount,
      ServerSettings settings,
      ConnectionBudget memoryBudget) {
    this.columnCount = columnCount;
    this.statement = statement;
    this.settings = settings;
    this.memoryBudget = memoryBudget;
  }

  PreparedStatement getStatement() {
    return statement;
  }

  /** Returns whether {@code newCount} differs from the count that the client last received. */
  boolean updateColumnCount(int newCount) {
    boolean isChanged = newCount != columnCount && columnCount > 0;
    columnCount = newCount;
    return isChanged;
  }

  Cursor openCursor(MysqlConnection connection, ResultColumns columns) {
    cursor = new Cursor(connection, settings, columns);
    if (connection.isClosed()) {
      cursor.close();
    }
    return cursor;
  }

  Cursor getCursor() {
    if (cursor == null || cursor.isClosed()) {
      throw ProtocolError.NO_OPEN_CURSOR.toException("The statement has no open cursor");
    }
    return cursor;
  }

  boolean hasOpenCursor() {
    return cursor != null && !cursor.isClosed();
  }

  void closeCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  /** Releases the long data and the cursor. */
  void reset() {
    clearLongData();
    closeCursor();
  }

  void appendLongData(int parameterIndex, byte[] data) {
    if (longDataError != null) {
      return;
    }
    try {
      if (parameterIndex >= statement.getParameterCount()) {
        throw ProtocolError.WRONG_ARGUMENTS.toException(
            "Long data was sent for parameter " + parameterIndex + ", which does not exist");
      }
      if (longDataBytes + data.length > settings.maxPacketBytes()) {
        throw ProtocolError.PACKET_TOO_LARGE.toException(
            "Long data exceeds 'max_allowed_packet' (" + settings.maxPacketBytes() + " bytes)");
      }
      memoryBudget.reserve(data.length);
    } catch (DatabaseException e) {
      clearLongData();
      longDataError = e;
      return;
    }
    longDataBytes += data.length;
    if (longData == null) {
      longData = new HashMap<>();
    }
    longData.computeIfAbsent(parameterIndex, _ -> new ByteWriter()).writeRaw(data);
  }

  private void clearLongData() {
    if (longData != null) {
      memoryBudget.release(longDataBytes);
      longDataBytes = 0;
      longData = null;
    }
    longDataError = null;
  }

  /** Reads the parameter block of COM_STMT_EXECUTE, and consumes the long data. */
  @Nullable Object[] readParameters(PayloadReader reader) {
    try {
      @Nullable Object[] values = new Object[statement.getParameterCount()];
      if (values.length > 0) {
        readValues(reader, values);
      } else if (longDataError != null) {
        throw longDataError;
      }
      return values;
    } finally {
      clearLongData();
    }
  }

  private void readValues(PayloadReader reader, @Nullable Object[] values) {
    int nullBitmapOffset = reader.skip(Math.ceilDiv(values.length, Byte.SIZE));
    if (reader.readByte() != 0) {
      types = reader.readBytes(2L * values.length);
    }
    if (longDataError != null) {
      throw longDataError;
    }
    for (int index = 0; index < values.length; index++) {
      ByteWriter data = longData == null ? null : longData.get(index);
      if (data == null && reader.isBitSet(nullBitmapOffset, index)) {
        continue;
      }
      if (types == null) {
        throw PayloadReader.createError("the first execution has no parameter types");
      }
      FieldType type = FieldType.getByCode(types[2 * index] & 0xFF);
      values[index] =
          data == null
              ? ParameterDecoder.readValue(
                  reader, type, (types[2 * index + 1] & UNSIGNED_FLAG) != 0)
              : ParameterDecoder.convertBytes(data.toByteArray(), type);
    }
  }
}
