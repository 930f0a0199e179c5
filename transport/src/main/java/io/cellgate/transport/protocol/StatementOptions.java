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
 * @param defersMove whether newer current rows leave the snapshot where it is, and only raise the
 *     position of {@link Reply.CurrentReads} above it. It needs cluster version 8.
 */
public record StatementOptions(
    IsolationLevel isolation,
    int firstBatch,
    int snapshotBatch,
    long uncertaintyLimit,
    boolean repeatsSnapshot,
    boolean locksRanges,
    boolean defersMove) {
  private static final int LOCKS_RANGES_BIT = 1;
  private static final int DEFERS_MOVE_BIT = 2;

  public static final int NO_SNAPSHOT = Integer.MAX_VALUE;
  public static final long UNKNOWN_LIMIT = Long.MAX_VALUE;

  /** The first statement of a transaction at the default level. */
  public static final StatementOptions FIRST =
      new StatementOptions(
          IsolationLevel.REPEATABLE_READ, 0, 0, UNKNOWN_LIMIT, false, false, false);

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
    writer.writeLong(uncertaintyLimit).writeBoolean(repeatsSnapshot);
    writer.writeByte((locksRanges ? LOCKS_RANGES_BIT : 0) | (defersMove ? DEFERS_MOVE_BIT : 0));
  }

  static StatementOptions readFrom(ByteReader reader) {
    IsolationLevel isolation = reader.readEnum(IsolationLevel.values());
    int firstBatch = reader.readVarInt();
    int snapshotBatch = reader.readVarInt();
    long uncertaintyLimit = reader.readLong();
    boolean repeatsSnapshot = reader.readBoolean();
    int flags = reader.readByte();
    return new StatementOptions(
        isolation,
        firstBatch,
        snapshotBatch,
        uncertaintyLimit,
        repeatsSnapshot,
        (flags & LOCKS_RANGES_BIT) != 0,
        (flags & DEFERS_MOVE_BIT) != 0);
  }
}
