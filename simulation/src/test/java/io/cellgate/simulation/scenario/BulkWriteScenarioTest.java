package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_LARGE;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_MEDIUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.CounterProgram;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A primary admits bulk writes only as fast as it replicates them. */
@OneReplicaPerNode
final class BulkWriteScenarioTest extends Scenario {
  private static final int BACKLOG_BYTES = 25 << 20;

  BulkWriteScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(512 << 20));
  }

  @Test
  void bulkWriteWaitsForUnappliedEntriesAndSmallWriteDoesNot() {
    ScriptedTransaction backlog = startBacklog();

    ScriptedTransaction small = begin();
    assertThat(small.run(INCREMENT, 0, 0)).isEqualTo("0");
    assertThat(getHistoryBytes()).isLessThan(BACKLOG_BYTES);
    ScriptedTransaction bulk = begin();
    assertThat(bulk.run(PUT_LARGE, 100, 0)).isEqualTo("0");
    assertThat(getHistoryBytes()).isGreaterThan(BACKLOG_BYTES);

    assertThat(backlog.await()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(small.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(bulk.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  @Test
  void waitingWritesAreAdmittedOldestFirst() {
    startBacklog();
    List<ScriptedTransaction> waiters = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      waiters.add(begin().start(PUT_LARGE, 100 + index, 0));
      runForMillis(3);
    }
    List<Integer> finishOrder = new ArrayList<>();
    for (int millis = 0; millis < 2000; millis++) {
      runForMillis(1);
      for (int index = 0; index < waiters.size(); index++) {
        if (waiters.get(index).isFinished() && !finishOrder.contains(index)) {
          finishOrder.add(index);
        }
      }
    }
    waiters.forEach(ScriptedTransaction::close);

    assertThat(finishOrder).hasSameSizeAs(waiters).isSorted();
  }

  @Test
  void admittedWriteThatWaitsForALockBlocksNoYoungerWrite() {
    ScriptedTransaction older = begin();
    runForMillis(10);
    ScriptedTransaction holder = begin();
    assertThat(holder.run(PUT_LARGE, 100, 0)).isEqualTo("0");
    startBacklog();
    older.start(PUT_LARGE, 100, 0);

    assertThat(holder.run(PUT_LARGE, 101, 0)).isEqualTo("0");
    assertThat(holder.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(older.await()).isEqualTo("0");
    older.close();
  }

  @Test
  void mediumWritesOvertakeBulkWritesAtALimitedRate() {
    startBacklog();
    List<ScriptedTransaction> writers = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      writers.add(begin().start(PUT_MEDIUM, 100 + index, 0));
    }
    runForMillis(5);

    assertThat(getHistoryBytes()).isLessThan(BACKLOG_BYTES);
    assertThat(writers).filteredOn(ScriptedTransaction::isFinished).hasSizeBetween(1, 10);
    assertThat(writers).allMatch(writer -> writer.await().equals("0"));
    writers.forEach(ScriptedTransaction::close);
  }

  private ScriptedTransaction startBacklog() {
    ScriptedTransaction backlog = begin();
    for (int key = 0; key < BACKLOG_BYTES / CounterProgram.LARGE_VALUE_BYTES; key++) {
      assertThat(backlog.run(PUT_LARGE, key, 0)).isEqualTo("0");
    }
    backlog.startCommit();
    runForMillis(5);
    return backlog;
  }

  private long getHistoryBytes() {
    return getReplica(0, 0).findStatus().historyBytes();
  }

  private ScriptedTransaction begin() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }
}
