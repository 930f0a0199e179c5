package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.transport.protocol.TransactionId;
import java.util.function.BiConsumer;

/** The node's own keys in the engine: 0xFF, a tag, and for some a transaction id. */
public enum MetadataKey {
  /** The last write to the checkpoint of a retained snapshot. The engine itself never has it. */
  CHECKPOINT_END('C'),
  /** The last entry that the engine reflects, and then {@link #FORMAT_VERSION}. */
  STORED_ENTRY('E'),
  /** The payload of the last configuration entry; absent while the shard has its first voters. */
  CONFIGURATION('M'),
  WATERMARK('H'),
  /** This key and the next belong to {@link SharedCommits}. */
  LAST_GAPS('G'),
  SHARED_COMMITS('S'),
  /** The prefix of one key for each cut of {@link CutRecords}, which ends with the cut's id. */
  CUT_RECORD('R'),
  OUTCOME('O'),
  PREPARE('P');

  /**
   * The version of these keys and their values. An engine that stores none has version 1. Version 2
   * appends the participants to the value of an {@link #OUTCOME}.
   */
  static final int FORMAT_VERSION = 3;

  /** The first version in which {@link #STORED_ENTRY} ends with the checksum of its entry. */
  static final int CHECKSUM_VERSION = 3;

  /** The keys that hold only for the replica that wrote them. A copy of its files omits them. */
  public static final KeyRange LOCAL_KEYS =
      new KeyRange(
          new byte[] {(byte) 0xFF, (byte) 0xFF},
          new byte[] {(byte) 0xFF, (byte) 0xFF, (byte) 0xFF});

  private final byte tag;

  MetadataKey(char tag) {
    this.tag = (byte) tag;
  }

  public byte[] getKey() {
    return new byte[] {(byte) 0xFF, tag};
  }

  byte[] getKey(TransactionId id) {
    ByteWriter writer = new ByteWriter().writeRaw(getKey());
    id.writeTo(writer);
    return writer.toByteArray();
  }

  /** Passes the id and the value of each key with this tag to {@code action}. */
  void forEachEntry(KeyValueReader reader, BiConsumer<TransactionId, ByteReader> action) {
    byte[] prefix = getKey();
    try (Cursor cursor = reader.scan(KeyRange.ofPrefix(prefix), false)) {
      while (cursor.advance()) {
        ByteReader key = new ByteReader(cursor.getKey());
        key.skip(prefix.length);
        action.accept(TransactionId.readFrom(key), new ByteReader(cursor.getValue()));
      }
    }
  }
}
