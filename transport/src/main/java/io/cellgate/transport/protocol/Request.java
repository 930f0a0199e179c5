package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.Message;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message to a node's {@link io.cellgate.transport.Service#SHARD} service. On the wire it follows
 * a request id and the sender's clock, and starts with its tag.
 */
public sealed interface Request extends Message {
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
      case ReadSnapshotChunk.TAG ->
          new ReadSnapshotChunk(reader.readLong(), reader.readBoolean(), reader.readBytes());
      case GetLogIndex.TAG -> new GetLogIndex(ReadOptions.readFrom(reader));
      case GetChanges.TAG ->
          new GetChanges(
              reader.readLong(),
              reader.readVarLong(),
              reader.readList(GetChanges.Cursor::readFrom));
      case GetOutcome.TAG ->
          new GetOutcome(ReadOptions.readFrom(reader), TransactionId.readFrom(reader));
      case GetLastPosition.TAG -> new GetLastPosition();
      case GetClock.TAG -> new GetClock();
      case InDoubt.TAG -> InDoubt.readFields(reader);
      case Committed.TAG -> new Committed(TransactionId.readFrom(reader), reader.readLong());
      case Execute.TAG -> Execute.readFields(reader);
      case Commit.TAG ->
          new Commit(
              TransactionId.readFrom(reader),
              TransactionId.readFrom(reader),
              reader.readVarInt(),
              reader.readList(ByteReader::readVarInt),
              reader.readList(Guard::readFrom));
      case ExecuteAndPrepare.TAG ->
          new ExecuteAndPrepare(
              TransactionId.readFrom(reader),
              reader.readLong(),
              reader.readList(ByteReader::readVarInt),
              reader.readList(ShardRequest::readFrom));
      case CancelBatch.TAG -> new CancelBatch(TransactionId.readFrom(reader));
      case ReserveRow.TAG -> new ReserveRow(TransactionId.readFrom(reader), reader.readBytes());
      case UnlockRanges.TAG -> new UnlockRanges(TransactionId.readFrom(reader));
      case RetainHistory.TAG -> new RetainHistory(reader.readLong());
      case Rollback.TAG -> new Rollback(TransactionId.readFrom(reader));
      case Resolve.TAG -> new Resolve(TransactionId.readFrom(reader), reader.readLong());
      case GetTransactionStatus.TAG ->
          new GetTransactionStatus(TransactionId.readFrom(reader), reader.readBoolean());
      case SealVote.TAG -> new SealVote(TransactionId.readFrom(reader));
      case GetResolveReports.TAG -> new GetResolveReports();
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
   * The cut that a request is pinned to.
   *
   * @param maxStalenessNanos measured from arrival, or {@link #UNCHECKED} for a later page
   * @param waitNanos how long the replica may wait to reach {@code position}
   * @param statementAgeNanos how long before this batch its statement began, which extends the
   *     staleness bound
   * @param uncertaintyLimit if not 0, a key that is read and has a record at or below it must have
   *     that record in the cut, or the answer is {@link Reply.TooOld}
   */
  record ReadOptions(
      long position,
      long maxStalenessNanos,
      long waitNanos,
      long statementAgeNanos,
      long uncertaintyLimit) {
    public static final long UNCHECKED = -1;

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

  /** A request that any replica can serve once it has reached the cut. */
  sealed interface AtCut extends Request {
    ReadOptions options();
  }

  /** Runs a program at a cut. Answered by {@link Reply.Rows}. */
  record Read(ReadOptions options, ShardRequest work) implements AtCut {
    static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
      work.writeTo(writer);
    }
  }

  /**
   * Keeps a cut readable under a lease. Answered by {@link Reply.Reached}.
   *
   * @param durable whether the answer waits until the cut would survive a restart
   */
  record RetainSnapshot(ReadOptions options, RetentionOptions terms, boolean durable)
      implements AtCut {
    static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
      terms.writeTo(writer);
      writer.writeBoolean(durable);
    }
  }

  /** A request about the cuts that a replica has retained. It needs no freshness proof. */
  sealed interface ForRetainedSnapshot extends Request {}

  /** Runs a program on a cut that this replica retained. Answered by {@link Reply.Rows}. */
  record ReadSnapshot(long snapshotId, ShardRequest work) implements ForRetainedSnapshot {
    static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      work.writeTo(writer.writeByte(TAG).writeLong(snapshotId));
    }
  }

  /**
   * Like {@link ReadSnapshot}, but off the event loop, on a durable cut, and never on a primary.
   *
   * @param lowPriority whether a replica that is busy with other work refuses it
   */
  record ScanSnapshot(long snapshotId, boolean lowPriority, ShardRequest work)
      implements ForRetainedSnapshot {
    static final int TAG = 20;

    @Override
    public void writeTo(ByteWriter writer) {
      work.writeTo(writer.writeByte(TAG).writeLong(snapshotId).writeBoolean(lowPriority));
    }
  }

  /**
   * Runs {@code scan} on the keys whose values differ from those in the durable cut {@code
   * sinceId}. Each value is a {@link io.cellgate.core.shard.ValueChange}.
   */
  record ScanChanges(long sinceId, ScanSnapshot scan) implements ForRetainedSnapshot {
    static final int TAG = 29;

    @Override
    public void writeTo(ByteWriter writer) {
      scan.writeTo(writer.writeByte(TAG).writeLong(sinceId));
    }
  }

  /** Estimates the disk size of a range of a durable cut. Answered by {@link Reply.Size}. */
  record MeasureSnapshot(long snapshotId, KeyRange range) implements ForRetainedSnapshot {
    static final int TAG = 21;

    @Override
    public void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeByte(TAG).writeLong(snapshotId));
    }
  }

  /**
   * Restarts a retained snapshot's lease; a lease of 0 releases it. Answered by {@link
   * Reply.SnapshotList}.
   *
   * @param replicated whether its holders copy it to each site that has none. The owner of such a
   *     cut sends this request to all replicas
   */
  record RenewSnapshot(long snapshotId, long leaseNanos, boolean replicated)
      implements ForRetainedSnapshot {
    static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(snapshotId).writeVarLong(leaseNanos).writeBoolean(replicated);
    }
  }

  /**
   * Asks a replica to start or continue copying a durable cut from {@code sourceId}. Answered at
   * once by {@link Reply.Reached}, or by a refusal.
   */
  record OfferSnapshot(
      RetentionOptions terms,
      long position,
      long logIndex,
      long recoveryEpoch,
      long remainingLeaseNanos,
      String sourceId)
      implements ForRetainedSnapshot {
    static final int TAG = 23;

    @Override
    public void writeTo(ByteWriter writer) {
      terms.writeTo(writer.writeByte(TAG));
      writer.writeLong(position).writeVarLong(logIndex).writeVarLong(recoveryEpoch);
      writer.writeVarLong(remainingLeaseNanos).writeString(sourceId);
    }

    private static OfferSnapshot readFields(ByteReader reader) {
      return new OfferSnapshot(
          RetentionOptions.readFrom(reader),
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readString());
    }
  }

  /**
   * Reads the keys of a durable cut from {@code startKey} on. Answered by {@link Reply.Chunk}.
   *
   * @param lowPriority as in {@link ScanSnapshot}
   */
  record ReadSnapshotChunk(long snapshotId, boolean lowPriority, byte[] startKey)
      implements ForRetainedSnapshot {
    static final int TAG = 24;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(snapshotId).writeBoolean(lowPriority).writeBytes(startKey);
    }
  }

  /** Answered by {@link Reply.SnapshotList}. */
  record ListSnapshots() implements ForRetainedSnapshot {
    static final int TAG = 22;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** Answered by {@link Reply.Reached}. */
  record GetLogIndex(ReadOptions options) implements AtCut {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Asks the node of any replica what changed in several of its shards. Answered at once, by {@link
   * Reply.ChangeBatch}.
   *
   * @param minPosition a replica that has not closed this position lists nothing
   * @param maxStalenessNanos the bound on the age of each replica's freshness proof
   */
  record GetChanges(long minPosition, long maxStalenessNanos, List<Cursor> cursors)
      implements Request {
    static final int TAG = 32;

    /** Selects the changes of {@code shard} above {@code knownPosition}. */
    public record Cursor(int shard, long knownPosition) {
      void writeTo(ByteWriter writer) {
        writer.writeVarInt(shard).writeLong(knownPosition);
      }

      static Cursor readFrom(ByteReader reader) {
        return new Cursor(reader.readVarInt(), reader.readLong());
      }
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeLong(minPosition)
          .writeVarLong(maxStalenessNanos)
          .writeList(cursors, Cursor::writeTo);
    }
  }

  /**
   * Asks any replica for its applied record of a commit, and logs nothing. Answered by {@link
   * Reply.Outcome}, which is EXPIRED if the replica has no record at the pinned cut.
   */
  record GetOutcome(ReadOptions options, TransactionId commitId) implements AtCut {
    static final int TAG = 40;

    @Override
    public void writeTo(ByteWriter writer) {
      options.writeTo(writer.writeByte(TAG));
      commitId.writeTo(writer);
    }
  }

  /**
   * Asks a primary for the position of its last appended entry. Answered at once, by {@link
   * Reply.LastPosition} under a lease and otherwise by {@link Reply.Unavailable}.
   */
  record GetLastPosition() implements Request {
    static final int TAG = 70;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /**
   * Asks a replica for its clock. Answered at once, by {@link Reply.CurrentClock} if it holds a
   * freshness proof, and otherwise by {@link Reply.Unavailable}.
   */
  record GetClock() implements Request {
    static final int TAG = 72;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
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

  /** Tells any replica that every PREPARE of {@code commitId} is committed. Not answered. */
  record Committed(TransactionId commitId, long commitPosition) implements Request {
    static final int TAG = 42;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer.writeLong(commitPosition);
    }
  }

  /**
   * A request that only a serving primary handles. Other replicas answer {@link Reply.Unavailable}.
   */
  sealed interface ForPrimary extends Request {}

  /**
   * States that a transaction without locks has read the shard from batch {@code firstBatch} on,
   * and that those reads hold at {@code position}.
   *
   * @param recoveryEpoch at most that of the history in which they ran
   */
  record EarlierReads(int firstBatch, long position, long recoveryEpoch) {}

  /**
   * Runs one batch of a transaction on a primary. The transaction lives only as long as this
   * connection and the primary's term. Answered by {@link Reply.Executed}.
   *
   * @param opens whether the request may create the transaction
   * @param earlierReads used only if it does
   * @param batch increases within a transaction; repeating a number replaces that attempt
   * @param firstDiscardedBatch writes from this batch on were rolled back
   * @param snapshot if it is above the previous one, earlier reads are validated first. The node
   *     raises it as far as the programs need
   * @param ends whether the node ends the transaction after the last page
   * @param commitId if present, it ends with a commit of its writes, and has one program
   * @param works run in order; without any, the node only confirms reads and locks
   */
  record Execute(
      TransactionId owner,
      boolean opens,
      @Nullable EarlierReads earlierReads,
      int batch,
      int firstDiscardedBatch,
      long snapshot,
      StatementOptions statement,
      long waitNanos,
      boolean ends,
      @Nullable TransactionId commitId,
      List<ShardRequest> works)
      implements ForPrimary {
    static final int TAG = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
      writer.writeBoolean(opens).writeBoolean(earlierReads != null);
      if (earlierReads != null) {
        writer.writeVarInt(earlierReads.firstBatch()).writeLong(earlierReads.position());
        writer.writeVarLong(earlierReads.recoveryEpoch());
      }
      writer.writeVarInt(batch).writeVarInt(firstDiscardedBatch);
      statement.writeTo(writer.writeLong(snapshot));
      writer.writeVarLong(waitNanos).writeBoolean(ends).writeBoolean(commitId != null);
      if (commitId != null) {
        commitId.writeTo(writer);
      }
      writer.writeList(works, ShardRequest::writeTo);
    }

    private static Execute readFields(ByteReader reader) {
      return new Execute(
          TransactionId.readFrom(reader),
          reader.readBoolean(),
          reader.readBoolean()
              ? new EarlierReads(reader.readVarInt(), reader.readLong(), reader.readVarLong())
              : null,
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readLong(),
          StatementOptions.readFrom(reader),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readBoolean() ? TransactionId.readFrom(reader) : null,
          reader.readList(ShardRequest::readFrom));
    }
  }

  /**
   * Logs a commit if {@code participants} is one shard, else a PREPARE. Idempotent. Any answer but
   * {@link Reply.Outcome} leaves the outcome open until an {@link GetTransactionStatus}.
   *
   * @param guards of all the transaction's shards. The commit position is that of the last PREPARE,
   *     so each one must precede the next change of every table that the transaction used
   */
  record Commit(
      TransactionId owner,
      TransactionId commitId,
      int firstDiscardedBatch,
      List<Integer> participants,
      List<Guard> guards)
      implements ForPrimary {
    static final int TAG = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
      commitId.writeTo(writer);
      writer
          .writeVarInt(firstDiscardedBatch)
          .writeList(participants, (shard, output) -> output.writeVarInt(shard))
          .writeList(guards, Guard::writeTo);
    }
  }

  /**
   * Runs all of a cross-shard transaction's work on one shard, and logs a PREPARE, or a fence if it
   * fails or would have to wait. Idempotent, and answered like {@link Commit}.
   */
  record ExecuteAndPrepare(
      TransactionId commitId, long snapshot, List<Integer> participants, List<ShardRequest> works)
      implements ForPrimary {
    static final int TAG = 43;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer
          .writeLong(snapshot)
          .writeList(participants, (shard, output) -> output.writeVarInt(shard));
      writer.writeList(works, ShardRequest::writeTo);
    }
  }

  /** Fails the waiting batch of a transaction, if any, and keeps the transaction. Not answered. */
  record CancelBatch(TransactionId owner) implements ForPrimary {
    static final int TAG = 12;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Holds other transactions off a row for a moment, so that {@code owner} can read and then write
   * it. Answered by {@link Reply.Reserved}, or by {@link Reply.Unavailable} after a timeout.
   */
  record ReserveRow(TransactionId owner, byte[] key) implements ForPrimary {
    static final int TAG = 15;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
      writer.writeBytes(key);
    }
  }

  /** Releases the range locks of a batch at READ COMMITTED. Not answered. */
  record UnlockRanges(TransactionId owner) implements ForPrimary {
    static final int TAG = 13;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /** Keeps a snapshot readable for a transaction that may still come here. Not answered. */
  record RetainHistory(long snapshot) implements Request {
    /** The request is in force for a few of these intervals. */
    public static final long INTERVAL_NANOS = 1_000_000_000L;

    static final int TAG = 14;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(snapshot);
    }
  }

  /** Ends a transaction that has logged nothing. Not answered. */
  record Rollback(TransactionId owner) implements ForPrimary {
    static final int TAG = 8;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /** Answered by {@link Reply.ResolveReports}. */
  record GetResolveReports() implements ForPrimary {
    static final int TAG = 55;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** Reports a decided outcome: the commit position, or {@link #ABORTED}. Not answered. */
  record Resolve(TransactionId commitId, long commitPosition) implements ForPrimary {
    public static final long ABORTED = 0;
    static final int TAG = 9;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer.writeLong(commitPosition);
    }
  }

  /**
   * Asks for this shard's record of a commit. A primary that has none first logs a fence, which
   * makes one impossible. Answered by {@link Reply.Outcome}.
   */
  record GetTransactionStatus(TransactionId commitId, boolean crossShard) implements ForPrimary {
    static final int TAG = 10;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer.writeBoolean(crossShard);
    }
  }

  /**
   * A cross-shard {@link GetTransactionStatus} that first seals an unresolved PREPARE. The shard
   * then answers EXPIRED, and commits only on another participant's COMMITTED record.
   */
  record SealVote(TransactionId commitId) implements ForPrimary {
    static final int TAG = 56;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * States that {@code initiator} waits, directly or not, for a lock of {@code holder}. A node
   * sends it to the holder's router, which passes it to the nodes where the holder is running. A
   * probe that returns to its initiator proves a deadlock. Not answered.
   *
   * @param youngest of the transactions on the path so far
   * @param remainingHops how many more transactions the probe passes whatever their priority
   */
  record DeadlockProbe(
      long id,
      TransactionId initiator,
      TransactionId youngest,
      TransactionId holder,
      int remainingHops,
      boolean hasFoundCycle)
      implements ForPrimary {
    public static final String ERROR_MESSAGE =
        "Deadlock found when trying to get lock; try restarting transaction";

    static final int TAG = 11;

    public DeadlockProbe forwardTo(TransactionId blocker) {
      TransactionId younger = blocker.compareTo(youngest) > 0 ? blocker : youngest;
      return new DeadlockProbe(
          id,
          initiator,
          younger,
          blocker,
          Math.max(0, remainingHops - 1),
          blocker.equals(initiator));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      initiator.writeTo(writer.writeByte(TAG).writeLong(id));
      youngest.writeTo(writer);
      holder.writeTo(writer);
      writer.writeInt(remainingHops).writeBoolean(hasFoundCycle);
    }

    private static DeadlockProbe readFields(ByteReader reader) {
      return new DeadlockProbe(
          reader.readLong(),
          TransactionId.readFrom(reader),
          TransactionId.readFrom(reader),
          TransactionId.readFrom(reader),
          reader.readInt(),
          reader.readBoolean());
    }
  }
}
