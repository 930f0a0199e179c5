package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.lang.reflect.Proxy;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionStoreTest {
  private static final int KEY_COUNT = 12;
  private static final Write MARKER = new Write(new byte[] {(byte) 0xFF}, new byte[0]);

  private final Random random = new Random(1);
  private final Deque<LoadedRows> loads = new ArrayDeque<>();

  @Test
  void rowsFromTheDiskEvictNoCachedRow() {
    RowCache cache = new RowCache(1 << 10);
    Engine hotEngine = new MemoryEngine();
    hotEngine.tryWrite(List.of(new Write(toBytes(0), toBytes(7))), List.of());
    VersionStore hotStore = new VersionStore(hotEngine, 0, 0, cache);
    assertThat(hotStore.get(toBytes(0), 0)).isEqualTo(toBytes(7));
    // From now on, only the cache can answer with the row.
    hotEngine.tryWrite(List.of(new Write(toBytes(0), null)), List.of());

    VersionStore coldStore = new VersionStore(createEngine(1), 0, 0, cache);
    for (int key = 0; key < 120; key++) {
      LoadedRows rows = coldStore.createLoadedRows();
      rows.load(new CacheMissException.Get(toBytes(key)));
      assertThat(coldStore.useLoadedRows(rows)).isTrue();
      assertThat(coldStore.get(toBytes(key), 0)).isNull();
      coldStore.dropLoadedRows();
    }

    assertThat(hotStore.get(toBytes(0), 0)).isEqualTo(toBytes(7));
  }

  @Test
  void preloadedRowThatAnIngestionReplacesIsNotCached() {
    Engine engine = new MemoryEngine();
    engine.tryWrite(List.of(new Write(toBytes(1), toBytes(7))), List.of());
    VersionStore store = new VersionStore(engine, 0, 0, new RowCache(1 << 10));
    RowBatch batch = store.createRowBatch(KeyRange.ALL_KEYS);
    batch.readRows();
    assertThat(store.tryCacheRows(batch)).isTrue();

    store.startIngestion();
    engine.tryWrite(List.of(new Write(toBytes(1), toBytes(8))), List.of());
    store.finishIngestion(KeyRange.ofKey(toBytes(1)));

    assertThat(store.get(toBytes(1), 0)).isEqualTo(toBytes(8));
  }

  @Test
  void rowOfADiscardedRangeIsNotCached() {
    VersionStore store = new VersionStore(new MemoryEngine(), 0, 0, new RowCache(1 << 10));
    Version version = new Version(new Write(toBytes(1), toBytes(7)), 1, 1);
    store.add(new VersionStore.Change(1, 1, 1, List.of(version), List.of(), List.of()));
    store.add(
        new VersionStore.Change(
            1, 2, 2, List.of(), List.of(), List.of(KeyRange.ofKey(toBytes(1)))));
    Eviction eviction = store.startEviction(2, _ -> MARKER);
    store.finishEviction(eviction, eviction.tryWrite());
    store.releaseStored();

    assertThat(store.get(toBytes(1), 2)).isNull();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2, 1})
  void matchesFullCopiesOfEveryPosition(double missRate) {
    Engine engine = createEngine(missRate);
    VersionStore store = new VersionStore(engine, 0, 0, new RowCache(1 << 10));
    List<NavigableMap<Integer, Integer>> statesByPosition =
        new ArrayList<>(List.of(new TreeMap<>()));
    Map<Integer, SnapshotView> snapshotsByPosition = new HashMap<>();
    Eviction eviction = null;
    RowBatch batch = null;
    boolean written = false;
    for (int position = 1; position <= 3000; position++) {
      NavigableMap<Integer, Integer> state = new TreeMap<>(statesByPosition.getLast());
      List<Version> versions = new ArrayList<>();
      for (int key : random.ints(random.nextInt(4), 0, KEY_COUNT).distinct().toArray()) {
        Integer value = random.nextInt(3) == 0 ? null : random.nextInt(100);
        state.compute(key, (_, _) -> value);
        versions.add(
            new Version(
                new Write(toBytes(key), value == null ? null : toBytes(value)),
                position,
                position));
      }
      statesByPosition.add(state);
      store.add(new VersionStore.Change(1, position, position, versions, List.of(), List.of()));
      // Reads fall between the steps of an eviction, and some evictions write nothing.
      switch (random.nextInt(6)) {
        case 0 -> {
          if (eviction == null) {
            eviction = store.startEviction(position - random.nextInt(40), _ -> MARKER);
          }
        }
        case 1 -> written |= eviction != null && eviction.tryWrite();
        case 2 -> {
          if (eviction != null) {
            store.finishEviction(eviction, written);
            eviction = null;
            written = false;
          }
        }
        case 3 -> store.releaseStored();
        case 4 -> {
          if (batch != null) {
            var _ = store.tryCacheRows(batch);
            batch = null;
          } else if (eviction == null) {
            batch = store.createRowBatch(KeyRange.ALL_KEYS);
            batch.readRows();
          }
        }
        default -> {}
      }

      int cut = random.nextInt((int) store.getFloorPosition(), position + 1);
      int start = random.nextInt(KEY_COUNT);
      int end = random.nextInt(start, KEY_COUNT + 1);
      boolean descending = random.nextBoolean();
      NavigableMap<Integer, Integer> expected =
          statesByPosition.get(cut).subMap(start, true, end, false);
      KeyRange range = new KeyRange(toBytes(start), toBytes(end));
      assertThat(readWithLoads(store, () -> readAll(store.scan(range, descending, cut, _ -> {}))))
          .containsExactlyEntriesOf(descending ? expected.descendingMap() : expected);
      Integer expectedValue = statesByPosition.get(cut).get(start);
      assertThat(readWithLoads(store, () -> store.get(toBytes(start), cut)))
          .isEqualTo(expectedValue == null ? null : toBytes(expectedValue));
      assertThat(store.findLogIndex(cut)).isEqualTo(cut);
      if (position % 100 == 0) {
        snapshotsByPosition.put(cut, store.retain(cut));
      }
    }
    while (store.hasChangeThrough(Long.MAX_VALUE)) {
      if (eviction != null) {
        store.finishEviction(eviction, eviction.tryWrite());
      }
      store.releaseStored();
      eviction = store.startEviction(Long.MAX_VALUE, _ -> MARKER);
    }
    assertThat(store.getMemoryBytes()).isZero();
    snapshotsByPosition.forEach((cut, view) ->
        assertThat(readAll(view.scan(new KeyRange(toBytes(0), toBytes(KEY_COUNT)), false)))
            .containsExactlyEntriesOf(statesByPosition.get(cut)));
  }

  @Test
  void evictedCutHasLateResolvesAndCostsNoVisitOfOtherKeys() {
    VersionStore store = new VersionStore(new MemoryEngine(), 0, 0, new RowCache(1 << 10));
    // A real entry has one commit position. Here only the first version is above the cut, so each
    // other key that is visited, in the entry or in the index of keys, appears in the overlay.
    List<Version> later = new ArrayList<>();
    for (int key = 0; key < 100_000; key++) {
      Write write =
          new Write(new ByteWriter().writeByte(9).writeInt(key).toByteArray(), toBytes(0));
      later.add(new Version(write, key == 0 ? 11 : 10, 10));
    }
    ReadCountingList countedVersions = new ReadCountingList(later);
    store.add(new VersionStore.Change(1, 1, 11, countedVersions, List.of(), List.of()));
    Version resolved = new Version(new Write(toBytes(1), toBytes(7)), 10, 8);
    store.add(new VersionStore.Change(1, 2, 12, List.of(resolved), List.of(), List.of()));

    countedVersions.readCount = 0;
    SnapshotView view = store.retainEvicted(10);
    assertThat(view.getOverlay().size()).as("writes in the overlay").isOne();
    assertThat(countedVersions.readCount).as("reads of the later entry's versions").isOne();
    assertThat(readAll(view.scan(KeyRange.ALL_KEYS, false))).isEqualTo(Map.of(1, 7));
    assertThat(store.retainEvicted(9).getOverlay()).isEmpty();
  }

  @Test
  void evictedCutMergesLargeAndSmallResolves() {
    VersionStore store = new VersionStore(new MemoryEngine(), 0, 0, new RowCache(1 << 10));
    int[] keySteps = {30_001, 2, 20_000, 3, 50_003, 701};
    for (int index = 1; index <= keySteps.length; index++) {
      List<Version> versions = new ArrayList<>();
      for (int key = 0; key < 200_000; key += keySteps[index - 1]) {
        Write write = new Write(new ByteWriter().writeInt(key).toByteArray(), toBytes(index));
        versions.add(new Version(write, index, index));
      }
      store.add(new VersionStore.Change(1, index, 10 + index, versions, List.of(), List.of()));
    }

    for (int position = 1; position <= keySteps.length; position++) {
      assertThat(
              store
                  .retainEvicted(position)
                  .getOverlay()
                  .equals(store.retain(position).getOverlay()))
          .as("the overlays at %d are equal", position)
          .isTrue();
    }
  }

  /** A real entry is in key order. Here each pair of keys is swapped, which a sort would undo. */
  @Test
  void evictedCutDoesNotSortALargeResolve() {
    VersionStore store = new VersionStore(new MemoryEngine(), 0, 0, new RowCache(1 << 10));
    int pairCount = 50_000;
    List<Version> large = new ArrayList<>();
    for (int index = 0; index < 2 * pairCount; index++) {
      byte[] key = new ByteWriter().writeByte(2).writeInt(index ^ 1).toByteArray();
      large.add(new Version(new Write(key, toBytes(0)), 2, 2));
    }
    Version earlier = new Version(new Write(toBytes(3), toBytes(0)), 1, 1);
    Version later = new Version(new Write(toBytes(1), toBytes(0)), 3, 3);
    store.add(new VersionStore.Change(1, 1, 11, List.of(earlier), List.of(), List.of()));
    store.add(new VersionStore.Change(1, 2, 12, large, List.of(), List.of()));
    store.add(new VersionStore.Change(1, 3, 13, List.of(later), List.of(), List.of()));

    List<byte[]> keys = store.retainEvicted(3).getOverlay().stream().map(Write::key).toList();
    long swappedPairCount =
        IntStream.range(1, keys.size())
            .filter(index -> KeyRange.KEY_ORDER.compare(keys.get(index - 1), keys.get(index)) > 0)
            .count();
    assertThat(keys.size()).isEqualTo(2 * pairCount + 2);
    assertThat(swappedPairCount).isEqualTo(pairCount);
  }

  private static final class ReadCountingList extends AbstractList<Version> {
    private final List<Version> versions;
    int readCount;

    ReadCountingList(List<Version> versions) {
      this.versions = versions;
    }

    @Override
    public Version get(int index) {
      readCount++;
      return versions.get(index);
    }

    @Override
    public int size() {
      return versions.size();
    }
  }

  /** Uses rows that were loaded for earlier reads, and so before later evictions. */
  private <T> T readWithLoads(VersionStore store, Supplier<T> read) {
    LoadedRows rows = loads.size() < 20 || random.nextInt(4) == 0 ? null : loads.removeFirst();
    for (int loadCount = 0; loadCount < KEY_COUNT; loadCount++) {
      if (rows == null || !store.useLoadedRows(rows)) {
        rows = store.createLoadedRows();
        store.useLoadedRows(rows);
      }
      try {
        T result = read.get();
        loads.addLast(rows);
        return result;
      } catch (CacheMissException miss) {
        // As a dry run does, which can read other ranges than the real one.
        KeyRange range =
            new KeyRange(toBytes(random.nextInt(KEY_COUNT)), toBytes(random.nextInt(KEY_COUNT)));
        try (Cursor cursor = rows.scan(range, random.nextBoolean())) {
          cursor.advance();
        }
        rows.load(miss.getRead());
      } finally {
        store.dropLoadedRows();
      }
    }
    throw new AssertionError("the read makes no progress");
  }

  private Engine createEngine(double missRate) {
    Engine engine = new MemoryEngine();
    KeyValueReader memoryTier =
        new KeyValueReader() {
          @Override
          public byte[] get(byte[] key) {
            if (random.nextDouble() < missRate) {
              throw new CacheMissException(new CacheMissException.Get(key));
            }
            return engine.get(key);
          }

          @Override
          public Cursor scan(KeyRange range, boolean descending) {
            if (!range.isEmpty() && random.nextDouble() < missRate) {
              throw new CacheMissException(new CacheMissException.Scan(range, descending, 0));
            }
            return engine.scan(range, descending);
          }
        };
    return (Engine)
        Proxy.newProxyInstance(
            Engine.class.getClassLoader(),
            new Class<?>[] {Engine.class},
            (_, method, arguments) ->
                method.getName().equals("getMemoryTier")
                    ? memoryTier
                    : method.invoke(engine, arguments));
  }

  private static Map<Integer, Integer> readAll(Cursor cursor) {
    Map<Integer, Integer> entries = new LinkedHashMap<>();
    try (cursor) {
      while (cursor.advance()) {
        assertThat(entries.put((int) cursor.getKey()[0], (int) cursor.getValue()[0])).isNull();
      }
    }
    return entries;
  }

  private static byte[] toBytes(int value) {
    return new byte[] {(byte) value};
  }
}
