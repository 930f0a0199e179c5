package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.List;

/** A request that any replica handles without waiting for a cut. */
public sealed interface ReplicaRequest extends Request {
  /**
   * Asks the node of any replica what changed in several of its shards. Answered at once, by {@link
   * Reply.ChangeBatch}.
   *
   * @param minPosition a replica that has not closed this position lists nothing
   * @param maxStalenessNanos the bound on the age of each replica's freshness proof
   */
  record GetChanges(long minPosition, long maxStalenessNanos, List<Cursor> cursors)
      implements ReplicaRequest {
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
   * Asks a primary for the position of its last appended entry. Answered at once, by {@link
   * Reply.LastPosition} under a lease and otherwise by {@link Reply.Unavailable}.
   */
  record GetLastPosition() implements ReplicaRequest {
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
  record GetClock() implements ReplicaRequest {
    static final int TAG = 72;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** Answered by {@link Reply.Reserved} once a schema job may spend {@code costNanos} there. */
  record AcquireJobPermit(long costNanos) implements ReplicaRequest {
    static final int TAG = 91;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(costNanos);
    }
  }

  /** Tells any replica that every PREPARE of {@code commitId} is committed. Not answered. */
  record Committed(TransactionId commitId, long commitPosition) implements ReplicaRequest {
    static final int TAG = 42;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer.writeLong(commitPosition);
    }
  }

  /** Tells any replica that {@code commitId} is in no cut up to {@code position}. Not answered. */
  record NotCommitted(TransactionId commitId, long position) implements ReplicaRequest {
    static final int TAG = 44;

    @Override
    public void writeTo(ByteWriter writer) {
      commitId.writeTo(writer.writeByte(TAG));
      writer.writeLong(position);
    }
  }

  /**
   * Asks for the applied entries above {@code afterIndex}. Answered at once, by {@link Reply.Rows}
   * with an encoded {@code LogPage}, or by {@link Reply.Unavailable} if the replica is not current.
   */
  record ReadLog(long afterIndex) implements ReplicaRequest {
    static final int TAG = 110;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(afterIndex);
    }
  }

  /**
   * Keeps the entries above {@code index} for a reader that has stored all changes through {@code
   * position}. Not answered.
   */
  record RetainLog(long readerId, long index, long position, long leaseNanos)
      implements ReplicaRequest {
    static final int TAG = 111;

    /** The {@code position} of a reader that is no backup. Needs cluster version 9. */
    public static final long NO_BACKUP = -1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeLong(readerId)
          .writeLong(index)
          .writeLong(position)
          .writeLong(leaseNanos);
    }
  }

  /**
   * Announces a bulk load that no client reads, for a few {@link RetainHistory#INTERVAL_NANOS}. The
   * replica then shortens its history rather than make writes wait for memory. Not answered.
   */
  record ShortenHistory() implements ReplicaRequest {
    static final int TAG = 112;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** Keeps a snapshot readable for a transaction that may still come here. Not answered. */
  record RetainHistory(long snapshot) implements ReplicaRequest {
    /** The request is in force for a few of these intervals. */
    public static final long INTERVAL_NANOS = 1_000_000_000L;

    static final int TAG = 14;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(snapshot);
    }
  }
}
