package io.cellgate.router.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.transport.protocol.LockWaitGroup;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WaitForGraphTest {
  private static final int TRANSACTION_COUNT = 12;

  @Test
  void waitThatBeganDuringTheRoundClosesNoCycle() {
    WaitForGraph graph = new WaitForGraph();
    graph.addGroup(createGroup(new int[] {0}, new int[] {1}, 100), 100);
    graph.addGroup(createGroup(new int[] {1}, new int[] {0}, 99), 100);

    assertThat(graph.findVictims()).isEmpty();
  }

  @Test
  void victimsOfRandomGraphsAreTheYoungestOfCyclesOfSurvivors() {
    SplittableRandom random = new SplittableRandom(1);
    int victimCount = 0;
    for (int round = 0; round < 2000; round++) {
      WaitForGraph graph = new WaitForGraph();
      boolean[][] waitsFor = new boolean[TRANSACTION_COUNT][TRANSACTION_COUNT];
      for (int groupCount = random.nextInt(8); groupCount > 0; groupCount--) {
        int[] holders = random.ints(random.nextInt(1, 4), 0, TRANSACTION_COUNT).toArray();
        int[] waiters = random.ints(random.nextInt(1, 4), 0, TRANSACTION_COUNT).toArray();
        graph.addGroup(createGroup(holders, waiters, 0), 0);
        for (int waiter : waiters) {
          IntStream.of(holders).forEach(holder -> waitsFor[waiter][holder] = holder != waiter);
        }
      }
      List<TransactionId> expected = computeVictims(waitsFor);
      victimCount += expected.size();

      assertThat(graph.findVictims()).as("round %d", round).isEqualTo(expected);
    }
    assertThat(victimCount).isGreaterThan(500);
  }

  private static List<TransactionId> computeVictims(boolean[][] waitsFor) {
    List<TransactionId> victims = new ArrayList<>();
    BitSet survivors = new BitSet();
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      if (hasPath(waitsFor, index, index, (BitSet) survivors.clone())) {
        victims.add(createId(index));
      } else {
        survivors.set(index);
      }
    }
    return victims;
  }

  private static boolean hasPath(boolean[][] waitsFor, int source, int target, BitSet unvisited) {
    unvisited.clear(source);
    return waitsFor[source][target]
        || IntStream.range(0, TRANSACTION_COUNT)
            .anyMatch(next ->
                waitsFor[source][next]
                    && unvisited.get(next)
                    && hasPath(waitsFor, next, target, unvisited));
  }

  private static LockWaitGroup createGroup(int[] holders, int[] waiters, long waitNanos) {
    return new LockWaitGroup(
        IntStream.of(holders).mapToObj(WaitForGraphTest::createId).toList(),
        IntStream.of(waiters)
            .mapToObj(waiter -> new LockWaitGroup.Waiter(createId(waiter), waitNanos))
            .toList());
  }

  private static TransactionId createId(int index) {
    return new TransactionId(index, 0);
  }
}
