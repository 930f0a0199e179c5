package io.cellgate.node.primary;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.RequestMemory;
import io.cellgate.node.service.RowLoader;
import io.cellgate.node.state.Suspension;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One ExecuteAndPrepare request, which runs a page, or a part of one, per task and then logs its
 * PREPARE. It waits only for a disk that has no backlog: the other participants may be prepared
 * already, and a PREPARE holds back every site's cut and passes on no deadlock probe. On any
 * obstacle it logs a fence, and the router starts again with an ordinary Execute. See
 * journal/commit-protocol.md.
 */
final class DirectPrepare {
  private final NodeContext context;
  private final PrimaryTerm term;
  private final CommitParticipant commits;
  private final LockTable locks;
  private final RequestMemory requestMemory;
  private final Call call;
  private final PrimaryRequest.ExecuteAndPrepare request;
  private final OpenTransaction transaction;
  private final RowLoader loader;

  /** The page that is partly done, if any. */
  private @Nullable SplitPage split;

  DirectPrepare(
      NodeContext context,
      PrimaryTerm term,
      RequestMemory requestMemory,
      Call call,
      PrimaryRequest.ExecuteAndPrepare request) {
    this.context = context;
    this.term = term;
    this.commits = term.getCommits();
    this.locks = term.getLocks();
    this.requestMemory = requestMemory;
    this.loader = RowLoader.createForTransaction(context);
    this.call = call;
    this.request = request;
    this.transaction =
        new OpenTransaction(
            call.connection(),
            request.commitId(),
            request.snapshot(),
            commits.getAcknowledgedLimit());
  }

  void runPagesFrom(int pageIndex) {
    try {
      runPage(pageIndex);
    } catch (Suspension.OnDisk miss) {
      suspendBeforePage(
          pageIndex,
          (resume, abort) ->
              loader.load(
                  listRemainingWorks(pageIndex),
                  miss,
                  RowLoader.SHORT_WAIT_NANOS,
                  resume,
                  _ -> abort.run()));
    }
  }

  private List<ShardRequest> listRemainingWorks(int pageIndex) {
    List<ShardRequest> works =
        new ArrayList<>(request.works().subList(pageIndex, request.works().size()));
    if (split != null) {
      works.set(0, split.getRemainingWork());
    }
    return works;
  }

  private void abortWithFence() {
    loader.discardRows();
    if (commits.isDeposed()) {
      call.reply(new Reply.Unavailable(false));
    } else {
      locks.releaseAll(transaction.owner);
      commits.queryStatus(call, new PrimaryRequest.GetTransactionStatus(request.commitId(), true));
    }
  }

  private void runPage(int pageIndex) {
    TransactionId id = request.commitId();
    if (commits.isDeposed()
        || commits.hasRecord(id)
        || !tryExecute(request.works().get(pageIndex))) {
      abortWithFence();
    } else if (split != null || pageIndex + 1 < request.works().size()) {
      loader.discardLargeRows();
      suspendBeforePage(
          split == null ? pageIndex + 1 : pageIndex,
          (resume, _) -> context.primaryQueue().enqueue(context.loop().guardTask(resume)));
    } else {
      loader.discardRows();
      commits.commit(call, transaction, id, request.participants(), new byte[0]);
    }
  }

  /**
   * Passes two tasks to {@code startWait}, which must run one later: the first resumes at {@code
   * pageIndex}, and the second aborts. The transaction is not among the open ones, so meanwhile its
   * writes count as part of its request.
   */
  private void suspendBeforePage(int pageIndex, BiConsumer<Runnable, Runnable> startWait) {
    Runnable releaseMemory =
        requestMemory.tryReserve(Math.toIntExact(transaction.getRetainedBytes()));
    if (releaseMemory == null) {
      abortWithFence();
      return;
    }
    startWait.accept(
        () -> {
          releaseMemory.run();
          runPagesFrom(pageIndex);
        },
        () -> {
          releaseMemory.run();
          abortWithFence();
        });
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
      SplitPage parts = split == null ? SplitPage.tryCreate(context, work) : split;
      ShardRequest part = parts == null ? work : parts.getNextPart();
      if (!(loader.run(part, view) instanceof Reply.Rows(Page output, _))
          || view.getRequiredSnapshot() != snapshot) {
        return false;
      }
      view.keepWrites(0);
      Page page = parts == null ? output : parts.addPart(view, output);
      split = parts == null || parts.isComplete() ? null : parts;
      return split != null || page.continuation() == null;
    } catch (Suspension.OnDisk miss) {
      throw miss;
    } catch (Suspension _) {
      return false;
    }
  }
}
