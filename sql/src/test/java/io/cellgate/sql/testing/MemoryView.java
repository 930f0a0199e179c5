package io.cellgate.sql.testing;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.PriorState;
import io.cellgate.core.shard.ShardView;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One session's snapshot of one shard, with its locks, guards and uncommitted writes. */
final class MemoryView implements ShardView, LockingReader {
  /** Stands for the node's exceptions that suspend a program. */
  static final class SuspendedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    SuspendedException() {
      super(null, null, false, false);
    }
  }

  private final MemoryCluster cluster;
  private final MemoryShard shard;
  private final long snapshot;
  private final boolean readOnly;
  private final List<Runnable> undoLog;
  private final NavigableMap<byte[], Optional<byte[]>> writes = new TreeMap<>(KeyRange.KEY_ORDER);
  private final Set<byte[]> lockedKeys = new TreeSet<>(KeyRange.KEY_ORDER);
  private final Set<byte[]> guardedKeys = new TreeSet<>(KeyRange.KEY_ORDER);
  private int remainingOperations;
  private int openCursorCount;
  private long readBytes;

  MemoryView(
      MemoryCluster cluster, int shard, long snapshot, boolean readOnly, List<Runnable> undoLog) {
    this.cluster = cluster;
    this.shard = cluster.getShard(shard);
    this.snapshot = snapshot;
    this.readOnly = readOnly;
    this.undoLog = undoLog;
  }

  void setOperationLimit(int limit) {
    remainingOperations = limit;
    readBytes = 0;
  }

  int getOpenCursorCount() {
    return openCursorCount;
  }

  void validateCommit() {
    lockedKeys.forEach(key -> requireUnmodified(key, ClusterError.CONFLICT));
    guardedKeys.forEach(key -> requireUnmodified(key, ClusterError.SCHEMA_CHANGED));
  }

  void applyWrites(long position) {
    writes.forEach((key, value) -> shard.write(key, value, position));
  }

  @Override
  public @Nullable PriorState findPriorState(byte[] key) {
    return cluster.hasUndecidedWrites ? new PriorState(this, snapshot) : null;
  }

  @Override
  public void requireValue(byte[] key, byte[] expectedValue) {
    startOperation("requireValue");
    if (!Arrays.equals(readKey(key), expectedValue)) {
      throw ClusterError.SCHEMA_CHANGED.toException("Table definition has changed");
    }
    guardedKeys.add(key);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    startOperation("get");
    return readKey(key);
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {
    startOperation("getForUpdate");
    lockKey(key);
    return readKey(key);
  }

  @Override
  public byte @Nullable [] getLatest(byte[] key) {
    return shard.get(key, Long.MAX_VALUE);
  }

  @Override
  public long getRecoveryEpoch() {
    return shard.recoveryEpoch;
  }

  @Override
  public long getProcessStartPosition() {
    return shard.processStartPosition;
  }

  @Override
  public long getClockPosition() {
    return cluster.chooseCut(0);
  }

  @Override
  public LockingReader getLockingReader() {
    return this;
  }

  @Override
  public byte @Nullable [] get(byte[] key, Locking locking) {
    startOperation("lockingGet");
    lockKey(key);
    return readKey(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending, Locking locking) {
    return scan(range, descending);
  }

  @Override
  public boolean lockRow(byte[] key, Locking locking) {
    startOperation("lockRow");
    lockKey(key);
    return true;
  }

  @Override
  public void setScanKey(byte[] scanKey) {}

  @Override
  public void unlockSurplus(KeyRange range) {
    startOperation("unlockSurplus");
  }

  @Override
  public void put(byte[] key, byte[] value) {
    startOperation("put");
    writeKey(key, Optional.of(value));
  }

  @Override
  public void delete(byte[] key) {
    startOperation("delete");
    writeKey(key, Optional.empty());
  }

  @Override
  public void discardRange(KeyRange range) {
    startOperation("discardRange");
    List.copyOf(shard.getKeys(range)).forEach(key -> writeKey(key, Optional.empty()));
  }

  /** {@code file} is the value of the first key of {@code range}. */
  @Override
  public void ingestFile(KeyRange range, byte[] file) {
    if (file.length > 0) {
      put(range.start(), file);
    }
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    startOperation("scan");
    openCursorCount++;
    return new SnapshotCursor(range, descending);
  }

  private byte @Nullable [] readKey(byte[] key) {
    return countValue(
        writes.containsKey(key) ? writes.get(key).orElse(null) : shard.get(key, snapshot));
  }

  private byte @Nullable [] countValue(byte @Nullable [] value) {
    readBytes += value == null ? 0 : value.length;
    cluster.maxReadBytesPerCall = Math.max(cluster.maxReadBytesPerCall, readBytes);
    return value;
  }

  private void writeKey(byte[] key, Optional<byte[]> value) {
    lockKey(key);
    Optional<byte[]> previous = writes.get(key);
    undoLog.add(
        writes.containsKey(key) ? () -> writes.put(key, previous) : () -> writes.remove(key));
    writes.put(key, value);
  }

  private void lockKey(byte[] key) {
    if (readOnly) {
      throw ClusterError.READ_ONLY_TRANSACTION.toException("Cannot write at a cut");
    }
    requireUnmodified(key, ClusterError.CONFLICT);
    lockedKeys.add(key);
  }

  private void requireUnmodified(byte[] key, ClusterError error) {
    if (shard.isModifiedAfter(key, snapshot)) {
      throw error.toException(
          "Key " + HexFormat.of().formatHex(key) + " changed after the snapshot");
    }
  }

  private void startOperation(String name) {
    if (remainingOperations-- == 0) {
      throw new SuspendedException();
    }
    cluster.recordOperation(name);
  }

  /** Merges the committed keys with the writes made before the cursor was opened. */
  private final class SnapshotCursor implements Cursor {
    private final NavigableMap<byte[], Optional<byte[]>> ownWrites;
    private final NavigableSet<byte[]> committedKeys;
    private byte @Nullable [] key;
    private byte @Nullable [] value;

    SnapshotCursor(KeyRange range, boolean descending) {
      NavigableMap<byte[], Optional<byte[]>> copy = new TreeMap<>(range.selectFrom(writes));
      ownWrites = descending ? copy.descendingMap() : copy;
      committedKeys = descending ? shard.getKeys(range).descendingSet() : shard.getKeys(range);
    }

    @Override
    public boolean advance() {
      startOperation("advance");
      do {
        key =
            Stream.of(findNextKey(ownWrites.navigableKeySet()), findNextKey(committedKeys))
                .filter(Objects::nonNull)
                .min(ownWrites.comparator())
                .orElse(null);
        if (key == null) {
          return false;
        }
        value =
            ownWrites.containsKey(key) ? ownWrites.get(key).orElse(null) : shard.get(key, snapshot);
      } while (value == null);
      countValue(value);
      return true;
    }

    private byte @Nullable [] findNextKey(NavigableSet<byte[]> keys) {
      if (keys.isEmpty()) {
        return null;
      }
      return key == null ? keys.first() : keys.higher(key);
    }

    @Override
    public byte[] getKey() {
      return key;
    }

    @Override
    public byte[] getValue() {
      return value;
    }

    @Override
    public void close() {
      openCursorCount--;
    }
  }
}
