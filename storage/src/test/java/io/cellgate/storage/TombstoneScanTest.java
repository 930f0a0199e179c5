package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans over long runs of keys without a visible row, in RocksDB and among recent versions. */
class TombstoneScanTest {
  private static final EngineResources RESOURCES = new EngineResources(64 << 20, 1);

  private static final int KEY_COUNT = 20_000;
  private static final int MAX_KEYS_PER_STEP = 200;
  private static final Write MARKER = new Write(new byte[] {(byte) 0xFF}, new byte[0]);
  private static final KeyRange ALL_KEYS = new KeyRange(toKey(0), toKey(KEY_COUNT));

  private record Scan(List<Integer> rows, int tombstoneCount, int longestStep) {}

  private Engine engine;
  private VersionStore store;
  private int position;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    engine = RocksEngine.open(directory, RESOURCES);
    store = new VersionStore(engine, 0, 0, new RowCache(1 << 10));
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsAreBoundedWhereverTheTombstonesAre(boolean descending) {
    List<Integer> rows = descending ? List.of(KEY_COUNT - 1, 0) : List.of(0, KEY_COUNT - 1);
    commitKeys(IntStream.range(0, KEY_COUNT), true);
    assertBounded(scanStore(ALL_KEYS, descending, position - 1), List.of());
    evictThrough(position);
    commitKeys(IntStream.range(1, KEY_COUNT - 1), false);
    try (SnapshotView snapshot = store.retain(position)) {
      assertBounded(scanAll(snapshot, descending), rows);
    }
    assertBounded(scanStore(ALL_KEYS, descending, position), rows);
    evictThrough(position);
    assertBounded(scanAll(engine, descending), rows);
    try (Engine.Snapshot snapshot = engine.createSnapshot()) {
      commitKeys(IntStream.range(0, KEY_COUNT), true);
      evictThrough(position);
      engine.flush();
      assertBounded(scanAll(snapshot, descending), rows);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queueHeadIsCrossedOnlyOnce(boolean descending) {
    commitKeys(IntStream.range(0, KEY_COUNT), true);
    for (int count = 0; count < KEY_COUNT; count += 40) {
      int first = descending ? KEY_COUNT - count - 40 : count;
      commitKeys(IntStream.range(first, first + 40), false);
      evictThrough(position - 50);
      try (Cursor cursor = store.scan(ALL_KEYS, descending, position, _ -> {})) {
        cursor.stopAtTombstones();
        int tombstoneCount = 0;
        while (cursor.advance() && cursor.isTombstone()) {
          tombstoneCount++;
        }
        assertThat(tombstoneCount).isLessThan(4);
      }
    }
  }

  @Test
  void flushedTombstonesAreCompactedAway() throws InterruptedException {
    for (boolean isPresent : List.of(true, false)) {
      commitKeys(IntStream.range(0, KEY_COUNT), isPresent);
      evictThrough(position);
      engine.flush();
    }
    long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (scanAll(engine, false).tombstoneCount() > 0) {
      assertThat(deadline - System.nanoTime()).as("nanoseconds left for compaction").isPositive();
      Thread.sleep(20);
    }
  }

  @Test
  void scansMatchEveryPositionUnderRandomRangeWrites() {
    Random random = new Random(1);
    int keyCount = 3000;
    int[] newestPositions = new int[2 * keyCount];
    List<BitSet> states = new ArrayList<>(List.of(new BitSet()));
    for (int step = 0; step < 1200; step++) {
      int first = random.nextInt(keyCount);
      int end = first + 1 + random.nextInt(random.nextBoolean() ? 2 : 600);
      boolean isPresent = random.nextInt(end - first > 2 ? 6 : 2) == 0;
      BitSet state = (BitSet) states.getLast().clone();
      state.set(first, end, isPresent);
      states.add(state);
      commitKeys(IntStream.range(first, end), isPresent);
      Arrays.fill(newestPositions, first, end, position);
      evictThrough(position - random.nextInt(5, 60));
      if (step % 400 == 399) {
        engine.flush();
      }
      for (boolean descending : List.of(false, true)) {
        int cut = random.nextInt((int) store.getFloorPosition(), position + 1);
        int start = random.nextInt(keyCount);
        int limit = start + random.nextInt(keyCount);
        List<Integer> expected =
            states.get(cut).stream().filter(key -> key >= start && key < limit).boxed().toList();
        assertThat(scanStore(new KeyRange(toKey(start), toKey(limit)), descending, cut).rows())
            .isEqualTo(descending ? expected.reversed() : expected);
        assertThat(store.findChainsAbove(new KeyRange(toKey(start), toKey(limit)), cut))
            .hasSize(
                (int)
                    IntStream.range(start, limit)
                        .filter(key -> newestPositions[key] > cut)
                        .count());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowWithManyVersionsIsFoundAtEveryDistanceFromTheSkipLimit(boolean descending) {
    List<Integer> rows = IntStream.range(0, 150).map(gap -> gap * (gap + 1) / 2).boxed().toList();
    commitKeys(IntStream.range(0, KEY_COUNT), false);
    for (int version = 0; version < 200; version++) {
      commitKeys(rows.stream().mapToInt(key -> key), true);
      evictThrough(position);
    }
    try (Engine.Snapshot snapshot = engine.createSnapshot()) {
      for (int version = 0; version < 200; version++) {
        commitKeys(rows.stream().mapToInt(key -> key), version % 2 == 0);
        evictThrough(position);
      }
      assertBounded(scanAll(snapshot, descending), descending ? rows.reversed() : rows);
    }
    assertBounded(scanAll(engine, descending), List.of());
  }

  private static void assertBounded(Scan scan, List<Integer> expectedRows) {
    assertThat(scan.rows()).isEqualTo(expectedRows);
    assertThat(scan.tombstoneCount()).isPositive();
    assertThat(scan.longestStep()).isLessThan(MAX_KEYS_PER_STEP);
  }

  private void commitKeys(IntStream keys, boolean isPresent) {
    position++;
    List<Version> versions =
        keys.mapToObj(key -> new Write(toKey(key), isPresent ? new byte[0] : null))
            .map(write -> new Version(write, position, position))
            .toList();
    store.add(new VersionStore.Change(1, position, position, versions, List.of(), List.of()));
  }

  private void evictThrough(int lastPosition) {
    for (Eviction eviction; (eviction = store.startEviction(lastPosition, _ -> MARKER)) != null; ) {
      store.finishEviction(eviction, eviction.tryWrite());
      while (store.releaseStored()) {}
    }
  }

  private Scan scanStore(KeyRange range, boolean descending, int cut) {
    return BlockingReads.runRead(
        store, () -> readScan(store.scan(range, descending, cut, _ -> {}), descending));
  }

  private static Scan scanAll(KeyValueReader reader, boolean descending) {
    return readScan(reader.scan(ALL_KEYS, descending), descending);
  }

  private static Scan readScan(Cursor cursor, boolean descending) {
    List<Integer> rows = new ArrayList<>();
    int tombstoneCount = 0;
    int longestStep = 0;
    try (cursor) {
      cursor.stopAtTombstones();
      for (int previous = descending ? KEY_COUNT : -1; cursor.advance(); ) {
        int key = ByteBuffer.wrap(cursor.getKey()).getInt();
        int step = descending ? previous - key : key - previous;
        assertThat(step).isPositive();
        longestStep = Math.max(longestStep, step);
        previous = key;
        if (cursor.isTombstone()) {
          tombstoneCount++;
        } else {
          rows.add(key);
        }
      }
    }
    return new Scan(rows, tombstoneCount, longestStep);
  }

  private static byte[] toKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
