package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.Faults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ConcurrentFaultsIT {
  @Test
  void concurrentCommandsKeepEachOthersFaults() {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<String> ids = cluster.getConfig().getProcessIds();
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        ids.forEach(id ->
            executor.execute(() -> {
              try (ClusterAdmin admin = new ClusterAdmin(cluster.getConfig())) {
                admin.setLag(id, Duration.ofMillis(1));
              }
            }));
      }

      assertThat(Faults.read(cluster.getConfig()).lagNanosById()).containsOnlyKeys(ids);
    }
  }
}
