package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.config.ProcessOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessGroupIT {
  private static final String ID = "router-a-0";

  @Test
  void processOfAPermanentClusterLeavesTheGroupOfItsStarter() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster.kill(ID);
      Files.delete(ProcessOwner.getFile(cluster.getConfig()));
      cluster.runCommand("cluster", "start").requireSuccess();
      long pid = cluster.getLauncher().findPids(List.of(ID)).get(ID);
      String status = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
      // The state, the parent and the group follow the name.
      String groupId = status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[2];
      assertThat(Long.parseLong(groupId)).isEqualTo(pid);
    }
  }
}
