package io.cellgate.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementFile;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.server.config.TopologyFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the scheduler's proposals to their end, and checks every configuration on the way. */
class MovePlannerTest {
  private static final int SHARD_COUNT = 256;

  @TempDir Path directory;

  private final Map<String, NodeHealth> healthById = new HashMap<>();
  private ClusterConfig config;
  private final List<PlacementReport.Snapshot> snapshots = new ArrayList<>();
  private Predicate<String> isBusy = _ -> false;

  @BeforeEach
  void createConfig() {
    config = TestConfigs.createConfig(directory, SHARD_COUNT);
  }

  @Test
  void unchangedClusterMovesNothing() {
    healthById.put("node-a-0", NodeHealth.DOWN);
    assertThat(runMoves()).isZero();
  }

  @Test
  void growthMovesHalfOfTheReplicasAndOfThePrimaries() {
    addNodes(2, 3);
    assertThat(runMoves()).isBetween(635, 645);
    assertThat(countByNode(config.getTopology().getReplicas().stream()).values())
        .hasSize(12)
        .allMatch(count -> count == 106 || count == 107);
    assertThat(
            countByNode(
                    IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shard -> config.getReplicas(shard).getFirst()))
                .values())
        .hasSize(12)
        .allMatch(count -> count >= 19 && count <= 24);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 8})
  void clusterThatIsCreatedWithAPrimarySiteMovesNoReplica(int nodesPerSite) {
    config =
        TestConfigs.createConfig(
            directory, SHARD_COUNT, NodeLayout.DEFAULT, nodesPerSite, Map.of(), "b");

    assertThat(runMoves()).isZero();

    assertPrimarySite("b", nodesPerSite);
    assertThat(countBySite(0, Placement.REPLICA_COUNT))
        .isEqualTo(Map.of("a", 384L, "b", 512L, "c", 384L));
  }

  @Test
  void primarySiteGetsItsSecondReplicasAndClearingItRestoresTheSites() {
    List<String> initialSites = listSites();

    config = config.withPrimarySite("c");
    assertThat(runMoves()).as("the shards with one replica in site c").isBetween(86, 90);
    assertPrimarySite("c", 2);

    config = config.withPrimarySite("a");
    runMoves();
    assertPrimarySite("a", 2);

    config = config.withPrimarySite("");
    runMoves();
    assertThat(listSites()).isEqualTo(initialSites);
  }

  @Test
  void primarySiteKeepsThePrimariesWhileItLacksANode() {
    config = config.withPrimarySite("a");
    runMoves();

    healthById.put("node-a-0", NodeHealth.FAILED);
    runMoves();

    assertThat(countBySite(0, 1)).containsOnlyKeys("a");
    healthById.clear();
    runMoves();
    assertThat(countBySite(0, 2)).containsOnlyKeys("a");
  }

  /** Both other sites take primaries if {@code site} is lost. */
  private void assertPrimarySite(String site, int nodeCount) {
    assertThat(countBySite(0, 2)).containsOnlyKeys(site);
    assertThat(countBySite(2, 3).values()).hasSize(2).allMatch(count -> count > SHARD_COUNT / 3);
    assertThat(countByNode(selectRanks(0, 1)).values())
        .hasSize(nodeCount)
        .allMatch(count -> Math.abs(count * nodeCount - SHARD_COUNT) <= SHARD_COUNT / 5);
  }

  private Stream<ReplicaSpec> selectRanks(int firstRank, int endRank) {
    return IntStream.range(0, SHARD_COUNT)
        .boxed()
        .flatMap(shard -> config.getReplicas(shard).subList(firstRank, endRank).stream());
  }

  private Map<String, Long> countBySite(int firstRank, int endRank) {
    return selectRanks(firstRank, endRank)
        .collect(Collectors.groupingBy(ReplicaSpec::site, Collectors.counting()));
  }

  @Test
  void busyNodesTakeOneReplicaAtATime() {
    addNodes(2, 3);
    assertThat(countByNode(chooseLearners()).values())
        .allMatch(count -> count <= MoveScheduler.MAX_TRANSFERS_PER_NODE)
        .contains((long) MoveScheduler.MAX_TRANSFERS_PER_NODE);
    isBusy = _ -> true;
    assertThat(countByNode(chooseLearners()).values()).containsOnly(1L);
  }

  @Test
  void repairOfASiteLeavesFourRunningVotersAndIsUndone() {
    List<String> initialSites = listSites();
    List<ReplicaSpec> initialPrimaries =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> config.getReplicas(shard).getFirst())
            .toList();
    healthById.putAll(Map.of("node-c-0", NodeHealth.FAILED, "node-c-1", NodeHealth.FAILED));
    runMoves();
    assertThat(Collections.frequency(listSites(), "c")).isEqualTo(SHARD_COUNT);
    assertThat(config.getTopology().getReplicas()).containsAll(initialPrimaries);
    healthById.clear();
    runMoves();
    assertThat(listSites()).isEqualTo(initialSites);
  }

  @Test
  void overdueNodesLoseOnlyOneReplicaOfShardsThatLackTwo() {
    healthById.put("node-c-0", NodeHealth.OVERDUE);
    assertThat(chooseProposals()).isEmpty();
    healthById.put("node-c-1", NodeHealth.OVERDUE);
    runMoves();
    assertThat(Collections.frequency(listSites(), "c")).isEqualTo(SHARD_COUNT);
  }

  @Test
  void failedNodeIsEmptiedAndGetsItsShareBack() {
    healthById.put("node-a-0", NodeHealth.FAILED);
    runMoves();
    assertThat(config.getTopology().getHostedReplicas("node-a-0")).isEmpty();
    healthById.clear();
    runMoves();
    assertThat(config.getTopology().getHostedReplicas("node-a-0").size()).isBetween(213, 214);
  }

  @Test
  void secondNodeOfAHostNeverSharesAShardWithTheFirst() {
    mergeState(
        List.of(ProcessConfig.createNode("node-a-2", "a", "a1.example", 1, 0)),
        PlacementMap.State.ACTIVE);
    assertThat(runMoves()).isPositive();
    mergeState(List.of(config.getNode("node-a-1")), PlacementMap.State.LEAVING);
    addNodes(3);
    runMoves();
    assertThat(config.getTopology().getHostedReplicas("node-a-1")).isEmpty();
  }

  @Test
  void consolidationMovesEachReplicaAboutOnce() {
    config = TestConfigs.createConfig(directory, 32, NodeLayout.NODE_PER_REPLICA);
    List<ProcessConfig> initialNodes = config.getNodes();
    addNodes(0, 1);
    assertThat(runMoves()).isZero();
    mergeState(initialNodes, PlacementMap.State.LEAVING);
    assertThat(runMoves()).isBetween(160, 166);
    assertThat(config.getTopology().getNodeIds()).hasSize(6);
  }

  @Test
  void mapsMergeInAnyOrderAndSurviveTheirFiles() {
    ClusterConfig initial = config;
    addNodes(2);
    PlacementMap older = config.getPlacementMap();
    mergeState(List.of(config.getNode("node-a-0")), PlacementMap.State.LEAVING);
    runMoves();
    PlacementMap newer = config.getPlacementMap();
    assertThat(older.merge(newer.subtract(older))).isEqualTo(newer.merge(older)).isEqualTo(newer);
    assertThat(config.computePlacementChecksum()).isEqualTo(initial.computePlacementChecksum());

    TopologyFile.write(config);
    assertThat(TopologyFile.read(config.getFile()).getProcesses()).isEqualTo(config.getProcesses());
    TopologyFile.write(initial);
    PlacementFile.write(config, "node-b-0");
    assertThat(PlacementFile.readWithTopology(config.getFile()).getPlacementMap()).isEqualTo(newer);
  }

  @Test
  void moveThatCopiesCutsGivesWayToARepair() {
    addNodes(2);
    config = TestConfigs.moveLastVoter(config, 1);
    PlacementMap.Shard moving = config.getShard(0);
    PlacementMap.Shard abandoned =
        PlacementMap.Shard.create(0, moving.toConfiguration().withoutLearner());
    snapshots.add(new PlacementReport.Snapshot(moving.voters().getLast(), 1, true, false));
    assertThat(chooseProposals()).doesNotContain(abandoned);

    healthById.put(moving.voters().getFirst().nodeId(), NodeHealth.FAILED);
    assertThat(chooseProposals()).contains(abandoned);

    config = config.withPlacementMap(new PlacementMap(Map.of(), Map.of(0, abandoned)));
    mergeState(
        List.of(config.getNode(moving.voters().getLast().nodeId())), PlacementMap.State.LEAVING);
    assertThat(chooseProposals().getFirst().move().outgoingId())
        .isEqualTo(moving.voters().getFirst().id());
  }

  @Test
  void moveWithoutCutsGivesWayToARepairAndToTheRemovalOfItsTarget() {
    addNodes(2);
    config = TestConfigs.moveLastVoter(config, 1);
    PlacementMap.Shard moving = config.getShard(0);
    PlacementMap.Shard abandoned =
        PlacementMap.Shard.create(0, moving.toConfiguration().withoutLearner());
    healthById.put(moving.voters().getFirst().nodeId(), NodeHealth.FAILED);
    assertThat(chooseProposals()).containsOnlyOnce(abandoned);

    healthById.put(moving.voters().getLast().nodeId(), NodeHealth.FAILED);
    assertThat(chooseProposals()).as("a repair gives way to no other").doesNotContain(abandoned);

    healthById.clear();
    mergeState(List.of(config.getNode("added")), PlacementMap.State.LEAVING);
    assertThat(chooseProposals()).containsOnlyOnce(abandoned);
  }

  @Test
  void repairLeavesANewNodeThatTurnsOutSlowIfAnotherIsNot() {
    addNodes(2);
    config = TestConfigs.moveLastVoter(config, 1);
    PlacementMap.Shard moving = config.getShard(0);
    PlacementMap.Shard abandoned =
        PlacementMap.Shard.create(0, moving.toConfiguration().withoutLearner());
    healthById.put(moving.voters().getLast().nodeId(), NodeHealth.FAILED);
    assertThat(chooseProposals()).doesNotContain(abandoned);

    isBusy = _ -> true;
    assertThat(chooseProposals()).doesNotContain(abandoned);

    isBusy = "added"::equals;
    assertThat(chooseProposals()).containsOnlyOnce(abandoned);
  }

  @Test
  void repairAvoidsABusyNode() {
    addNodes(2, 3);
    MovePlanner planner =
        new MovePlanner(
            config,
            id -> id.equals("node-a-0") ? NodeHealth.FAILED : NodeHealth.AVAILABLE,
            "node-a-2"::equals);
    assertThat(planner.planMoves())
        .filteredOn(move -> move.outgoing().nodeId().equals("node-a-0"))
        .isNotEmpty()
        .noneMatch(move -> move.target().id().equals("node-a-2"));
  }

  private void addNodes(int... indexes) {
    for (String site : config.getTopology().getSites()) {
      for (int index : indexes) {
        mergeState(
            List.of(
                ProcessConfig.createNode(
                    "node-" + site + "-" + index, site, site + "-new" + index + ".example", 1, 0)),
            PlacementMap.State.ACTIVE);
      }
    }
  }

  private void mergeState(List<ProcessConfig> nodes, PlacementMap.State state) {
    config = config.withPlacementMap(PlacementMap.create(nodes, state)).validate();
  }

  private List<PlacementMap.Shard> chooseProposals() {
    Map<String, PlacementReport> reports = new HashMap<>();
    config.getNodes().stream()
        .filter(node -> isRunning(node.id()))
        .forEach(node ->
            reports.put(
                node.id(),
                new PlacementReport(
                    null,
                    true,
                    true,
                    isBusy.test(node.id()),
                    new ArrayList<>(),
                    List.of(),
                    snapshots.stream()
                        .filter(snapshot -> snapshot.replica().nodeId().equals(node.id()))
                        .toList(),
                    List.of(),
                    List.of())));
    for (int shard = 0; shard < config.getTopology().getShardCount(); shard++) {
      String primaryNodeId =
          config.getReplicas(shard).stream()
              .map(ReplicaSpec::nodeId)
              .filter(this::isRunning)
              .findFirst()
              .orElseThrow();
      reports.get(primaryNodeId).primaryShards().add(shard);
    }
    return new MoveScheduler(
            config, reports, id -> healthById.getOrDefault(id, NodeHealth.AVAILABLE))
        .chooseProposals(_ -> false);
  }

  private Stream<ReplicaSpec> chooseLearners() {
    return chooseProposals().stream().map(proposal -> proposal.move().incoming());
  }

  private boolean isRunning(String nodeId) {
    return !healthById.containsKey(nodeId);
  }

  /** Returns the number of moves until the scheduler proposes none. */
  private int runMoves() {
    int moveCount = 0;
    int proposalCount = 0;
    for (List<PlacementMap.Shard> proposals = chooseProposals();
        !proposals.isEmpty();
        proposals = chooseProposals()) {
      Map<Integer, PlacementMap.Shard> finished = new HashMap<>();
      for (PlacementMap.Shard proposal : proposals) {
        int shard = proposal.voters().getFirst().shard();
        assertThat(config.getShard(shard).toConfiguration().findRefusal(proposal.toConfiguration()))
            .isNull();
        ShardConfiguration next = proposal.toConfiguration();
        if (next.move() != null) {
          next = next.advanceMove().advanceMove();
          moveCount++;
        }
        assertThat(next.voters().stream().map(voter -> config.getNode(voter.nodeId()).host()))
            .doesNotHaveDuplicates();
        finished.put(shard, PlacementMap.Shard.create(0, next));
      }
      config = config.withPlacementMap(new PlacementMap(Map.of(), finished));
      proposalCount += proposals.size();
      assertThat(proposalCount).isLessThan(10 * SHARD_COUNT);
    }
    return moveCount;
  }

  private List<String> listSites() {
    return config.getTopology().getReplicas().stream().map(ReplicaSpec::site).toList();
  }

  private static Map<String, Long> countByNode(Stream<ReplicaSpec> replicas) {
    return replicas.collect(Collectors.groupingBy(ReplicaSpec::nodeId, Collectors.counting()));
  }
}
