package io.cellgate.node.read;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.storage.Engine;
import io.cellgate.storage.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records in the engine which keys are written while this replica holds a named cut, so that a
 * later checkpoint knows where it can differ from that cut. See journal/incremental-export.md.
 *
 * <pre>
 * FF FF 'K' id key   the key was written above the cut id, and above no cut with a higher id
 * FF FF 'S' id       every write above the cut id has such a record in this engine
 * </pre>
 *
 * <p>Neither a state transfer nor the copy of a cut includes these keys.
 */
final class ChangedKeys {
  static final KeyRange KEY_RECORDS = KeyRange.ofPrefix(createPrefix('K'));
  private static final KeyRange START_RECORDS = KeyRange.ofPrefix(createPrefix('S'));
  private static final int PREFIX_LENGTH = KEY_RECORDS.start().length + Long.BYTES;
  private static final byte[] NO_VALUE = {};

  /** {@code cleanupCount} rises whenever records become obsolete. */
  private record Cuts(NavigableMap<Long, Long> positionsById, long cleanupCount) {}

  private final Engine engine;
  private volatile Cuts cuts;
  private volatile long completedCleanupCount;

  ChangedKeys(Engine engine) {
    this.engine = engine;
    try (Cursor cursor =
        engine.scan(new KeyRange(KEY_RECORDS.start(), START_RECORDS.end()), false)) {
      cuts = new Cuts(new TreeMap<>(), cursor.advance() ? 1 : 0);
    }
  }

  /** Sets the named cuts that this replica holds. */
  void setCuts(Map<Long, Long> positionsById) {
    Cuts previous = cuts;
    boolean keepsAll = positionsById.keySet().containsAll(previous.positionsById.keySet());
    cuts = new Cuts(new TreeMap<>(positionsById), previous.cleanupCount + (keepsAll ? 0 : 1));
  }

  /**
   * Runs {@link Engine#tryWrite}, with the records in the same batch.
   *
   * @param findPositions returns the commit position of each written key
   */
  boolean tryWrite(
      List<Write> writes, List<KeyRange> deletedRanges, Supplier<Map<byte[], Long>> findPositions) {
    Cuts current = cuts;
    boolean needsCleanup = current.cleanupCount != completedCleanupCount;
    if (current.positionsById.isEmpty() && !needsCleanup) {
      return engine.tryWrite(writes, deletedRanges);
    }
    List<Write> batch = new ArrayList<>(writes);
    findPositions.get().forEach((key, position) -> addRecord(batch, current, key, position));
    List<KeyRange> ranges = new ArrayList<>(deletedRanges);
    if (needsCleanup) {
      ranges.addAll(findObsoleteRanges(current.positionsById.navigableKeySet()));
    }
    boolean isWritten = engine.tryWrite(batch, ranges);
    if (isWritten) {
      completedCleanupCount = current.cleanupCount;
    }
    return isWritten;
  }

  private static void addRecord(List<Write> batch, Cuts cuts, byte[] key, long position) {
    for (Map.Entry<Long, Long> cut : cuts.positionsById.descendingMap().entrySet()) {
      if (position > cut.getValue()) {
        batch.add(new Write(createRecordKey(createKeyPrefix(cut.getKey()), key), NO_VALUE));
        return;
      }
    }
  }

  /**
   * Precedes the checkpoint of the cut {@code id}, whose flush makes the record durable. If the
   * engine stalls, there is no record, and exports compare all keys.
   */
  void recordStart(long id) {
    engine.tryWrite(List.of(new Write(createStartKey(id), NO_VALUE)), List.of());
  }

  /** Returns the records for a checkpoint's {@code overlay}, which count for every earlier cut. */
  static List<Write> createOverlayRecords(List<Write> overlay) {
    byte[] prefix = createKeyPrefix(Long.MAX_VALUE);
    return overlay.stream()
        .map(write -> new Write(createRecordKey(prefix, write.key()), NO_VALUE))
        .toList();
  }

  /**
   * Returns the prefixes of the records in {@code newer} that cover all changes since {@code
   * older}, the cut {@code olderId}, or null if the records are incomplete.
   */
  static @Nullable List<byte[]> findPrefixes(
      long olderId, KeyValueReader older, KeyValueReader newer) {
    if (older.get(createStartKey(olderId)) == null || newer.get(createStartKey(olderId)) == null) {
      return null;
    }
    List<byte[]> prefixes = new ArrayList<>();
    for (byte[] start = createKeyPrefix(olderId); ; ) {
      try (Cursor cursor = newer.scan(new KeyRange(start, KEY_RECORDS.end()), false)) {
        if (!cursor.advance()) {
          return prefixes;
        }
        prefixes.add(Arrays.copyOf(cursor.getKey(), PREFIX_LENGTH));
        start = KeyRange.ofPrefix(prefixes.getLast()).end();
      }
    }
  }

  /** Returns the records that the cut {@code id} needs: those of the writes above it. */
  static KeyRange getRecordsSince(long id) {
    return new KeyRange(createKeyPrefix(id), KEY_RECORDS.end());
  }

  static byte[] createRecordKey(byte[] prefix, byte[] key) {
    byte[] recordKey = Arrays.copyOf(prefix, PREFIX_LENGTH + key.length);
    System.arraycopy(key, 0, recordKey, PREFIX_LENGTH, key.length);
    return recordKey;
  }

  static byte[] getChangedKey(byte[] recordKey) {
    return Arrays.copyOfRange(recordKey, PREFIX_LENGTH, recordKey.length);
  }

  private static List<KeyRange> findObsoleteRanges(NavigableSet<Long> ids) {
    List<KeyRange> ranges = new ArrayList<>();
    ranges.add(
        ids.isEmpty()
            ? KEY_RECORDS
            : new KeyRange(KEY_RECORDS.start(), createKeyPrefix(ids.getFirst())));
    byte[] start = START_RECORDS.start();
    for (long id : ids) {
      ranges.add(new KeyRange(start, createStartKey(id)));
      start = KeyRange.getSuccessor(createStartKey(id));
    }
    ranges.add(new KeyRange(start, START_RECORDS.end()));
    return ranges;
  }

  private static byte[] createKeyPrefix(long id) {
    return appendId(KEY_RECORDS.start(), id);
  }

  private static byte[] createStartKey(long id) {
    return appendId(START_RECORDS.start(), id);
  }

  /** Keys are in the order of their ids. */
  private static byte[] appendId(byte[] prefix, long id) {
    return ByteBuffer.allocate(PREFIX_LENGTH).put(prefix).putLong(id ^ Long.MIN_VALUE).array();
  }

  private static byte[] createPrefix(char tag) {
    return new byte[] {(byte) 0xFF, (byte) 0xFF, (byte) tag};
  }
}
