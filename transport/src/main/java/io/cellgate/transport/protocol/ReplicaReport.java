package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What a replica tells the trackers of its site. It only steers routing: nodes verify every read.
 *
 * @param readable whether the replica is verified and recently proved its freshness
<<<<<<< HEAD
 * @param primaryIndex the primary of {@code term} as an index into the shard's replicas, or -1
 * @param receivedPosition the highest position that a primary has sent it, applied or not
||||||| 8202c94b
 * @param primaryIndex the primary of {@code term} as an index into the shard's replicas, or -1
=======
 * @param primaryNumber the primary of {@code term} by {@code Topology#getReplicaNumber}, or -1
 * @param hasPrimaryContact whether it holds a lease, or is connected to a primary that it has heard
 *     from within a lease length
>>>>>>> patch
 * @param closedPosition every entry at or below it is applied
 * @param resolvedPosition at most {@code closedPosition}, and below every in-doubt PREPARE
 * @param recoveryEpoch that of the last applied entry; it rises at each forced recovery of the
 *     shard, after which anything that was read from the shard before may have been discarded
 */
public record ReplicaReport(
    boolean readable,
    long term,
<<<<<<< HEAD
    int primaryIndex,
    long receivedPosition,
||||||| 8202c94b
    int primaryIndex,
=======
    int primaryNumber,
    boolean hasPrimaryContact,
>>>>>>> patch
    long closedPosition,
    long resolvedPosition,
    long recoveryEpoch) {
  /** Stands for a replica whose connection closed. */
<<<<<<< HEAD
  public static final ReplicaReport DOWN = new ReplicaReport(false, -1, -1, 0, 0, 0, 0);
||||||| 8202c94b
  public static final ReplicaReport DOWN = new ReplicaReport(false, -1, -1, 0, 0, 0);
=======
  public static final ReplicaReport DOWN = new ReplicaReport(false, -1, -1, false, 0, 0, 0);
>>>>>>> patch

  public void writeTo(ByteWriter writer) {
<<<<<<< HEAD
    writer.writeBoolean(readable).writeVarLong(term + 1).writeVarInt(primaryIndex + 1);
    writer.writeLong(receivedPosition);
||||||| 8202c94b
    writer.writeBoolean(readable).writeVarLong(term + 1).writeVarInt(primaryIndex + 1);
=======
    writer.writeBoolean(readable).writeVarLong(term + 1).writeVarInt(primaryNumber + 1);
    writer.writeBoolean(hasPrimaryContact);
>>>>>>> patch
    writer.writeLong(closedPosition).writeLong(resolvedPosition).writeVarLong(recoveryEpoch);
  }

  public static ReplicaReport readFrom(ByteReader reader) {
    return new ReplicaReport(
        reader.readBoolean(),
        reader.readVarLong() - 1,
        reader.readVarInt() - 1,
        reader.readBoolean(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong());
  }
}
