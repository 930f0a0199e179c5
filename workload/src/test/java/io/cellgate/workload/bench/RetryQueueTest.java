package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.report.RequestClass;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RetryQueueTest {
  private static final Duration STREAM_END = Duration.ofSeconds(10);

  private final RetryQueue retries = new RetryQueue(new SplittableRandom(1));
  private final Arrival firstAttempt =
      new Arrival(
          new RequestStream(
              RequestClass.POINT_READ,
              "a",
              1,
              1,
              Duration.ZERO,
              STREAM_END,
              executor -> executor.executeRequest(RequestClass.POINT_READ)),
          new PoolSpec("a", RequestClass.POINT_READ, 1),
          0,
          0);

  @Test
  void refusedRequestIsRetriedTwiceWithinASecondEach() {
    int attemptCount = 0;
    for (Arrival attempt = firstAttempt; attempt != null; attemptCount++) {
      long refusalNanos = attempt.startNanos();
      retries.addRetry(attempt, refusalNanos);
      assertThat(retries.pollDueRetry(refusalNanos - 1)).isNull();
      attempt = retries.pollDueRetry(refusalNanos + SECONDS.toNanos(1));
    }

    assertThat(attemptCount).isEqualTo(3);
    assertThat(retries.isEmpty()).isTrue();
  }

  @Test
  void noRetryStartsAfterTheStreamEnds() {
    retries.addRetry(firstAttempt, STREAM_END.toNanos());

    assertThat(retries.isEmpty()).isTrue();
  }
}
