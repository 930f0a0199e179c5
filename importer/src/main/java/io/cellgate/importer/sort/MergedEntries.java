package io.cellgate.importer.sort;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;

/** The entries that some runs have in one partition, in ascending order. Not thread-safe. */
public final class MergedEntries implements Iterator<SortEntry>, AutoCloseable {
  private record Head(SortEntry entry, Iterator<SortEntry> remaining) {}

  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>((left, right) -> left.entry.compareTo(right.entry));

  MergedEntries(List<Run> runs, int partition) {
    runs.forEach(run -> addNext(run.iterateEntries(partition, decompressor)));
  }

  private void addNext(Iterator<SortEntry> entries) {
    if (entries.hasNext()) {
      heads.add(new Head(entries.next(), entries));
    }
  }

  @Override
  public boolean hasNext() {
    return !heads.isEmpty();
  }

  @Override
  public SortEntry next() {
    Head head = heads.remove();
    addNext(head.remaining);
    if (heads.isEmpty()) {
      close();
    }
    return head.entry;
  }

  @Override
  public void close() {
    decompressor.close();
  }
}
