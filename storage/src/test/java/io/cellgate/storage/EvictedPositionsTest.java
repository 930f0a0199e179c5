package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EvictedPositionsTest {
  private final Random random = new Random(1);

  @Test
  void rangeWithAnEvictedKeyIsNeverReadable() {
    int readableCount = 0;
    for (int round = 0; round < 2000; round++) {
      EvictedPositions positions = new EvictedPositions(5);
      List<byte[]> evicted = new ArrayList<>();
      for (int count = 0; count < 8; count++) {
        evicted.add(drawKey());
        positions.recordEviction(evicted.getLast(), 10);
      }
      for (int count = 0; count < 20; count++) {
        byte[] start = drawKey();
        KeyRange range =
            random.nextBoolean() || start.length == 0
                ? KeyRange.ofKey(start)
                : KeyRange.ofPrefix(start);
        boolean isReadable = positions.keepsVersionsAbove(range, 9);
        assertThat(isReadable && evicted.stream().anyMatch(range::contains)).isFalse();
        assertThat(positions.keepsVersionsAbove(range, 4)).isFalse();
        readableCount += isReadable ? 1 : 0;
      }
    }
    assertThat(readableCount).isGreaterThan(10_000);
  }

  private byte[] drawKey() {
    byte[] key = new byte[random.nextInt(13)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) random.nextInt(2);
    }
    return key;
  }
}
