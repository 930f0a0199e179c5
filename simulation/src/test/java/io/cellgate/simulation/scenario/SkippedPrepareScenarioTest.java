package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads of a row whose transaction has a PREPARE on shard 0, and none on shard 1. */
@OneReplicaPerNode
final class SkippedPrepareScenarioTest extends Scenario {
  @ParameterizedTest
  @EnumSource(names = {"GET", "SCAN"})
  void readAboveThePrepareDoesNotWaitForItsRecovery(Kind kind) {
    long token = leavePrepareInDoubt();
    SessionRecord read =
        run("c", SessionPlan.create(Mode.CUT, Statement.create(kind, X)).withToken(token));

    assertThat(countSeenWrites(read)).containsExactly(0);
    assertThat(getDurationMillis(read)).isLessThan(10);
  }

  @Test
  void prepareBelowTheFreshnessFloorIsNotSkipped() {
    long token = leavePrepareInDoubt();
    runForMillis(5000);

    assertFailedWith(run("c", planRead(Mode.CUT, X).withToken(token)), ClusterError.NOT_FRESH);
  }

  @Test
  void prepareBelowTheUncertaintyLimitIsNotSkipped() {
    long token = leavePrepareInDoubt();
    assertThat(run("c", planRead(Mode.CUT, X).withToken(token)).getError()).isNull();
    ReadOptions options = new ReadOptions(token, SECONDS.toNanos(5), SECONDS.toNanos(1), 0, token);

    assertThat(
            callDirectly(
                getReplica(0, 4),
                new CutRequest.Read(options, ListProgram.createFullScan(0, Integer.MAX_VALUE))))
        .isInstanceOf(Reply.Failed.class);
  }

  @Test
  void recordThatMayHaveBeenDeletedIsNotReportedAsAbsent() {
    TransactionId unknownId = new TransactionId(run("a", planWrite(X)).getPosition(), 1);
    assertThat(lookUpOutcome(unknownId)).isInstanceOf(Reply.NoRecord.class);
    runForMillis(8000);

    assertThat(lookUpOutcome(unknownId))
        .isInstanceOfSatisfying(
            Reply.Outcome.class,
            outcome -> assertThat(outcome.state()).isEqualTo(Reply.Outcome.State.EXPIRED));
  }

  private Reply lookUpOutcome(TransactionId id) {
    long position = run("a", planWrite(X, Y)).getPosition();
    ReadOptions options = new ReadOptions(position, ReadOptions.UNCHECKED, SECONDS.toNanos(1));
    return callDirectly(getReplica(1, 1), new CutRequest.GetOutcome(options, id));
  }

  /** Returns a position above the PREPARE, which both shards have closed. */
  private long leavePrepareInDoubt() {
    Set<Machine> senders = SimulatedCluster.getMachines(cluster.getNodes(0));
    Set<Machine> receivers = SimulatedCluster.getMachines(cluster.getNodes(1));
    addFault(
        cluster
            .getNetwork()
            .partition((from, to) -> senders.contains(from) && receivers.contains(to)));
    injectFaultAt(CommitStep.PREPARE, 1, SimulatedProcess::kill);
    start("a", planWrite(X, Y));
    runForMillis(300);
    long position = run("b", planWrite(new Row(1, 2))).getPosition();
    runForMillis(300);
    assertThat(getReplica(0, 4).findStatus().inDoubt()).hasSize(1);
    return position;
  }
}
