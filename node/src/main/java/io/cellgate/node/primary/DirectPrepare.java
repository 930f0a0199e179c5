package io.cellgate.node.primary;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.RequestMemory;
import io.cellgate.node.state.Suspension;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;

/**
 * One ExecuteAndPrepare request, which runs a page per task and then logs its PREPARE. It never
 * waits: the other participants may be prepared already, and a PREPARE holds back every site's cut
 * and passes on no deadlock probe. On any obstacle it logs a fence, and the router starts again
 * with an ordinary Execute. See journal/commit-protocol.md.
 */
final class DirectPrepare {
  private final NodeContext context;
  private final PrimaryTerm term;
  private final CommitParticipant commits;
  private final LockTable locks;
  private final RequestMemory requestMemory;
  private final Call call;
  private final Request.ExecuteAndPrepare request;
  private final OpenTransaction transaction;

  DirectPrepare(
      NodeContext context,
      PrimaryTerm term,
      RequestMemory requestMemory,
      Call call,
      Request.ExecuteAndPrepare request) {
    this.context = context;
    this.term = term;
    this.commits = term.getCommits();
    this.locks = term.getLocks();
    this.requestMemory = requestMemory;
    this.call = call;
    this.request = request;
    this.transaction =
        new OpenTransaction(
            call.connection(),
            request.commitId(),
            request.snapshot(),
            context.log().getCommitted().position());
  }

  void runPagesFrom(int pageIndex) {
    TransactionId id = request.commitId();
    if (commits.isDeposed()) {
      call.reply(new Reply.Unavailable(false));
    } else if (commits.hasRecord(id) || !tryExecute(request.works().get(pageIndex))) {
      abortAttempt();
    } else if (pageIndex + 1 < request.works().size()) {
      schedulePage(pageIndex + 1);
    } else {
      commits.commit(call, transaction, id, request.participants(), new byte[0]);
    }
  }

  /** The transaction is not among the open ones, so its writes count as part of its request. */
  private void schedulePage(int pageIndex) {
    Runnable releaseMemory =
        requestMemory.tryReserve(Math.toIntExact(transaction.getRetainedBytes()));
    if (releaseMemory == null) {
      abortAttempt();
      return;
    }
    context
        .loop()
        .executeAfterIo(() -> {
          releaseMemory.run();
          runPagesFrom(pageIndex);
        });
  }

  private void abortAttempt() {
    locks.releaseAll(transaction.owner);
    commits.queryStatus(call, new Request.GetTransactionStatus(request.commitId(), true));
  }

  private boolean tryExecute(ShardRequest work) {
    long snapshot = transaction.snapshot;
    if (!commits.canServeSnapshot(snapshot)
        || snapshot < context.state().getVersions().getFloorPosition()) {
      return false;
    }
    context.clock().observe(snapshot);
    TransactionView view = new TransactionView(context, term, transaction);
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
