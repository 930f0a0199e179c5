package io.cellgate.router.session;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.router.session.Sql.execute;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongPlanningTest extends SessionFixture {
  /** Compares two durations of one run, so the machine's speed does not matter. */
  @Test
  @ExpectedToFail(
      value = "K27: one task of the event loop plans a statement",
      withExceptions = KnownBugException.class)
  void otherConnectionIsServedWhileTheLargestJoinIsPlanned() throws SQLException {
    String tables =
        IntStream.range(0, 61).mapToObj(index -> "stock s" + index).collect(joining(", "));
    String condition =
        IntStream.range(0, 1024)
            .mapToObj(index ->
                "s%d.id = s%d.quantity".formatted(index % 61, (index + 1 + index / 61) % 61))
            .collect(joining(" AND "));
    Connection other = server.connect();

    long startNanoTime = System.nanoTime();
    CompletableFuture<Integer> errorCode =
        startStatement(connection, "EXPLAIN SELECT s0.id FROM " + tables + " WHERE " + condition);
    long replyNanoTime = startNanoTime;
    long maxGapNanos = 0;
    do {
      execute(other, "SELECT 1");
      long now = System.nanoTime();
      maxGapNanos = Math.max(maxGapNanos, now - replyNanoTime);
      replyNanoTime = now;
    } while (!errorCode.isDone());
    assertThat(errorCode.join()).isZero();

    double gapFraction = (double) maxGapNanos / (replyNanoTime - startNanoTime);
    runCheck("to be less than", () -> assertThat(gapFraction).isLessThan(0.05));
  }
}
