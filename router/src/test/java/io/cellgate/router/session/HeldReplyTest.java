package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that are no commits, but leave a token which some shard has not closed. */
class HeldReplyTest extends SessionFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void duplicateKeyErrorIsHeld() {
    cluster.closedPosition = 0;
    assertIsHeld("INSERT INTO stock VALUES (1, 0)", 1062);
  }

  @Test
  void rollbackIsHeldButNoStatementBeforeIt() {
    cluster.closedPosition = 0;
    assertThat(startStatement("BEGIN")).succeedsWithin(TIMEOUT).isEqualTo(0);
    assertThat(startStatement(TOTAL)).succeedsWithin(TIMEOUT).isEqualTo(0);
    assertIsHeld("ROLLBACK", 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary", "strong"})
  void connectionThatReadsThroughPrimariesIsHeldOnlyWhenItStops(String mode) throws SQLException {
    execute(connection, "SET read_mode = '" + mode + "'");
    cluster.closedPosition = 0;
    assertThat(startStatement(TOTAL)).succeedsWithin(TIMEOUT).isEqualTo(0);
    assertIsHeld("SET read_mode = DEFAULT", 0);
  }

  private void assertIsHeld(String statement, int expectedErrorCode) {
    CompletableFuture<Integer> errorCode = startStatement(statement);
    TestServer.waitUntil(() -> !cluster.heldReplies.isEmpty() || errorCode.isDone());
    assertThat(errorCode).isNotDone();
    cluster.closedPosition = Long.MAX_VALUE;
    cluster.heldReplies.remove().run();
    assertThat(errorCode).succeedsWithin(TIMEOUT).isEqualTo(expectedErrorCode);
  }

  private CompletableFuture<Integer> startStatement(String statement) {
    return startStatement(connection, statement);
  }
}
