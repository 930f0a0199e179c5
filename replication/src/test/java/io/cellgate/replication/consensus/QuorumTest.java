package io.cellgate.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class QuorumTest {
  /** Compares with the rule as stated, applied to every subset of the copies. */
  @Test
  void agreesWithExhaustiveSearch() {
    SplittableRandom random = new SplittableRandom(1);
    List<Standing> choices = List.of(Standing.EMPTY, Standing.UNVERIFIED, Standing.VERIFIED);
    for (int round = 0; round < 5000; round++) {
      long[] values = random.longs(5, 0, 4).toArray();
      List<Standing> standings = random.ints(5, 0, 3).mapToObj(choices::get).toList();
      Quorum quorum = new Quorum(5);
      for (int copy = 0; copy < 5; copy++) {
        quorum.set(copy, standings.get(copy), values[copy]);
      }
      assertThat(quorum.getValue()).isEqualTo(searchSubsets(values, standings));
    }
  }

  private static long searchSubsets(long[] values, List<Standing> standings) {
    long highest = Quorum.NONE;
    for (long mask = 1; mask < 32; mask++) {
      List<Integer> members = BitSet.valueOf(new long[] {mask}).stream().boxed().toList();
      List<Standing> memberStandings = members.stream().map(standings::get).toList();
      if (Collections.frequency(memberStandings, Standing.VERIFIED) >= 3
          || (members.size() == 5 && Collections.frequency(memberStandings, Standing.EMPTY) <= 2)) {
        highest =
            Math.max(highest, members.stream().mapToLong(copy -> values[copy]).min().orElseThrow());
      }
    }
    return highest;
  }
}
