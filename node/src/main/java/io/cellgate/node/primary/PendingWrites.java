package io.cellgate.node.primary;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.MergeCursor;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The writes of one run of a batch, laid over those of its transaction. */
final class PendingWrites {
  private final OpenTransaction transaction;
  private final NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
  private final List<KeyRange> discardedRanges = new ArrayList<>(0);
  private long writeBytes;
  private OpenTransaction.@Nullable IngestedFile file;

  PendingWrites(OpenTransaction transaction) {
    this.transaction = transaction;
  }

  void add(Write write) {
    writeBytes += write.getMemoryBytes();
    writes.put(write.key(), write);
  }

  void discardRange(KeyRange range) {
    discardedRanges.add(range);
  }

  void setFile(OpenTransaction.IngestedFile file) {
    this.file = file;
  }

  @Nullable Write find(byte[] key) {
    Write write = writes.get(key);
    return write == null ? transaction.writes.get(key) : write;
  }

  /** Lays the writes made so far over {@code base}. */
  Cursor mergeInto(Cursor base, KeyRange range, boolean descending) {
    Cursor withEarlierBatches = MergeCursor.merge(base, transaction.writes, range, descending);
    return MergeCursor.merge(
        withEarlierBatches, new TreeMap<>(range.selectFrom(writes)), range, descending);
  }

  /** Returns the memory of the transaction with these writes. */
  long getTransactionBytes() {
    return transaction.getMemoryBytes() + writeBytes;
  }

  void addToTransaction(int batch) {
    writes.values().forEach(write -> transaction.addWrite(batch, write));
    discardedRanges.forEach(range -> transaction.addDiscardedRange(batch, range));
    if (file != null) {
      transaction.addFile(batch, file);
    }
  }
}
