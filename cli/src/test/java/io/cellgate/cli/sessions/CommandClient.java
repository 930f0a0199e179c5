package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.PacketSocket.readLength;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.cli.harness.PacketSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A client that sends single protocol commands, and describes each response as text that is
 * comparable between servers. Drivers hide status flags, and add statements of their own.
 */
final class CommandClient implements AutoCloseable {
  static final int QUIT = 0x01;
  static final int INIT_DB = 0x02;
  static final int QUERY = 0x03;
  static final int PING = 0x0E;
  static final int STMT_RESET = 0x1A;
  static final int RESET_CONNECTION = 0x1F;
  private static final int CHANGE_USER = 0x11;
  private static final int STMT_PREPARE = 0x16;
  private static final int STMT_EXECUTE = 0x17;
  private static final int STMT_FETCH = 0x1C;

  /** Protocol 4.1, a database, multiple statements, plugins, session tracking and no EOF. */
  private static final int CAPABILITIES = 0x018F_A20D;

  private static final int TRACKED_VARIABLE = 0;
  private static final int TRACKED_SCHEMA = 1;

  private static final int MORE_RESULTS = 0x0008;
  private static final int SESSION_STATE_CHANGED = 0x4000;

  /** The flags of transactions, cursors and metadata. The others describe MySQL's query plan. */
  private static final int COMPARED_FLAGS = 0x24CB;

  private static final String PLUGIN = "caching_sha2_password\0";

  private final PacketSocket socket;
  private final Set<Integer> cursorIds = new HashSet<>();
  private final Set<Integer> queryIds = new HashSet<>();
  private final String rootPassword;
  private int status;

  /** MySQL also reports the database after it has run a statement that was prepared in another. */
  private boolean selectsDatabase;

  /** Logs in as root. Other accounts must have an empty password. */
  CommandClient(int port, String rootPassword, String database, int collationId)
      throws IOException {
    this.rootPassword = rootPassword;
    socket = new PacketSocket(port);
    ByteBuf login = Unpooled.buffer().writeIntLE(CAPABILITIES).writeIntLE(1 << 24);
    writeLogin(login.writeByte(collationId).writeZero(23), "root", database);
    socket.writeReply(login.writeBytes(PLUGIN.getBytes(UTF_8)));
    String response = readLoginResponse("root");
    if (!response.startsWith("OK")) {
      throw new IOException(response);
    }
  }

  int getConnectionId() {
    return socket.getConnectionId();
  }

  String query(String statement) {
    return runCommand(QUERY, statement);
  }

  String runCommand(int command, String text) {
    sendCommand(command, text);
    selectsDatabase = command == INIT_DB || text.startsWith("USE");
    String response = command == QUERY ? readResponse() : readControlResponse();
    selectsDatabase = false;
    return response;
  }

  void sendCommand(int command, String text) {
    socket.writeCommands(beginCommand(command).writeBytes(text.getBytes(UTF_8)));
  }

  /** Sends all {@code statements} in one segment, and reads no response. */
  void sendCommands(List<String> statements, boolean sendsQuit) {
    Stream<ByteBuf> queries =
        statements.stream().map(text -> beginCommand(QUERY).writeBytes(text.getBytes(UTF_8)));
    Stream<ByteBuf> quit = sendsQuit ? Stream.of(beginCommand(QUIT)) : Stream.empty();
    socket.writeCommands(Stream.concat(queries, quit).toArray(ByteBuf[]::new));
  }

  String changeUser(String user, String database, int collationId) {
    ByteBuf command = writeLogin(beginCommand(CHANGE_USER), user, database);
    socket.writeCommands(command.writeShortLE(collationId).writeBytes(PLUGIN.getBytes(UTF_8)));
    return readLoginResponse(user);
  }

  /** Prepares {@code statement}, which has no parameters, and adds its id to {@code ids}. */
  String prepare(String statement, List<Integer> ids) {
    sendCommand(STMT_PREPARE, statement);
    ByteBuf packet = socket.readPacket();
    if (packet.readByte() != 0) {
      return describeError(packet);
    }
    ids.add(packet.readIntLE());
    int columnCount = packet.readShortLE();
    skipPackets(columnCount);
    if (columnCount > 0) {
      queryIds.add(ids.getLast());
    }
    return "prepared with " + columnCount + " columns";
  }

  /**
   * Asks for a cursor only if the statement has columns, as drivers do, and from then on always:
   * MySQL 8.4.2 does not finish its response to a later execution without one.
   */
  String execute(int id, boolean prefersCursor) {
    if (prefersCursor && queryIds.contains(id)) {
      cursorIds.add(id);
    }
    boolean opensCursor = cursorIds.contains(id);
    socket.writeCommands(
        beginCommand(STMT_EXECUTE).writeIntLE(id).writeBoolean(opensCursor).writeIntLE(1));
    return readResponse();
  }

  String fetch(int id, int rowCount) {
    socket.writeCommands(beginCommand(STMT_FETCH).writeIntLE(id).writeIntLE(rowCount));
    return readRows().replaceAll(" warnings=\\d+", "");
  }

  String resetStatement(int id) {
    socket.writeCommands(beginCommand(STMT_RESET).writeIntLE(id));
    return readControlResponse();
  }

  boolean hasResponse() throws IOException {
    return socket.hasInput();
  }

  String readResponse() {
    ByteBuf packet = socket.readPacket();
    int header = packet.readUnsignedByte();
    String response;
    if (header == 0xFF) {
      response = describeError(packet);
    } else if (header == 0) {
      response = describeOk(packet);
    } else {
      skipPackets(header);
      response = readRows();
    }
    return (status & MORE_RESULTS) == 0 ? response : response + "; " + readResponse();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private ByteBuf writeLogin(ByteBuf output, String user, String database) {
    byte[] response = computeProof(user);
    output.writeBytes((user + "\0").getBytes(UTF_8)).writeByte(response.length);
    return output.writeBytes(response).writeBytes((database + "\0").getBytes(UTF_8));
  }

  private byte[] computeProof(String user) {
    return socket.computeProof(user.equals("root") ? rootPassword : "");
  }

  private String readLoginResponse(String user) {
    while (true) {
      ByteBuf packet = socket.readPacket();
      int header = packet.readUnsignedByte();
      if (header == 0xFE) {
        socket.readNonce(packet.skipBytes(PLUGIN.length()));
        socket.writeReply(Unpooled.wrappedBuffer(computeProof(user)));
      } else if (header != 1) {
        // MySQL reports differently tracked variables at a login, which no client relies on.
        return header == 0 ? describeOk(packet).replaceAll(" \\[.*", "") : describeError(packet);
      }
    }
  }

  /** MySQL repeats the previous statement's warning count for a command that is no statement. */
  private String readControlResponse() {
    return readResponse().replaceAll(" warnings=\\d+", "");
  }

  private String readRows() {
    List<String> rows = new ArrayList<>();
    while (true) {
      ByteBuf packet = socket.readPacket();
      int header = packet.getUnsignedByte(0);
      if (header >= 0xFE) {
        packet.skipBytes(1);
        return header == 0xFF ? describeError(packet) : rows + " " + describeOk(packet);
      }
      StringBuilder row = new StringBuilder();
      for (char next : packet.toString(ISO_8859_1).toCharArray()) {
        row.append(next < ' ' || next > '~' ? "<%02x>".formatted((int) next) : next);
      }
      rows.add(row.toString());
    }
  }

  private String describeOk(ByteBuf packet) {
    long rowCount = readLength(packet);
    readLength(packet);
    status = packet.readUnsignedShortLE();
    int warningCount = packet.readUnsignedShortLE();
    TreeSet<String> changes = new TreeSet<>();
    if ((status & SESSION_STATE_CHANGED) != 0) {
      readField(packet);
      for (ByteBuf list = readField(packet); list.isReadable(); ) {
        int type = list.readByte();
        ByteBuf change = readField(list);
        String name = readField(change).toString(UTF_8);
        if (type == TRACKED_SCHEMA
            ? selectsDatabase
            : type == TRACKED_VARIABLE && !name.equals("position_token")) {
          changes.add(change.isReadable() ? name + "=" + readField(change).toString(UTF_8) : name);
        }
      }
    }
    return "OK rows=%d status=%04x warnings=%d %s"
        .formatted(rowCount, status & COMPARED_FLAGS, warningCount, changes);
  }

  private String describeError(ByteBuf packet) {
    status = 0;
    return "ERROR " + packet.readUnsignedShortLE() + " " + packet.readCharSequence(6, UTF_8);
  }

  private static ByteBuf readField(ByteBuf packet) {
    return packet.readSlice((int) readLength(packet));
  }

  private static ByteBuf beginCommand(int command) {
    return Unpooled.buffer().writeByte(command);
  }

  private void skipPackets(int count) {
    for (int index = 0; index < count; index++) {
      socket.readPacket();
    }
  }
}
