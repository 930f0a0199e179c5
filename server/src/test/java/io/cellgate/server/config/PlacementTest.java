package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cellgate.core.topology.ReplicaSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final Path DIRECTORY = Path.of("unused");

  private final ClusterConfig config = TestConfigs.createConfig(DIRECTORY, 24);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 8, 10, 20})
  void spreadsOwnNodesOverAnyHostCount(int hostsPerSite) {
    ClusterConfig large =
        TestConfigs.createConfig(
            DIRECTORY, 256, NodeLayout.NODE_PER_REPLICA, hostsPerSite, Map.of());
    assertThat(
            countBy(streamShards(large).map(replicas -> getHost(large, replicas.getFirst())))
                .values())
        .hasSize(3 * hostsPerSite)
        .allSatisfy(count -> assertThat(count).isCloseTo(256L / 3 / hostsPerSite, within(1L)));
    assertThat(countBy(large.getNodes().stream().map(ProcessConfig::host)).values())
        .allSatisfy(count -> assertThat(count).isCloseTo(1280L / 3 / hostsPerSite, within(2L)));
    assertSeparateHosts(large);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "2, 2", "5, 1", "3, 3", "10, 2"})
  void spreadsDutiesOverSharedNodesThatHaveFewPeers(int hostsPerSite, int nodesPerHost) {
    ClusterConfig large =
        TestConfigs.createConfig(
            DIRECTORY, 256, NodeLayout.createPerHost(nodesPerHost), hostsPerSite, Map.of());
    int nodeCount = 3 * hostsPerSite * nodesPerHost;
    assertEven(streamShards(large).map(List::getFirst), nodeCount, 1);
    assertEven(
        streamShards(large).flatMap(replicas -> replicas.subList(2, 5).stream()), nodeCount, 1);
    assertEven(large.getTopology().getReplicas().stream(), nodeCount, 3);
    assertSeparateHosts(large);
    for (ProcessConfig node : large.getNodes()) {
      Stream<String> groupIds =
          large.getTopology().getHostedReplicas(node.id()).stream()
              .flatMap(replica -> large.getReplicas(replica.shard()).stream())
              .map(ReplicaSpec::nodeId);
      assertThat(groupIds.distinct()).hasSizeLessThanOrEqualTo(nodeCount % 2 == 0 ? 6 : 9);
    }
  }

  @Test
  void givesFewPrimariesANodeEachAndLeavesOutUnusedNodes() {
    assertThat(
            streamShards(TestConfigs.createConfig(DIRECTORY, 6))
                .map(replicas -> replicas.getFirst().nodeId()))
        .containsExactlyInAnyOrder(
            "node-a-0", "node-a-1", "node-b-0", "node-b-1", "node-c-0", "node-c-1");
    assertThat(TestConfigs.createConfig(DIRECTORY, 1).getNodes()).hasSize(5);
  }

  @Test
  void putsRoutersOnTheGivenHostsOnly() {
    ClusterConfig dedicated =
        TestConfigs.createConfig(
            DIRECTORY, 3, NodeLayout.DEFAULT, 1, Map.of("a", List.of("r1.example", "r2.example")));
    assertThat(dedicated.getRouters())
        .extracting(ProcessConfig::host)
        .containsExactly("r1.example", "r2.example", "b1.example", "c1.example");
    assertThat(dedicated.getNodes())
        .extracting(ProcessConfig::host)
        .containsOnly("a1.example", "b1.example", "c1.example");
  }

  @Test
  void prefersTwoReplicaSitesAndSplitsPrimariesOfLostSite() {
    streamShards(config)
        .forEach(replicas ->
            assertThat(replicas)
                .filteredOn(replica -> replica.site().equals(replicas.getLast().site()))
                .hasSize(1));
    assertThat(countBy(streamShards(config).map(replicas -> replicas.getFirst().site())).values())
        .containsOnly(8L);
    assertThat(
            countBy(
                streamShards(config)
                    .filter(replicas -> replicas.getFirst().site().equals("a"))
                    .map(replicas -> replicas.get(1).nodeId())))
        .isEqualTo(Map.of("node-b-0", 2L, "node-b-1", 2L, "node-c-0", 2L, "node-c-1", 2L));
    assertThat(
            streamShards(config)
                .filter(replicas -> replicas.getFirst().nodeId().equals("node-a-0"))
                .map(replicas -> replicas.get(1).nodeId()))
        .containsExactlyInAnyOrder("node-b-0", "node-b-1", "node-c-0", "node-c-1");
  }

  @Test
  void replicaOrderDoesNotDependOnFileOrder() {
    List<ProcessConfig> processes = new ArrayList<>(config.getProcesses());
    List<ReplicaSpec> replicas = new ArrayList<>(config.getTopology().getReplicas());
    Collections.shuffle(processes, new Random(1));
    Collections.shuffle(replicas, new Random(1));
    ClusterConfig other =
        new ClusterConfig(
            config.getFile(), config.getSettings(), new Placement(processes, replicas));
    assertThat(other.getPlacement()).isEqualTo(config.getPlacement());
    assertThat(other.computePlacementChecksum()).isEqualTo(config.computePlacementChecksum());
  }

  private static void assertEven(Stream<ReplicaSpec> replicas, int nodeCount, double tolerance) {
    List<String> nodeIds = replicas.map(ReplicaSpec::nodeId).toList();
    assertThat(countBy(nodeIds.stream()).values())
        .hasSize(nodeCount)
        .allSatisfy(count ->
            assertThat((double) count)
                .isCloseTo((double) nodeIds.size() / nodeCount, within(tolerance + 0.5)));
  }

  private static void assertSeparateHosts(ClusterConfig config) {
    assertThat(streamShards(config))
        .allSatisfy(replicas ->
            assertThat(replicas)
                .extracting(replica -> getHost(config, replica))
                .doesNotHaveDuplicates());
  }

  private static String getHost(ClusterConfig config, ReplicaSpec replica) {
    return config.getProcess(replica.nodeId()).host();
  }

  private static Stream<List<ReplicaSpec>> streamShards(ClusterConfig config) {
    return IntStream.range(0, config.getTopology().getShardCount()).mapToObj(config::getReplicas);
  }

  private static Map<String, Long> countBy(Stream<String> values) {
    return values.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
