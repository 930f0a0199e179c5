package io.cellgate.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Layouts;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.TestConfigs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FaultInjectorTest {
  @ParameterizedTest
  @MethodSource(Layouts.SOURCE)
  void selectedNodesLeaveEveryShardAQuorum(NodeLayout layout) {
    Topology topology = TestConfigs.createConfig(Path.of("unused"), 32, layout).getTopology();
    List<String> replicaIds =
        new ArrayList<>(topology.getReplicas().stream().map(ReplicaSpec::id).toList());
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
