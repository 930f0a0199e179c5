package io.cellgate.node.primary;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Suspension;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;

/**
 * Runs a transaction's only program on this shard and logs its PREPARE, in one task. It never
 * waits: the other participants may be prepared already, and a PREPARE holds back every site's cut
 * and passes on no deadlock probe. On any obstacle it logs a fence, and the router starts again
 * with an ordinary Execute. See journal/commit-protocol.md.
 */
final class DirectPrepare {
  private final NodeContext context;
  private final CommitLog commits;
  private final LockTable locks;

  DirectPrepare(NodeContext context, CommitLog commits, LockTable locks) {
    this.context = context;
    this.commits = commits;
    this.locks = locks;
  }

  void handle(Call call, Request.ExecuteAndPrepare request) {
    TransactionId id = request.commitId();
    OpenTransaction transaction =
        new OpenTransaction(
            call.connection(), id, request.snapshot(), context.log().getCommitted().position());
    if (!commits.hasRecord(id) && tryExecute(transaction, request.work())) {
      commits.commit(call, transaction, id, request.participants(), new byte[0]);
    } else {
      locks.releaseAll(transaction.owner);
      commits.inquire(call, new Request.Inquire(id, true));
    }
  }

  private boolean tryExecute(OpenTransaction transaction, ShardRequest work) {
    long snapshot = transaction.snapshot;
    if (!commits.canServeSnapshot(snapshot)
        || snapshot < context.state().getVersions().getFloorPosition()) {
      return false;
    }
    context.clock().observe(snapshot);
    TransactionView view = new TransactionView(context, commits, locks, transaction);
    try {
      if (context.programs().run(work, view) instanceof Reply.Rows(Page page, _)
          && page.continuation() == null
          && view.getRequiredSnapshot() == snapshot) {
        view.keepWrites(0);
        return true;
      }
      return false;
    } catch (Suspension _) {
      return false;
    }
  }
}
