package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * An unbiased estimate of the entries in a key range, from a number of seeks that is logarithmic in
 * their count. It divides the range by the first byte in which its keys differ, continues in a
 * random part, and multiplies the final count by the numbers of parts (Knuth's estimator). The keys
 * must be prefix-free. See journal/table-sizes.md.
 */
final class RangeSample {
  private static final int MAX_COUNTED_KEYS = 64;

  /** Enough for the digits and letters of text. */
  private static final int MAX_LISTED_BYTES = 40;

  /** No step reads further entries after this many bytes. */
  private static final int MAX_STEP_BYTES = 1 << 20;

  private final ShardView view;
  private long readBytes;

  private RangeSample(ShardView view) {
    this.view = view;
  }

  /** {@code weight} is the inverse of the probability with which {@code range} was chosen. */
  static byte[] encodeArguments(KeyRange range, double weight, long seed) {
    ByteWriter writer = new ByteWriter();
    range.writeTo(writer);
    return writer.writeLong(Double.doubleToLongBits(weight)).writeLong(seed).toByteArray();
  }

  /**
   * The shard program. Each page is one step, and the last has the estimated numbers of entries and
   * of bytes.
   */
  static byte @Nullable [] samplePage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(continuation == null ? arguments : continuation);
    KeyRange range = KeyRange.readFrom(reader);
    double weight = Double.longBitsToDouble(reader.readLong());
    SplittableRandom random = new SplittableRandom(reader.readLong());
    RangeSample sample = new RangeSample(view);
    Scan head = sample.readKeys(range, false, MAX_COUNTED_KEYS);
    long headBytes = sample.readBytes;
    byte[] last = sample.readKeys(range, true, 1).last;
    if (head.first == null || last == null || KeyRange.KEY_ORDER.compare(head.last, last) >= 0) {
      output
          .writeVarLong(Math.round(weight * head.entryCount))
          .writeVarLong(Math.round(weight * headBytes));
      return null;
    }
    sample.readBytes = 0;
    List<byte[]> bounds = sample.divideRange(range, head.first, last);
    int partCount = bounds.size() - 1;
    int part = random.nextInt(partCount);
    return encodeArguments(
        new KeyRange(bounds.get(part), bounds.get(part + 1)),
        weight * partCount,
        random.nextLong());
  }

  /** The ends of a scan, which can be deleted keys, and the number of entries in it. */
  private record Scan(byte @Nullable [] first, byte @Nullable [] last, int entryCount) {}

  private Scan readKeys(KeyRange range, boolean descending, int maxKeyCount) {
    byte[] first = null;
    byte[] last = null;
    int entryCount = 0;
    try (Cursor cursor = view.scan(range, descending)) {
      cursor.stopAtTombstones();
      for (int keyCount = 0;
          keyCount < maxKeyCount
              && (keyCount == 0 || readBytes < MAX_STEP_BYTES)
              && cursor.advance();
          keyCount++) {
        last = cursor.getKey();
        first = first == null ? last : first;
        if (!cursor.isTombstone()) {
          entryCount++;
          readBytes += last.length + cursor.copyValue(new byte[0]);
        }
      }
    }
    return new Scan(first, last, entryCount);
  }

  /**
   * Returns the bounds of at least two parts of {@code range}: one for each byte that occurs where
   * {@code first} and {@code last} differ, or for each possible byte if those are too many to list.
   */
  private List<byte[]> divideRange(KeyRange range, byte[] first, byte[] last) {
    int offset = Arrays.mismatch(first, last);
    int lastByte = getByte(last, offset);
    List<byte[]> bounds = new ArrayList<>(List.of(range.start()));
    for (int value = getByte(first, offset) + 1; value <= lastByte; value++) {
      byte[] bound = Arrays.copyOf(last, offset + 1);
      bound[offset] = (byte) value;
      if (bounds.size() < MAX_LISTED_BYTES && readBytes < MAX_STEP_BYTES) {
        byte[] next = readKeys(new KeyRange(bound, range.end()), false, 1).first;
        value = next == null ? value : Math.clamp(getByte(next, offset), value, lastByte);
        bound[offset] = (byte) value;
      }
      bounds.add(bound);
    }
    bounds.add(range.end());
    return bounds;
  }

  /** Returns -1 after the end of {@code key}. */
  private static int getByte(byte[] key, int index) {
    return index < key.length ? Byte.toUnsignedInt(key[index]) : -1;
  }
}
