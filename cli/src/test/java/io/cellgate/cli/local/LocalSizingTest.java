package io.cellgate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LocalSizingTest {
  @Test
  void keepsSixNodesUpTo32Shards() {
    assertThat(LocalSizing.compute(32, 192)).isEqualTo(new LocalSizing(2, 4));
  }

  @Test
  void scalesLoopsWithCoreCount() {
    assertThat(LocalSizing.compute(256, 1)).isEqualTo(new LocalSizing(2, 1));
    assertThat(LocalSizing.compute(256, 16)).isEqualTo(new LocalSizing(2, 4));
    assertThat(LocalSizing.compute(256, 32)).isEqualTo(new LocalSizing(2, 4));
    assertThat(LocalSizing.compute(256, 64)).isEqualTo(new LocalSizing(4, 8));
  }

  @Test
  void limitsNodeCountByShardCount() {
    assertThat(LocalSizing.compute(64, 192).nodesPerSite()).isEqualTo(2);
    assertThat(LocalSizing.compute(256, 192).nodesPerSite()).isEqualTo(8);
  }
}
