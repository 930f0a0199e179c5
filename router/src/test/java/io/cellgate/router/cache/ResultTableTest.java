package io.cellgate.router.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.transport.protocol.Reply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultTableTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 4 << 10, 100_000, 8 << 20})
  void returnsTheLastResultOfAKeyOrNone(int capacityBytes) {
    ResultTable table = new ResultTable(capacityBytes);
    Map<Integer, Long> positionByKey = new HashMap<>();
    SplittableRandom random = new SplittableRandom(capacityBytes);
    for (long position = 1; position <= 50_000; position++) {
      int key = random.nextInt(1 + random.nextInt(3000));
      ResultTable.Result result = findCheckedResult(table, key);
      if (result != null) {
        assertThat(result.position()).isEqualTo(positionByKey.get(key));
      } else if (capacityBytes == 8 << 20) {
        assertThat(positionByKey).doesNotContainKey(key);
      }
      putResult(table, key, position);
      positionByKey.put(key, position);
      assertThat(findCheckedResult(table, key)).isNotNull();
    }
  }

  @Test
  void keyThatIsReplacedAllTheTimeEvictsNoOther() {
    ResultTable table = new ResultTable(16 << 10);
    putResult(table, 1, 1);
    for (long position = 1; position < 10_000; position++) {
      putResult(table, 2, position);
    }
    assertThat(findCheckedResult(table, 1)).isNotNull();
  }

  @Test
  void holdsMostOfItsCapacityAndNoMore() {
    ResultTable table = new ResultTable(1 << 20);
    Reply.Rows rows = new Reply.Rows(new Page(new byte[200], null));
    IntStream.range(0, 20_000).forEach(key -> table.putResult(0, encodeKey(key), 1, rows));
    long keptCount =
        IntStream.range(0, 20_000)
            .filter(key -> table.findResult(0, encodeKey(key)) != null)
            .count();
    assertThat(keptCount * 200).isBetween(600_000L, 1L << 20);
  }

  @Test
  void dropsARecordAboveTheLimit() {
    ResultTable table = new ResultTable(8 << 20);
    Reply.Rows rows = new Reply.Rows(new Page(new byte[ResultTable.MAX_RECORD_BYTES], null));
    table.putResult(0, encodeKey(1), 1, rows);
    assertThat(table.findResult(0, encodeKey(1))).isNull();
  }

  /** The first capacity makes lookups race with evictions, and the second with replacements. */
  @ParameterizedTest
  @ValueSource(ints = {2 << 10, 1 << 20})
  void concurrentLookupSeesOnlyWholeResults(int capacityBytes) {
    ResultTable table = new ResultTable(capacityBytes);
    List<CompletableFuture<Integer>> hitCounts =
        IntStream.range(0, 4)
            .mapToObj(seed ->
                CompletableFuture.supplyAsync(
                    () -> readAndWrite(table, seed), Thread.ofPlatform()::start))
            .toList();
    assertThat(hitCounts).allSatisfy(hitCount -> assertThat(hitCount.join()).isPositive());
  }

  private static int readAndWrite(ResultTable table, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int hitCount = 0;
    for (int step = 0; step < 1_000_000; step++) {
      int key = random.nextInt(24);
      if (random.nextInt(3) == 0) {
        putResult(table, key, random.nextLong(1, 1 << 20));
      } else if (findCheckedResult(table, key) != null) {
        hitCount++;
      }
    }
    return hitCount;
  }

  /** Three keys share the same bytes in different namespaces. */
  private static void putResult(ResultTable table, int key, long position) {
    table.putResult(key % 3, encodeKey(key / 3), position, createRows(key, position));
  }

  private static ResultTable.Result findCheckedResult(ResultTable table, int key) {
    ResultTable.Result result = table.findResult(key % 3, encodeKey(key / 3));
    if (result != null) {
      Reply.Rows expected = createRows(key, result.position());
      Reply.Rows actual = result.rows();
      if (!Arrays.equals(actual.page().output(), expected.page().output())
          || !Arrays.equals(actual.readSet().keyHashes(), expected.readSet().keyHashes())
          || actual.readSet().recoveryEpoch() != expected.readSet().recoveryEpoch()) {
        throw new AssertionError("Key %d has another result than was put".formatted(key));
      }
    }
    return result;
  }

  private static Reply.Rows createRows(int key, long position) {
    SplittableRandom random = new SplittableRandom(position * 4096 + key);
    byte[] row = new byte[random.nextInt(64)];
    random.nextBytes(row);
    int[] keyHashes = random.ints(random.nextInt(1, 4)).toArray();
    return new Reply.Rows(new Page(row, null), new Reply.ReadSet(keyHashes, random.nextLong()));
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeVarInt(key).toByteArray();
  }
}
