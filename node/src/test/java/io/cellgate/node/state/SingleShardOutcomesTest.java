package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.transport.protocol.TransactionId;
import org.junit.jupiter.api.Test;

class SingleShardOutcomesTest {
  @Test
  void findsEachUnexpiredCommitWithItsOwnOutput() {
    SingleShardOutcomes outcomes = new SingleShardOutcomes(0);
    for (int index = 1; index <= 30; index++) {
      outcomes.add(
          new TransactionId(index / 2, index), 10 + index, new byte[] {(byte) (index / 4)});
    }

    for (int firstIndex = 2; firstIndex <= 31; firstIndex++) {
      outcomes.expireBelow(10 + firstIndex);

      assertThat(outcomes.getFloor()).isEqualTo(9 + firstIndex);
      assertThat(outcomes.find(new TransactionId((firstIndex - 1) / 2, firstIndex - 1))).isNull();
      for (int index = firstIndex; index <= 30; index++) {
        var outcome = outcomes.find(new TransactionId(index / 2, index));
        assertThat(outcome.position()).isEqualTo(10 + index);
        assertThat(outcome.output()).containsExactly(index / 4);
        assertThat(outcomes.find(new TransactionId(index / 2 + 1, index))).isNull();
      }
    }
  }
}
