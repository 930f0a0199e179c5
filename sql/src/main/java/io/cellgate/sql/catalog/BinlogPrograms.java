package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shard programs for the binlog's checkpoints, which are opaque entries of one shard. */
public final class BinlogPrograms {
  /** A null {@code value} is an absent or deleted key. */
  public record Entry(byte[] key, byte @Nullable [] value) {
    private void writeTo(ByteWriter writer) {
      writer.writeBytes(key).writeNullableBytes(value);
    }

    private static Entry readFrom(ByteReader reader) {
      return new Entry(
          CatalogKeys.getBinlogFileKey(reader.readBytes()), reader.readNullableBytes());
    }
  }

  private BinlogPrograms() {}

  public static ShardRequest createReadRequest(List<byte[]> keys) {
    return CatalogPrograms.Kind.READ_BINLOG_ENTRIES.createRequest(
        LoggedTables.SHARD,
        new ByteWriter().writeList(keys, (key, writer) -> writer.writeBytes(key)).toByteArray());
  }

  /** Returns the value of each key of a read request. */
  public static List<byte @Nullable []> decodeValues(Page page) {
    List<byte @Nullable []> values = new ArrayList<>();
    for (ByteReader reader = new ByteReader(page.output()); reader.getRemaining() > 0; ) {
      values.add(reader.readNullableBytes());
    }
    return values;
  }

  /** Returns a request that applies {@code writes} only if {@code expected} is stored. */
  public static ShardRequest createWriteRequest(Entry expected, List<Entry> writes) {
    ByteWriter arguments = new ByteWriter();
    expected.writeTo(arguments);
    return CatalogPrograms.Kind.WRITE_BINLOG_ENTRIES.createRequest(
        LoggedTables.SHARD, arguments.writeList(writes, Entry::writeTo).toByteArray());
  }

  public static boolean isWritten(Page page) {
    return new ByteReader(page.output()).readBoolean();
  }

  static byte @Nullable [] readEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    for (byte[] key : new ByteReader(arguments).readList(ByteReader::readBytes)) {
      output.writeNullableBytes(view.get(CatalogKeys.getBinlogFileKey(key)));
    }
    return null;
  }

  static byte @Nullable [] writeEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    Entry expected = Entry.readFrom(reader);
    boolean isExpected = Arrays.equals(view.getForUpdate(expected.key), expected.value);
    if (isExpected) {
      for (Entry write : reader.readList(Entry::readFrom)) {
        if (write.value == null) {
          view.delete(write.key);
        } else {
          view.put(write.key, write.value);
        }
      }
    }
    output.writeBoolean(isExpected);
    return null;
  }
}
