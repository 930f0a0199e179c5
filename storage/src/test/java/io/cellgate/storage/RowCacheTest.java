package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowCacheTest {
  private static final byte[] VALUE = new byte[120];

  @ParameterizedTest
  @ValueSource(ints = {0, 16 << 10, 1 << 20})
  void returnsOnlyTheLatestValueOfItsOwnPartition(int capacityBytes) {
    Random random = new Random(1);
    RowCache cache = new RowCache(capacityBytes);
    List<RowCache.Partition> partitions = List.of(cache.createPartition(), cache.createPartition());
    int keyCount = Math.max(10, capacityBytes / 100);
    byte[][][] values = new byte[partitions.size()][keyCount][];
    int hitCount = 0;
    for (int step = 0; step < 500_000; step++) {
      int partitionIndex = random.nextInt(partitions.size());
      RowCache.Partition partition = partitions.get(partitionIndex);
      int key = random.nextInt(keyCount);
      int action = random.nextInt(1000);
      if (action < 300) {
        byte[] value = action < 30 ? null : new byte[action < 32 ? 20_000 : random.nextInt(120)];
        if (value != null) {
          random.nextBytes(value);
        }
        values[partitionIndex][key] = value;
        partition.recordWrite(new Write(encodeKey(key), value));
        continue;
      }
      byte[] expected = values[partitionIndex][key];
      boolean isCached = partition.containsKey(encodeKey(key));
      byte[] found = partition.get(encodeKey(key), createSource(isCached ? VALUE : expected));
      assertThat(Arrays.equals(found, expected)).as("step %d", step).isTrue();
      hitCount += isCached ? 1 : 0;
    }
    assertThat(hitCount).isGreaterThan(50_000);
  }

  @Test
  void keepsNearlyAllWrittenRowsThatFit() {
    RowCache.Partition partition = new RowCache(32 << 20).createPartition();
    int rowCount = 150_000;
    IntStream.range(0, rowCount)
        .forEach(key -> partition.recordWrite(new Write(encodeKey(key), VALUE)));

    assertThat(countCached(partition, 0, rowCount)).isGreaterThan(rowCount * 99L / 100);
  }

  @Test
  void fullCacheAdmitsOnlyRowsThatAreReadAgain() {
    RowCache.Partition partition = new RowCache(1 << 20).createPartition();
    readKeys(partition, 0, 1000);
    readKeys(partition, 1000, 100_000);
    IntStream.range(100_000, 200_000)
        .forEach(key -> partition.recordWrite(new Write(encodeKey(key), VALUE)));
    assertThat(countCached(partition, 0, 1000)).isGreaterThan(980);

    readKeys(partition, 200_000, 201_000);
    assertThat(countCached(partition, 200_000, 201_000)).isLessThan(20);
    readKeys(partition, 200_000, 201_000);
    assertThat(countCached(partition, 200_000, 201_000)).isGreaterThan(850);
  }

  @Test
  void replacingAValueOfEqualLengthEvictsNothing() {
    RowCache.Partition partition = new RowCache(1 << 10).createPartition();
    partition.get(encodeKey(1), createSource(encodeKey(1)));
    IntStream.range(0, 1000)
        .forEach(version -> partition.recordWrite(new Write(encodeKey(2), encodeKey(version))));

    assertThat(partition.get(encodeKey(1), createSource(null))).isEqualTo(encodeKey(1));
    assertThat(partition.get(encodeKey(2), createSource(null))).isEqualTo(encodeKey(999));
  }

  @Test
  void allocatesAsItFillsAndAtMostItsCapacity() {
    int capacityBytes = 8 << 20;
    try (CountingArena arena = new CountingArena()) {
      RowCache.Partition partition = new RowCache(capacityBytes, arena).createPartition();
      readKeys(partition, 0, 1000);
      assertThat(arena.allocatedBytes).isLessThan(capacityBytes / 8);

      for (int start = 0; start < 500_000; start += 1000) {
        readKeys(partition, start, start + 2000);
      }
      assertThat(arena.allocatedBytes).isBetween(capacityBytes * 3L / 4, (long) capacityBytes);
    }
  }

  private static void readKeys(RowCache.Partition partition, int startKey, int endKey) {
    for (int key = startKey; key < endKey; key++) {
      partition.get(encodeKey(key), createSource(VALUE));
    }
  }

  private static long countCached(RowCache.Partition partition, int startKey, int endKey) {
    return IntStream.range(startKey, endKey)
        .filter(key -> partition.containsKey(encodeKey(key)))
        .count();
  }

  private static KeyValueReader createSource(byte[] value) {
    return new KeyValueReader() {
      @Override
      public byte[] get(byte[] key) {
        return value;
      }

      @Override
      public Cursor scan(KeyRange range, boolean descending) {
        throw new UnsupportedOperationException();
      }
    };
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeInt(key).toByteArray();
  }

  private static final class CountingArena implements Arena {
    private final Arena delegate = Arena.ofConfined();
    long allocatedBytes;

    @Override
    public MemorySegment allocate(long byteSize, long byteAlignment) {
      allocatedBytes += byteSize;
      return delegate.allocate(byteSize, byteAlignment);
    }

    @Override
    public MemorySegment.Scope scope() {
      return delegate.scope();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
