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
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private final ClusterConfig config = TestConfigs.createConfig(Path.of("unused"), 24);

  @Test
  void spreadsReplicasAndPrimariesEvenly() {
    assertThat(countBy(config.getNodes().stream().map(ProcessConfig::host)).values())
        .containsOnly(20L);
    assertThat(countBy(streamShards().map(replicas -> replicas.getFirst().site())).values())
        .containsOnly(8L);
    assertThat(
            countBy(
                streamShards()
                    .map(replicas -> config.getProcess(replicas.getFirst().nodeId()).host())))
        .hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 8, 10, 20})
  void spreadsPrimariesOverAnyHostCount(int hostsPerSite) {
    ClusterConfig large = TestConfigs.createConfig(Path.of("unused"), 256, hostsPerSite, Map.of());
    List<List<ReplicaSpec>> shards =
        IntStream.range(0, 256).mapToObj(large.getTopology()::getReplicas).toList();
    assertThat(
            countBy(
                    shards.stream()
                        .map(replicas -> large.getProcess(replicas.getFirst().nodeId()).host()))
                .values())
        .hasSize(3 * hostsPerSite)
        .allSatisfy(count -> assertThat(count).isCloseTo(256L / 3 / hostsPerSite, within(1L)));
    assertThat(countBy(large.getNodes().stream().map(ProcessConfig::host)).values())
        .allSatisfy(count -> assertThat(count).isCloseTo(1280L / 3 / hostsPerSite, within(2L)));
    assertThat(shards)
        .allSatisfy(replicas ->
            assertThat(replicas)
                .extracting(replica -> large.getProcess(replica.nodeId()).host())
                .doesNotHaveDuplicates());
  }

  @Test
  void putsRoutersOnTheGivenHostsOnly() {
    ClusterConfig dedicated =
        TestConfigs.createConfig(
            Path.of("unused"), 3, 1, Map.of("a", List.of("r1.example", "r2.example")));
    assertThat(dedicated.getRouters())
        .extracting(ProcessConfig::host)
        .containsExactly("r1.example", "r2.example", "b1.example", "c1.example");
    assertThat(dedicated.getNodes())
        .extracting(ProcessConfig::host)
        .containsOnly("a1.example", "b1.example", "c1.example");
  }

  @Test
  void prefersTwoReplicaSitesAndSplitsPrimariesOfLostSite() {
    streamShards()
        .forEach(replicas ->
            assertThat(replicas)
                .filteredOn(replica -> replica.site().equals(replicas.getLast().site()))
                .hasSize(1));
    assertThat(
            countBy(
                streamShards()
                    .filter(replicas -> replicas.getFirst().site().equals("a"))
                    .map(replicas -> replicas.get(1).site())))
        .isEqualTo(Map.of("b", 4L, "c", 4L));
  }

  @Test
  void replicaOrderDoesNotDependOnFileOrder() {
    List<ProcessConfig> shuffled = new ArrayList<>(config.getProcesses());
    Collections.shuffle(shuffled, new Random(1));
    ClusterConfig other = new ClusterConfig(config.getFile(), config.getSettings(), shuffled);
    assertThat(other.getProcesses()).isEqualTo(config.getProcesses());
    assertThat(other.computePlacementChecksum()).isEqualTo(config.computePlacementChecksum());
  }

  private Stream<List<ReplicaSpec>> streamShards() {
    return IntStream.range(0, 24).mapToObj(config.getTopology()::getReplicas);
  }

  private static Map<String, Long> countBy(Stream<String> values) {
    return values.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
