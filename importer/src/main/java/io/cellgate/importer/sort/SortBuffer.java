package io.cellgate.importer.sort;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Collects the entries of whole chunks in memory, until they become a run. Not thread-safe. */
public final class SortBuffer {
  private final Map<Integer, ByteWriter> entriesByPartition = new HashMap<>();
  private final List<Long> chunkIds = new ArrayList<>();
  private long byteCount;

  public void addEntry(int partition, SortEntry entry) {
    ByteWriter entries = entriesByPartition.computeIfAbsent(partition, _ -> new ByteWriter());
    byteCount -= entries.getSize();
    entry.writeTo(entries);
    byteCount += entries.getSize();
  }

  /** Records that this buffer has all entries of the chunk {@code chunkId}. */
  public void addChunk(long chunkId) {
    chunkIds.add(chunkId);
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Moves the content to a new run in {@code directory}. */
  public void flushTo(RunDirectory directory) {
    if (!chunkIds.isEmpty()) {
      directory.addRun(chunkIds, new TreeSet<>(entriesByPartition.keySet()), this::removeSorted);
    }
    clear();
  }

  public void clear() {
    entriesByPartition.clear();
    chunkIds.clear();
    byteCount = 0;
  }

  private Iterator<SortEntry> removeSorted(int partition) {
    ByteWriter encoded = requireNonNull(entriesByPartition.remove(partition));
    List<SortEntry> entries = new ArrayList<>();
    for (ByteReader reader = new ByteReader(encoded.getBuffer(), 0, encoded.getSize());
        reader.getRemaining() > 0; ) {
      entries.add(SortEntry.readFrom(reader));
    }
    entries.sort(null);
    return entries.iterator();
  }
}
