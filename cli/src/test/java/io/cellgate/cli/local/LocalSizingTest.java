package io.cellgate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LocalSizingTest {
  @Test
  void keepsSixNodesUpTo32Shards() {
    assertThat(LocalSizing.computeNodesPerSite(32, 192)).isEqualTo(2);
  }

  @Test
  void scalesNodesWithCoreCount() {
    assertThat(LocalSizing.computeNodesPerSite(256, 1)).isEqualTo(2);
    assertThat(LocalSizing.computeNodesPerSite(256, 16)).isEqualTo(2);
    assertThat(LocalSizing.computeNodesPerSite(256, 32)).isEqualTo(2);
    assertThat(LocalSizing.computeNodesPerSite(256, 64)).isEqualTo(4);
  }

  @Test
  void limitsNodeCountByShardCount() {
    assertThat(LocalSizing.computeNodesPerSite(64, 192)).isEqualTo(2);
    assertThat(LocalSizing.computeNodesPerSite(256, 192)).isEqualTo(8);
  }
}
