package io.cellgate.node;

import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Command;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells routers of their commits and PREPAREs as this follower applies them, which is a round trip
 * before a primary in another site can. See journal/one-round-trip-writes.md.
 */
final class CommitNotifier {
  private final NodeContext context;

  /** At most one entry for each open connection. */
  private final Map<Integer, Connection> connectionsByClientId = new HashMap<>(0);

  CommitNotifier(NodeContext context) {
    this.context = context;
  }

  void subscribe(Connection connection, Request.SubscribeToCommits request) {
    unsubscribe(connection);
    if (request.isEnabled()) {
      connectionsByClientId.put(request.clientId(), connection);
    }
  }

  void unsubscribe(Connection connection) {
    connectionsByClientId.values().remove(connection);
  }

  void onApplied(@Nullable Command command) {
    if (command instanceof Command.Commit commit) {
      notifyRouter(commit.id());
    } else if (command instanceof Command.Prepare prepare) {
      notifyRouter(prepare.id());
    }
  }

  /**
   * The outcome has no key hashes, and so stands for every key of the shard. The log lacks the keys
   * whose values a statement found already stored, which the router's later reads must see too.
   */
  private void notifyRouter(TransactionId id) {
    Connection connection = connectionsByClientId.get(id.getClientId());
    Outcome outcome =
        connection == null || !connection.isWritable() ? null : context.state().findOutcome(id);
    if (connection != null && outcome != null) {
      NodeLink.writeFrame(
          connection,
          NodeLink.ONE_WAY,
          context.clock(),
          new Request.CommitApplied(id, context.spec().shard(), outcome));
    }
  }
}
