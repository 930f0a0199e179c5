package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreshnessProofsTest {
  private final FreshnessProofs proofs = new FreshnessProofs();

  @Test
  void commitRaisesOnlyTheProofsThatFollowItsPrepare() {
    proofs.recordWrite(100);
    proofs.add(1, 1);
    proofs.advanceTo(1);
    proofs.recordWrite(150);
    proofs.add(2, 2);
    proofs.advanceTo(2);

    proofs.recordResolvedCommit(100, 200);
    proofs.recordResolvedCommit(150, 300);

    assertThat(proofs.findFloor(1)).isEqualTo(200);
    assertThat(proofs.findFloor(2)).isEqualTo(300);
  }
}
