package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The program of the simulation's recorded sessions. Every row is a list of the writes that it
 * received, so one read reveals a row's whole history. A row is stored under one of two adjacent
 * keys, and an odd-numbered row changes between them at each write, which makes a delete and an
 * insert.
 *
 * <p>The output is a sequence of (operation index, row key, value).
 */
public final class ListProgram implements ShardProgram {
  /** The error of {@link Operation.Kind#FAIL}. */
  static final ErrorCode REQUESTED_ERROR = ClusterError.UNSUPPORTED;

  static final byte[] ENCODED_PROGRAM = {1};
  private static final byte[] NO_KEY = {};

  /** Operation {@code i} writes the id {@code firstWriteId + i}. */
  public static ShardRequest createRequest(
      int shard, List<Operation> operations, int firstWriteId, int pageSize) {
    // Equal reads get equal arguments, so that a router can answer them from its cache.
    boolean writes = operations.stream().anyMatch(operation -> operation.kind().isWrite());
    ByteWriter arguments =
        new ByteWriter().writeInt(writes ? firstWriteId : 0).writeVarInt(pageSize);
    arguments.writeList(operations, Operation::writeTo);
    return new ShardRequest(shard, ENCODED_PROGRAM, arguments.toByteArray(), null);
  }

  /** Returns a request for all rows of {@code shard}. */
  public static ShardRequest createFullScan(int shard, int pageSize) {
    return createRequest(shard, List.of(Statement.FULL_SCAN), 0, pageSize);
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    int firstWriteId = reader.readInt();
    PageWriter page = new PageWriter(view, output, reader.readVarInt());
    List<Operation> operations = reader.readList(Operation::readFrom);
    byte[] lastKey = NO_KEY;
    if (continuation != null) {
      ByteReader state = new ByteReader(continuation);
      page.operationIndex = state.readVarInt();
      lastKey = state.readBytes();
    }
    while (page.operationIndex < operations.size()) {
      if (page.remainingRowCount <= 0) {
        return new ByteWriter().writeVarInt(page.operationIndex).writeBytes(lastKey).toByteArray();
      }
      lastKey = page.run(operations.get(page.operationIndex), firstWriteId, lastKey);
      if (lastKey.length == 0) {
        page.operationIndex++;
      }
    }
    return null;
  }

  private static byte[] encodeKey(int key, int slot) {
    return new byte[] {(byte) key, (byte) slot};
  }

  private static final class PageWriter {
    final ShardView view;
    final ByteWriter output;
    int remainingRowCount;
    int operationIndex;

    PageWriter(ShardView view, ByteWriter output, int pageSize) {
      this.view = view;
      this.output = output;
      this.remainingRowCount = pageSize;
    }

    /** Returns the last key of an unfinished scan, or an empty key if the operation is done. */
    byte[] run(Operation operation, int firstWriteId, byte[] lastKey) {
      int key = operation.key();
      switch (operation.kind()) {
        case SCAN,
            SCAN_DESCENDING,
            SCAN_FOR_SHARE,
            SCAN_FOR_UPDATE,
            SCAN_SKIP_LOCKED,
            SCAN_NOWAIT -> {
          return scanRows(operation, lastKey);
        }
        case GET -> readRow(key, view::get);
        case LOCK -> readRow(key, view::getForUpdate);
        case SHARE -> readRow(key, storedKey -> readWithLock(storedKey, Locking.SHARED));
        case UPDATE -> {
          byte[] value = readRow(key, storedKey -> readWithLock(storedKey, Locking.EXCLUSIVE));
          if (value != null) {
            appendWriteId(key, value, firstWriteId);
          }
        }
        case APPEND -> appendWriteId(key, readRow(key, view::getForUpdate), firstWriteId);
        case GET_AND_APPEND -> appendWriteId(key, readRow(key, view::get), firstWriteId);
        case GUARD -> checkGuard(key);
        case FAIL -> throw REQUESTED_ERROR.toException("the workload requested this failure");
      }
      return NO_KEY;
    }

    private byte[] scanRows(Operation operation, byte[] lastKey) {
      boolean descending = operation.kind() == Operation.Kind.SCAN_DESCENDING;
      byte[] start = encodeKey(operation.key(), 0);
      byte[] end = encodeKey(operation.endKey(), 0);
      KeyRange range =
          lastKey.length == 0
              ? new KeyRange(start, end)
              : descending
                  ? new KeyRange(start, lastKey)
                  : new KeyRange(KeyRange.getSuccessor(lastKey), end);
      Locking locking = operation.kind().findLocking();
      try (Cursor cursor =
          locking == null
              ? view.scan(range, descending)
              : view.getLockingReader().scan(range, descending, locking)) {
        while (cursor.advance()) {
          if (locking != null && !view.getLockingReader().lockRow(cursor.getKey(), locking)) {
            continue;
          }
          writeRow(cursor.getKey(), cursor.getValue());
          if (remainingRowCount <= 0) {
            return cursor.getKey();
          }
        }
      }
      return NO_KEY;
    }

    private byte @Nullable [] readWithLock(byte[] storedKey, Locking locking) {
      byte[] value = view.getLockingReader().get(storedKey, locking);
      return value != null && view.getLockingReader().lockRow(storedKey, locking) ? value : null;
    }

    private byte @Nullable [] readRow(int key, Function<byte[], byte @Nullable []> read) {
      byte[] found = null;
      for (int slot = 0; slot <= key % 2; slot++) {
        byte[] value = read.apply(encodeKey(key, slot));
        if (value != null) {
          writeRow(encodeKey(key, slot), value);
          found = value;
        }
      }
      return found;
    }

    private void appendWriteId(int key, byte @Nullable [] oldValue, int firstWriteId) {
      byte[] value = ListValue.append(oldValue, firstWriteId + operationIndex);
      int slot = key % 2 * (value.length / Integer.BYTES % 2);
      view.put(encodeKey(key, slot), value);
      if (key % 2 == 1 && oldValue != null) {
        view.delete(encodeKey(key, 1 - slot));
      }
    }

    private void checkGuard(int key) {
      byte[] value = readRow(key, view::get);
      if (value != null) {
        view.requireValue(encodeKey(key, 0), value);
      }
    }

    private void writeRow(byte[] storedKey, byte[] value) {
      output.writeVarInt(operationIndex).writeByte(storedKey[0]).writeBytes(value);
      remainingRowCount--;
    }
  }
}
