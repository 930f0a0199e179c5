package io.cellgate.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteCacheTest {
  @Test
  void neverReturnsAnythingButTheLatestValue() {
    Random random = new Random(1);
    ByteCache cache = new ByteCache(16 << 10);
    Map<Integer, byte[]> latestValues = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 200_000; step++) {
      int key = random.nextInt(600);
      int action = random.nextInt(10_000);
      if (action == 0) {
        cache.clear();
        latestValues.clear();
      } else if (action < 500) {
        cache.remove(encodeKey(key));
        latestValues.remove(key);
      } else if (action < 4000) {
        byte[] value = new byte[action < 520 ? 4000 : random.nextInt(60)];
        random.nextBytes(value);
        cache.put(encodeKey(key), value);
        latestValues.put(key, value);
      } else {
        ByteReader found = cache.find(encodeKey(key));
        if (found != null) {
          assertThat(found.readRaw(found.getRemaining())).isEqualTo(latestValues.get(key));
          hitCount++;
        }
      }
    }
    assertThat(hitCount).isGreaterThan(30_000);
  }

  @Test
  void keepsNearlyAllRecordsThatFit() {
    ByteCache cache = new ByteCache(8 << 20);
    IntStream.range(0, 100_000).forEach(key -> cache.put(encodeKey(key), new byte[40]));
    assertThat(
            IntStream.range(0, 100_000).filter(key -> cache.find(encodeKey(key)) != null).count())
        .isGreaterThan(98_000);
  }

  @Test
  void replacingAValueOfEqualLengthEvictsNothing() {
    ByteCache cache = new ByteCache(1 << 10);
    cache.put(encodeKey(1), encodeKey(1));
    IntStream.range(0, 1000).forEach(version -> cache.put(encodeKey(2), encodeKey(version)));
    assertThat(cache.find(encodeKey(1))).isNotNull();
    assertThat(cache.find(encodeKey(2)).readInt()).isEqualTo(999);
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeInt(key).toByteArray();
  }
}
