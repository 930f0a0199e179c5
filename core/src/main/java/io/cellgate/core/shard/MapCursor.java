package io.cellgate.core.shard;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A scan of a map that is ordered by {@link KeyRange#KEY_ORDER} and does not change meanwhile. */
public final class MapCursor implements Cursor {
  private final Iterator<Map.Entry<byte[], byte[]>> iterator;
  private final Runnable onClose;
  private Map.@Nullable Entry<byte[], byte[]> entry;

  public MapCursor(
      NavigableMap<byte[], byte[]> entries, KeyRange range, boolean descending, Runnable onClose) {
    this.iterator = range.selectFrom(entries, descending).entrySet().iterator();
    this.onClose = onClose;
  }

  @Override
  public boolean advance() {
    entry = iterator.hasNext() ? iterator.next() : null;
    return entry != null;
  }

  @Override
  public byte[] getKey() {
    return requireNonNull(entry).getKey();
  }

  @Override
  public byte[] getValue() {
    return requireNonNull(entry).getValue();
  }

  @Override
  public void close() {
    onClose.run();
  }
}
