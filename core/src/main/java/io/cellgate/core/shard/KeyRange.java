package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;

/** The keys from {@code start} inclusive to {@code end} exclusive, in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) {
  public static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

  /** All keys that programs can use. */
  public static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {(byte) 0xFF});

  /** Returns the range that holds only {@code key}. */
  public static KeyRange ofKey(byte[] key) {
    return new KeyRange(key, getSuccessor(key));
  }

  /** Returns the range of all keys that start with {@code prefix}, which has a byte below 0xFF. */
  public static KeyRange ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return new KeyRange(prefix, end);
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public boolean isEmpty() {
    return Arrays.compareUnsigned(start, end) >= 0;
  }

  public boolean contains(byte[] key) {
    return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
  }

  /** Returns whether this range and {@code other}, neither of which is empty, share a key. */
  public boolean overlaps(KeyRange other) {
    return Arrays.compareUnsigned(start, other.end) < 0
        && Arrays.compareUnsigned(other.start, end) < 0;
  }

  /** Returns the at most two parts of this range that are outside {@code other}. */
  public List<KeyRange> subtract(KeyRange other) {
    return Stream.of(
            new KeyRange(start, KEY_ORDER.compare(end, other.start) < 0 ? end : other.start),
            new KeyRange(KEY_ORDER.compare(start, other.end) > 0 ? start : other.end, end))
        .filter(part -> !part.isEmpty())
        .toList();
  }

  /** Returns the part of this range that a scan visits up to and including {@code key}. */
  public KeyRange getPartThrough(byte[] key, boolean descending) {
    return descending ? new KeyRange(key, end) : new KeyRange(start, getSuccessor(key));
  }

  /** Returns the part of this range that a scan visits after {@code key}. */
  public KeyRange getPartAfter(byte[] key, boolean descending) {
    return descending ? new KeyRange(start, key) : new KeyRange(getSuccessor(key), end);
  }

  /** Returns the entries of {@code map}, ordered by {@link #KEY_ORDER}, that are in this range. */
  public <V> NavigableMap<byte[], V> selectFrom(NavigableMap<byte[], V> map) {
    return map.subMap(start, true, isEmpty() ? start : end, false);
  }

  /** Like {@link #selectFrom(NavigableMap)}, in the order of a scan. */
  public <V> NavigableMap<byte[], V> selectFrom(NavigableMap<byte[], V> map, boolean descending) {
    return descending ? selectFrom(map).descendingMap() : selectFrom(map);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(start).writeBytes(end);
  }

  public static KeyRange readFrom(ByteReader reader) {
    return new KeyRange(reader.readBytes(), reader.readBytes());
  }
}
