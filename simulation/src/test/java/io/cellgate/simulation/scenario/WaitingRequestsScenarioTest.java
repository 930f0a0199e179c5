package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work that unanswered requests cause on a primary. See journal/bugs/T4-*.md. */
final class WaitingRequestsScenarioTest extends Scenario {
  private static final int REQUEST_COUNT = 500;

  /** After a jump of its clock, a primary needs a new commit to confirm its lease. */
  @Test
  void roundsThatWaitForAConfirmedLeaseShareOneTimer() {
    HostedReplica primary = getReplica(0, 0);
    isolateFromPeers(primary);
    primary.getNode().advanceClock(MILLISECONDS.toNanos(50));
    runForMillis(5);
    long idleEventCount = countEventsOf100Millis();
    List<Reply> replies = new ArrayList<>();
    List<Request> requests =
        Collections.nCopies(REQUEST_COUNT, new ReplicaRequest.GetLastPosition());
    getRouter("a").call(primary, requests, replies::add);
    runForMillis(20);

    assertThat(countEventsOf100Millis() - idleEventCount).isLessThan(REQUEST_COUNT);
    assertThat(replies).isEmpty();
    cancelFaults();
    runForMillis(500);
    assertThat(replies).hasSize(REQUEST_COUNT).hasOnlyElementsOfType(Reply.LastPosition.class);
  }

  @Test
  @ExpectedToFail(
      value = "T4: a router sends each deadlock probe to every shard that has not answered",
      withExceptions = KnownBugException.class)
  void probeGoesToNoShardWithoutALockWait() {
    ScriptedTransaction holder = beginTransaction();
    ScriptedTransaction waiter = beginTransaction();
    holder.run(INCREMENT, 0, 0);
    Machine router = getRouter("a").getMachine();
    Machine slowPrimary = getNode(1, 0).getMachine();
    addFault(
        cluster
            .getNetwork()
            .partition((from, to) -> from.equals(slowPrimary) && to.equals(router)));
    AtomicInteger probeCount = new AtomicInteger();
    cluster
        .getNetwork()
        .addSendListener((_, receiver, message) -> {
          if (receiver.equals(slowPrimary)
              && message instanceof NodeLink.Frame frame
              && frame.body() instanceof PrimaryRequest.DeadlockProbe) {
            probeCount.incrementAndGet();
          }
        });
    holder.start(INCREMENT, 0, 1);
    waiter.start(INCREMENT, 0, 0);
    runForMillis(300);
    waiter.close();
    holder.close();

    runCheck("to have value: 0", () -> assertThat(probeCount).hasValue(0));
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }

  private long countEventsOf100Millis() {
    long startCount = scheduler.getEventCount();
    runForMillis(100);
    return scheduler.getEventCount() - startCount;
  }
}
