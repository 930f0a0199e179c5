package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one request has read from an engine's disk. The request keeps it until it ends, so it makes
 * progress however small the caches are. One thread at a time uses it: {@link #get}, {@link #scan}
 * and {@link #load} block, and record what they read. See {@link VersionStore#useLoadedRows}.
 */
public final class LoadedRows implements KeyValueReader {
  private static final int MIN_SCAN_ENTRIES = 16;
  private static final int MAX_SCAN_ENTRIES = 16_384;
  private static final int MAX_SCAN_BYTES = 4 << 20;

  /** Precedes every read, so the later evictions turn each result into a current one. */
  final EvictionLog.Mark mark;

  private final Engine engine;
  private final Map<ByteKey, Write> pointReads = new HashMap<>(4);

  /** The entries in {@link #scannedRanges}. One without a value is a stop at a tombstone. */
  private final NavigableMap<byte[], Write> scannedEntries = new TreeMap<>(KeyRange.KEY_ORDER);

  /** Neither overlapping nor adjacent, by start key. */
  private final NavigableMap<byte[], KeyRange> scannedRanges = new TreeMap<>(KeyRange.KEY_ORDER);

  private int scanEntryCount = MIN_SCAN_ENTRIES;
  private long memoryBytes;

  LoadedRows(Engine engine, EvictionLog.Mark mark) {
    this.engine = engine;
    this.mark = mark;
  }

  /** Makes sure that {@code read} gets further the next time. */
  public void load(CacheMissException.Read read) {
    switch (read) {
      case CacheMissException.Get(byte[] key) -> get(key);
      case CacheMissException.Scan(KeyRange range, boolean descending, int entryCount) -> {
        if (findScannedPrefix(range, descending) == null) {
          loadPrefix(range, descending, entryCount + scanEntryCount);
          scanEntryCount = Math.min(4 * scanEntryCount, MAX_SCAN_ENTRIES);
        }
      }
    }
  }

  private void loadPrefix(KeyRange range, boolean descending, int entryCount) {
    try (Cursor cursor = scan(range, descending)) {
      cursor.stopAtTombstones();
      long byteCount = 0;
      for (int count = 0;
          count < entryCount && byteCount < MAX_SCAN_BYTES && cursor.advance();
          count++) {
        byteCount += cursor.isTombstone() ? 0 : cursor.getValue().length;
      }
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return pointReads.computeIfAbsent(new ByteKey(key), _ -> readKey(key)).value();
  }

  private Write readKey(byte[] key) {
    Write entry = new Write(key, engine.get(key));
    memoryBytes += entry.getMemoryBytes();
    return entry;
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return new RecordingCursor(range, descending);
  }

  /** Returns a reader of what was loaded, which reads the rest from {@code fallback}. */
  KeyValueReader createReader(KeyValueReader fallback) {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        Write loaded = pointReads.get(new ByteKey(key));
        return loaded == null ? fallback.get(key) : loaded.value();
      }

      @Override
      public Cursor scan(KeyRange range, boolean descending) {
        return new ReplayCursor(range, descending, fallback);
      }
    };
  }

  /** Returns the first part of a scan of {@code range}, if it has been loaded. */
  private @Nullable KeyRange findScannedPrefix(KeyRange range, boolean descending) {
    Map.Entry<byte[], KeyRange> entry =
        descending
            ? scannedRanges.lowerEntry(range.end())
            : scannedRanges.floorEntry(range.start());
    if (entry == null) {
      return null;
    }
    KeyRange scanned = entry.getValue();
    if (descending
        ? KeyRange.KEY_ORDER.compare(scanned.end(), range.end()) < 0
        : !scanned.contains(range.start())) {
      return null;
    }
    return new KeyRange(
        getMaxKey(scanned.start(), range.start()),
        Collections.min(List.of(scanned.end(), range.end()), KeyRange.KEY_ORDER));
  }

  private void addScannedRange(KeyRange range) {
    if (range.isEmpty()) {
      return;
    }
    Map.Entry<byte[], KeyRange> before = scannedRanges.floorEntry(range.start());
    boolean joinsBefore =
        before != null && KeyRange.KEY_ORDER.compare(before.getValue().end(), range.start()) >= 0;
    byte[] start = before != null && joinsBefore ? before.getKey() : range.start();
    NavigableMap<byte[], KeyRange> joined = scannedRanges.subMap(start, true, range.end(), true);
    byte[] end =
        joined.isEmpty()
            ? range.end()
            : getMaxKey(range.end(), joined.lastEntry().getValue().end());
    joined.clear();
    scannedRanges.put(start, new KeyRange(start, end));
  }

  private static byte[] getMaxKey(byte[] left, byte[] right) {
    return KeyRange.KEY_ORDER.compare(left, right) < 0 ? right : left;
  }

  /** A cursor whose entries are {@link Write}s. */
  private abstract static class WriteCursor implements Cursor {
    final KeyRange range;
    final boolean descending;
    boolean stopsAtTombstones;
    private @Nullable Write entry;

    WriteCursor(KeyRange range, boolean descending) {
      this.range = range;
      this.descending = descending;
    }

    /** Returns the next row or tombstone, or null at the end. */
    abstract @Nullable Write readEntry();

    static @Nullable Write readEntryFrom(Cursor source) {
      return source.advance()
          ? new Write(source.getKey(), source.isTombstone() ? null : source.getValue())
          : null;
    }

    @Override
    public final boolean advance() {
      do {
        entry = readEntry();
      } while (entry != null && entry.value() == null && !stopsAtTombstones);
      return entry != null;
    }

    @Override
    public final void stopAtTombstones() {
      stopsAtTombstones = true;
    }

    @Override
    public final boolean isTombstone() {
      return requireNonNull(entry).value() == null;
    }

    @Override
    public final byte[] getKey() {
      return requireNonNull(entry).key();
    }

    @Override
    public final byte[] getValue() {
      return requireNonNull(requireNonNull(entry).value());
    }
  }

  private final class RecordingCursor extends WriteCursor {
    private final Cursor source;
    private @Nullable Write lastEntry;
    private boolean finished;

    RecordingCursor(KeyRange range, boolean descending) {
      super(range, descending);
      source = engine.scan(range, descending);
      source.stopAtTombstones();
    }

    @Override
    @Nullable Write readEntry() {
      lastEntry = finished ? null : readEntryFrom(source);
      if (lastEntry == null) {
        finished = true;
      } else {
        Write replaced = scannedEntries.put(lastEntry.key(), lastEntry);
        memoryBytes +=
            lastEntry.getMemoryBytes() - (replaced == null ? 0 : replaced.getMemoryBytes());
      }
      return lastEntry;
    }

    @Override
    public void close() {
      source.close();
      if (finished) {
        addScannedRange(range);
      } else if (lastEntry != null) {
        addScannedRange(range.getPartThrough(lastEntry.key(), descending));
      }
    }
  }

  private final class ReplayCursor extends WriteCursor {
    private final KeyValueReader fallback;
    private final Iterator<Write> loaded;
    private final KeyRange rest;
    private @Nullable Cursor restCursor;

    ReplayCursor(KeyRange range, boolean descending, KeyValueReader fallback) {
      super(range, descending);
      this.fallback = fallback;
      KeyRange prefix = range.isEmpty() ? null : findScannedPrefix(range, descending);
      if (prefix == null) {
        loaded = Collections.emptyIterator();
        rest = range;
      } else {
        loaded = prefix.selectFrom(scannedEntries, descending).values().iterator();
        rest =
            descending
                ? new KeyRange(range.start(), prefix.start())
                : new KeyRange(prefix.end(), range.end());
      }
    }

    @Override
    @Nullable Write readEntry() {
      if (loaded.hasNext()) {
        return loaded.next();
      }
      if (restCursor == null && !rest.isEmpty()) {
        restCursor = fallback.scan(rest, descending);
        restCursor.stopAtTombstones();
      }
      return restCursor == null ? null : readEntryFrom(restCursor);
    }

    @Override
    public void close() {
      if (restCursor != null) {
        restCursor.close();
      }
    }
  }
}
