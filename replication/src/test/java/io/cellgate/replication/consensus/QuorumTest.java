package io.cellgate.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ShardConfiguration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class QuorumTest {
  /** Compares with the rule as stated, applied to every subset of the replicas. */
  @Test
  void agreesWithExhaustiveSearch() {
    SplittableRandom random = new SplittableRandom(1);
    List<RecoveryState> choices =
        List.of(RecoveryState.EMPTY, RecoveryState.UNVERIFIED, RecoveryState.VERIFIED);
    for (int round = 0; round < 5000; round++) {
      long[] values = random.longs(5, 0, 4).toArray();
      List<RecoveryState> recoveryStates = random.ints(5, 0, 3).mapToObj(choices::get).toList();
      Quorum quorum =
          new Quorum(
              new Membership(
                  new ShardConfiguration(0, ScriptedReplica.VOTERS, null), new PeerTable()));
      for (int replica = 0; replica < 5; replica++) {
        quorum.set(replica, recoveryStates.get(replica), values[replica]);
      }
      assertThat(quorum.getValue()).isEqualTo(searchSubsets(values, recoveryStates));
    }
  }

  private static long searchSubsets(long[] values, List<RecoveryState> recoveryStates) {
    long highest = Quorum.NONE;
    for (long mask = 1; mask < 32; mask++) {
      List<Integer> members = BitSet.valueOf(new long[] {mask}).stream().boxed().toList();
      List<RecoveryState> memberRecoveryStates = members.stream().map(recoveryStates::get).toList();
      if (Collections.frequency(memberRecoveryStates, RecoveryState.VERIFIED) >= 3
          || (members.size() == 5
              && Collections.frequency(memberRecoveryStates, RecoveryState.EMPTY) <= 2)) {
        highest =
            Math.max(
                highest,
                members.stream().mapToLong(replica -> values[replica]).min().orElseThrow());
      }
    }
    return highest;
  }
}
