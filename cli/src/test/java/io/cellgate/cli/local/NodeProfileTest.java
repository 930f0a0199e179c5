package io.cellgate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeProfileTest {
  @TempDir private Path directory;

  @Test
  void profileFollowsTheReplicaCountAndTheHost() {
    ClusterConfig deployed = TestConfigs.createConfig(directory, 4);
    ProcessConfig node = deployed.getNodes().getFirst();
    ClusterConfig local =
        deployed.withProcesses(List.of(node.createReplacement("127.0.0.1", 15_000, 15_001)));
    ClusterConfig perReplica = TestConfigs.createConfig(directory, 4, NodeLayout.NODE_PER_REPLICA);

    assertThat(NodeProfile.selectProfile(deployed, node.id()))
        .isEqualTo(NodeProfile.SHARED_DEPLOYED);
    assertThat(NodeProfile.selectProfile(local, node.id())).isEqualTo(NodeProfile.SHARED_LOCAL);
    assertThat(NodeProfile.selectProfile(perReplica, perReplica.getNodes().getFirst().id()))
        .isEqualTo(NodeProfile.SINGLE_REPLICA);
  }
}
