package io.cellgate.transport.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What a replica tells the trackers of its site. It only steers routing: nodes verify every read.
 *
 * @param readable whether the replica is verified and recently proved its freshness
 * @param primaryNumber the primary of {@code term} by {@code Topology#getReplicaNumber}, or -1
 * @param receivedPosition the highest position that a primary has sent it, applied or not
 * @param closedPosition every entry at or below it is applied
 * @param resolvedPosition at most {@code closedPosition}, and below every in-doubt PREPARE
 * @param recoveryEpoch that of the last applied entry; it rises at each forced recovery of the
 *     shard, after which anything that was read from the shard before may have been discarded
 */
public record ReplicaReport(
    boolean readable,
    long term,
    long primaryNumber,
    long receivedPosition,
    long closedPosition,
    long resolvedPosition,
    long recoveryEpoch) {
  /**
   * Longer than an early election. Routers hold a reply for at most this long, and for no replica
   * whose closed position is further behind the others.
   */
  public static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(500);

  /** Stands for a replica whose connection closed. */
  public static final ReplicaReport DOWN = new ReplicaReport(false, -1, -1, 0, 0, 0, 0);

  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(readable).writeVarLong(term + 1).writeVarLong(primaryNumber + 1);
    writer.writeLong(receivedPosition);
    writer.writeLong(closedPosition).writeLong(resolvedPosition).writeVarLong(recoveryEpoch);
  }

  public static ReplicaReport readFrom(ByteReader reader) {
    return new ReplicaReport(
        reader.readBoolean(),
        reader.readVarLong() - 1,
        reader.readVarLong() - 1,
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong());
  }
}
