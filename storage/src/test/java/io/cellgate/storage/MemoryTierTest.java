package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's memory tier gives the whole engine's answer, or reports a miss. */
final class MemoryTierTest {
  private static final int KEY_COUNT = 30_000;

  /** So many engines leave each one the minimum of open table files. */
  private static final int ENGINE_COUNT = 1 << 20;

  private final Random random = new Random(1);
  private final MemoryEngine expected = new MemoryEngine();
  @TempDir Path root;
  private int hitCount;
  private int missCount;

  @Test
  void neverTakesAMissForAnAbsentKeyOrTheEndOfAScan() {
    try (EngineResources resources = new EngineResources(512 << 10, ENGINE_COUNT);
        Engine engine = RocksEngine.open(root, resources)) {
      // Ascending keys make disjoint files, which compaction does not merge.
      for (int start = 0; start < KEY_COUNT; start += 1000) {
        writeKeys(engine, start, 1000, 1, 1);
        engine.flush();
      }
      writeKeys(engine, 2000, 500, 1, 0);
      writeKeys(engine, 0, 1000, 3, 0.5);
      engine.flush();
      writeKeys(engine, 0, 2000, 7, 0.5);
      for (int round = 0; round < 10_000; round++) {
        int key = random.nextInt(random.nextBoolean() ? 4000 : KEY_COUNT + 100);
        compareRead(engine, reader -> Arrays.toString(reader.get(encodeKey(key))));
        KeyRange range = new KeyRange(encodeKey(key), encodeKey(key + random.nextInt(300)));
        boolean descending = random.nextBoolean();
        compareRead(engine, reader -> listEntries(reader.scan(range, descending)));
      }
    }
    assertThat(hitCount).isGreaterThan(2000);
    assertThat(missCount).isGreaterThan(2000);
  }

  @Test
  void readOfTheDiskMakesTheKeyAHit() {
    try (EngineResources resources = new EngineResources(8 << 20, 1);
        Engine engine = RocksEngine.open(root, resources)) {
      writeKeys(engine, 0, 1000, 1, 1);
      engine.flush();
      byte[] key = encodeKey(500);
      assertThatThrownBy(() -> engine.getMemoryTier().get(key))
          .isInstanceOf(CacheMissException.class);
      assertThat(engine.get(key)).isEqualTo(expected.get(key));
      assertThat(engine.getMemoryTier().get(key)).isEqualTo(expected.get(key));
    }
  }

  @Test
  void stopsSearchingWhileMostReadsMissAndResumesAfterHits() {
    try (EngineResources resources = new EngineResources(8 << 20, 1);
        Engine engine = RocksEngine.open(root, resources)) {
      writeKeys(engine, 0, KEY_COUNT, 1, 1);
      engine.flush();
      Function<KeyValueReader, Object> readCachedKey =
          reader -> Arrays.toString(reader.get(encodeKey(0)));
      for (int key = 0; key < KEY_COUNT; key += 200) {
        byte[] uncachedKey = encodeKey(key);
        compareRead(engine, reader -> Arrays.toString(reader.get(uncachedKey)));
      }
      compareRead(engine, readCachedKey);
      assertThat(hitCount).isZero();

      for (int count = 0; count < 100; count++) {
        compareRead(engine, readCachedKey);
      }
      assertThat(hitCount).isGreaterThan(90);
    }
  }

  private void compareRead(Engine engine, Function<KeyValueReader, Object> read) {
    Object result;
    try {
      result = read.apply(engine.getMemoryTier());
      hitCount++;
    } catch (CacheMissException _) {
      result = read.apply(engine);
      missCount++;
    }
    assertThat(result).isEqualTo(read.apply(expected));
  }

  private void writeKeys(Engine engine, int start, int count, int step, double putShare) {
    List<Write> writes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[random.nextInt(200)];
      random.nextBytes(value);
      writes.add(
          new Write(
              encodeKey(start + index * step), random.nextDouble() < putShare ? value : null));
    }
    while (!engine.tryWrite(writes, List.of())) {
      engine.flush();
    }
    expected.tryWrite(writes, List.of());
  }

  private static List<Integer> listEntries(Cursor cursor) {
    List<Integer> hashes = new ArrayList<>();
    try (cursor) {
      while (cursor.advance()) {
        hashes.add(Arrays.hashCode(cursor.getKey()) + Arrays.hashCode(cursor.getValue()));
      }
    }
    return hashes;
  }

  private static byte[] encodeKey(int key) {
    return new byte[] {0, (byte) (key >> 16), (byte) (key >> 8), (byte) key};
  }
}
