package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** How a locking read locks, and what it does about a row that another transaction has locked. */
public record Locking(LockMode mode, WaitPolicy waitPolicy) {
  public static final Locking SHARED = new Locking(LockMode.SHARED, WaitPolicy.WAIT);
  public static final Locking EXCLUSIVE = new Locking(LockMode.EXCLUSIVE, WaitPolicy.WAIT);

  /** The reaction to a conflicting lock. */
  public enum WaitPolicy {
    WAIT,
    /** InnoDB's semi-consistent read: a READ COMMITTED scan waits only for rows that match. */
    WAIT_IF_MATCHING,
    NOWAIT,
    SKIP_LOCKED
  }

  /** Returns the locking for absent keys, and for the index entries of rows with this locking. */
  public Locking toGapLocking() {
    return new Locking(LockMode.GAP, waitPolicy);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(mode).writeEnum(waitPolicy);
  }

  public static Locking readFrom(ByteReader reader) {
    return new Locking(reader.readEnum(LockMode.values()), reader.readEnum(WaitPolicy.values()));
  }
}
