package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * The cut that a request is pinned to.
 *
 * @param maxStalenessNanos measured from arrival, or {@link #UNCHECKED} for a later page
 * @param waitNanos how long the replica may wait to reach {@code position}
 * @param statementAgeNanos how long before this batch its statement began, which extends the
 *     staleness bound
 * @param uncertaintyLimit if not 0, a key that is read and has a record at or below it must have
 *     that record in the cut, or the answer is {@link Reply.TooOld}
 */
public record ReadOptions(
    long position,
    long maxStalenessNanos,
    long waitNanos,
    long statementAgeNanos,
    long uncertaintyLimit) {
  public static final long UNCHECKED = -1;

  /**
   * A replica shortens the default staleness bound by this, so that a router may send a read with a
   * position that its clock check then shows to have lagged this much. Since cluster version 9.
   */
  public static final long MAX_POSITION_LAG_NANOS = 50_000_000;

  public ReadOptions(long position, long maxStalenessNanos, long waitNanos) {
    this(position, maxStalenessNanos, waitNanos, 0, 0);
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(position).writeLong(maxStalenessNanos).writeVarLong(waitNanos);
    writer.writeVarLong(statementAgeNanos).writeVarLong(uncertaintyLimit);
  }

  static ReadOptions readFrom(ByteReader reader) {
    return new ReadOptions(
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
