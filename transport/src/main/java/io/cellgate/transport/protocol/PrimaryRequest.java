package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that only a serving primary handles. Other replicas answer {@link Reply.Unavailable}.
 */
public sealed interface PrimaryRequest extends Request {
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
      implements PrimaryRequest {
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

    static Execute readFields(ByteReader reader) {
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
   * @param maxPosition the end of the transaction's {@link LeaseLocks leases}, above which the
   *     shard logs nothing; the maximum if it has none
   */
  record Commit(
      TransactionId owner,
      TransactionId commitId,
      int firstDiscardedBatch,
      List<Integer> participants,
      List<Guard> guards,
      long maxPosition)
      implements PrimaryRequest {
    static final int TAG = 7;
    static final int TAG_WITH_MAX_POSITION = 62;

    @Override
    public void writeTo(ByteWriter writer) {
      boolean hasMaxPosition = maxPosition != Long.MAX_VALUE;
      owner.writeTo(writer.writeByte(hasMaxPosition ? TAG_WITH_MAX_POSITION : TAG));
      commitId.writeTo(writer);
      writer
          .writeVarInt(firstDiscardedBatch)
          .writeList(participants, (shard, output) -> output.writeVarInt(shard))
          .writeList(guards, Guard::writeTo);
      if (hasMaxPosition) {
        writer.writeLong(maxPosition);
      }
    }
  }

  /**
   * Precedes a {@link Commit} in which the shards without writes take no part. Answered by {@link
   * Reply.LockLease}. It needs cluster version 9. See journal/lock-leases.md.
   */
  record LeaseLocks(TransactionId owner) implements PrimaryRequest {
    static final int TAG = 60;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Ends a lease and its transaction once the outcome is decided. Answered by {@link
   * Reply.Released}.
   *
   * @param commitPosition or {@link Resolve#ABORTED}
   */
  record ReleaseLocks(TransactionId owner, long commitPosition) implements PrimaryRequest {
    static final int TAG = 61;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
      writer.writeLong(commitPosition);
    }
  }

  /**
   * Runs all of a cross-shard transaction's work on one shard, and logs a PREPARE, or a fence if it
   * fails or would have to wait. Idempotent, and answered like {@link Commit}.
   */
  record ExecuteAndPrepare(
      TransactionId commitId, long snapshot, List<Integer> participants, List<ShardRequest> works)
      implements PrimaryRequest {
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
  record CancelBatch(TransactionId owner) implements PrimaryRequest {
    static final int TAG = 12;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Holds other transactions off a row for a moment, so that {@code owner} can read and then write
   * it. Answered by {@link Reply.Reserved}, or by {@link Reply.Unavailable} after a timeout.
   *
   * @param durationFactor multiplies that timeout and the reservation's duration. Above 1 it needs
   *     cluster version 8.
   */
  record ReserveRow(TransactionId owner, byte[] key, int durationFactor) implements PrimaryRequest {
    static final int TAG = 15;
    static final int TAG_WITH_FACTOR = 17;

    public ReserveRow(TransactionId owner, byte[] key) {
      this(owner, key, 1);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(durationFactor == 1 ? TAG : TAG_WITH_FACTOR));
      writer.writeBytes(key);
      if (durationFactor != 1) {
        writer.writeVarInt(durationFactor);
      }
    }
  }

  /** Ends a {@link ReserveRow} before it expires. Not answered. It needs cluster version 8. */
  record CancelReservation(TransactionId owner, byte[] key) implements PrimaryRequest {
    static final int TAG = 18;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
      writer.writeBytes(key);
    }
  }

  /** Releases the range locks of a batch at READ COMMITTED. Not answered. */
  record UnlockRanges(TransactionId owner) implements PrimaryRequest {
    static final int TAG = 13;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /** Ends a transaction that has logged nothing. Not answered. */
  record Rollback(TransactionId owner) implements PrimaryRequest {
    static final int TAG = 8;

    @Override
    public void writeTo(ByteWriter writer) {
      owner.writeTo(writer.writeByte(TAG));
    }
  }

  /** Answered by {@link Reply.ResolveReports}. */
  record GetResolveReports() implements PrimaryRequest {
    static final int TAG = 55;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** Reports a decided outcome: the commit position, or {@link #ABORTED}. Not answered. */
  record Resolve(TransactionId commitId, long commitPosition) implements PrimaryRequest {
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
  record GetTransactionStatus(TransactionId commitId, boolean crossShard)
      implements PrimaryRequest {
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
  record SealVote(TransactionId commitId) implements PrimaryRequest {
    static final int TAG = 56;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
    }
  }

  /** Answered by {@link Reply.LockWaits}. It exists from cluster version 8 on. */
  record GetLockWaits() implements PrimaryRequest {
    static final int TAG = 57;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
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
      implements PrimaryRequest {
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

    static DeadlockProbe readFields(ByteReader reader) {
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
