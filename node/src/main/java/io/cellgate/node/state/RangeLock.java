package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import java.util.List;

/** A lock in {@code mode} on every row of {@code range}, which also excludes inserts there. */
public record RangeLock(KeyRange range, LockMode mode) {
  /** A mode is stored as its index in this list, so a new one goes last. */
  private static final List<LockMode> STORED_MODES =
      List.of(LockMode.GAP, LockMode.SHARED, LockMode.EXCLUSIVE);

  public int getKeyBytes() {
    return range.start().length + range.end().length;
  }

  void writeTo(ByteWriter writer) {
    range.writeTo(writer);
    writer.writeByte(STORED_MODES.indexOf(mode));
  }

  static RangeLock readFrom(ByteReader reader) {
    return new RangeLock(KeyRange.readFrom(reader), STORED_MODES.get(reader.readByte()));
  }
}
