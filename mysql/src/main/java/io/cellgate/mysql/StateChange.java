package io.cellgate.mysql;

import static io.cellgate.mysql.WireFormat.writeLengthEncoded;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** One encoded entry of the session state that an OK packet reports. Immutable. */
public final class StateChange {
  private static final int VARIABLE_TYPE = 0;
  private static final int DATABASE_TYPE = 1;

  private final byte[] entry;

  private StateChange(int type, String... fields) {
    byte[][] values = new byte[fields.length][];
    int dataLength = 0;
    for (int index = 0; index < fields.length; index++) {
      values[index] = fields[index].getBytes(UTF_8);
      dataLength += WireFormat.computeEncodedLength(values[index].length);
    }
    entry = new byte[1 + WireFormat.computeEncodedLength(dataLength)];
    ByteBuf output = Unpooled.wrappedBuffer(entry).clear().writeByte(type);
    writeLengthEncoded(output, dataLength);
    for (byte[] value : values) {
      writeLengthEncoded(output, value);
    }
  }

  public static StateChange ofVariable(String name, String value) {
    return new StateChange(VARIABLE_TYPE, name, value);
  }

  public static StateChange ofDatabase(String name) {
    return new StateChange(DATABASE_TYPE, name);
  }

  static void writeAll(ByteBuf output, List<StateChange> changes) {
    int length = 0;
    for (int index = 0; index < changes.size(); index++) {
      length += changes.get(index).entry.length;
    }
    writeLengthEncoded(output, length);
    for (int index = 0; index < changes.size(); index++) {
      output.writeBytes(changes.get(index).entry);
    }
  }
}
