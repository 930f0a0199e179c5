package io.cellgate.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index with a TreeMap while it grows to many leaves and shrinks to none. */
class ChainIndexTest {
  private final ChainIndex index = new ChainIndex();
  private final NavigableMap<byte[], VersionChain> expected = new TreeMap<>(KeyRange.KEY_ORDER);
  private final Deque<Version> versions = new ArrayDeque<>();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {3, 100, 2000, 60_000})
  void agreesWithATreeMap(int keyCount) {
    int position = 0;
    for (int addPercent : new int[] {90, 50, 0, 70, 0}) {
      for (int step = 0; step < 2000; step++) {
        if (random.nextInt(100) < addPercent) {
          position++;
          int keyNumber = random.nextBoolean() ? position % keyCount : random.nextInt(keyCount);
          addVersion(new Version(new Write(encodeKey(keyNumber), null), position, position));
        } else if (!versions.isEmpty()) {
          removeOldestVersion();
        }
        checkReads(encodeKey(random.nextInt(keyCount)), encodeKey(random.nextInt(keyCount + 1)));
      }
      assertThat(index.iterateAllChains()).toIterable().isEqualTo(List.copyOf(expected.values()));
    }
    assertThat(index.iterateAllChains()).isExhausted();
  }

  @Test
  void findsChainsThatAreUnsortedOrBeyondTheHashTable() {
    int keyCount = 4 * ChainTable.MAX_SIZE;
    int position = 0;
    for (int addPercent : new int[] {90, 30, 70, 0, 0}) {
      for (int step = 0; step < keyCount; step++) {
        if (random.nextInt(100) < addPercent) {
          position++;
          int keyNumber = random.nextInt(random.nextInt(10) == 0 ? 10 : keyCount);
          addVersion(new Version(new Write(encodeKey(keyNumber), null), position, position));
        } else if (!versions.isEmpty()) {
          removeOldestVersion();
        }
        byte[] key = encodeKey(random.nextInt(keyCount));
        assertThat(index.findChain(key)).isSameAs(expected.get(key));
      }
      assertThat(index.iterateAllChains()).toIterable().isEqualTo(List.copyOf(expected.values()));
    }
    assertThat(index.iterateAllChains()).isExhausted();
  }

  private void addVersion(Version version) {
    VersionChain chain = index.addVersion(version);
    assertThat(expected.put(version.write().key(), chain)).isIn(null, chain);
    assertThat(chain.getNewest()).isSameAs(version);
    versions.addLast(version);
  }

  private void removeOldestVersion() {
    Version version = versions.removeFirst();
    VersionChain chain = requireNonNull(expected.get(version.write().key()));
    if (chain.getNewest().equals(version)) {
      expected.remove(version.write().key());
    }
    index.removeOldestVersion(chain);
  }

  private void checkReads(byte[] start, byte[] end) {
    assertThat(index.findChain(start)).isSameAs(expected.get(start));
    KeyRange range = new KeyRange(start, end);
    boolean descending = random.nextBoolean();
    assertThat(index.iterateChains(range, descending))
        .toIterable()
        .isEqualTo(List.copyOf(range.selectFrom(expected, descending).values()));
  }

  /** Key 0 is empty, like the start of the first leaf. */
  private static byte[] encodeKey(int keyNumber) {
    return keyNumber == 0 ? new byte[0] : new byte[] {(byte) (keyNumber >> 8), (byte) keyNumber};
  }
}
