package io.cellgate.cli.harness;

import static io.cellgate.cli.harness.PacketSocket.readLength;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.mysql.ColumnDefinition;
import io.cellgate.mysql.FieldType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A minimal client that reports what a server sent, which drivers reinterpret, and can send
 * parameters of every wire type. It logs in as root on loopback. Packets are below 16 MiB.
 */
public final class ProtocolClient implements AutoCloseable {
  /** LONG_PASSWORD, LONG_FLAG, PROTOCOL_41, TRANSACTIONS, SECURE_CONNECTION and PLUGIN_AUTH. */
  private static final int CAPABILITIES = 1 | 1 << 2 | 1 << 9 | 1 << 13 | 1 << 15 | 1 << 19;

  private static final int FOUND_ROWS = 1 << 1;
  private static final int LOCAL_FILES = 1 << 7;
  private static final int FILE_PACKET_BYTES = 1 << 16;
  private static final int DEFAULT_COLLATION_ID = 255;
  private static final int COM_QUERY = 0x03;
  private static final int COM_STMT_PREPARE = 0x16;
  private static final int COM_STMT_EXECUTE = 0x17;
  private static final int COM_STMT_CLOSE = 0x19;
  private static final int NULL_MARKER = 0xFB;
  private static final int EOF_HEADER = 0xFE;
  private static final int ERROR_HEADER = 0xFF;

  private final PacketSocket socket;
  private List<ColumnDefinition> preparedParameters = List.of();

  /**
   * An ERR packet, an OK packet or a result set.
   *
   * @param errorCode 0 on success
   * @param message the text of the error, or the info text of the OK packet
   * @param rows values as text; null for NULL, and 0x with hexadecimal digits for binary strings
   */
  public record Response(
      int errorCode,
      String message,
      List<ColumnDefinition> columns,
      List<List<String>> rows,
      long affectedRows,
      long insertId,
      int warningCount) {}

  public ProtocolClient(int port, String password) throws IOException {
    this(port, password, false);
  }

  public ProtocolClient(int port, String password, boolean reportsFoundRows) throws IOException {
    socket = new PacketSocket(port);
    logIn(password, CAPABILITIES | LOCAL_FILES | (reportsFoundRows ? FOUND_ROWS : 0));
  }

  /** Runs {@code sql} in the text protocol. */
  public Response query(String sql) {
    socket.writeCommands(Unpooled.buffer().writeByte(COM_QUERY).writeBytes(sql.getBytes(UTF_8)));
    return readResponse(false);
  }

  /** Runs the LOAD DATA statement {@code sql}, and sends {@code content} as its file. */
  public Response loadFile(String sql, byte[] content) {
    return loadFile(sql, content, () -> {});
  }

  /** Like {@link #loadFile(String, byte[])}, and runs {@code beforeEnd} before the file's end. */
  public Response loadFile(String sql, byte[] content, Runnable beforeEnd) {
    socket.writeCommands(Unpooled.buffer().writeByte(COM_QUERY).writeBytes(sql.getBytes(UTF_8)));
    ByteBuf request = socket.readPacket();
    if (request.readUnsignedByte() == ERROR_HEADER) {
      return readError(request);
    }
    for (int start = 0; start < content.length; start += FILE_PACKET_BYTES) {
      socket.writeReply(
          Unpooled.wrappedBuffer(
              content, start, Math.min(FILE_PACKET_BYTES, content.length - start)));
    }
    beforeEnd.run();
    socket.writeReply(Unpooled.EMPTY_BUFFER);
    return readResponse(false);
  }

  /** Runs {@code sql} in the text protocol, and fails the test if it is an error. */
  public Response requireSuccess(String sql) {
    Response response = query(sql);
    assertThat(response.errorCode()).as("%s: %s", sql, response.message()).isZero();
    return response;
  }

  /** Prepares {@code sql}, executes it once and closes it. */
  public Response execute(String sql, List<WireParameter> parameters) {
    return executeRepeatedly(sql, List.of(parameters));
  }

  /** Prepares {@code sql} once, executes it with each list, and returns the last response. */
  public Response executeRepeatedly(String sql, List<List<WireParameter>> parameterLists) {
    socket.writeCommands(
        Unpooled.buffer().writeByte(COM_STMT_PREPARE).writeBytes(sql.getBytes(UTF_8)));
    ByteBuf prepared = socket.readPacket();
    if (prepared.readUnsignedByte() == ERROR_HEADER) {
      return readError(prepared);
    }
    int statementId = prepared.readIntLE();
    int columnCount = prepared.readUnsignedShortLE();
    preparedParameters = readColumns(prepared.readUnsignedShortLE());
    readColumns(columnCount);
    Response response = null;
    for (List<WireParameter> parameters : parameterLists) {
      ByteBuf command = Unpooled.buffer().writeByte(COM_STMT_EXECUTE).writeIntLE(statementId);
      writeParameters(command.writeByte(0).writeIntLE(1), parameters);
      socket.writeCommands(command);
      response = readResponse(true);
    }
    socket.writeCommands(Unpooled.buffer().writeByte(COM_STMT_CLOSE).writeIntLE(statementId));
    return response;
  }

  /** Returns how the server described the parameters of the last statement that it prepared. */
  public List<ColumnDefinition> getPreparedParameters() {
    return preparedParameters;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void logIn(String password, int capabilities) {
    byte[] proof = socket.computeProof(password);
    ByteBuf login = Unpooled.buffer().writeIntLE(capabilities).writeIntLE(0);
    login.writeByte(DEFAULT_COLLATION_ID).writeZero(23).writeBytes("root\0".getBytes(UTF_8));
    login.writeByte(proof.length).writeBytes(proof);
    socket.writeReply(login.writeBytes("caching_sha2_password\0".getBytes(UTF_8)));
    ByteBuf reply = socket.readPacket();
    // A packet that confirms the fast path can precede the OK packet.
    reply = reply.getByte(0) == 1 ? socket.readPacket() : reply;
    assertThat(reply.getByte(0)).as(reply.toString(UTF_8)).isZero();
  }

  private static void writeParameters(ByteBuf command, List<WireParameter> parameters) {
    if (parameters.isEmpty()) {
      return;
    }
    byte[] nullBitmap = new byte[Math.ceilDiv(parameters.size(), Byte.SIZE)];
    ByteBuf types = Unpooled.buffer();
    ByteBuf values = Unpooled.buffer();
    for (int index = 0; index < parameters.size(); index++) {
      WireParameter parameter = parameters.get(index);
      types.writeByte(parameter.type().getCode()).writeByte(parameter.unsigned() ? 0x80 : 0);
      if (parameter.value() == null) {
        nullBitmap[index / Byte.SIZE] |= (byte) (1 << index % Byte.SIZE);
      } else {
        parameter.writeValue(values);
      }
    }
    command.writeBytes(nullBitmap).writeByte(1).writeBytes(types).writeBytes(values);
  }

  private Response readResponse(boolean isBinary) {
    ByteBuf packet = socket.readPacket();
    if (packet.getUnsignedByte(0) == ERROR_HEADER) {
      return readError(packet.skipBytes(1));
    }
    int columnCount = (int) readLength(packet);
    if (columnCount == 0) {
      long affectedRows = readLength(packet);
      long insertId = readLength(packet);
      int warningCount = packet.skipBytes(2).readUnsignedShortLE();
      String info = packet.isReadable() ? readText(packet) : "";
      return new Response(0, info, List.of(), List.of(), affectedRows, insertId, warningCount);
    }
    List<ColumnDefinition> columns = readColumns(columnCount);
    List<List<String>> rows = new ArrayList<>();
    for (packet = socket.readPacket();
        packet.getUnsignedByte(0) != EOF_HEADER;
        packet = socket.readPacket()) {
      if (packet.getUnsignedByte(0) == ERROR_HEADER) {
        return readError(packet.skipBytes(1));
      }
      rows.add(readRow(packet, columns, isBinary));
    }
    return new Response(0, "", columns, rows, 0, 0, packet.getUnsignedShortLE(1));
  }

  private static Response readError(ByteBuf packet) {
    int code = packet.readUnsignedShortLE();
    return new Response(code, packet.skipBytes(6).toString(UTF_8), List.of(), List.of(), 0, 0, 0);
  }

  private List<ColumnDefinition> readColumns(int columnCount) {
    List<ColumnDefinition> columns = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      ByteBuf packet = socket.readPacket();
      readText(packet);
      columns.add(
          new ColumnDefinition(
              readText(packet),
              readText(packet),
              readText(packet),
              readText(packet),
              readText(packet),
              packet.skipBytes(1).readUnsignedShortLE(),
              packet.readUnsignedIntLE(),
              FieldType.getByCode(packet.readUnsignedByte()),
              packet.readUnsignedShortLE(),
              packet.readUnsignedByte()));
    }
    if (columnCount > 0) {
      socket.readPacket();
    }
    return columns;
  }

  private static List<String> readRow(
      ByteBuf packet, List<ColumnDefinition> columns, boolean isBinary) {
    packet.skipBytes(isBinary ? 1 + (columns.size() + 9) / Byte.SIZE : 0);
    String[] values = new String[columns.size()];
    for (int index = 0; index < values.length; index++) {
      if (isBinary) {
        int bit = index + 2;
        boolean isNull = (packet.getByte(1 + bit / Byte.SIZE) & 1 << bit % Byte.SIZE) != 0;
        values[index] = isNull ? null : readBinaryValue(packet, columns.get(index));
      } else if (packet.getUnsignedByte(packet.readerIndex()) == NULL_MARKER) {
        packet.skipBytes(1);
      } else {
        values[index] = readStringValue(packet, columns.get(index));
      }
    }
    return Arrays.asList(values);
  }

  private static String readBinaryValue(ByteBuf packet, ColumnDefinition column) {
    int integerLength = column.type().getIntegerLength();
    if (integerLength > 0) {
      long bits = Unpooled.buffer().writeBytes(packet, integerLength).writeZero(7).readLongLE();
      int unusedBitCount = Long.SIZE - Byte.SIZE * integerLength;
      return (column.flags() & ColumnDefinition.UNSIGNED_FLAG) != 0
          ? Long.toUnsignedString(bits)
          : Long.toString(bits << unusedBitCount >> unusedBitCount);
    }
    return switch (column.type()) {
      case FLOAT -> Float.toString(packet.readFloatLE());
      case DOUBLE -> Double.toString(packet.readDoubleLE());
      case DATE, DATETIME, TIMESTAMP, TIME -> readTemporalValue(packet, column.type());
      default -> readStringValue(packet, column);
    };
  }

  private static String readTemporalValue(ByteBuf packet, FieldType type) {
    ByteBuf fields = Unpooled.buffer().writeBytes(packet, packet.readUnsignedByte()).writeZero(12);
    String days =
        type == FieldType.TIME
            ? (fields.readBoolean() ? "-" : "") + fields.readIntLE()
            : "%04d-%02d-%02d"
                .formatted(fields.readShortLE(), fields.readByte(), fields.readByte());
    return "%s %02d:%02d:%02d.%06d"
        .formatted(
            days, fields.readByte(), fields.readByte(), fields.readByte(), fields.readIntLE());
  }

  private static String readStringValue(ByteBuf packet, ColumnDefinition column) {
    boolean isBytes =
        switch (column.type()) {
          case BIT, TINY_BLOB, MEDIUM_BLOB, LONG_BLOB, BLOB, VAR_STRING, STRING ->
              column.collationId() == ColumnDefinition.BINARY_COLLATION_ID;
          default -> false;
        };
    return isBytes
        ? "0x" + ByteBufUtil.hexDump(packet.readSlice((int) readLength(packet)))
        : readText(packet);
  }

  private static String readText(ByteBuf packet) {
    return packet.readSlice((int) readLength(packet)).toString(UTF_8);
  }
}
