package io.cellgate.router.cache;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.Page;
import io.cellgate.transport.protocol.Reply;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A bounded table of results without an object per result. Thread-safe, and no call blocks: a
 * lookup writes no shared memory, and an insertion is dropped while another one runs.
 *
 * <p>Records are appended to a ring of arrays, which grows as it fills and then overwrites its
 * oldest array. A record's address is the number of bytes that were appended before it. The index
 * has buckets of one cache line: a sequence lock, and seven slots with a tag and an address. A
 * lookup copies a record, and then checks that its bucket and its array were not written meanwhile.
 *
 * <pre>
 * 0  namespace   8  position   16  recovery epoch   24  key length (2 bytes)
 * 26 key hash count (2)        28  row length (2)   30  record capacity (2)
 * 32 key, key hashes, row
 * </pre>
 */
final class ResultTable {
  static final int MAX_RECORD_BYTES = 8 << 10;

  private static final int POSITION_OFFSET = 8;
  private static final int EPOCH_OFFSET = 16;
  private static final int LENGTHS_OFFSET = 24;
  private static final int HEADER_BYTES = 32;
  private static final int LENGTH_BITS = 16;

  /** Leaves most records room to be replaced in place by a slightly longer row. */
  private static final int RECORD_ALIGNMENT = 16;

  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MIN_CHUNK_COUNT = 8;
  private static final int BUCKET_LONGS = 8;

  /** The index takes this part of the capacity, which gives it a slot per 137 bytes of records. */
  private static final int CAPACITY_PER_INDEX_BYTE = 16;

  /** Aligns the buckets to 64 bytes, if the array and its header of 16 bytes are aligned. */
  private static final int PADDING_LONGS = 6;

  /** The low bits of a slot. The other 52 address 64 PiB of appended records. */
  private static final int TAG_BITS = 12;

  private static final long TAG_MASK = (1 << TAG_BITS) - 1;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The {@code rows} of a request at the cut {@code position}. */
  record Result(long position, Reply.Rows rows) {}

  private final long[] index;
  private final int bucketCount;
  private final int chunkShift;
  private final byte[][] chunks;
  private final Writer writer;

  /** Records below this address are evicted. It is positive, so an empty slot has none. */
  private volatile long startAddress;

  ResultTable(long capacityBytes) {
    long indexBytes = Math.clamp(capacityBytes / CAPACITY_PER_INDEX_BYTE, 64, 1 << 30);
    long ringBytes = Math.max(capacityBytes - indexBytes, 1 << 10);
    bucketCount = (int) (indexBytes / (BUCKET_LONGS * Long.BYTES));
    index = new long[PADDING_LONGS + bucketCount * BUCKET_LONGS];
    chunkShift =
        Long.numberOfTrailingZeros(
            Math.min(MAX_CHUNK_BYTES, Long.highestOneBit(ringBytes / MIN_CHUNK_COUNT)));
    chunks = new byte[(int) (ringBytes >> chunkShift)][0];
    startAddress = 1L << chunkShift;
    writer = new Writer(startAddress);
  }

  /** Returns a copy of the result of {@code key} in {@code namespace}, or null. */
  @Nullable Result findResult(long namespace, byte[] key) {
    long hash = computeHash(namespace, key);
    int bucket = getBucketStart(hash);
    long version = (long) ELEMENT.getAcquire(index, bucket);
    int slot = (version & 1) == 0 ? findSlot(bucket, hash, namespace, key) : -1;
    if (slot < 0) {
      return null;
    }
    long address = getAddress(slot);
    Result result = copyResult(getChunk(address), getOffset(address), key.length);
    VarHandle.acquireFence();
    return index[bucket] == version && address >= startAddress ? result : null;
  }

  /** Replaces the result of {@code key} in {@code namespace}, unless it is dropped. */
  void putResult(long namespace, byte[] key, long position, Reply.Rows rows) {
    int[] keyHashes = rows.readSet().keyHashes();
    byte[] row = rows.page().output();
    long recordBytes =
        (long) HEADER_BYTES + key.length + (long) keyHashes.length * Integer.BYTES + row.length;
    if (recordBytes > Math.min(MAX_RECORD_BYTES, 1 << chunkShift)
        || !writer.isBusy.compareAndSet(false, true)) {
      return;
    }
    long hash = computeHash(namespace, key);
    int bucket = getBucketStart(hash);
    long version = index[bucket];
    ELEMENT.setOpaque(index, bucket, version + 1);
    VarHandle.storeStoreFence();
    int slot = findSlot(bucket, hash, namespace, key);
    int capacity = slot < 0 ? 0 : getCapacity(getAddress(slot));
    // In place if it fits, so that a key which is replaced all the time does not fill the ring.
    if (capacity < recordBytes) {
      slot = slot < 0 ? findOldestSlot(bucket) : slot;
      capacity = Math.ceilDiv((int) recordBytes, RECORD_ALIGNMENT) * RECORD_ALIGNMENT;
      index[slot] = (allocateRecord(capacity) / RECORD_ALIGNMENT) << TAG_BITS | (hash & TAG_MASK);
    }
    byte[] chunk = getChunk(getAddress(slot));
    int offset = getOffset(getAddress(slot));
    LONG.set(chunk, offset, namespace);
    LONG.set(chunk, offset + POSITION_OFFSET, position);
    LONG.set(chunk, offset + EPOCH_OFFSET, rows.readSet().recoveryEpoch());
    LONG.set(
        chunk,
        offset + LENGTHS_OFFSET,
        key.length
            | (long) keyHashes.length << LENGTH_BITS
            | (long) row.length << (2 * LENGTH_BITS)
            | (long) capacity << (3 * LENGTH_BITS));
    System.arraycopy(key, 0, chunk, offset + HEADER_BYTES, key.length);
    offset += HEADER_BYTES + key.length;
    for (int keyHash : keyHashes) {
      INT.set(chunk, offset, keyHash);
      offset += Integer.BYTES;
    }
    System.arraycopy(row, 0, chunk, offset, row.length);
    ELEMENT.setRelease(index, bucket, version + 2);
    writer.isBusy.setRelease(false);
  }

  /** Returns the index of the key's slot, or -1. During a write, any bytes can be in a record. */
  private int findSlot(int bucket, long hash, long namespace, byte[] key) {
    for (int slot = bucket + 1; slot < bucket + BUCKET_LONGS; slot++) {
      long address = getAddress(slot);
      if (((index[slot] ^ hash) & TAG_MASK) == 0 && address >= startAddress) {
        byte[] chunk = getChunk(address);
        int offset = getOffset(address);
        int keyEnd = offset + HEADER_BYTES + key.length;
        if (keyEnd <= chunk.length
            && (long) LONG.get(chunk, offset) == namespace
            && getLength(chunk, offset, 0) == key.length
            && Arrays.equals(chunk, offset + HEADER_BYTES, keyEnd, key, 0, key.length)) {
          return slot;
        }
      }
    }
    return -1;
  }

  private int findOldestSlot(int bucket) {
    int oldestSlot = bucket + 1;
    for (int slot = bucket + 2; slot < bucket + BUCKET_LONGS; slot++) {
      oldestSlot = getAddress(slot) < getAddress(oldestSlot) ? slot : oldestSlot;
    }
    return oldestSlot;
  }

  /** Returns null if a concurrent write has left lengths that exceed {@code chunk}. */
  private static @Nullable Result copyResult(byte[] chunk, int offset, int keyLength) {
    int hashesStart = offset + HEADER_BYTES + keyLength;
    if (hashesStart > chunk.length) {
      return null;
    }
    int hashCount = getLength(chunk, offset, 1);
    int rowStart = hashesStart + hashCount * Integer.BYTES;
    int rowEnd = rowStart + getLength(chunk, offset, 2);
    if (rowEnd > chunk.length) {
      return null;
    }
    int[] keyHashes = new int[hashCount];
    for (int hashIndex = 0; hashIndex < hashCount; hashIndex++) {
      keyHashes[hashIndex] = (int) INT.get(chunk, hashesStart + hashIndex * Integer.BYTES);
    }
    return new Result(
        (long) LONG.get(chunk, offset + POSITION_OFFSET),
        new Reply.Rows(
            new Page(Arrays.copyOfRange(chunk, rowStart, rowEnd), null),
            new Reply.ReadSet(keyHashes, (long) LONG.get(chunk, offset + EPOCH_OFFSET))));
  }

  /** Returns the address of {@code byteCount} free bytes within one chunk. */
  private long allocateRecord(int byteCount) {
    int chunkBytes = 1 << chunkShift;
    long address = writer.endAddress;
    if (getOffset(address) + byteCount > chunkBytes) {
      address += chunkBytes - getOffset(address);
    }
    if (getOffset(address) == 0) {
      if (getChunk(address).length == 0) {
        chunks[getChunkIndex(address)] = new byte[chunkBytes];
      } else {
        startAddress = address - (long) (chunks.length - 1) * chunkBytes;
        VarHandle.storeStoreFence();
      }
    }
    writer.endAddress = address + byteCount;
    return address;
  }

  private int getCapacity(long address) {
    return getLength(getChunk(address), getOffset(address), 3);
  }

  private static int getLength(byte[] chunk, int offset, int lengthIndex) {
    return (char) ((long) LONG.get(chunk, offset + LENGTHS_OFFSET) >>> (lengthIndex * LENGTH_BITS));
  }

  private long getAddress(int slot) {
    return (index[slot] >>> TAG_BITS) * RECORD_ALIGNMENT;
  }

  private byte[] getChunk(long address) {
    return chunks[getChunkIndex(address)];
  }

  private int getChunkIndex(long address) {
    return (int) ((address >> chunkShift) % chunks.length);
  }

  private int getOffset(long address) {
    return (int) address & ((1 << chunkShift) - 1);
  }

  private int getBucketStart(long hash) {
    return PADDING_LONGS + (int) Math.unsignedMultiplyHigh(hash, bucketCount) * BUCKET_LONGS;
  }

  private static long computeHash(long namespace, byte[] key) {
    long hash = (namespace * HASH_MULTIPLIER + ByteKey.computeHash(key)) * HASH_MULTIPLIER;
    return hash ^ (hash >>> Integer.SIZE);
  }

  /** Apart from the table's fields, which every lookup reads. */
  private static final class Writer {
    final AtomicBoolean isBusy = new AtomicBoolean();
    long endAddress;

    Writer(long endAddress) {
      this.endAddress = endAddress;
    }
  }
}
