package io.cellgate.cli.verify;

import io.cellgate.server.config.NodeLayout;
import org.junit.jupiter.params.provider.MethodSource;
import java.nio.file.Path;
import io.cellgate.core.topology.ReplicaSpec;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.List;
import java.util.Random;
import io.cellgate.core.topology.Topology;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import io.cellgate.cli.harness.Layouts;
import io.cellgate.server.config.TestConfigs;
import java.util.ArrayList;
import static org.assertj.core.api.Assertions.assertThat;
class FaultInjectorTest {
  @ParameterizedTest
  @MethodSource(Layouts.SOURCE)
  void selectedNodesLeaveEveryShardAQuorum(NodeLayout layout) {
    Topology topology = TestConfigs.createConfig(Path.of("unused"), 32, layout).getTopology();
    List<String> replicaIds = new ArrayList<>(topology.getReplicas().stream().map(ReplicaSpec::id).toList());
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(replicaIds, new Random(seed));
      Map<Integer, Long> faultCountsByShard =
          FaultInjector.selectNodes(topology, replicaIds).stream()
              .flatMap(nodeId -> topology.getHostedReplicas(nodeId).stream())
              .collect(Collectors.groupingBy(ReplicaSpec::shard, Collectors.counting()));
      assertThat(Collections.max(faultCountsByShard.values())).isEqualTo(2);
    }
  }
}
