package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledClientTest extends SessionFixture {
  @Test
  void clientWithUnreadResultIsAbandonedOnlyOnPrimaries() throws SQLException {
    assumeTrue(Epoll.isAvailable());
    execute(
        connection,
        "CREATE TABLE offers (id INT PRIMARY KEY, description MEDIUMTEXT)",
        IntStream.range(0, 300)
            .mapToObj(id -> "(" + id + ", REPEAT('x', 60000))")
            .collect(joining(", ", "INSERT INTO offers VALUES ", "")));
    Connection reader = server.connect();
    Connection writer = server.connect();
    try {
      int readerId = startUnreadResult(reader, "START TRANSACTION READ ONLY");
      int writerId = startUnreadResult(writer, "BEGIN");

      TestServer.waitUntil(() -> isAbandoned(writerId, Duration.ofMillis(500)));
      assertThat(isAbandoned(readerId, Duration.ZERO)).isFalse();
    } finally {
      reader.abort(Runnable::run);
      writer.abort(Runnable::run);
    }
  }

  /** Returns the id of {@code client}. */
  private static int startUnreadResult(Connection client, String begin) throws SQLException {
    int id = Integer.parseInt(queryRow(client, "SELECT CONNECTION_ID()"));
    execute(client, begin);
    Statement statement = client.createStatement();
    statement.setFetchSize(Integer.MIN_VALUE);
    statement.execute("SELECT description, description FROM offers");
    return id;
  }

  private boolean isAbandoned(int connectionId, Duration stallTimeout) {
    LoopState loop = server.getFirstState().loops.getFirst();
    return CompletableFuture.supplyAsync(
            () -> loop.sessions.get(connectionId).isAbandoned(stallTimeout), loop.loop::execute)
        .join();
  }
}
