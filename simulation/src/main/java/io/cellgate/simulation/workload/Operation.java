package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.Locking.WaitPolicy;
import org.jspecify.annotations.Nullable;

/**
 * One step of a {@link ListProgram}, on the rows from {@code key} inclusive to {@code endKey}
 * exclusive. Only scans have more than one row.
 */
public record Operation(Kind kind, int key, int endKey) {
  /** What an operation does. All but {@link #FAIL} return the rows as they were before it. */
  public enum Kind {
    GET,
    SCAN,
    SCAN_DESCENDING,
    /** Locks the row without writing it, like SELECT FOR UPDATE. */
    LOCK,
    SHARE,
    SCAN_FOR_SHARE,
    SCAN_FOR_UPDATE,
    /** Shows nothing about the rows that it does not return. */
    SCAN_SKIP_LOCKED,
    SCAN_NOWAIT,
    /** Appends only if the row exists. */
    UPDATE,
    /** Locks the row and appends to it, like an increment. */
    APPEND,
    /** Reads the snapshot and then writes, which must not lose a concurrent update. */
    GET_AND_APPEND,
    /** Reads the row and guards its value, as a statement guards its table's version. */
    GUARD,
    /** Fails the statement, like a constraint violation. */
    FAIL;

    boolean isWrite() {
      return this == UPDATE || this == APPEND || this == GET_AND_APPEND;
    }

    /** Returns whether it reads current rows under locks, at every level. */
    public boolean isLocking() {
      return findLocking() != null;
    }

    @Nullable Locking findLocking() {
      return switch (this) {
        case GET, SCAN, SCAN_DESCENDING, GET_AND_APPEND, GUARD, FAIL -> null;
        case SHARE, SCAN_FOR_SHARE -> Locking.SHARED;
        case LOCK, SCAN_FOR_UPDATE, UPDATE, APPEND -> Locking.EXCLUSIVE;
        case SCAN_SKIP_LOCKED -> new Locking(LockMode.EXCLUSIVE, WaitPolicy.SKIP_LOCKED);
        case SCAN_NOWAIT -> new Locking(LockMode.EXCLUSIVE, WaitPolicy.NOWAIT);
      };
    }
  }

  public Operation(Kind kind, int key) {
    this(kind, key, key + 1);
  }

  void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeByte(key).writeByte(endKey);
  }

  static Operation readFrom(ByteReader reader) {
    return new Operation(reader.readEnum(Kind.values()), reader.readByte(), reader.readByte());
  }
}
