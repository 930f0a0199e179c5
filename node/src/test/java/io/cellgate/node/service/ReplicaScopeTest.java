package io.cellgate.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.sql.testing.TestLoop;
import io.cellgate.storage.EngineCorruptedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaScopeTest {
  private static final long CAPACITY_BYTES = 1000;

  private final TestLoop loop = new TestLoop();
  private final NodeBudgets budgets = NodeBudgets.create(CAPACITY_BYTES, 1, loop, new Counters());
  private final List<String> events = new ArrayList<>();
  private final ReplicaScope first = createScope("first");
  private final ReplicaScope second = createScope("second");

  @Test
  void corruptionEndsOnlyTheReplicaThatFoundIt() {
    SliceQueue queue = new SliceQueue(loop);
    queue.enqueue(first.guardTask(ReplicaScopeTest::readCorruptedEngine));
    queue.enqueue(first.guardTask(() -> events.add("first ran")));
    queue.enqueue(second.guardTask(() -> events.add("second ran")));
    first.schedule(5, () -> events.add("first's timer ran"));

    runAllTasks();

    assertThat(events).containsExactly("second ran", "first is corrupted");
  }

  @Test
  void corruptionInBlockingWorkEndsTheReplica() {
    first.executeBlocking(ReplicaScopeTest::readCorruptedEngine, _ -> events.add("callback ran"));

    runAllTasks();

    assertThat(events).containsExactly("first is corrupted");
  }

  @Test
  void stopWaitsForBlockingWorkAndDropsItsCallback() {
    first.executeBlocking(() -> events.add("work ran"), _ -> events.add("callback ran"));
    first.stop(() -> events.add("stopped"));

    runAllTasks();

    assertThat(events).containsExactly("work ran", "stopped");
  }

  @Test
  void permitsAreGrantedInOrderAndReleasedByStop() {
    ConcurrencyLimit limit = new ConcurrencyLimit(1);
    first.acquirePermit(limit, _ -> events.add("first 1"));
    first.acquirePermit(limit, _ -> events.add("first 2"));
    second.acquirePermit(limit, _ -> events.add("cancelled")).cancel();
    Cancellable permit = second.acquirePermit(limit, _ -> events.add("second 1"));
    second.acquirePermit(limit, _ -> events.add("second 2"));
    assertThat(events).containsExactly("first 1");

    first.stop(() -> {});
    assertThat(events).containsExactly("first 1", "second 1");
    permit.cancel();
    permit.cancel();

    assertThat(events).containsExactly("first 1", "second 1", "second 2");
    assertThat(limit.isExhausted()).isTrue();
  }

  @Test
  void oneReplicaCanUseAWholeBudgetWhileTheOthersKeepAShare() {
    MemoryBudget.Account bulk = first.openAccount(budgets.history());
    List<MemoryBudget.Account> others =
        IntStream.range(0, 9).mapToObj(_ -> second.openAccount(budgets.history())).toList();
    assertThat(bulk.getLimitBytes(1)).isEqualTo(CAPACITY_BYTES);

    bulk.setUsedBytes(CAPACITY_BYTES);
    assertThat(others.getFirst().getLimitBytes(2)).isEqualTo(CAPACITY_BYTES);
    others.forEach(account -> account.setUsedBytes(account.getLimitBytes(1)));
    assertThat(others).allMatch(account -> account.getUsedBytes() == 50);
    assertThat(bulk.getLimitBytes(1)).isEqualTo(550);

    first.stop(() -> {});
    assertThat(others.getFirst().getLimitBytes(1)).isEqualTo(600);
  }

  private ReplicaScope createScope(String name) {
    return new ReplicaScope(loop, budgets, _ -> events.add(name + " is corrupted"));
  }

  private static byte[] readCorruptedEngine() {
    throw new EngineCorruptedException("checksum mismatch", null);
  }

  private void runAllTasks() {
    while (loop.runNextTask()) {}
  }
}
