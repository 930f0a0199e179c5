package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.Write;
import java.util.AbstractList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IntentIndexTest {
  private static final int KEY_COUNT = 12_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final IntentIndex index = new IntentIndex();

  /** The same writes as {@link #index}, as one intent per key. */
  private final IntentIndex reference = new IntentIndex();

  @Test
  void largeIntentsBlockTheSameReadsAsIndexedOnes() {
    for (int position = 10; position <= 60; position += 10) {
      int writeCount = position % 20 == 0 ? IntentIndex.MAX_INDEXED_WRITES + 1 : 1000;
      addIntent(position, position == 40 ? Intent.UNDECIDED : position, writeCount);
    }

    for (int attempt = 0; attempt < 20_000; attempt++) {
      int start = random.nextInt(KEY_COUNT + 10);
      byte[] key = encodeKey(start);
      KeyRange range = new KeyRange(key, encodeKey(start + random.nextInt(8)));
      long position = random.nextInt(70);
      boolean descending = random.nextBoolean();
      assertThat(index.findBlocking(key, position) == null)
          .isEqualTo(reference.findBlocking(key, position) == null);
      assertThat(findNewestWrite(index, key)).isSameAs(findNewestWrite(reference, key));
      assertThat(findBlockedKey(index, range, descending, position))
          .isEqualTo(findBlockedKey(reference, range, descending, position));
    }
  }

  @Test
  void removingALargeIntentUnblocksItsKeysAndWaiters() {
    Intent intent = addIntent(10, 10, IntentIndex.MAX_INDEXED_WRITES + 1);
    AtomicBoolean notified = new AtomicBoolean();
    intent.addWaiter(() -> notified.set(true));

    index.remove(intent);

    assertThat(index.findBlocking(intent.getWrites().getFirst().key(), 10)).isNull();
    assertThat(notified).isTrue();
  }

  @Test
  void aSearchDoesNotVisitEveryWriteOfALargeIntent() {
    AtomicInteger visitCount = new AtomicInteger();
    List<Write> writes =
        new AbstractList<>() {
          @Override
          public Write get(int key) {
            visitCount.incrementAndGet();
            return new Write(encodeKey(key), null);
          }

          @Override
          public int size() {
            return IntentIndex.MAX_INDEXED_WRITES + 1;
          }
        };
    Intent intent = new Intent(writes, 10, Intent.UNDECIDED, 0);
    index.add(intent);

    assertThat(index.findBlocking(encodeKey(7), 10)).isSameAs(intent);
    index.remove(intent);
    assertThat(visitCount).hasValueLessThan(20);
  }

  private Intent addIntent(long position, long commitPosition, int writeCount) {
    List<Write> writes =
        random
            .ints(0, KEY_COUNT)
            .distinct()
            .limit(writeCount)
            .sorted()
            .mapToObj(key -> new Write(encodeKey(key), null))
            .toList();
    writes.forEach(write -> reference.add(new Intent(List.of(write), position, commitPosition, 0)));
    Intent intent = new Intent(writes, position, commitPosition, 0);
    index.add(intent);
    return intent;
  }

  private static @Nullable Write findNewestWrite(IntentIndex intents, byte[] key) {
    IntentIndex.Entry entry = intents.findNewestDecided(key);
    return entry == null ? null : entry.write();
  }

  private static byte @Nullable [] findBlockedKey(
      IntentIndex intents, KeyRange range, boolean descending, long position) {
    IntentIndex.Entry entry = intents.findBlocking(range, descending, position);
    return entry == null ? null : entry.write().key();
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeInt(key).toByteArray();
  }
}
