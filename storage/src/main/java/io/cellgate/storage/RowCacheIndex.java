package io.cellgate.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * A lossy map from 32-bit hashes to the addresses of a {@link RowCache}, outside the heap. A hash
 * has at most one address, and a full bucket drops one. The map grows by linear hashing, one bucket
 * at a time.
 *
 * <p>A slot holds a hash above its address. One with {@link #NO_ADDRESS} is free, and until it is
 * reused, records that its hash was missed or removed.
 */
final class RowCacheIndex {
  static final int NO_ADDRESS = 0;
  private static final int BUCKET_SLOTS = 16;
  static final int BUCKET_BYTES = BUCKET_SLOTS * Long.BYTES;

  /** A bucket that is not split yet has up to twice as many, of which 0.5% then overflow. */
  private static final int MEAN_ADDRESSES_PER_BUCKET = 5;

  private final Arena arena;
  private final List<MemorySegment> chunks = new ArrayList<>();
  private final int chunkShift;
  private final long maxBucketCount;
  private int bucketCount;
  private long addressCount;

  /** Rotates the free slot that the next miss replaces. */
  private int missCount;

  RowCacheIndex(long capacityBytes, Arena arena) {
    this.arena = arena;
    this.chunkShift = RowCache.computeChunkShift(capacityBytes);
    this.maxBucketCount = (capacityBytes >> chunkShift << chunkShift) / BUCKET_BYTES;
    addBucket();
  }

  /** Returns whether further addresses leave the load of the buckets as it is. */
  boolean canGrow() {
    return addressCount < maxBucketCount * MEAN_ADDRESSES_PER_BUCKET;
  }

  /** Returns the address of {@code hash}, or {@link #NO_ADDRESS}. */
  int findAddress(int hash) {
    int bucket = findBucket(hash);
    int slot = findSlot(bucket, hash);
    return slot < 0 ? NO_ADDRESS : (int) getSlot(bucket, slot);
  }

  void putAddress(int hash, int address) {
    int bucket = findBucket(hash);
    int slot = findSlot(bucket, hash);
    if (slot < 0) {
      slot = findFreeSlot(bucket, 0);
    }
    if (slot < 0) {
      slot = address & (BUCKET_SLOTS - 1);
    }
    addressCount += (int) getSlot(bucket, slot) == NO_ADDRESS ? 1 : 0;
    setSlot(bucket, slot, encodeSlot(hash, address));
    if (addressCount > (long) bucketCount * MEAN_ADDRESSES_PER_BUCKET
        && bucketCount < maxBucketCount) {
      splitBucket();
    }
  }

  /** Does nothing unless {@code hash} still has {@code address}. */
  void removeAddress(int hash, int address) {
    int bucket = findBucket(hash);
    int slot = findSlot(bucket, hash);
    if (slot >= 0 && (int) getSlot(bucket, slot) == address) {
      setSlot(bucket, slot, encodeSlot(hash, NO_ADDRESS));
      addressCount--;
    }
  }

  /**
   * Returns whether {@code hash} was missed or removed recently. It is also true if the bucket has
   * no free slot to record that in.
   */
  boolean recordMiss(int hash) {
    int bucket = findBucket(hash);
    int freeSlot = findFreeSlot(bucket, missCount++);
    if (freeSlot < 0 || findSlot(bucket, hash) >= 0) {
      return true;
    }
    setSlot(bucket, freeSlot, encodeSlot(hash, NO_ADDRESS));
    return false;
  }

  private int findBucket(int hash) {
    int roundBucketCount = Integer.highestOneBit(bucketCount);
    int bucket = hash & (2 * roundBucketCount - 1);
    return bucket < bucketCount ? bucket : bucket - roundBucketCount;
  }

  /** Returns the first slot of {@code bucket} with {@code hash}, or -1. */
  private int findSlot(int bucket, int hash) {
    MemorySegment chunk = getChunk(bucket);
    long offset = getOffset(bucket, 0);
    for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
      if (decodeHash(chunk.get(JAVA_LONG, offset + (long) slot * Long.BYTES)) == hash) {
        return slot;
      }
    }
    return -1;
  }

  /** Returns the first free slot of {@code bucket} from {@code startSlot}, cyclically, or -1. */
  private int findFreeSlot(int bucket, int startSlot) {
    for (int count = 0; count < BUCKET_SLOTS; count++) {
      int slot = (startSlot + count) & (BUCKET_SLOTS - 1);
      if ((int) getSlot(bucket, slot) == NO_ADDRESS) {
        return slot;
      }
    }
    return -1;
  }

  /** Both buckets get their slots in order and without gaps, so most hits read one cache line. */
  private void splitBucket() {
    int newBucket = bucketCount;
    int oldBucket = newBucket - Integer.highestOneBit(newBucket);
    addBucket();
    int keptCount = 0;
    int movedCount = 0;
    for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
      long content = getSlot(oldBucket, slot);
      setSlot(oldBucket, slot, 0);
      if ((int) content == NO_ADDRESS) {
        continue;
      }
      if (findBucket(decodeHash(content)) == newBucket) {
        setSlot(newBucket, movedCount++, content);
      } else {
        setSlot(oldBucket, keptCount++, content);
      }
    }
  }

  private void addBucket() {
    if (getOffset(bucketCount++, 0) == 0) {
      chunks.add(arena.allocate(1 << chunkShift, BUCKET_BYTES));
    }
  }

  private long getSlot(int bucket, int slot) {
    return getChunk(bucket).get(JAVA_LONG, getOffset(bucket, slot));
  }

  private void setSlot(int bucket, int slot, long content) {
    getChunk(bucket).set(JAVA_LONG, getOffset(bucket, slot), content);
  }

  private MemorySegment getChunk(int bucket) {
    return chunks.get((int) (((long) bucket * BUCKET_BYTES) >> chunkShift));
  }

  private long getOffset(int bucket, int slot) {
    return ((long) bucket * BUCKET_BYTES + (long) slot * Long.BYTES) & ((1 << chunkShift) - 1);
  }

  private static long encodeSlot(int hash, int address) {
    return ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(address);
  }

  private static int decodeHash(long content) {
    return (int) (content >>> Integer.SIZE);
  }
}
