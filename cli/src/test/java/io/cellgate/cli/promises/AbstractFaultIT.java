package io.cellgate.cli.promises;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.harness.Layouts;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.NodeLayout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives a test class its own cluster in each layout, with a primary in each site, and restores it
 * after a test.
 */
@ParameterizedClass
@MethodSource(Layouts.SOURCE)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractFaultIT {
  static final List<String> SITES = List.of("a", "b", "c");
  static final Duration STALENESS_BOUND = Duration.ofSeconds(5);

  /** How long writes may be refused after a site loss. */
  static final Duration FAILOVER_BOUND = Duration.ofSeconds(30);

  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  @Parameter NodeLayout layout;
  TestCluster cluster;

  @BeforeParameterizedClassInvocation
  void startCluster() {
    cluster = TestCluster.start(3, layout);
  }

  @AfterEach
  void restoreCluster() {
    cluster.startStopped();
    cluster.getAdmin().healFaults();
  }

  @AfterParameterizedClassInvocation
  void stopCluster() {
    cluster.close();
  }

  String getPrimarySite(int shard) {
    return requireNonNull(cluster.getStatus().findPrimary(shard)).site();
  }

  int countInDoubt() {
    return cluster.getStatus().nodes().stream().mapToInt(ClusterStatus.Node::inDoubtCount).sum();
  }

  static List<String> getOtherSites(String site) {
    return SITES.stream().filter(other -> !other.equals(site)).toList();
  }
}
