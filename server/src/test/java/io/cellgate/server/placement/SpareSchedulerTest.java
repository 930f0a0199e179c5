package io.cellgate.server.placement;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the controller against a {@link FakeCluster}. */
class SpareSchedulerTest {
  @TempDir Path directory;

  private ClusterConfig config;
  private FakeCluster cluster;

  private void startCluster(int shardCount, NodeLayout layout) {
    config =
        TestConfigs.createConfig(
            directory, shardCount, layout, Math.max(2, layout.nodesPerSite()), Map.of());
    cluster = new FakeCluster(config);
    cluster.runRound(/* repairsNow= */ false);
  }

  private void loseSite(String site) {
    cluster.downIds.addAll(config.getProcessIds(site));
  }

  private boolean hasFourRunningVoters(ShardConfiguration shard) {
    return shard.voters().stream().filter(voter -> cluster.downIds.contains(voter.nodeId())).count()
        <= 1;
  }

  private long waitForFourRunningVoters() {
    return cluster.runUntil(() -> cluster.shards.stream().allMatch(this::hasFourRunningVoters));
  }

  private List<ShardConfiguration> listShardsWithSpare() {
    return cluster.shards.stream().filter(shard -> shard.findSpare() != null).toList();
  }

  /** The site is lost just after a round, and so at the start of the longest wait for the next. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sparesOf1300ProcessesVoteWithin15SecondsOfASiteLoss(boolean losesController) {
    startCluster(256, NodeLayout.NODE_PER_REPLICA);
    assertThat(config.getProcessIds()).hasSizeGreaterThan(1280);
    long lossTime = cluster.nanoTime - ofSeconds(4).toNanos();
    loseSite("a");
    if (losesController) {
      // An election, and the agent's next check.
      lossTime = cluster.nanoTime - Duration.ofMillis(2500).toNanos();
      cluster.startController();
    }

    assertThat(ofNanos(waitForFourRunningVoters() - lossTime)).isLessThan(ofSeconds(15));

    assertThat(listShardsWithSpare())
        .hasSizeBetween(170, 171)
        .map(shard -> shard.findSpare().nodeId())
        .doesNotHaveDuplicates();
  }

  @Test
  void sparesOf1300ProcessesVoteWithin70SecondsOfTheLossOfAHost() {
    startCluster(256, NodeLayout.NODE_PER_REPLICA);
    long lossTime = cluster.nanoTime - ofSeconds(4).toNanos();
    ReplicaSpec lost = config.getReplicas(7).getLast();
    cluster.downIds.add(lost.nodeId());

    long voteTime = cluster.runUntil(() -> cluster.shards.get(7).hasMove(MoveKind.RETURN));

    assertThat(ofNanos(voteTime - lossTime)).isBetween(ofSeconds(60), ofSeconds(70));
    assertThat(cluster.shards.get(7).findSpare().site()).isEqualTo(lost.site());
  }

  @Test
  void returnRestoresTheInitialPlacementAndMovesNothingElse() {
    startCluster(256, NodeLayout.createPerSite(5));
    loseSite("b");
    waitForFourRunningVoters();
    cluster.runFor(ofSeconds(10));
    int roundCount = cluster.roundCount;
    cluster.runFor(ofMinutes(2));
    assertThat(cluster.roundCount - roundCount).as("rounds in 120 s").isLessThanOrEqualTo(120);

    cluster.downIds.clear();
    cluster.runFor(ofSeconds(30));

    assertThat(cluster.shards.stream().flatMap(shard -> shard.getMembers().stream()))
        .containsExactlyElementsOf(config.getTopology().getReplicas());
    assertThat(cluster.acceptedProposals).allMatch(next -> next.hasMove(MoveKind.SPARE));
  }

  @Test
  void shortOutageGetsNoSpare() {
    startCluster(6, NodeLayout.DEFAULT);
    loseSite("a");
    cluster.runFor(ofSeconds(3));
    cluster.downIds.retainAll(List.of("node-a-0"));
    cluster.runFor(ofSeconds(50));
    cluster.downIds.clear();
    cluster.runFor(ofSeconds(30));

    assertThat(cluster.acceptedProposals).isEmpty();
  }

  @Test
  void secondLossOfTheSiteWaitsForTheDeletionOfTheFirstSpares() {
    startCluster(6, NodeLayout.DEFAULT);
    loseSite("a");
    waitForFourRunningVoters();
    cluster.downIds.clear();
    cluster.runUntil(() -> listShardsWithSpare().isEmpty());

    loseSite("a");
    long lossTime = cluster.nanoTime;

    assertThat(ofNanos(waitForFourRunningVoters() - lossTime)).isLessThan(ofSeconds(15));
  }

  @Test
  void spareGoesBeforeACopy() {
    startCluster(6, NodeLayout.DEFAULT);
    List<ProcessConfig> added =
        config.getTopology().getSites().stream()
            .map(site -> ProcessConfig.createNode("added-" + site, site, site + "3.example", 1, 0))
            .toList();
    cluster.getView().merge(PlacementMap.create(added, PlacementMap.State.ACTIVE));
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.shards)
        .filteredOn(shard -> shard.hasMove(MoveKind.COPY))
        .hasSizeGreaterThan(3);

    cluster.downIds.addAll(cluster.getView().getConfig().getProcessIds("a"));
    long lossTime = cluster.nanoTime;

    assertThat(ofNanos(waitForFourRunningVoters() - lossTime)).isLessThan(ofSeconds(15));
  }

  @Test
  void spareOnASilentNodeIsReplacedBeforeItVotes() {
    startCluster(3, NodeLayout.createPerSite(4));
    loseSite("a");
    cluster.runUntil(() -> !listShardsWithSpare().isEmpty());
    ReplicaSpec spare = listShardsWithSpare().getFirst().findSpare();
    cluster.downIds.add(spare.nodeId());
    long lossTime = cluster.nanoTime;

    long voteTime = cluster.runUntil(() -> hasFourRunningVoters(cluster.shards.get(spare.shard())));

    assertThat(ofNanos(voteTime - lossTime)).isLessThan(ofSeconds(15));
  }

  @Test
  void replacedVoterKeepsItsPlaceUntilItsNodeHasFailed() {
    startCluster(6, NodeLayout.DEFAULT);
    loseSite("a");
    Duration replaceAfter = config.getSettings().replaceAfter();

    cluster.runFor(replaceAfter.multipliedBy(5));
    assertThat(listShardsWithSpare()).hasSize(4);
    List<ReplicaSpec> spares =
        listShardsWithSpare().stream().map(ShardConfiguration::findSpare).toList();
    cluster.runFor(replaceAfter.multipliedBy(2));

    assertThat(cluster.shards).allMatch(shard -> shard.move() == null);
    assertThat(cluster.shards.stream().flatMap(shard -> shard.voters().stream()))
        .containsAll(spares);
  }

  @Test
  void repairCommandKeepsTheSparesAsVoters() {
    startCluster(6, NodeLayout.DEFAULT);
    loseSite("a");
    waitForFourRunningVoters();

    cluster.runRound(/* repairsNow= */ true);
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.shards)
        .allMatch(shard -> shard.move() == null && hasFourRunningVoters(shard));
  }

  @Test
  void sparesAreSpreadOverTheNodesOfTheirSite() {
    startCluster(256, NodeLayout.createPerSite(4));
    loseSite("a");
    waitForFourRunningVoters();

    assertThat(
            listShardsWithSpare().stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> shard.findSpare().nodeId(), Collectors.counting()))
                .values())
        .hasSize(8)
        .allMatch(count -> count >= 15 && count <= 28);
  }

  @Test
  @Tag("oldestClusterVersion")
  void clusterVersion8HasNoSpares() {
    startCluster(6, NodeLayout.DEFAULT);
    loseSite("a");
    cluster.runFor(ofSeconds(20));
    int roundCount = cluster.roundCount;
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.acceptedProposals).isEmpty();
    assertThat(cluster.roundCount - roundCount).isLessThanOrEqualTo(10);
  }
}
