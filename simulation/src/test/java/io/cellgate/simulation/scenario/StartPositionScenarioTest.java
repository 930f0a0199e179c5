package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * All nodes are restored from backups. Only a process's start position then separates the cuts and
 * the {@code AUTO_INCREMENT} ranges of the abandoned history from those of the present one.
 */
@OneReplicaPerNode
final class StartPositionScenarioTest extends Scenario {
  private List<DataDirectory> backups;
  private long abandonedPosition;

  @BeforeEach
  void writeAfterBackups() {
    backups = cluster.getNodes().stream().map(node -> node.getData().createBackup()).toList();
    abandonedPosition = run("a", planWrite(X)).getPosition();
    runForMillis(100);
  }

  /** A restored history lacks an acknowledged write by design, so only a new cut is checked. */
  @AfterEach
  @Override
  void checkInvariants() {
    assertThat(readAllReplicas(cluster.findPrimary(0).findStatus().closedPosition()))
        .hasOnlyElementsOfType(Reply.Rows.class);
  }

  @Test
  void startPositionsExceedTheAbandonedHistory() {
    restoreNodes();

    requireAbandonedPositionIsRefused();
  }

  @Test
  @ExpectedToFail(
      value = "F141: a replica that restarts verified has no start floor",
      withExceptions = AbandonedPositionException.class)
  void secondRestartServesNoCutOfTheAbandonedHistory() {
    restoreNodes();
    cluster.getNodes().forEach(Member::crash);
    cluster.getNodes().forEach(Member::start);
    runForMillis(3000);

    requireAbandonedPositionIsRefused();
  }

  @Test
  @ExpectedToFail(
      value = "F93: the clocks of suspended routers do not count the time of the restore",
      withExceptions = AbandonedPositionException.class)
  void startPositionsExceedTheAbandonedHistoryAfterAllRoutersWereSuspended() {
    // Later than any restored clock, since the shards exchange their clocks after a restore.
    runForMillis(1000);
    abandonedPosition = run("a", planWrite(X)).getPosition();
    List<Cancellable> suspensions =
        cluster.getRouters().stream()
            .map(router -> router.getMachine().suspend(/* keepsWallClock= */ true))
            .toList();
    // A reboot deletes the records from which a restarted process would continue its clock.
    cluster.getNodes().forEach(Member::losePower);
    restoreNodes();
    suspensions.forEach(Cancellable::cancel);
    runForMillis(1000);

    requireAbandonedPositionIsRefused();
  }

  /** A restored node learns of the abandoned history by a jump, so every jump must count. */
  @ParameterizedTest
  @CsvSource({"1, 0", "20, error 1213"})
  void jumpBeyondTheUptimeRollsBackOnlyEarlierSnapshots(int jumpSeconds, String expectedResult) {
    restoreNodes();
    ScriptedTransaction reader = beginTransaction();
    assertThat(reader.run(Action.SUM, 0, 1)).isEqualTo("0");
    cluster.getMembers().forEach(member -> member.advanceClock(SECONDS.toNanos(jumpSeconds)));
    runForMillis(100);

    assertThat(reader.run(Action.SUM, 0, 0)).isEqualTo(expectedResult);
    reader.close();
    ScriptedTransaction newReader = beginTransaction();
    assertThat(newReader.run(Action.SUM, 0, 0, 1)).isEqualTo("0");
    assertThat(newReader.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  private void restoreNodes() {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(Member::crash);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceData(backups.get(index));
    }
    cluster.getPrimaryCheck(0).expireCommits();
    cluster.getPrimaryCheck(1).expireCommits();
    nodes.forEach(Member::start);
    runForMillis(3000);
  }

  private void requireAbandonedPositionIsRefused() {
    List<Reply> replies = readAllReplicas(abandonedPosition);
    if (replies.stream().anyMatch(Reply.Rows.class::isInstance)) {
      throw new AbandonedPositionException();
    }
    assertThat(replies).hasOnlyElementsOfType(Reply.TooOld.class);
  }

  private List<Reply> readAllReplicas(long position) {
    return cluster.getReplicas(0).stream()
        .map(replica -> readDirectly(replica, position, Cluster.MAX_STALENESS_NANOS))
        .toList();
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), IsolationLevel.REPEATABLE_READ);
  }

  private static final class AbandonedPositionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbandonedPositionException() {
      super("a replica accepts a position of the abandoned history");
    }
  }
}
