package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HoldPolicyTest {
  private final HoldPolicy policy = new HoldPolicy(0);
  private long now;

  @ParameterizedTest
  @CsvSource({"1000, 84, 5, true", "1000, 84, 60, false", "1000, 3, 5, false", "12, 84, 0, false"})
  void holdsOnlyManyCommitsThatItDelaysLittle(
      int commitsPerSecond, int commitMillis, int holdMillis, boolean expected) {
    runCommits(5, commitsPerSecond, commitMillis, holdMillis);
    assertThat(policy.isHolding()).isEqualTo(expected);
  }

  @Test
  void holdsThroughAFailoverButNotThroughLastingLag() {
    runCommits(2, 100, 84, 0);
    runCommits(20, 100, 84, 15);
    runCommits(10, 100, 84, 300);
    assertThat(policy.isHolding()).isTrue();
    runCommits(5, 100, 84, 300);
    assertThat(policy.isHolding()).isFalse();
  }

  private void runCommits(int seconds, int commitsPerSecond, int commitMillis, int holdMillis) {
    for (int count = 0; count < seconds * commitsPerSecond; count++) {
      policy.recordCommit(MILLISECONDS.toNanos(commitMillis), MILLISECONDS.toNanos(holdMillis));
      now += SECONDS.toNanos(1) / commitsPerSecond;
      policy.updateDecision(now);
    }
  }
}
