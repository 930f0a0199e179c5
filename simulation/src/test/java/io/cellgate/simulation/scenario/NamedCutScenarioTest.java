package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nobody renews a named cut, so its holders decide by themselves whether to copy it. */
final class NamedCutScenarioTest extends Scenario {
  private List<HostedReplica> holders;
  private final List<Request> releases = new ArrayList<>();
  private long cutId;

  @BeforeEach
  void createCut() {
    holders = List.of(getReplica(0, 2), getReplica(0, 3), getReplica(0, 4));
    cutId = run("a", planWrite(X)).getPosition();
    retainCut(cutId, "monday", holders);
    runForMillis(3000);
    assertThat(listHolderSites()).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void lastHolderCopiesTheCutAfterItsRestart() {
    holders.getLast().getNode().crash();
    holders.subList(0, 2).forEach(holder -> holder.getNode().wipeData());
    holders.forEach(holder -> holder.getNode().start());
    runForMillis(30_000);

    assertThat(listHolderSites()).containsExactlyInAnyOrder("a", "b", "c");
    releaseCut(cluster.getReplicas(0));
  }

  /**
   * An incremental export needs two cuts on one replica. Site b has two that could receive them.
   */
  @Test
  void cutsThatASiteLacksAreCopiedToOneOfItsReplicas() {
    for (int index = 1; index <= 3; index++) {
      retainCut(cutId + index, "cut" + index, List.of(holders.getFirst(), holders.getLast()));
    }
    runForMillis(30_000);

    assertThat(List.of(countCuts(getReplica(0, 1)), countCuts(getReplica(0, 3))))
        .containsExactlyInAnyOrder(0L, 4L);
    releaseCut(cluster.getReplicas(0));
  }

  @Test
  void holderThatMissedTheReleaseDropsTheCutAfterItsRestart() {
    holders.getLast().getNode().crash();
    releaseCut(holders.subList(0, 2));
    holders.getLast().getNode().start();
    runForMillis(30_000);

    assertThat(listHolderSites()).isEmpty();
    assertThat(cluster.getCounters().getCounter("node_cuts_received_total").sum()).isZero();
  }

  @Test
  void holderThatMissedTheReleaseDropsTheCutAfterAllItsPeersHaveRestarted() {
    holders.getLast().getNode().crash();
    List<HostedReplica> peers = cluster.getReplicas(0).subList(0, 4);
    releaseCut(peers);
    for (HostedReplica peer : peers) {
      peer.getNode().crash();
      peer.getNode().start();
      runForMillis(3000);
    }
    holders.getLast().getNode().start();
    runForMillis(30_000);

    assertThat(listHolderSites()).isEmpty();
    assertThat(cluster.getCounters().getCounter("node_cuts_received_total").sum()).isZero();
  }

  @Test
  void everySiteKeepsEveryCutWhileAllHoldersMove() {
    for (int index = 1; index < 30; index++) {
      retainCut(cutId + index, "cut" + index, holders);
    }
    runForMillis(1000);

    for (HostedReplica outgoing : holders) {
      cluster
          .getPlacement()
          .proposeMove(outgoing, cluster.addNode(outgoing.getMachine().getSite()));
      for (int step = 0; step < 100; step++) {
        runForMillis(200);
        assertThat(listVoters().stream().mapToLong(this::countCuts).sum()).isEqualTo(90);
      }
      assertThat(cluster.getReplicas(0)).doesNotContain(outgoing);
    }
    releaseCut(cluster.getReplicas(0));
    releaseCut(holders);
  }

  @Test
  void holderThatIsDownIsReplacedWithoutWaitingForIt() {
    HostedReplica outgoing = holders.getLast();
    outgoing.getNode().crash();

    cluster.getPlacement().proposeMove(outgoing, cluster.addNode(outgoing.getMachine().getSite()));
    runForMillis(8000);

    assertThat(cluster.getReplicas(0)).doesNotContain(outgoing);
    runForMillis(7000);
    assertThat(listHolderSites()).containsExactlyInAnyOrder("a", "b", "c");
    releaseCut(cluster.getReplicas(0));
  }

  @Test
  void requestThatItsReleaseHasPassedRetainsNothing() {
    HostedReplica holder = holders.getFirst();
    callDirectly(holder, new SnapshotRequest.RenewSnapshot(cutId + 1, 0, true));
    retainCut(cutId + 1, "tuesday", List.of(holder));
    runForMillis(500);

    assertThat(listOwners(holder)).containsExactly("monday");
    releaseCut(cluster.getReplicas(0));
  }

  @Test
  void publishedNameSurvivesARestartAndReachesTheOtherHolders() {
    String pendingName = PendingCutName.addSuffix("tuesday");
    retainCut(cutId + 1, pendingName, holders);
    runForMillis(1000);
    retainCut(cutId + 2, "tuesday", holders);
    runForMillis(10_000);
    assertThat(holders)
        .allSatisfy(
            holder -> assertThat(listOwners(holder)).containsExactly("monday", pendingName));

    HostedReplica publisher = holders.getLast();
    assertThat(callDirectly(publisher, new SnapshotRequest.PublishSnapshot(cutId + 1)))
        .isInstanceOf(Reply.Reached.class);
    holders.forEach(holder -> holder.getNode().crash());
    holders.forEach(holder -> holder.getNode().start());
    runForMillis(30_000);

    assertThat(holders)
        .allSatisfy(holder ->
            assertThat(listOwners(holder)).containsExactlyInAnyOrder("monday", "tuesday"));
    releaseCut(cluster.getReplicas(0));
  }

  /** The router asks a random shard first. */
  @Test
  void nameResolvesOnEveryLookupOnceOneShardHasPublishedIt() {
    long id = cutId + 1;
    for (int shard = 0; shard < getRouter("a").findGateway().cluster().getShardCount(); shard++) {
      retainCut(id, PendingCutName.addSuffix("tuesday"), cluster.getReplicas(shard));
    }
    runForMillis(1000);
    assertThat(lookUpCut("tuesday"))
        .allSatisfy(
            result -> assertThat(result.exceptionNow()).hasMessageContaining("has not finished"));

    callDirectly(holders.getFirst(), new SnapshotRequest.PublishSnapshot(id));

    assertThat(lookUpCut("tuesday"))
        .allSatisfy(result -> assertThat(result.join().getPosition()).isEqualTo(cutId));
    releaseCut(cluster.getReplicas());
  }

  /** Returns the results of 20 concurrent lookups. */
  private List<CompletableFuture<NamedCut>> lookUpCut(String name) {
    Gateway gateway = getRouter("a").findGateway();
    List<CompletableFuture<NamedCut>> results = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      CompletableFuture<NamedCut> result = new CompletableFuture<>();
      results.add(result);
      Callback<NamedCut> callback = Callback.of(result::complete, result::completeExceptionally);
      gateway.process().execute(() -> gateway.cluster().findNamedCut(name, callback));
    }
    runForMillis(1000);
    assertThat(results).allMatch(CompletableFuture::isDone);
    return results;
  }

  /** Sites a and b have the two cuts on different replicas, and site c has only the primary. */
  @Test
  void cutsThatNoFollowerHoldsTogetherAreJoinedOnOne() {
    retainCut(cutId + 1, "tuesday", List.of(getReplica(0, 0), getReplica(0, 1), getReplica(0, 4)));
    getReplica(0, 0).execute(replica -> replica.transferPrimary(4));
    runForMillis(14_000);

    assertThat(cluster.getReplicas(0).subList(0, 4).stream().map(this::countCuts))
        .containsExactlyInAnyOrder(1L, 1L, 1L, 2L);
    releaseCut(cluster.getReplicas(0));
  }

  @Test
  void cutWhoseCopyExceedsItsDiskBudgetBlocksOnlyAMoveThatLeavesItInOneSite() {
    assertThat(moveTwoHoldersOfOversizedCut()).contains(holders.get(1));
  }

  @Test
  @ExpectedToFail(
      value = "K21: the learner refuses the copy, without which one site would have the cut",
      withExceptions = KnownBugException.class)
  void cutWhoseCopyExceedsItsDiskBudgetBlocksNoMove() {
    List<HostedReplica> voters = moveTwoHoldersOfOversizedCut();

    runCheck("not to contain", () -> assertThat(voters).doesNotContain(holders.get(1)));
  }

  /** Returns the voters 20 s after the second move has started, and then releases the cuts. */
  private List<HostedReplica> moveTwoHoldersOfOversizedCut() {
    retainCut(cutId + 1, "tuesday", holders, /* diskBudgetBytes= */ 1);
    runForMillis(1000);

    for (HostedReplica outgoing : holders.subList(0, 2)) {
      cluster
          .getPlacement()
          .proposeMove(outgoing, cluster.addNode(outgoing.getMachine().getSite()));
      runForMillis(20_000);
    }

    List<HostedReplica> voters = List.copyOf(listVoters());
    assertThat(voters).doesNotContain(holders.get(0));
    releaseCut(cluster.getReplicas(0));
    releaseCut(holders);
    runForMillis(10_000);
    assertThat(listVoters()).doesNotContain(holders.get(1));
    return voters;
  }

  private static List<String> listOwners(HostedReplica replica) {
    return replica.findStatus().retainedSnapshots().stream()
        .map(RetainedSnapshotStatus::owner)
        .toList();
  }

  private void retainCut(long id, String name, List<HostedReplica> replicas) {
    retainCut(id, name, replicas, Long.MAX_VALUE);
  }

  private void retainCut(long id, String name, List<HostedReplica> replicas, long diskBudgetBytes) {
    Request retain =
        new CutRequest.RetainSnapshot(
            new ReadOptions(cutId, ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
            new RetentionOptions(
                id, SnapshotKind.NAMED, "", name, HOURS.toNanos(1), diskBudgetBytes),
            true);
    releases.add(new SnapshotRequest.RenewSnapshot(id, 0, true));
    replicas.forEach(holder -> getRouter("c").call(holder, List.of(retain), _ -> {}));
  }

  private List<HostedReplica> listVoters() {
    return cluster.getReplicas(0).subList(0, 5);
  }

  private long countCuts(HostedReplica replica) {
    return replica.findStatus().retainedSnapshots().stream()
        .filter(RetainedSnapshotStatus::durable)
        .count();
  }

  private void releaseCut(List<HostedReplica> replicas) {
    replicas.forEach(replica -> getRouter("c").call(replica, releases, _ -> {}));
    runForMillis(1000);
  }

  private List<String> listHolderSites() {
    return cluster.getReplicas(0).stream()
        .filter(replica -> countCuts(replica) > 0)
        .map(replica -> replica.getMachine().getSite())
        .toList();
  }
}
