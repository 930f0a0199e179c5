package io.cellgate.node.primary;

import static io.cellgate.core.shard.LockMode.EXCLUSIVE;
import static io.cellgate.core.shard.LockMode.GAP;
import static io.cellgate.core.shard.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.state.RangeLock;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final LockTable locks = new LockTable(steps::add);
  private final List<LockOwner> granted = new ArrayList<>();
  private final LockOwner first = createOwner(1);
  private final LockOwner second = createOwner(2);
  private final LockOwner third = createOwner(3);

  @Test
  void grantsTheOldestTransactionFirst() {
    locks.grant(encodeKey(1), EXCLUSIVE, second);
    enqueue(createRequest(1, EXCLUSIVE), third);
    enqueue(createRequest(1, EXCLUSIVE), first);

    locks.releaseAll(second);
    assertThat(granted).containsExactly(first);
    locks.releaseAll(first);
    assertThat(granted).containsExactly(first, third);
  }

  @Test
  void sharedRequestQueuesBehindAnOlderExclusiveOneUntilThatIsCancelled() {
    locks.grant(encodeKey(1), SHARED, first);
    assertThat(locks.findBlockers(createRequest(1, SHARED), third)).isEmpty();
    Cancellable wait = enqueue(createRequest(1, EXCLUSIVE), second);
    assertThat(locks.findBlockers(createRequest(1, SHARED), third)).containsExactly(second);
    enqueue(createRequest(1, SHARED), third);

    wait.cancel();
    assertThat(granted).containsExactly(third);
  }

  @Test
  void upgradeGoesBeforeOlderWaiters() {
    locks.grant(encodeKey(1), SHARED, second);
    locks.grant(createRangeLock(0, 5, SHARED), third);
    enqueue(createRequest(1, EXCLUSIVE), first);
    assertThat(locks.findBlockers(createRequest(1, EXCLUSIVE), third)).containsExactly(second);
    enqueue(createRequest(1, EXCLUSIVE), third);

    locks.releaseAll(second);
    assertThat(granted).containsExactly(third);
  }

  @Test
  void gapLockBlocksOnlyInsertsUntilItsLastHolderEnds() {
    locks.grant(createRangeLock(0, 5, GAP), first);
    locks.grant(createRangeLock(3, 9, GAP), second);
    LockRequest insert = new LockRequest(encodeKey(4), EXCLUSIVE, true);
    assertThat(locks.findBlockers(createRequest(4, EXCLUSIVE), third)).isEmpty();
    assertThat(locks.findBlockers(insert, third)).containsExactly(first, second);
    enqueue(insert, third);

    locks.releaseAll(first);
    assertThat(granted).isEmpty();
    locks.releaseAll(second);
    assertThat(granted).containsExactly(third);
  }

  @Test
  void releasingPartOfARangeKeepsTheLocksOfEarlierStatements() {
    locks.grant(createRangeLock(6, 8, SHARED), first);
    locks.grant(createRangeLock(0, 10, EXCLUSIVE), first);
    enqueue(createRequest(7, SHARED), second);

    locks.releaseRanges(first, 1, createRangeLock(4, 99, GAP).range());
    assertThat(granted).containsExactly(second);
    assertThat(locks.findBlockers(createRequest(3, SHARED), third)).containsExactly(first);
    assertThat(locks.findBlockers(createRequest(4, EXCLUSIVE), third)).isEmpty();
    assertThat(locks.findBlockers(createRequest(6, EXCLUSIVE), third)).containsExactly(first);
  }

  @Test
  void rangeIndexMatchesATableOfEveryKey() {
    SplittableRandom random = new SplittableRandom(1);
    RangeLockIndex index = new RangeLockIndex();
    List<Map<LockOwner, LockMode>> expected =
        Stream.<Map<LockOwner, LockMode>>generate(HashMap::new).limit(20).toList();
    List<LockOwner> owners = List.of(first, second, third);
    for (int step = 0; step < 2000; step++) {
      LockOwner owner = owners.get(random.nextInt(3));
      int start = random.nextInt(19);
      int end = random.nextInt(start + 1, 20);
      RangeLock lock = createRangeLock(start, end, LockMode.values()[random.nextInt(3)]);
      if (random.nextBoolean()) {
        index.add(owner, lock);
        expected
            .subList(start, end)
            .forEach(holders ->
                holders.merge(
                    owner, lock.mode(), (held, added) -> held.covers(added) ? held : added));
        assertThat(index.isHeld(owner, lock)).isTrue();
      } else {
        index.remove(owner, lock.range());
        expected.subList(start, end).forEach(holders -> holders.remove(owner));
        assertThat(index.isHeld(owner, lock)).isFalse();
      }
      for (int key = 0; key < 20; key++) {
        Map<LockOwner, LockMode> holders = new HashMap<>();
        index.visitHolders(
            encodeKey(key), _ -> true, (holder, heldMode) -> holders.put(holder, heldMode) == null);
        assertThat(holders).isEqualTo(expected.get(key));
      }
    }
    owners.forEach(owner -> index.remove(owner, KeyRange.ALL_KEYS));
    assertThat(index.getSegmentCount()).isZero();
  }

  @Test
  void manyLocksAreReleasedInStepsAndPassedToTheirWaiters() {
    for (int key = 0; key <= 2 * LockTable.MAX_RELEASES_PER_STEP; key++) {
      locks.grant(encodeKey(key), EXCLUSIVE, first);
    }
    enqueue(createRequest(0, EXCLUSIVE), second);

    locks.releaseAll(first);
    assertThat(locks.findBlockers(createRequest(1, EXCLUSIVE), third)).isEmpty();
    locks.grant(encodeKey(1), EXCLUSIVE, third);
    assertThat(granted).isEmpty();
    while (!steps.isEmpty()) {
      steps.remove().run();
    }

    assertThat(granted).containsExactly(second);
    assertThat(locks.findBlockers(createRequest(1, SHARED), second)).containsExactly(third);
    assertThat(locks.getCount()).isEqualTo(2);
  }

  private Cancellable enqueue(LockRequest request, LockOwner owner) {
    return locks.enqueue(request, owner, () -> granted.add(owner));
  }

  private static LockOwner createOwner(long position) {
    return new LockOwner(new TransactionId(position, 1), null);
  }

  private static LockRequest createRequest(int key, LockMode mode) {
    return new LockRequest(encodeKey(key), mode);
  }

  private static RangeLock createRangeLock(int start, int end, LockMode mode) {
    return new RangeLock(new KeyRange(encodeKey(start), encodeKey(end)), mode);
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeInt(key).toByteArray();
  }
}
