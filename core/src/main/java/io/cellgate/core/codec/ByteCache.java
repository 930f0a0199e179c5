package io.cellgate.core.codec;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of byte strings for one thread. Records are appended to a ring of large arrays
 * and evicted oldest first, so the garbage collector sees no object per record. Memory is taken as
 * the cache fills.
 *
 * <p>A record is: hash (4 bytes), key length (4), value length (4), key, value.
 */
public final class ByteCache {
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MIN_CHUNK_COUNT = 8;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int BUCKET_SLOTS = 8;
  private static final int NOT_FOUND = -1;

  private final int chunkShift;
  private final @Nullable ByteWriter[] chunks;
  private int chunkIndex;

  /** Buckets of slots. A slot holds a record's hash above its address plus one, or 0. */
  private long[] slots = new long[BUCKET_SLOTS];

  private int usedSlotCount;

  /** Creates a cache for up to 1 GiB of records. Its index adds at most 32 bytes for each. */
  public ByteCache(long capacityBytes) {
    int boundedBytes = Math.clamp(capacityBytes, 1 << 10, 1 << 30);
    chunkShift =
        Integer.numberOfTrailingZeros(
            Math.min(MAX_CHUNK_BYTES, Integer.highestOneBit(boundedBytes / MIN_CHUNK_COUNT)));
    chunks = new ByteWriter[boundedBytes >> chunkShift];
  }

  /** Returns a reader over the value of {@code key}, valid until the next put, or null. */
  public @Nullable ByteReader find(byte[] key) {
    int slotIndex = findSlot(key, ByteKey.computeHash(key));
    return slotIndex == NOT_FOUND ? null : openValue(slots[slotIndex], key);
  }

  /** Replaces the value of {@code key}. A large value only removes the old one. */
  public void put(byte[] key, byte[] value) {
    ByteReader old = find(key);
    if (old != null && old.getRemaining() == value.length) {
      // In place, so that a key which is replaced all the time does not fill the ring.
      System.arraycopy(value, 0, old.getBuffer(), old.getOffset(), value.length);
      return;
    }
    remove(key);
    long recordBytes = (long) HEADER_BYTES + key.length + value.length;
    if (recordBytes > Math.min(8 << 10, 1 << chunkShift)) {
      return;
    }
    ByteWriter chunk = chunks[chunkIndex];
    if (chunk == null || chunk.getSize() + recordBytes > 1 << chunkShift) {
      chunk = startNextChunk();
    }
    if (usedSlotCount >= slots.length / 2) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      usedSlotCount = 0;
      Arrays.stream(oldSlots).filter(slot -> slot != 0).forEach(this::addSlot);
    }
    int hash = ByteKey.computeHash(key);
    addSlot(toSlot(hash, chunk.getSize()));
    chunk.writeInt(hash).writeInt(key.length).writeInt(value.length).writeRaw(key).writeRaw(value);
  }

  public void remove(byte[] key) {
    int slotIndex = findSlot(key, ByteKey.computeHash(key));
    if (slotIndex != NOT_FOUND) {
      clearSlot(slotIndex);
    }
  }

  public void clear() {
    Arrays.fill(slots, 0);
    usedSlotCount = 0;
  }

  private int findSlot(byte[] key, int hash) {
    int start = getBucketStart(hash);
    for (int index = start; index < start + BUCKET_SLOTS; index++) {
      if ((int) (slots[index] >>> 32) == hash
          && slots[index] != 0
          && openValue(slots[index], key) != null) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  /** Returns the value of the record in {@code slot}, or null if the record has another key. */
  private @Nullable ByteReader openValue(long slot, byte[] key) {
    int address = (int) slot - 1;
    byte[] buffer = requireNonNull(chunks[address >> chunkShift]).getBuffer();
    int offset = address & ((1 << chunkShift) - 1);
    int keyEnd = offset + HEADER_BYTES + (int) ByteWriter.INT.get(buffer, offset + Integer.BYTES);
    return Arrays.equals(buffer, offset + HEADER_BYTES, keyEnd, key, 0, key.length)
        ? new ByteReader(
            buffer, keyEnd, (int) ByteWriter.INT.get(buffer, offset + 2 * Integer.BYTES))
        : null;
  }

  /** A full bucket drops its first record, which is then unreachable and so cannot be outdated. */
  private void addSlot(long slot) {
    int start = getBucketStart((int) (slot >>> 32));
    int index = start + BUCKET_SLOTS - 1;
    while (index > start && slots[index] != 0) {
      index--;
    }
    usedSlotCount += slots[index] == 0 ? 1 : 0;
    slots[index] = slot;
  }

  private void clearSlot(int index) {
    slots[index] = 0;
    usedSlotCount--;
  }

  private ByteWriter startNextChunk() {
    chunkIndex = (chunkIndex + 1) % chunks.length;
    ByteWriter chunk = chunks[chunkIndex];
    if (chunk == null) {
      // The first chunk grows on demand, so that an unused cache costs little.
      chunk = chunkIndex == 1 ? new ByteWriter() : new ByteWriter(1 << chunkShift);
      chunks[chunkIndex] = chunk;
    }
    for (ByteReader records = new ByteReader(chunk.getBuffer(), 0, chunk.getSize());
        records.getRemaining() > 0; ) {
      int offset = records.getOffset();
      int hash = records.readInt();
      records.skip(records.readInt() + records.readInt());
      int start = getBucketStart(hash);
      for (int index = start; index < start + BUCKET_SLOTS; index++) {
        if (slots[index] == toSlot(hash, offset)) {
          clearSlot(index);
        }
      }
    }
    chunk.truncate(0);
    return chunk;
  }

  private long toSlot(int hash, int offset) {
    return ((long) hash << 32) | ((chunkIndex << chunkShift) + offset + 1);
  }

  private int getBucketStart(int hash) {
    return (hash * BUCKET_SLOTS) & (slots.length - 1);
  }
}
