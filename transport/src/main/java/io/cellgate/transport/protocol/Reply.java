package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.shard.Page;
import io.cellgate.transport.Message;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. On the wire it follows the request id and the node's clock. */
public sealed interface Reply extends Message {
  static Reply readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Rows.TAG -> Rows.readFields(reader);
      case ChangeBatch.TAG -> new ChangeBatch(reader.readList(Changes::readFrom));
      case Reached.TAG -> new Reached(reader.readVarLong(), reader.readVarLong());
      case LastPosition.TAG -> new LastPosition(reader.readLong());
      case CurrentClock.TAG -> new CurrentClock();
      case NoRecord.TAG -> new NoRecord(reader.readLong());
      case Released.TAG -> new Released();
      case TooOld.TAG -> new TooOld(reader.readLong());
      case Failed.TAG -> new Failed(DatabaseException.readFrom(reader));
      case RowChanged.TAG -> new RowChanged(DatabaseException.readFrom(reader), reader.readBytes());
      case LockWaits.TAG -> new LockWaits(reader.readList(LockWaitGroup::readFrom));
      case Reserved.TAG -> new Reserved();
      case LockLease.TAG -> new LockLease(reader.readLong(), reader.readBoolean());
      case Executed.TAG -> Executed.readFields(reader);
      case Outcome.TAG -> Outcome.readFields(reader);
      case Unavailable.TAG -> new Unavailable(reader.readBoolean());
      case ResolveReports.TAG -> new ResolveReports(reader.readList(ResolveReport::readFrom));
      case Size.TAG -> new Size(reader.readVarLong());
      case SnapshotList.TAG ->
          new SnapshotList(
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readVarLong(),
              reader.readList(RetainedSnapshotStatus::readFrom),
              reader.readList(EndedCut::readFrom),
              VoterSets.readFrom(reader));
      default -> throw new IllegalArgumentException("unknown reply tag " + tag);
    };
  }

  private static void writeKeyHashes(ByteWriter writer, int[] keyHashes) {
    writer.writeVarInt(keyHashes.length);
    for (int keyHash : keyHashes) {
      writer.writeInt(keyHash);
    }
  }

  private static int[] readKeyHashes(ByteReader reader) {
    int[] keyHashes = new int[reader.readArrayLength()];
    Arrays.setAll(keyHashes, _ -> reader.readInt());
    return keyHashes;
  }

  private static void writeOptionalKeyHashes(ByteWriter writer, int @Nullable [] keyHashes) {
    writer.writeBoolean(keyHashes != null);
    if (keyHashes != null) {
      writeKeyHashes(writer, keyHashes);
    }
  }

  private static int @Nullable [] readOptionalKeyHashes(ByteReader reader) {
    return reader.readBoolean() ? readKeyHashes(reader) : null;
  }

  /** The keys that a program read, and the recovery epoch of the replica that ran it. */
  record ReadSet(int[] keyHashes, long recoveryEpoch) {
    static final ReadSet UNKNOWN = new ReadSet(new int[0], 0);
  }

  /**
   * A program's result.
   *
   * @param readSet if it has keys, the result is complete and depends on no others
   */
  record Rows(Page page, ReadSet readSet) implements Reply {
    static final int TAG = 1;

    public Rows(Page page) {
      this(page, ReadSet.UNKNOWN);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      page.writeTo(writer.writeByte(TAG));
      writeKeyHashes(writer, readSet.keyHashes());
      writer.writeVarLong(readSet.recoveryEpoch());
    }

    private static Rows readFields(ByteReader reader) {
      return new Rows(
          Page.readFrom(reader), new ReadSet(readKeyHashes(reader), reader.readVarLong()));
    }
  }

  /**
   * The writes of the entries above the requested position that committed at or below {@code end}.
   *
   * @param isComplete false if the replica cannot list them, and {@code changes} is empty
   * @param freshnessFloor the lowest cut that meets the request's staleness bound
   * @param inDoubt the keys of unresolved PREPAREs, each with the position of its PREPARE
   */
  record Changes(
      boolean isComplete,
      long end,
      long freshnessFloor,
      long recoveryEpoch,
      List<KeyChange> changes,
      List<KeyChange> inDoubt) {
    /** For a shard whose replica is absent from the node, not fresh or behind. */
    public static final Changes UNAVAILABLE = new Changes(false, 0, 0, 0, List.of(), List.of());

    public boolean isAvailable() {
      return end > 0;
    }

    static Changes readFrom(ByteReader reader) {
      return new Changes(
          reader.readBoolean(),
          reader.readLong(),
          reader.readLong(),
          reader.readVarLong(),
          reader.readList(KeyChange::readFrom),
          reader.readList(KeyChange::readFrom));
    }

    void writeTo(ByteWriter writer) {
      writer
          .writeBoolean(isComplete)
          .writeLong(end)
          .writeLong(freshnessFloor)
          .writeVarLong(recoveryEpoch)
          .writeList(changes, KeyChange::writeTo)
          .writeList(inDoubt, KeyChange::writeTo);
    }
  }

  /**
   * One element of {@code shards} per cursor of a {@link ReplicaRequest.GetChanges}, in its order.
   */
  record ChangeBatch(List<Changes> shards) implements Reply {
    static final int TAG = 32;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeList(shards, Changes::writeTo);
    }
  }

  /**
   * The replica has reached the pinned cut, whose last entry is {@code logIndex} in the history of
   * {@code recoveryEpoch}.
   */
  record Reached(long logIndex, long recoveryEpoch) implements Reply {
    static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(logIndex).writeVarLong(recoveryEpoch);
    }
  }

  /** Every acknowledged write of the shard has a record at or below {@code position}. */
  record LastPosition(long position) implements Reply {
    static final int TAG = 70;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(position);
    }
  }

  /** The frame's position is that of a process that has heard from a primary since its start. */
  record CurrentClock() implements Reply {
    static final int TAG = 72;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** A shard's own report, and then those that it has of other shards. */
  record ResolveReports(List<ResolveReport> reports) implements Reply {
    static final int TAG = 55;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeList(reports, ResolveReport::writeTo);
    }
  }

  /** The estimated size of a key range. */
  record Size(long byteCount) implements Reply {
    static final int TAG = 20;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(byteCount);
    }
  }

  /**
   * The cuts that a replica holds or is receiving.
   *
   * @param readable whether it is fresh enough to retain another
   * @param verified whether its disk is known to be no older than what it has acknowledged
   * @param recoveryEpoch that of its last log entry
   */
  record SnapshotList(
      boolean primary,
      boolean readable,
      boolean verified,
      long recoveryEpoch,
      List<RetainedSnapshotStatus> cuts,
      List<EndedCut> endedCuts,
      VoterSets voters)
      implements Reply {
    static final int TAG = 21;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBoolean(primary).writeBoolean(readable);
      writer.writeBoolean(verified).writeVarLong(recoveryEpoch);
      writer.writeList(cuts, RetainedSnapshotStatus::writeTo);
      writer.writeList(endedCuts, EndedCut::writeTo);
      voters.writeTo(writer);
    }
  }

  /** The locks that the request gave up are free. */
  record Released() implements Reply {
    static final int TAG = 71;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** The cut or snapshot must move to {@code position} or above. */
  record TooOld(long position) implements Reply {
    static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(position);
    }
  }

  /** The request had no effect. In answer to an Execute, the transaction has ended on the node. */
  record Failed(DatabaseException error) implements Reply {
    static final int TAG = 4;

    public Failed(ErrorCode code, String message) {
      this(code.toException(message));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      error.writeTo(writer.writeByte(TAG));
    }
  }

  /** Like {@link Failed}, for a transaction that has read an outdated version of {@code key}. */
  record RowChanged(DatabaseException error, byte[] key) implements Reply {
    static final int TAG = 15;

    @Override
    public void writeTo(ByteWriter writer) {
      error.writeTo(writer.writeByte(TAG));
      writer.writeBytes(key);
    }
  }

  /** The lock waits of a primary's open transactions for one another. */
  record LockWaits(List<LockWaitGroup> groups) implements Reply {
    static final int TAG = 57;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeList(groups, LockWaitGroup::writeTo);
    }
  }

  /** See {@link PrimaryRequest.ReserveRow} and {@link ReplicaRequest.AcquireJobPermit}. */
  record Reserved() implements Reply {
    static final int TAG = 16;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /**
   * The keys whose current rows a batch read. A write that finds its value already stored logs
   * nothing, yet its router's later reads must see that value.
   *
   * @param position at or above the commits of those rows
   * @param keyHashes null if they are many, or a range
   */
  record CurrentReads(long position, int @Nullable [] keyHashes) {
    public static final CurrentReads NONE = new CurrentReads(0, new int[0]);

    public boolean isEmpty() {
      return keyHashes != null && keyHashes.length == 0;
    }

    private void writeTo(ByteWriter writer) {
      writeOptionalKeyHashes(writer.writeLong(position), keyHashes);
    }

    private static CurrentReads readFrom(ByteReader reader) {
      return new CurrentReads(reader.readLong(), readOptionalKeyHashes(reader));
    }
  }

  /**
   * A batch ran, and the transaction has not failed on the node.
   *
   * @param pages one for each program, unless there is an {@code error}
   * @param validPosition the highest cut at which the transaction's reads and locks here hold
   * @param hasUnlockedReads whether the batch must run again for a cut above that
   * @param guards all that the transaction has on this shard
   */
  record Executed(
      List<Page> pages,
      @Nullable DatabaseException error,
      long snapshot,
      long validPosition,
      boolean hasUnlockedReads,
      boolean hasLocks,
      boolean hasWrites,
      List<Guard> guards,
      CurrentReads currentReads)
      implements Reply {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeList(pages, Page::writeTo).writeBoolean(error != null);
      if (error != null) {
        error.writeTo(writer);
      }
      writer.writeLong(snapshot).writeLong(validPosition);
      writer.writeBoolean(hasUnlockedReads).writeBoolean(hasLocks).writeBoolean(hasWrites);
      writer.writeList(guards, Guard::writeTo);
      currentReads.writeTo(writer);
    }

    private static Executed readFields(ByteReader reader) {
      return new Executed(
          reader.readList(Page::readFrom),
          reader.readBoolean() ? DatabaseException.readFrom(reader) : null,
          reader.readLong(),
          reader.readLong(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readList(Guard::readFrom),
          CurrentReads.readFrom(reader));
    }
  }

  /**
   * No write that the transaction's locks on this shard exclude gets a position through {@code
   * endPosition}, whatever fails.
   *
   * @param endPosition 0 if the shard refuses, and the maximum on a shard with writes that can log
   *     them at once
   * @param hasRowLocks whether a lock covers a row, and not only a gap
   */
  record LockLease(long endPosition, boolean hasRowLocks) implements Reply {
    static final int TAG = 60;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(endPosition).writeBoolean(hasRowLocks);
    }
  }

  /**
   * A shard's committed record of a commit.
   *
   * @param position of the PREPARE or the commit, else 0
   * @param output the program's output, for a commit made by an Execute
   * @param keyHashes of the keys that were written or read for that on this shard, or null if they
   *     are many or no longer known
   */
  record Outcome(State state, long position, byte[] output, int @Nullable [] keyHashes)
      implements Reply {
    public static final Outcome ABORTED = new Outcome(State.ABORTED, 0);
    public static final Outcome EXPIRED = new Outcome(State.EXPIRED, 0);
    static final int TAG = 6;

    /** What the shard knows. */
    public enum State {
      PREPARED,
      COMMITTED,
      ABORTED,
      /** The id is below the shard's watermark and has no record there, or its vote is sealed. */
      EXPIRED
    }

    public Outcome(State state, long position) {
      this(state, position, new byte[0]);
    }

    public Outcome(State state, long position, byte[] output) {
      this(state, position, output, null);
    }

    public Outcome withKeyHashes(int @Nullable [] hashes) {
      return new Outcome(state, position, output, hashes);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeEnum(state).writeLong(position).writeBytes(output);
      writeOptionalKeyHashes(writer, keyHashes);
    }

    private static Outcome readFields(ByteReader reader) {
      return new Outcome(
          reader.readEnum(State.values()),
          reader.readLong(),
          reader.readBytes(),
          readOptionalKeyHashes(reader));
    }
  }

  /** The shard has never had a record of a commit at or below {@code closedPosition}. */
  record NoRecord(long closedPosition) implements Reply {
    static final int TAG = 44;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(closedPosition);
    }
  }

  /**
   * The replica is unreachable, or it is not the primary that the request needs.
   *
   * @param mayHaveEffect whether the request may still commit
   */
  record Unavailable(boolean mayHaveEffect) implements Reply {
    static final int TAG = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBoolean(mayHaveEffect);
    }
  }
}
