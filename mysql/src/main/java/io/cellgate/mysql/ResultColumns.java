package io.cellgate.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The columns of a result set, encoded once for every execution of a statement. Immutable. */
public final class ResultColumns {
  public static final ResultColumns NONE = new ResultColumns(List.of());

  /** That of the first definition in a command's first result, after the column count. */
  private static final int FIRST_SEQUENCE_ID = 2;

  private final List<ColumnDefinition> definitions;
  private final FieldType[] types;
  private final byte[] packets;
  private final byte[] unconvertedPackets;
  private final int lastFloatIndex;

  /** By the ordinal of a character set. Threads that race store equal values. */
  private final AtomicReferenceArray<byte @Nullable []> convertedPackets =
      new AtomicReferenceArray<>(ClientCharacterSet.values().length);

  public ResultColumns(List<ColumnDefinition> columns) {
    definitions = List.copyOf(columns);
    types = columns.stream().map(ColumnDefinition::type).toArray(FieldType[]::new);
    lastFloatIndex = Arrays.asList(types).lastIndexOf(FieldType.FLOAT);
    packets = encodePackets(columns, null);
    unconvertedPackets =
        columns.stream().anyMatch(ColumnDefinition::isStoredText)
            ? encodePackets(columns.stream().map(ColumnDefinition::withStoredLength).toList(), null)
            : packets;
  }

  private static byte[] encodePackets(
      List<ColumnDefinition> columns, @Nullable ClientCharacterSet characterSet) {
    ByteBuf output = Unpooled.buffer();
    int sequenceId = FIRST_SEQUENCE_ID;
    for (ColumnDefinition column : columns) {
      int start = output.writerIndex();
      column.writeTo(output.writeIntLE(sequenceId++ << 24), characterSet);
      output.setMediumLE(start, output.writerIndex() - start - PacketDecoder.HEADER_LENGTH);
    }
    byte[] bytes = ByteBufUtil.getBytes(output);
    output.release();
    return bytes;
  }

  public int getCount() {
    return types.length;
  }

  FieldType getType(int column) {
    return types[column];
  }

  List<ColumnDefinition> getDefinitions() {
    return definitions;
  }

  /** Returns -1 if no column is a FLOAT. */
  int getLastFloatIndex() {
    return lastFloatIndex;
  }

  /** Returns one packet per column, with the sequence ids that they usually have. */
  byte[] getPackets(boolean convertsResults) {
    return convertsResults ? packets : unconvertedPackets;
  }

  byte[] getPackets(ClientCharacterSet characterSet) {
    byte[] converted = convertedPackets.get(characterSet.ordinal());
    if (converted == null) {
      List<ColumnDefinition> columns =
          definitions.stream().map(characterSet::convertColumn).toList();
      converted = encodePackets(columns, characterSet);
      convertedPackets.set(characterSet.ordinal(), converted);
    }
    return converted;
  }
}
