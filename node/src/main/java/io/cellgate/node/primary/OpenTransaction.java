package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.state.BeforeImages;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.RangeLock;
import io.cellgate.storage.Write;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.Guard;
import io.cellgate.transport.protocol.StatementOptions;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A transaction's state on one primary, from its first request until it commits or prepares. */
final class OpenTransaction {
  /** Beyond this many, or this many bytes of keys, the read set becomes one range over all keys. */
  private static final int MAX_READ_RANGES = 16_384;

  private static final int MAX_READ_KEY_BYTES = 4 << 20;

  /** The heap of a range in the read set, beyond its bounds. */
  private static final int READ_OVERHEAD_BYTES = 96;

  private static final int MAX_SEARCHED_UNDO_ENTRIES = 1024;

  /** Something that one batch did. */
  record Batched<T>(int batch, T value) {}

  /** See {@link io.cellgate.core.shard.ShardView#ingestFile}. */
  record IngestedFile(KeyRange range, byte[] content) {}

  private record Undo(Write write, @Nullable Write replaced) {}

  final Connection connection;
  final LockOwner owner;

  /**
   * The last appended position at the snapshot's first request here, or 0 for a strong cut. A
   * record at or below it may have been acknowledged before the snapshot was taken, so its version
   * must be visible even if it is above the snapshot.
   */
  long uncertaintyLimit;

  /** The last appended position at the statement's first request here. */
  long statementLimit;

  StatementOptions statement = StatementOptions.FIRST;

  final NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
  final ArrayList<Batched<KeyRange>> reads = new ArrayList<>();
  final Map<ByteKey, byte[]> guards = new LinkedHashMap<>();

  /** Those of the running statement. */
  final ScanLocks scanLocks = new ScanLocks();

  /** The keys whose current rows were read since the last reply. */
  final KeyHashSet unreportedKeys = new KeyHashSet();

  /** At or above the commit of every previous holder of this transaction's locks. */
  long previousHolderPosition;

  /** Whether the running statement takes the snapshot that it reads without locks. */
  boolean takesSnapshot;

  /** Whether each scan of the running batch first closes its whole range to new keys. */
  boolean blocksInserts;

  /** Whether the running batch locks the rows that it has checked, matching or not. */
  boolean locksCheckedRows;

  /**
   * The lowest snapshot at which one of the {@link #guards} was read here, or -1 if one was not.
   */
  long guardSnapshot = Long.MAX_VALUE;

  private final List<Batched<Undo>> undoLog = new ArrayList<>();
  private final List<Batched<KeyRange>> discardedRanges = new ArrayList<>();
  private @Nullable Batched<IngestedFile> file;

  /** Locks that the running batch got by waiting, and has not asked for again. */
  private final Set<ByteKey> unclaimedKeys = new LinkedHashSet<>(0);

  /** By key, the write that would undo this transaction's. Null while the binlog is off. */
  private @Nullable Map<ByteKey, Write> beforeImages;

  private int statementRangeIndex;
  private long writeBytes;
  private long readKeyBytes;

  /** The position at which {@link #reads} are known to be valid. */
  long snapshot;

  /** The last uncommitted entry whose values the transaction has seen. */
  long dependencyIndex;

  /** Its commit or PREPARE is refused above this position. */
  long maxRecordPosition = Long.MAX_VALUE;

  @Nullable BatchRun running;

  OpenTransaction(Connection connection, TransactionId id, long snapshot, long uncertaintyLimit) {
    this.connection = connection;
    this.owner = new LockOwner(id, connection);
    this.snapshot = snapshot;
    this.uncertaintyLimit = uncertaintyLimit;
    this.statementLimit = uncertaintyLimit;
  }

  /** Takes the options of the next batch, which can start a statement and a snapshot. */
  void setStatement(StatementOptions next, long appendedPosition) {
    if (next.firstBatch() != statement.firstBatch()) {
      statementLimit = appendedPosition;
      statementRangeIndex = owner.ranges.size();
      scanLocks.clear();
    }
    if (next.snapshotBatch() != statement.snapshotBatch()) {
      uncertaintyLimit = appendedPosition;
    }
    uncertaintyLimit = Math.min(uncertaintyLimit, next.uncertaintyLimit());
    if (next.isolation() == IsolationLevel.READ_COMMITTED
        && next.firstBatch() != statement.firstBatch()) {
      reads.clear();
      readKeyBytes = 0;
    }
    takesSnapshot = next.takesSnapshot();
    statement = next;
  }

  /** Returns the index of the running statement's first lock in {@link LockOwner#ranges}. */
  int getStatementRangeIndex() {
    return Math.min(statementRangeIndex, owner.ranges.size());
  }

  /** Adds a guard whose key had {@code value} on this shard at {@code position}. */
  void addGuard(ByteKey key, byte[] value, long position) {
    if (guards.putIfAbsent(key, value) == null) {
      guardSnapshot = Math.min(guardSnapshot, position);
    }
  }

  /** Adds a guard that was read on another shard, so that this shard's stored value is unknown. */
  void addRemoteGuard(Guard guard) {
    addGuard(new ByteKey(guard.key()), guard.value(), -1);
  }

  void addUnclaimedKey(byte[] key) {
    unclaimedKeys.add(new ByteKey(key));
  }

  boolean hasUnclaimedKeys() {
    return !unclaimedKeys.isEmpty();
  }

  /** Keeps the lock on {@code key}, and returns whether it was unclaimed. */
  boolean claimKey(byte[] key) {
    return hasUnclaimedKeys() && unclaimedKeys.remove(new ByteKey(key));
  }

  /** Releases the locks on rows that turned out to be deleted, or not to match. */
  void releaseUnclaimedKeys(LockTable locks) {
    if (hasUnclaimedKeys()) {
      locks.releaseKeys(owner, unclaimedKeys);
      unclaimedKeys.clear();
    }
  }

  boolean hasLocks() {
    return !owner.keys.isEmpty() || !owner.ranges.isEmpty() || hasWrites();
  }

  void addRead(int batch, KeyRange range) {
    reads.add(new Batched<>(batch, range));
    readKeyBytes += getKeyBytes(range);
    if (reads.size() > MAX_READ_RANGES || readKeyBytes > MAX_READ_KEY_BYTES) {
      collapseReads();
    }
  }

  /** Replaces the read set by one range over all keys, and returns the bytes that this frees. */
  long collapseReads() {
    long previousBytes = getReadSetBytes();
    if (reads.size() > 1 || readKeyBytes > READ_OVERHEAD_BYTES) {
      int firstBatch = reads.getFirst().batch();
      reads.clear();
      reads.trimToSize();
      readKeyBytes = 0;
      addRead(firstBatch, KeyRange.ALL_KEYS);
    }
    return previousBytes - getReadSetBytes();
  }

  long getReadSetBytes() {
    return readKeyBytes + (long) reads.size() * READ_OVERHEAD_BYTES;
  }

  private static int getKeyBytes(KeyRange range) {
    return range.start().length + range.end().length;
  }

  void addWrite(int batch, Write write) {
    undoLog.add(new Batched<>(batch, new Undo(write, writes.put(write.key(), write))));
    writeBytes += write.getMemoryBytes();
  }

  /**
   * Returns whether a value that this transaction can commit for {@code key} without writing it
   * again may pass {@code filter}. A rollback to a savepoint restores a replaced one.
   */
  boolean mayCommitValue(byte[] key, Predicate<byte[]> filter) {
    Write newest = writes.get(key);
    if (newest == null) {
      return false;
    }
    Predicate<Write> passes = write -> write.value() != null && filter.test(write.value());
    if (undoLog.size() == writes.size()) {
      return passes.test(newest);
    }
    return undoLog.size() > MAX_SEARCHED_UNDO_ENTRIES
        || undoLog.stream()
            .map(undo -> undo.value().write())
            .anyMatch(write -> Arrays.equals(write.key(), key) && passes.test(write));
  }

  /** An image counts toward the size limit until the transaction ends, even if it is not used. */
  void setBeforeImage(Write image) {
    if (beforeImages == null) {
      beforeImages = new HashMap<>();
    }
    writeBytes += getValueBytes(image);
    writeBytes -= getValueBytes(beforeImages.put(new ByteKey(image.key()), image));
  }

  private static int getValueBytes(@Nullable Write write) {
    return write == null || write.value() == null ? 0 : write.value().length;
  }

  void addDiscardedRange(int batch, KeyRange range) {
    discardedRanges.add(new Batched<>(batch, range));
  }

  void addFile(int batch, IngestedFile added) {
    file = new Batched<>(batch, added);
  }

  @Nullable IngestedFile findFile() {
    return file == null ? null : file.value();
  }

  void discardReadsFrom(int batch) {
    removeFrom(reads, batch, range -> readKeyBytes -= getKeyBytes(range));
  }

  void discardWritesFrom(int batch) {
    removeFrom(discardedRanges, batch, _ -> {});
    if (file != null && file.batch() >= batch) {
      file = null;
    }
    removeFrom(
        undoLog,
        batch,
        undo -> {
          writes.compute(undo.write().key(), (_, _) -> undo.replaced());
          writeBytes -= undo.write().getMemoryBytes();
        });
  }

  boolean hasWrites() {
    return !writes.isEmpty() || !discardedRanges.isEmpty() || file != null;
  }

  /** Returns the memory of its writes, locks and read set. */
  long getRetainedBytes() {
    return getMemoryBytes() + getReadSetBytes();
  }

  /** Returns the memory of its writes and locks. */
  long getMemoryBytes() {
    return writeBytes
        + (file == null ? 0 : file.value().content().length)
        + owner.keyBytes
        + (Math.max(0, owner.keys.size() - writes.size()) + 4L * owner.ranges.size())
            * Write.OVERHEAD_BYTES;
  }

  /** Returns the PREPARE of this transaction, with all its locks. */
  Command.Prepare createPrepare(
      TransactionId id, Command.WriteSet writeSet, List<Integer> participants) {
    List<byte[]> exclusiveKeys = new ArrayList<>(0);
    List<RangeLock> rangeLocks = new ArrayList<>(owner.ranges);
    // Every written key is locked, so equal counts spare a large transaction the search.
    if (owner.keys.size() != writes.size()) {
      for (byte[] key : owner.keys) {
        if (owner.hasOnlySharedLock(key)) {
          rangeLocks.add(new RangeLock(KeyRange.ofKey(key), LockMode.SHARED));
        } else if (!writes.containsKey(key)) {
          exclusiveKeys.add(key);
        }
      }
    }
    return new Command.Prepare(id, writeSet, exclusiveKeys, rangeLocks, participants);
  }

  Command.WriteSet getWriteSet() {
    List<KeyRange> ranges =
        discardedRanges.isEmpty()
            ? List.of()
            : discardedRanges.stream().map(Batched::value).toList();
    List<Write> ordered = new ArrayList<>(writes.values());
    Map<ByteKey, Write> images = beforeImages;
    return new Command.WriteSet(
        ordered,
        ranges,
        images == null
            ? BeforeImages.NONE
            : BeforeImages.encode(ordered, key -> images.get(new ByteKey(key))));
  }

  private static <T> void removeFrom(List<Batched<T>> entries, int batch, Consumer<T> onRemoved) {
    while (!entries.isEmpty() && entries.getLast().batch() >= batch) {
      onRemoved.accept(entries.removeLast().value());
    }
  }
}
