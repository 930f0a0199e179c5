package io.cellgate.storage;

import io.cellgate.core.codec.ByteCache;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads at any recent position. The engine holds the state as of one log entry some seconds ago,
 * and the changes of later entries wait in memory. So applying an entry reads nothing, the disk
 * holds no old versions, and replaying the log after a restart rebuilds the history. See
 * journal/version-store.md.
 */
public final class VersionStore {
  private static final int MAX_WRITES_PER_EVICTION = 2048;

  /**
   * The effect of one log entry.
   *
   * @param position of the entry; at or above the commit position of all its versions
   * @param metadata unversioned writes, which only a restart or a state transfer reads
   */
  public record Change(
      long term,
      long index,
      long position,
      List<Version> versions,
      List<Write> metadata,
      List<KeyRange> discardedRanges) {
    private long getMemoryBytes() {
      long byteCount = Write.sumMemoryBytes(metadata);
      for (Version version : versions) {
        byteCount += version.write().getMemoryBytes();
      }
      return byteCount;
    }
  }

  private final Engine engine;

  /** Results of the engine's point reads. A hit saves the JNI call and the search. */
  private final ByteCache rowCache;

  private final ChainIndex chains = new ChainIndex();

  /** The chain of each version in {@link #changes}, in the same order. */
  private final Deque<VersionChain> chainsInLogOrder = new ArrayDeque<>();

  private final Deque<Change> changes = new ArrayDeque<>();
  private long floorPosition;
  private long floorIndex;
  private long memoryBytes;
  private int stagedCount;

  /** Creates a store over {@code engine}, which holds the state as of the given entry. */
  public VersionStore(Engine engine, long floorIndex, long floorPosition, long rowCacheBytes) {
    this.engine = engine;
    this.rowCache = new ByteCache(rowCacheBytes);
    this.floorIndex = floorIndex;
    this.floorPosition = floorPosition;
  }

  /** Returns the lowest position that can be read. */
  public long getFloorPosition() {
    return floorPosition;
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns whether a change at or below {@code position} is still in memory. */
  public boolean hasChangeThrough(long position) {
    return !changes.isEmpty() && changes.getFirst().position() <= position;
  }

  public void add(Change change) {
    changes.addLast(change);
    memoryBytes += change.getMemoryBytes();
    stage(change.versions(), change.versions().size());
    stagedCount = 0;
  }

  /**
   * Indexes up to {@code maxCount} more of the next change's {@code versions} ahead of {@link
   * #add}, and returns whether all are indexed. The caller keeps readers from them until then.
   */
  public boolean stage(List<Version> versions, int maxCount) {
    int endIndex = Math.min(versions.size(), stagedCount + maxCount);
    for (; stagedCount < endIndex; stagedCount++) {
      Version version = versions.get(stagedCount);
      chainsInLogOrder.addLast(chains.addVersion(version));
    }
    return stagedCount == versions.size();
  }

  /** Returns the versions of {@code key} that are still in memory. */
  public @Nullable VersionChain findChain(byte[] key) {
    return chains.findChain(key);
  }

  public Iterable<VersionChain> findChains(KeyRange range) {
    return () -> chains.iterateChains(range, false);
  }

  public byte @Nullable [] get(byte[] key, long position) {
    VersionChain chain = chains.findChain(key);
    Version version = chain == null ? null : chain.findAt(position);
    return version == null ? getStored(key) : version.write().value();
  }

  private byte @Nullable [] getStored(byte[] key) {
    ByteReader cached = rowCache.find(key);
    if (cached != null) {
      return cached.readNullableBytes();
    }
    byte[] value = engine.get(key);
    rowCache.put(key, new ByteWriter().writeNullableBytes(value).toByteArray());
    return value;
  }

  /**
   * Returns the versions committed above {@code position}, or null if unknown or more than {@code
   * maxCount}.
   */
  public @Nullable List<Version> findVersionsAbove(long position, int maxCount) {
    if (position < floorPosition) {
      return null;
    }
    List<Version> versions = new ArrayList<>();
    for (Change change : changes.reversed()) {
      if (change.position() <= position) {
        break;
      }
      if (versions.size() + change.versions().size() > maxCount) {
        return null;
      }
      versions.addAll(change.versions());
    }
    return versions;
  }

  /** Scans at {@code position}, and passes every chain up to the cursor to {@code onChain}. */
  public Cursor scan(
      KeyRange range, boolean descending, long position, Consumer<VersionChain> onChain) {
    Iterator<VersionChain> remaining = chains.iterateChains(range, descending);
    Supplier<@Nullable Write> overlay =
        () -> {
          while (remaining.hasNext()) {
            VersionChain chain = remaining.next();
            onChain.accept(chain);
            Version version = chain.findAt(position);
            if (version != null) {
              return version.write();
            }
          }
          return null;
        };
    return MergeCursor.merge(engine.scan(range, descending), overlay, descending);
  }

  /** Returns the index of the last entry at or below {@code position}. */
  public long findLogIndex(long position) {
    for (Change change : changes.reversed()) {
      if (change.position() <= position) {
        return change.index();
      }
    }
    return floorIndex;
  }

  /** Freezes the cut {@code position}, at or below which no PREPARE may be in doubt. */
  public FrozenView freeze(long position) {
    NavigableMap<byte[], Write> overlay = new TreeMap<>(KeyRange.KEY_ORDER);
    for (Iterator<VersionChain> remaining = chains.iterateAllChains(); remaining.hasNext(); ) {
      Version version = remaining.next().findAt(position);
      if (version != null) {
        overlay.put(version.write().key(), version.write());
      }
    }
    return new FrozenView(engine.createSnapshot(), overlay);
  }

  /**
   * Moves a bounded number of the changes at or below {@code position} into the engine, atomically
   * with the write that {@code createMarker} returns for the last of them.
   *
   * @return whether it moved any
   */
  public boolean evictThrough(long position, Function<Change, Write> createMarker) {
    List<Change> evicted = new ArrayList<>();
    NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
    List<KeyRange> discardedRanges = new ArrayList<>();
    int writeCount = 0;
    for (Change change : changes) {
      if (change.position() > position || writeCount >= MAX_WRITES_PER_EVICTION) {
        break;
      }
      evicted.add(change);
      change.versions().forEach(version -> writes.put(version.write().key(), version.write()));
      change.metadata().forEach(write -> writes.put(write.key(), write));
      discardedRanges.addAll(change.discardedRanges());
      writeCount += change.versions().size() + change.metadata().size();
    }
    if (evicted.isEmpty()) {
      return false;
    }
    List<Write> batch = new ArrayList<>(writes.values());
    batch.add(createMarker.apply(evicted.getLast()));
    if (!engine.tryWrite(batch, discardedRanges)) {
      return false;
    }
    writes.keySet().forEach(rowCache::remove);
    if (!discardedRanges.isEmpty()) {
      rowCache.clear();
    }
    evicted.forEach(_ -> removeOldestChange());
    return true;
  }

  private void removeOldestChange() {
    Change change = changes.removeFirst();
    change.versions().forEach(_ -> chains.removeOldestVersion(chainsInLogOrder.removeFirst()));
    memoryBytes -= change.getMemoryBytes();
    floorIndex = change.index();
    floorPosition = change.position();
  }
}
