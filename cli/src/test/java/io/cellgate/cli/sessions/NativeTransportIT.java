package io.cellgate.cli.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * Without epoll a router cannot detect a dead client, and its temporary directory can be noexec.
 */
@EnabledOnOs(OS.LINUX)
class NativeTransportIT {
  @Test
  void routerLoadsEpollFromTheDistribution() throws IOException {
    TestCluster cluster = TestCluster.getShared();
    String routerId = cluster.getConfig().getRouters().getFirst().id();
    long pid = cluster.getLauncher().findPids(List.of(routerId)).get(routerId);

    assertThat(Files.readAllLines(Path.of("/proc", Long.toString(pid), "maps")))
        .filteredOn(mapping -> mapping.contains("netty_transport_native_epoll"))
        .isNotEmpty()
        .allMatch(mapping -> mapping.contains("/native/libnetty_transport_native_epoll"));
  }
}
