package io.cellgate.node.service;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.shard.Page;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import java.util.List;

/** A received request, which is answered at most once. */
public record Call(
    Connection connection, long requestId, PositionClock clock, Runnable onAnswered) {
  /** A result of at most this size is limited only by the queue of its own connection. */
  private static final int MAX_UNCOUNTED_RESULT_BYTES = 64 << 10;

  /** A large result that does not fit the node's send queues becomes a refusal. */
  public void reply(Reply reply) {
    onAnswered.run();
    if (requestId == NodeLink.ONE_WAY) {
      return;
    }
    int resultBytes = countResultBytes(reply);
    boolean fits = resultBytes <= MAX_UNCOUNTED_RESULT_BYTES || connection.canQueue(resultBytes);
    NodeLink.writeFrame(
        connection, requestId, clock, fits ? reply : createResultRefusal(resultBytes));
  }

  /** Counts only pages that report no commit, since a router rolls back after a refusal. */
  private static int countResultBytes(Reply reply) {
    return switch (reply) {
      case Reply.Rows rows -> rows.page().output().length;
      case Reply.Executed executed -> countOutputBytes(executed.pages());
      default -> 0;
    };
  }

  public static int countOutputBytes(List<Page> pages) {
    long byteCount = 0;
    for (Page page : pages) {
      byteCount += page.output().length;
    }
    return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
  }

  public static Reply createResultRefusal(int resultBytes) {
    return new Reply.Failed(
        ClusterError.OVERLOADED,
        "Refused: the unsent replies of a node leave no memory for a result of %d bytes"
            .formatted(resultBytes));
  }

  public void fail(ErrorCode code, String message) {
    reply(new Reply.Failed(code, message));
  }
}
