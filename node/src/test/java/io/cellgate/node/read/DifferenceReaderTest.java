package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ValueChange;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compares checkpoints by their recorded keys, and without usable records. */
class DifferenceReaderTest {
  private static final int KEY_COUNT = 200;

  private final Random random = new Random(1);
  private final MemoryEngine engine = new MemoryEngine();
  private final Map<Long, Long> positionsById = new TreeMap<>();
  private final Map<Long, Checkpoint> checkpointsById = new TreeMap<>();
  private ChangedKeys changedKeys = new ChangedKeys(engine);
  private long position = 1;

  @Test
  void findsExactlyTheChangesBetweenAnyTwoCutsWhileOthersAreReleased() {
    writeRandomKeys(KEY_COUNT);
    for (int round = 0; round < 40; round++) {
      long newerId = createCut();
      for (long olderId : positionsById.keySet()) {
        assertThat(countVisitedKeys(olderId, newerId))
            .isLessThanOrEqualTo((int) (newerId - olderId));
      }
      if (random.nextBoolean()) {
        releaseCut(List.copyOf(positionsById.keySet()).get(random.nextInt(positionsById.size())));
      }
      writeRandomKeys(5);
      if (round % 7 == 0) {
        changedKeys = new ChangedKeys(engine);
        changedKeys.setCuts(positionsById);
      }
    }

    List.copyOf(positionsById.keySet()).forEach(this::releaseCut);
    writeRandomKeys(1);
    try (Cursor cursor =
        engine.scan(new KeyRange(new byte[] {-1}, new byte[] {-1, -1, -1}), false)) {
      assertThat(cursor.advance()).as("a record is left").isFalse();
    }
  }

  @Test
  void comparesAllKeysAfterAGapInTheRecords() {
    writeRandomKeys(KEY_COUNT);
    long olderId = createCut();
    releaseCut(olderId);
    writeRandomKeys(10);
    // A crash can bring a checkpoint back before its files are deleted.
    positionsById.put(olderId, olderId);
    assertThat(countVisitedKeys(olderId, createCut())).isGreaterThan(KEY_COUNT / 4);
  }

  private long createCut() {
    positionsById.put(position, position);
    changedKeys.setCuts(positionsById);
    changedKeys.recordStart(position);
    checkpointsById.put(position, engine.createCheckpoint());
    return position;
  }

  private void releaseCut(long id) {
    positionsById.remove(id);
    changedKeys.setCuts(positionsById);
  }

  private void writeRandomKeys(int count) {
    for (int index = 0; index < count; index++) {
      byte[] key = {(byte) random.nextInt(KEY_COUNT)};
      byte[] value = random.nextInt(4) == 0 ? null : new byte[] {(byte) random.nextInt(3)};
      position++;
      assertThat(
              changedKeys.tryWrite(
                  List.of(new Write(key, value)), List.of(), () -> Map.of(key, position)))
          .isTrue();
    }
  }

  /** Also asserts that the changes are those that reading every key shows. */
  private int countVisitedKeys(long olderId, long newerId) {
    Checkpoint older = requireNonNull(checkpointsById.get(olderId));
    Checkpoint newer = requireNonNull(checkpointsById.get(newerId));
    List<String> expected = new ArrayList<>();
    for (int number = 0; number < KEY_COUNT; number++) {
      byte[] key = {(byte) number};
      if (!Arrays.equals(older.get(key), newer.get(key))) {
        expected.add(formatChange(key, new ValueChange(older.get(key), newer.get(key)).encode()));
      }
    }
    List<String> actual = new ArrayList<>();
    int keyCount = 0;
    try (Cursor cursor =
        new DifferenceReader(olderId, older, newer).scan(KeyRange.ALL_KEYS, false)) {
      cursor.stopAtTombstones();
      for (; cursor.advance(); keyCount++) {
        if (!cursor.isTombstone()) {
          actual.add(formatChange(cursor.getKey(), cursor.getValue()));
        }
      }
    }
    assertThat(actual).isEqualTo(expected);
    return keyCount;
  }

  private static String formatChange(byte[] key, byte[] change) {
    return Arrays.toString(key) + Arrays.toString(change);
  }

  @Test
  void newCutIsNotChargedForTheRecordsOfOlderCuts() {
    long olderId = createCut();
    writeRandomKeys(KEY_COUNT);
    long newerId = createCut();
    assertThat(hasRecordsSince(newerId)).isFalse();
    writeRandomKeys(1);
    assertThat(hasRecordsSince(newerId)).isTrue();
    assertThat(hasRecordsSince(olderId)).isTrue();
  }

  private boolean hasRecordsSince(long cutId) {
    try (Cursor cursor = engine.scan(ChangedKeys.getRecordsSince(cutId), false)) {
      return cursor.advance();
    }
  }
}
