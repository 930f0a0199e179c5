package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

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
    /** Locks the row and appends to it, like an increment. */
    APPEND,
    /** Reads the snapshot and then writes, which must not lose a concurrent update. */
    GET_AND_APPEND,
    /** Reads the row and guards its value, as a statement guards its table's version. */
    GUARD,
    /** Fails the statement, like a constraint violation. */
    FAIL;

    boolean isWrite() {
      return this == APPEND || this == GET_AND_APPEND;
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
