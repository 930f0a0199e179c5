package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.spill.RowStore;
import java.util.Arrays;
import java.util.function.Predicate;

/** Serialized rows by key, in memory. The rows of one key keep their order. */
final class HashTable {
  private static final int BYTES_PER_ENTRY = 24;

  private final QueryMemory memory;
  private final RowStore rows;
  private long[] addresses = new long[8];
  private int[] hashes = new int[8];
  private int entryCount;

  // Entry numbers plus 1. They are linked when the first lookup needs them.
  private int[] firstEntries = {};
  private int[] nextEntries = {};

  HashTable(QueryMemory memory) {
    this.memory = memory;
    rows = new RowStore(memory);
  }

  static int computeHash(byte[] key) {
    long hash = 0;
    for (byte element : key) {
      hash = (hash + element) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return (int) (hash >>> 16);
  }

  /** No row is added after a lookup. */
  void addRow(byte[] key, byte[] buffer, int offset, int length) {
    if (entryCount == hashes.length) {
      addresses = Arrays.copyOf(addresses, 2 * entryCount);
      hashes = Arrays.copyOf(hashes, 2 * entryCount);
    }
    addresses[entryCount] =
        rows.addRow(
            writer -> writer.writeBytes(key).writeVarInt(length).writeRaw(buffer, offset, length));
    hashes[entryCount++] = computeHash(key);
    memory.addBytes(BYTES_PER_ENTRY);
  }

  /** Passes each row of {@code key} to {@code consumer}, and returns false if that stopped. */
  boolean visitMatches(byte[] key, Predicate<ByteReader> consumer) {
    if (firstEntries.length == 0) {
      linkEntries();
    }
    int hash = computeHash(key);
    int entry = firstEntries[hash & (firstEntries.length - 1)];
    for (; entry != 0; entry = nextEntries[entry - 1]) {
      if (hashes[entry - 1] == hash) {
        ByteReader row = rows.readAt(addresses[entry - 1]);
        if (readKeyEquals(row, key) && !consumer.test(row)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the rows as key, length and bytes. */
  RowStore getRows() {
    return rows;
  }

  long getRetainedBytes() {
    return rows.getRetainedBytes() + (long) BYTES_PER_ENTRY * entryCount;
  }

  void releaseMemory() {
    rows.releaseMemory();
    memory.addBytes((long) -BYTES_PER_ENTRY * entryCount);
  }

  private static boolean readKeyEquals(ByteReader row, byte[] key) {
    int length = row.readVarInt();
    int offset = row.skip(length);
    row.readVarInt();
    return Arrays.equals(row.getBuffer(), offset, offset + length, key, 0, key.length);
  }

  private void linkEntries() {
    firstEntries = new int[2 * Integer.highestOneBit(entryCount + 1)];
    nextEntries = new int[entryCount];
    for (int entry = entryCount - 1; entry >= 0; entry--) {
      int bucket = hashes[entry] & (firstEntries.length - 1);
      nextEntries[entry] = firstEntries[bucket];
      firstEntries[bucket] = entry + 1;
    }
  }
}
