package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.IsolationLevel;

/**
 * How the statement of a {@link PrimaryRequest.Execute} reads and locks.
 *
 * @param firstBatch the number of the statement's first batch
 * @param snapshotBatch the number of the batch that took the snapshot, or {@link #NO_SNAPSHOT}
 * @param uncertaintyLimit each write that was acknowledged before the snapshot and is not in it has
 *     a record at or below this position: 0 for a strong cut, or {@link #UNKNOWN_LIMIT}
 * @param repeatsSnapshot whether the statement only reads the snapshot of an earlier one
 * @param locksRanges whether READ COMMITTED locks ranges, until {@link PrimaryRequest.UnlockRanges}
 */
public record StatementOptions(
    IsolationLevel isolation,
    int firstBatch,
    int snapshotBatch,
    long uncertaintyLimit,
    boolean repeatsSnapshot,
    boolean locksRanges) {
  public static final int NO_SNAPSHOT = Integer.MAX_VALUE;
  public static final long UNKNOWN_LIMIT = Long.MAX_VALUE;

  /** The first statement of a transaction at the default level. */
  public static final StatementOptions FIRST =
      new StatementOptions(IsolationLevel.REPEATABLE_READ, 0, 0, UNKNOWN_LIMIT, false, false);

  /** Returns whether one of the statement's own batches took the snapshot. */
  public boolean takesSnapshot() {
    return snapshotBatch != NO_SNAPSHOT && snapshotBatch >= firstBatch;
  }

  /** Returns whether the statement must see table versions that are newer than its snapshot. */
  public boolean needsCurrentGuards() {
    return !repeatsSnapshot && !takesSnapshot();
  }

  void writeTo(ByteWriter writer) {
    writer.writeEnum(isolation).writeVarInt(firstBatch).writeVarInt(snapshotBatch);
    writer.writeLong(uncertaintyLimit).writeBoolean(repeatsSnapshot).writeBoolean(locksRanges);
  }

  static StatementOptions readFrom(ByteReader reader) {
    return new StatementOptions(
        reader.readEnum(IsolationLevel.values()),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
