package io.cellgate.core.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeFailureCounterTest {
  /** The first failure is that of node a1 in site a, at 100 ms. */
  @ParameterizedTest
  @CsvSource({
    "b1, b, 100, 150, true",
    "a2, a, 100, 1100, true",
    "a2, a, 100, 1099, false",
    "a1, a, 100, 5000, false",
    "b1, b, 99, 5000, false"
  })
  void secondFailureCountsUnlessItCanHaveTheCauseOfTheFirst(
      String nodeId, String site, long sendMillis, long failureMillis, boolean expected) {
    NodeFailureCounter counter = new NodeFailureCounter();
    counter.recordFailure("a1", "a", 0, MILLISECONDS.toNanos(100));
    counter.recordFailure(
        nodeId, site, MILLISECONDS.toNanos(sendMillis), MILLISECONDS.toNanos(failureMillis));

    assertThat(counter.isExhausted()).isEqualTo(expected);
  }
}
