package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads beside entries that a replica does not know to be committed. A round trip takes 40 ms. */
final class UncommittedEntryScenarioTest extends Scenario {
  /**
   * The reader's router has not heard of the write's position, and the primary not of its commit.
   */
  @ParameterizedTest
  @EnumSource(names = {"AUTOCOMMIT", "COMMIT", "STRONG_CUT"})
  void readSeesAWriteThatItsPrimaryDoesNotKnowToBeCommitted(Mode mode) {
    run("c", planWrite(X));
    runForMillis(100);
    Machine primary = getNode(0, 0).getMachine();
    Machine reader = getRouter("b").getMachine();
    addFault(
        cluster
            .getNetwork()
            .partition((from, to) ->
                to.equals(primary) && !from.getSite().equals("a") && !isRouter(from)));
    Cancellable readerPartition = cluster.getNetwork().partition((_, to) -> to.equals(reader));
    // In small steps, as by drift. After one jump the primary would not rely on its lease.
    for (int step = 0; step < 30; step++) {
      getNode(0, 0).advanceClock(MILLISECONDS.toNanos(10));
    }
    SessionRecord write = start("c", planWrite(X));
    runForMillis(50);
    long token = getReplica(0, 4).findStatus().closedPosition();
    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X).withToken(token))))
        .containsExactly(2);
    assertThat(write.isFinished()).isFalse();
    SessionRecord read = start("b", planRead(mode, X));
    runForMillis(1);
    readerPartition.cancel();
    runForMillis(100);
    heal();
    simulation.waitForSessions();

    assertThat(countSeenWrites(read)).containsExactly(2);
  }

  /** A follower in the primary's site learns of a commit only a round trip after the append. */
  @Test
  void readWaitsOnlyForUncommittedEntriesThatWriteItsKey() {
    Row writtenRow = new Row(0, 1);
    start("a", planWrite(writtenRow));
    runForMillis(10);
    SessionRecord otherRead = start("a", planRead(Mode.STRONG_CUT, X));
    SessionRecord writtenRead = run("a", planRead(Mode.STRONG_CUT, writtenRow));

    assertThat(countSeenWrites(otherRead)).containsExactly(0);
    assertThat(getDurationMillis(otherRead)).isLessThan(10);
    assertThat(countSeenWrites(writtenRead)).containsExactly(1);
  }

  @Test
  void uncertaintyCheckCoversAnUncommittedWriteToTheSecondPage() {
    run("b", planWrite(X));
    runForMillis(1000);
    Row writtenRow = new Row(0, 1);
    start("a", planWrite(writtenRow));
    runForMillis(10);
    NodeStatus follower = getReplica(0, 2).findStatus();
    // The follower has closed every position below that of the write.
    long uncertaintyLimit = follower.closedPosition() + 1;
    Request read =
        new CutRequest.Read(
            new ReadOptions(
                follower.closedPosition(),
                ReadOptions.UNCHECKED,
                MILLISECONDS.toNanos(500),
                0,
                uncertaintyLimit),
            ListProgram.createRequest(
                0,
                Statement.create(Operation.Kind.GET, X, writtenRow).operations().get(0),
                0,
                /* pageSize= */ 1));

    assertThat(callDirectly(getReplica(0, 2), read)).isInstanceOf(Reply.TooOld.class);
  }

  /** The next primary starts a lease above the last commit, and so could write below this cut. */
  @Test
  void readDoesNotPassUncommittedEntriesThatAreALeaseAhead() {
    addFault(
        cluster
            .getNetwork()
            .partition((from, to) -> from.getSite().equals("a") != to.getSite().equals("a")));
    runForMillis(1050);
    long clockPosition =
        getRouter("a").findGateway().cluster().getClient().getMonitor().getClock().getPosition();
    long token = clockPosition - MILLISECONDS.toNanos(200);
    SessionRecord read = start("a", planRead(Mode.CUT, X).withToken(token));
    runForMillis(200);

    assertThat(read.isFinished()).isFalse();
  }

  private boolean isRouter(Machine machine) {
    return cluster.getRouters().stream().anyMatch(router -> router.getMachine().equals(machine));
  }
}
