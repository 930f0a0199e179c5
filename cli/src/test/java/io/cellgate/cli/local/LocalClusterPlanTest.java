package io.cellgate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalClusterPlanTest {
  @Test
  void routersOfOneSiteHaveTheirOwnPorts(@TempDir Path directory) {
    LocalCluster.Options options =
        LocalCluster.Options.DEFAULT.withRoutersPerSite(2).withPort(15_400);

    ClusterConfig config = LocalCluster.planCluster(directory, options, false);

    assertThat(config.getRouters())
        .extracting(ProcessConfig::id)
        .containsExactly(
            "router-a-0", "router-a-1", "router-b-0", "router-b-1", "router-c-0", "router-c-1");
    assertThat(config.getProcess("router-b-0").mysqlPort()).isEqualTo(15_401);
    assertThat(config.getProcesses()).flatMap(ProcessConfig::getPorts).doesNotHaveDuplicates();
  }
}
