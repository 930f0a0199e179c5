package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.state.Command;
import io.cellgate.storage.Write;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A transaction's state on one primary, from its first request until it commits or prepares. */
final class OpenTransaction {
  /** Beyond this many, or this many bytes of keys, the read set becomes one range over all keys. */
  private static final int MAX_READ_RANGES = 16_384;

  private static final int MAX_READ_KEY_BYTES = 4 << 20;

  private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {(byte) 0xFF});

  /** Something that one batch did. */
  record Batched<T>(int batch, T value) {}

  private record Undo(Write write, @Nullable Write replaced) {}

  final Connection connection;
  final LockTable.Owner owner;

  /**
   * The committed position at first contact. A record at or below it may have been acknowledged
   * before the transaction began, so its version must be visible even if it is above the snapshot.
   */
  final long uncertaintyLimit;

  final NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
  final List<Batched<KeyRange>> reads = new ArrayList<>();
  final Map<ByteKey, byte[]> guards = new LinkedHashMap<>();
  private final List<Batched<Undo>> undoLog = new ArrayList<>();
  private final List<Batched<KeyRange>> discardedRanges = new ArrayList<>();
  private long writeBytes;
  private long readKeyBytes;

  /** The position at which {@link #reads} are known to be valid. */
  long snapshot;

  /** The last uncommitted entry whose values the transaction has seen. */
  long dependencyIndex;

  @Nullable BatchRun running;

  OpenTransaction(Connection connection, TransactionId id, long snapshot, long uncertaintyLimit) {
    this.connection = connection;
    this.owner = new LockTable.Owner(id, connection);
    this.snapshot = snapshot;
    this.uncertaintyLimit = uncertaintyLimit;
  }

  void addRead(int batch, KeyRange range) {
    reads.add(new Batched<>(batch, range));
    readKeyBytes += range.start().length + range.end().length;
    if (reads.size() > MAX_READ_RANGES || readKeyBytes > MAX_READ_KEY_BYTES) {
      int firstBatch = reads.getFirst().batch();
      reads.clear();
      reads.add(new Batched<>(firstBatch, ALL_KEYS));
      readKeyBytes = 0;
    }
  }

  void addWrite(int batch, Write write) {
    undoLog.add(new Batched<>(batch, new Undo(write, writes.put(write.key(), write))));
    writeBytes += write.getMemoryBytes();
  }

  void addDiscardedRange(int batch, KeyRange range) {
    discardedRanges.add(new Batched<>(batch, range));
  }

  void discardReadsFrom(int batch) {
    removeFrom(reads, batch, _ -> {});
  }

  void discardWritesFrom(int batch) {
    removeFrom(discardedRanges, batch, _ -> {});
    removeFrom(
        undoLog,
        batch,
        undo -> {
          writes.compute(undo.write().key(), (_, _) -> undo.replaced());
          writeBytes -= undo.write().getMemoryBytes();
        });
  }

  boolean hasWrites() {
    return !writes.isEmpty() || !discardedRanges.isEmpty();
  }

  long getMemoryBytes() {
    return writeBytes
        + owner.keyBytes
        + (long) Math.max(0, owner.keys.size() - writes.size()) * Write.OVERHEAD_BYTES;
  }

  List<byte[]> getUnwrittenLockedKeys() {
    // Every written key is locked, so equal counts spare a large transaction the search.
    return owner.keys.size() == writes.size()
        ? List.of()
        : owner.keys.stream().filter(key -> !writes.containsKey(key)).toList();
  }

  Command.WriteSet getWriteSet() {
    return new Command.WriteSet(
        List.copyOf(writes.values()), discardedRanges.stream().map(Batched::value).toList());
  }

  private static <T> void removeFrom(List<Batched<T>> entries, int batch, Consumer<T> onRemoved) {
    while (!entries.isEmpty() && entries.getLast().batch() >= batch) {
      onRemoved.accept(entries.removeLast().value());
    }
  }
}
