package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.ValueChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose values differ between two checkpoints, with a {@link ValueChange} as each one's
 * value. It visits only the {@link ChangedKeys} if their records are complete, and else all keys.
 */
record DifferenceReader(long olderId, KeyValueReader older, KeyValueReader newer)
    implements KeyValueReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return encodeChange(older.get(key), newer.get(key));
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    if (descending) {
      throw new UnsupportedOperationException("Changes are scanned only in ascending order");
    }
    DifferenceCursor cursor = new DifferenceCursor();
    try {
      cursor.openSources(range);
    } catch (RuntimeException e) {
      cursor.close();
      throw e;
    }
    return cursor;
  }

  private static byte @Nullable [] encodeChange(
      byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    return Arrays.equals(oldValue, newValue) ? null : new ValueChange(oldValue, newValue).encode();
  }

  /** Merges its sources. A key whose value is unchanged counts as a tombstone. */
  private final class DifferenceCursor implements Cursor {
    private final List<Source> sources = new ArrayList<>();
    private boolean readsRecords;
    private boolean stopsAtTombstones;
    private byte @Nullable [] key;
    private byte @Nullable [] change;
    private int comparedBytes;

    void openSources(KeyRange range) {
      List<byte[]> prefixes = ChangedKeys.findPrefixes(olderId, older, newer);
      readsRecords = prefixes != null;
      if (prefixes == null) {
        sources.add(new Source(older.scan(range, false)));
        sources.add(new Source(newer.scan(range, false)));
      } else {
        for (byte[] prefix : prefixes) {
          KeyRange records =
              new KeyRange(
                  ChangedKeys.createRecordKey(prefix, range.start()),
                  ChangedKeys.createRecordKey(prefix, range.end()));
          sources.add(new Source(newer.scan(records, false)));
        }
      }
      sources.forEach(Source::advance);
    }

    @Override
    public boolean advance() {
      do {
        byte[] lowest = null;
        for (Source source : sources) {
          if (source.key != null
              && (lowest == null || Arrays.compareUnsigned(source.key, lowest) < 0)) {
            lowest = source.key;
          }
        }
        if (lowest == null) {
          return false;
        }
        key = lowest;
        byte[] oldValue = readsRecords ? older.get(lowest) : sources.getFirst().findValue(lowest);
        byte[] newValue = readsRecords ? newer.get(lowest) : sources.getLast().findValue(lowest);
        change = encodeChange(oldValue, newValue);
        comparedBytes = change == null && oldValue != null ? 2 * oldValue.length : 0;
        for (Source source : sources) {
          if (Arrays.equals(source.key, lowest)) {
            source.advance();
          }
        }
      } while (change == null && !stopsAtTombstones);
      return true;
    }

    @Override
    public void stopAtTombstones() {
      stopsAtTombstones = true;
    }

    @Override
    public boolean isTombstone() {
      return change == null;
    }

    @Override
    public int getComparedBytes() {
      return comparedBytes;
    }

    @Override
    public byte[] getKey() {
      return requireNonNull(key);
    }

    @Override
    public byte[] getValue() {
      return requireNonNull(change);
    }

    @Override
    public void close() {
      sources.forEach(source -> source.cursor.close());
    }

    private final class Source {
      final Cursor cursor;

      /** Null at the end. */
      byte @Nullable [] key;

      Source(Cursor cursor) {
        this.cursor = cursor;
        cursor.stopAtTombstones();
      }

      void advance() {
        if (!cursor.advance()) {
          key = null;
        } else {
          key = readsRecords ? ChangedKeys.getChangedKey(cursor.getKey()) : cursor.getKey();
        }
      }

      byte @Nullable [] findValue(byte[] expectedKey) {
        return Arrays.equals(key, expectedKey) && !cursor.isTombstone() ? cursor.getValue() : null;
      }
    }
  }
}
