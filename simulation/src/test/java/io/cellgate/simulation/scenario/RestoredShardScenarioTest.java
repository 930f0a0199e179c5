package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All replicas of shard 0 start again while a router holds a cut. */
@OneReplicaPerNode
final class RestoredShardScenarioTest extends Scenario {
  /** A restored history lacks an acknowledged write by design, so only a new cut is checked. */
  @AfterEach
  @Override
  void checkInvariants() {
    long position = cluster.findPrimary(0).findStatus().closedPosition();
    assertThat(readAllReplicas(position, Cluster.MAX_STALENESS_NANOS))
        .hasOnlyElementsOfType(Reply.Rows.class);
  }

  @Test
  void restoredReplicasRefuseACutThatPrecedesTheirStart() {
    List<DataDirectory> backups = createBackups();
    long position = run("a", planWrite(X)).getPosition();
    restoreNodes(backups);

    assertThat(readAllReplicas(position, Cluster.MAX_STALENESS_NANOS))
        .hasOnlyElementsOfType(Reply.TooOld.class);
    assertThat(readAllReplicas(position, ReadOptions.UNCHECKED))
        .hasOnlyElementsOfType(Reply.TooOld.class);
    Request retainRequest =
        new CutRequest.RetainSnapshot(
            new ReadOptions(position, ReadOptions.UNCHECKED, 0),
            RetentionOptions.createForExport(1, "test", TimeUnit.SECONDS.toNanos(10), 1 << 30),
            true);
    assertThat(callDirectly(getReplica(0, 4), retainRequest)).isInstanceOf(Reply.TooOld.class);
  }

  @Test
  void replicasThatRestartVerifiedServeACutThatPrecedesTheirStart() {
    long position = run("a", planWrite(X)).getPosition();
    restartNodes();

    assertThat(readAllReplicas(position, Cluster.MAX_STALENESS_NANOS))
        .hasOnlyElementsOfType(Reply.Rows.class);
  }

  @Test
  void changeListIsIncompleteIfItSpansARestore() {
    List<DataDirectory> backups = createBackups();
    long position = run("a", planWrite(X)).getPosition();
    restoreNodes(backups);

    for (HostedReplica replica : cluster.getReplicas(0)) {
      Reply.Changes changes = fetchChanges(replica, position);
      assertThat(changes.isComplete()).isFalse();
      assertThat(fetchChanges(replica, changes.end()).isComplete()).isTrue();
    }
  }

  @Test
  void changeListIsCompleteIfItSpansAVerifiedRestart() {
    long position = run("a", planWrite(X)).getPosition();
    restartNodes();

    assertThat(cluster.getReplicas(0))
        .allMatch(replica -> fetchChanges(replica, position).isComplete());
  }

  @Test
  void restoredPrimaryRollsBackOnlyTransactionsWhoseSnapshotPrecedesItsStart() {
    List<DataDirectory> backups = createBackups();
    ScriptedTransaction reader = beginReaderAfterIncrement();
    restoreNodes(backups);

    assertThat(reader.run(Action.SUM, 0, 0)).isEqualTo("error 1213");
    reader.close();
    ScriptedTransaction newReader = beginTransaction();
    assertThat(newReader.run(Action.SUM, 0, 1)).isEqualTo("1");
    assertThat(newReader.run(Action.SUM, 0, 0)).isEqualTo("0");
    assertThat(newReader.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  @Test
  void primaryThatRestartsVerifiedServesASnapshotThatPrecedesItsStart() {
    ScriptedTransaction reader = beginReaderAfterIncrement();
    restartNodes();

    assertThat(reader.run(Action.SUM, 0, 0)).isEqualTo("1");
    assertThat(reader.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  @Test
  void statementThatSpansARestoreOfAllShardsRunsAgain() {
    List<DataDirectory> backups = createBackups(cluster.getNodes());
    incrementOnBothShards();
    cluster.getNodes(0).forEach(Member::crash);
    ScriptedTransaction reader = beginTransaction().start(Action.SUM, 0, 0, 1);
    runForMillis(200);
    cluster.getPrimaryCheck(1).expireCommits();
    restoreNodes(cluster.getNodes(), backups);

    assertThat(reader.await()).isEqualTo("0");
    reader.close();
  }

  /** The write on shard 1 moves the snapshot above the start of the restored primary. */
  @Test
  void restoredPrimaryConfirmsNoReadOfItsPredecessor() {
    List<DataDirectory> backups = createBackups();
    incrementOnBothShards();
    ScriptedTransaction reader = beginTransaction();
    assertThat(reader.run(Action.SUM, 0, 0)).isEqualTo("1");
    restoreNodes(backups);
    assertThat(beginTransaction().startAutocommit(Action.INCREMENT, 0, 1).await()).isEqualTo("1");

    assertThat(reader.run(Action.INCREMENT, 0, 1)).isEqualTo("error 1213");
  }

  @Test
  @ExpectedToFail(
      value = "X-restore: each shard continues from the newest backup among its own nodes",
      withExceptions = PartialTransactionException.class)
  void backupsOfDifferentTimesRestoreNoPartialTransaction() {
    List<DataDirectory> olderBackups = createBackups(cluster.getNodes(0));
    incrementOnBothShards();
    runForMillis(3000);
    List<DataDirectory> newerBackups = createBackups(cluster.getNodes(1));
    cluster.getPrimaryCheck(1).expireCommits();
    restoreNodes(
        Stream.concat(cluster.getNodes(0).stream(), cluster.getNodes(1).stream()).toList(),
        Stream.concat(olderBackups.stream(), newerBackups.stream()).toList());

    ScriptedTransaction reader = beginTransaction();
    String sum = reader.run(Action.SUM, 0, 0, 1);
    reader.close();
    if (sum.equals("1")) {
      throw new PartialTransactionException();
    }
    assertThat(sum).isIn("0", "2");
  }

  /** After 120 s, shard 1 has deleted the outcome of the transaction. */
  @ParameterizedTest
  @CsvSource({
    "200, true",
    "200, false",
    "6000, true",
    "120000, true",
    "6000, false",
    "120000, false"
  })
  void restoreReportsAPartialTransactionOnlyIfAShardLacksIt(int delayMillis, boolean isPartial) {
    if (!isPartial) {
      incrementOnBothShards();
    }
    List<DataDirectory> olderBackups = createBackups(cluster.getNodes(0));
    runForMillis(100);
    if (isPartial) {
      incrementOnBothShards();
    }
    runForMillis(delayMillis);
    List<DataDirectory> newerBackups = createBackups(cluster.getNodes(1));
    cluster.getPrimaryCheck(1).expireCommits();
    List<SimulatedNode> nodes =
        Stream.concat(cluster.getNodes(0).stream(), cluster.getNodes(1).stream()).toList();
    // Positions stop while no process runs.
    cluster.getMembers().forEach(Member::losePower);
    restoreNodes(nodes, Stream.concat(olderBackups.stream(), newerBackups.stream()).toList());
    cluster.getMembers().stream().filter(member -> !nodes.contains(member)).forEach(Member::start);
    runForMillis(20_000);

    assertThat(cluster.getCounters().getCounter(NodeStatus.PARTIAL_TRANSACTIONS_COUNTER).sum() > 0)
        .isEqualTo(isPartial);
  }

  @Test
  void shardThatStartsAfterALaterElectionStillReportsAPartialTransaction() {
    List<DataDirectory> olderBackups = createBackups(cluster.getNodes(0));
    runForMillis(100);
    incrementOnBothShards();
    runForMillis(3000);
    cluster.getNodes(1).forEach(Member::losePower);
    restoreNodes(olderBackups);
    runForMillis(6000);
    cluster.findPrimary(0).getNode().crash();
    runForMillis(6000);
    heal();
    runForMillis(20_000);

    assertThat(cluster.getCounters().getCounter(NodeStatus.PARTIAL_TRANSACTIONS_COUNTER).sum())
        .isPositive();
  }

  private static final class PartialTransactionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    PartialTransactionException() {
      super("only one of two shards has the increment of the transaction");
    }
  }

  private void incrementOnBothShards() {
    ScriptedTransaction writer = beginTransaction();
    assertThat(writer.run(Action.INCREMENT, 0, 0, 1)).isEqualTo("0");
    assertThat(writer.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  /** Increments a counter on both shards, and returns a transaction that has read it on shard 1. */
  private ScriptedTransaction beginReaderAfterIncrement() {
    incrementOnBothShards();
    ScriptedTransaction reader = beginTransaction();
    assertThat(reader.run(Action.SUM, 0, 1)).isEqualTo("1");
    return reader;
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), IsolationLevel.REPEATABLE_READ);
  }

  private List<DataDirectory> createBackups() {
    return createBackups(cluster.getNodes(0));
  }

  private static List<DataDirectory> createBackups(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.getData().createBackup()).toList();
  }

  private void restoreNodes(List<DataDirectory> backups) {
    restoreNodes(cluster.getNodes(0), backups);
  }

  private void restoreNodes(List<SimulatedNode> nodes, List<DataDirectory> backups) {
    runForMillis(100);
    nodes.forEach(Member::crash);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceData(backups.get(index));
    }
    cluster.getPrimaryCheck(0).expireCommits();
    nodes.forEach(Member::start);
    runForMillis(3000);
  }

  private void restartNodes() {
    runForMillis(100);
    cluster.getNodes(0).forEach(Member::crash);
    cluster.getNodes(0).forEach(Member::start);
    runForMillis(3000);
  }

  private Reply.Changes fetchChanges(HostedReplica replica, long knownPosition) {
    return fetchChanges(replica, replica.findStatus().closedPosition(), knownPosition);
  }

  private List<Reply> readAllReplicas(long position, long maxStalenessNanos) {
    return cluster.getReplicas(0).stream()
        .map(replica -> readDirectly(replica, position, maxStalenessNanos))
        .toList();
  }
}
