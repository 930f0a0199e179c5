package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.Message;
import io.cellgate.transport.protocol.CutRequest.GetLogIndex;
import io.cellgate.transport.protocol.CutRequest.GetOutcome;
import io.cellgate.transport.protocol.CutRequest.Read;
import io.cellgate.transport.protocol.CutRequest.RetainSnapshot;
import io.cellgate.transport.protocol.CutRequest.WaitUntilResolved;
import io.cellgate.transport.protocol.PrimaryRequest.CancelBatch;
import io.cellgate.transport.protocol.PrimaryRequest.Commit;
import io.cellgate.transport.protocol.PrimaryRequest.DeadlockProbe;
import io.cellgate.transport.protocol.PrimaryRequest.Execute;
import io.cellgate.transport.protocol.PrimaryRequest.ExecuteAndPrepare;
import io.cellgate.transport.protocol.PrimaryRequest.GetResolveReports;
import io.cellgate.transport.protocol.PrimaryRequest.GetTransactionStatus;
import io.cellgate.transport.protocol.PrimaryRequest.ReserveRow;
import io.cellgate.transport.protocol.PrimaryRequest.Resolve;
import io.cellgate.transport.protocol.PrimaryRequest.Rollback;
import io.cellgate.transport.protocol.PrimaryRequest.SealVote;
import io.cellgate.transport.protocol.PrimaryRequest.UnlockRanges;
import io.cellgate.transport.protocol.ReplicaRequest.AcquireJobPermit;
import io.cellgate.transport.protocol.ReplicaRequest.Committed;
import io.cellgate.transport.protocol.ReplicaRequest.GetChanges;
import io.cellgate.transport.protocol.ReplicaRequest.GetClock;
import io.cellgate.transport.protocol.ReplicaRequest.GetLastPosition;
import io.cellgate.transport.protocol.ReplicaRequest.RetainHistory;
import io.cellgate.transport.protocol.SnapshotRequest.ListSnapshots;
import io.cellgate.transport.protocol.SnapshotRequest.MeasureSnapshot;
import io.cellgate.transport.protocol.SnapshotRequest.OfferSnapshot;
import io.cellgate.transport.protocol.SnapshotRequest.PublishSnapshot;
import io.cellgate.transport.protocol.SnapshotRequest.ReadSnapshot;
import io.cellgate.transport.protocol.SnapshotRequest.RenewSnapshot;
import io.cellgate.transport.protocol.SnapshotRequest.ScanChanges;
import io.cellgate.transport.protocol.SnapshotRequest.ScanSnapshot;
import java.util.List;
import java.util.Objects;

/**
 * A message to a node's {@link io.cellgate.transport.Service#SHARD} service. On the wire it follows
 * a request id and the sender's clock, and starts with its tag.
 */
public sealed interface Request extends Message
    permits CutRequest, PrimaryRequest, ReplicaRequest, SnapshotRequest, Request.InDoubt {
  static Request readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Read.TAG -> new Read(ReadOptions.readFrom(reader), ShardRequest.readFrom(reader));
      case ReadSnapshot.TAG -> new ReadSnapshot(reader.readLong(), ShardRequest.readFrom(reader));
      case RetainSnapshot.TAG ->
          new RetainSnapshot(
              ReadOptions.readFrom(reader),
              RetentionOptions.readFrom(reader),
              reader.readBoolean());
      case ScanSnapshot.TAG ->
          new ScanSnapshot(reader.readLong(), reader.readBoolean(), ShardRequest.readFrom(reader));
      case ScanChanges.TAG -> new ScanChanges(reader.readLong(), (ScanSnapshot) readFrom(reader));
      case MeasureSnapshot.TAG -> new MeasureSnapshot(reader.readLong(), KeyRange.readFrom(reader));
      case ListSnapshots.TAG -> new ListSnapshots();
      case RenewSnapshot.TAG ->
          new RenewSnapshot(reader.readLong(), reader.readVarLong(), reader.readBoolean());
      case OfferSnapshot.TAG -> OfferSnapshot.readFields(reader);
      case PublishSnapshot.TAG -> new PublishSnapshot(reader.readLong());
      case GetLogIndex.TAG -> new GetLogIndex(ReadOptions.readFrom(reader));
      case WaitUntilResolved.TAG -> new WaitUntilResolved(ReadOptions.readFrom(reader));
      case GetChanges.TAG ->
          new GetChanges(
              reader.readLong(),
              reader.readVarLong(),
              reader.readList(GetChanges.Cursor::readFrom));
      case GetOutcome.TAG ->
          new GetOutcome(ReadOptions.readFrom(reader), TransactionId.readFrom(reader));
      case GetLastPosition.TAG -> new GetLastPosition();
      case AcquireJobPermit.TAG -> new AcquireJobPermit(reader.readVarLong());
      case ReplicaRequest.ReadLog.TAG -> new ReplicaRequest.ReadLog(reader.readLong());
      case ReplicaRequest.RetainLog.TAG ->
          new ReplicaRequest.RetainLog(
              reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
      case ReplicaRequest.ShortenHistory.TAG -> new ReplicaRequest.ShortenHistory();
      case GetClock.TAG -> new GetClock();
      case InDoubt.TAG -> InDoubt.readFields(reader);
      case Committed.TAG -> new Committed(TransactionId.readFrom(reader), reader.readLong());
      case ReplicaRequest.NotCommitted.TAG ->
          new ReplicaRequest.NotCommitted(TransactionId.readFrom(reader), reader.readLong());
      case Execute.TAG -> Execute.readFields(reader);
      case Commit.TAG, Commit.TAG_WITH_MAX_POSITION ->
          new Commit(
              TransactionId.readFrom(reader),
              TransactionId.readFrom(reader),
              reader.readVarInt(),
              reader.readList(ByteReader::readVarInt),
              reader.readList(Guard::readFrom),
              tag == Commit.TAG ? Long.MAX_VALUE : reader.readLong());
      case PrimaryRequest.LeaseLocks.TAG ->
          new PrimaryRequest.LeaseLocks(TransactionId.readFrom(reader));
      case PrimaryRequest.ReleaseLocks.TAG ->
          new PrimaryRequest.ReleaseLocks(TransactionId.readFrom(reader), reader.readLong());
      case ExecuteAndPrepare.TAG ->
          new ExecuteAndPrepare(
              TransactionId.readFrom(reader),
              reader.readLong(),
              reader.readList(ByteReader::readVarInt),
              reader.readList(ShardRequest::readFrom));
      case CancelBatch.TAG -> new CancelBatch(TransactionId.readFrom(reader));
      case ReserveRow.TAG -> new ReserveRow(TransactionId.readFrom(reader), reader.readBytes());
      case ReserveRow.TAG_WITH_FACTOR ->
          new ReserveRow(TransactionId.readFrom(reader), reader.readBytes(), reader.readVarInt());
      case PrimaryRequest.CancelReservation.TAG ->
          new PrimaryRequest.CancelReservation(TransactionId.readFrom(reader), reader.readBytes());
      case UnlockRanges.TAG -> new UnlockRanges(TransactionId.readFrom(reader));
      case RetainHistory.TAG -> new RetainHistory(reader.readLong());
      case Rollback.TAG -> new Rollback(TransactionId.readFrom(reader));
      case Resolve.TAG -> new Resolve(TransactionId.readFrom(reader), reader.readLong());
      case GetTransactionStatus.TAG ->
          new GetTransactionStatus(TransactionId.readFrom(reader), reader.readBoolean());
      case SealVote.TAG -> new SealVote(TransactionId.readFrom(reader));
      case GetResolveReports.TAG -> new GetResolveReports();
      case PrimaryRequest.GetLockWaits.TAG -> new PrimaryRequest.GetLockWaits();
      case DeadlockProbe.TAG -> DeadlockProbe.readFields(reader);
      default -> throw new IllegalArgumentException("unknown request tag " + tag);
    };
  }

  /** Returns the shards of the transaction that this request names, if it has such a list. */
  default List<Integer> participants() {
    return List.of();
  }

  /**
   * Returns this request if every shard and replica that it names fits {@code topology}. A logged
   * PREPARE with another participant would stop each later primary of its shard.
   *
   * @throws IndexOutOfBoundsException if one does not
   */
  default Request checkIndexes(Topology topology) {
    int shardCount = topology.getShardCount();
    participants().forEach(shard -> Objects.checkIndex(shard, shardCount));
    if (this instanceof GetChanges request) {
      request.cursors().forEach(cursor -> Objects.checkIndex(cursor.shard(), shardCount));
    }
    if (this instanceof InDoubt inDoubt
        && !topology.isReplicaId(
            Objects.checkIndex(inDoubt.shard(), shardCount), inDoubt.nodeId())) {
      throw new IndexOutOfBoundsException(
          "shard " + inDoubt.shard() + " has no replica " + inDoubt.nodeId());
    }
    return this;
  }

  /** Like {@link #checkIndexes}, and also throws if this request does not fit {@code receiver}. */
  default Request checkReceiver(Topology topology, ReplicaSpec receiver) {
    boolean isValid =
        switch (this) {
          case Commit _, ExecuteAndPrepare _ -> participants().contains(receiver.shard());
          case OfferSnapshot offer ->
              !offer.sourceId().equals(receiver.id())
                  && topology.isReplicaId(receiver.shard(), offer.sourceId());
          default -> true;
        };
    if (!isValid) {
      throw new IllegalArgumentException(
          "the participants or the source of %s do not fit replica %s"
              .formatted(getClass().getSimpleName(), receiver.id()));
    }
    return checkIndexes(topology);
  }

  /**
   * Tells a router that its read at the cut {@code position} waits for a PREPARE on {@code shard}.
   * Not answered, but the router may send {@link Committed} to {@code nodeId}.
   */
  record InDoubt(
      TransactionId commitId,
      List<Integer> participants,
      String nodeId,
      int shard,
      long preparePosition,
      long position)
      implements Request {
    static final int TAG = 41;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer.writeList(participants, (participant, output) -> output.writeVarInt(participant));
      writer.writeString(nodeId).writeVarInt(shard).writeLong(preparePosition).writeLong(position);
    }

    private static InDoubt readFields(ByteReader reader) {
      return new InDoubt(
          TransactionId.readFrom(reader),
          reader.readList(ByteReader::readVarInt),
          reader.readString(),
          reader.readVarInt(),
          reader.readLong(),
          reader.readLong());
    }
  }
}
