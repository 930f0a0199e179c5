package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Suspension;
import io.cellgate.storage.Version;
import io.cellgate.storage.VersionChain;
import io.cellgate.storage.VersionStore;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One Execute request on a primary: it runs the program, waiting and rerunning as needed. */
final class BatchRun {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long FIRST_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(30);
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(150);
  private static final int MAX_PROBE_HOPS = 32;

  private final NodeContext context;
  private final PrimaryTerm term;
  private final OpenTransaction transaction;
  private final Call call;
  private final Request.Execute request;
  private final long deadlineNanoTime;
  private long snapshot;
  private byte @Nullable [] awaitedKey;
  private Cancellable wakeup = Cancellable.NONE;
  private Cancellable timer = Cancellable.NONE;

  BatchRun(
      NodeContext context,
      PrimaryTerm term,
      OpenTransaction transaction,
      Call call,
      Request.Execute request) {
    this.context = context;
    this.term = term;
    this.transaction = transaction;
    this.call = call;
    this.request = request;
    this.deadlineNanoTime = context.loop().nanoTime() + request.waitNanos();
    this.snapshot = Math.max(request.snapshot(), transaction.snapshot);
  }

  void start() {
    transaction.running = this;
    transaction.discardReadsFrom(request.batch());
    transaction.discardWritesFrom(Math.min(request.batch(), request.firstDiscardedBatch()));
    runBatch();
  }

  /** Stops waiting and answers with {@code reply}. */
  void finish(Reply reply) {
    stopBatch();
    call.reply(reply);
  }

  /** Fails this batch, which is waiting, and keeps the transaction. */
  void cancel() {
    finish(
        createReply(new Reply.Failed(ClusterError.INTERRUPTED, "Query execution was interrupted")));
  }

  private void stopBatch() {
    stopWaiting();
    transaction.running = null;
  }

  private void runBatch() {
    stopWaiting();
    if (!call.connection().isWritable() && term.hasRecentLargeResult()) {
      scheduleRetry(
          ClusterError.OVERLOADED, "has more replies for this router than the network carries");
      return;
    }
    try {
      boolean repeat = true;
      while (repeat) {
        repeat = runAtSnapshot();
      }
    } catch (Suspension suspension) {
      switch (suspension) {
        case Suspension.OnIntent onIntent -> {
          wakeup = onIntent.getIntent().addWaiter(this::scheduleRun);
          timer = context.loop().schedule(getRemainingNanos(), this::failLockWait);
        }
        case Suspension.OnLock onLock -> {
          awaitedKey = onLock.getKey();
          wakeup = term.getLocks().enqueue(onLock.getKey(), transaction.owner, this::scheduleRun);
          timer =
              context
                  .loop()
                  .schedule(
                      Math.min(FIRST_PROBE_DELAY_NANOS, getRemainingNanos()), this::checkLockWait);
        }
        case Suspension.OnMemory _ ->
            scheduleRetry(
                ClusterError.OVERLOADED, "is receiving more writes than its memory holds");
      }
    }
  }

  /** Returns true if the snapshot moved and the program must run again. */
  private boolean runAtSnapshot() {
    if (!term.getCommits().canServeSnapshot(snapshot)) {
      context.log().requestEntry();
      pollForQuorum();
      return false;
    }
    context.clock().observe(snapshot);
    if (snapshot > transaction.snapshot && !validateReads()) {
      term.abort(
          transaction,
          new Reply.Failed(
              ClusterError.CONFLICT,
              "Rolled back: a row that the transaction read on shard "
                  + context.spec().shard()
                  + " has changed since, or its snapshot expired; try restarting transaction"));
      return false;
    }
    transaction.snapshot = snapshot;
    ShardRequest work = request.work();
    if (work != null && snapshot < context.state().getVersions().getFloorPosition()) {
      return advanceSnapshot(context.state().getClosedPosition());
    }
    TransactionView view =
        new TransactionView(context, term.getCommits(), term.getLocks(), transaction);
    Reply result =
        work == null
            ? new Reply.Rows(new Page(new byte[0], null))
            : context.programs().run(work, view);
    if (view.getRequiredSnapshot() > snapshot) {
      return advanceSnapshot(view.getRequiredSnapshot());
    }
    term.recordResult(result);
    completeBatch(view, result);
    return false;
  }

  private void completeBatch(TransactionView view, Reply result) {
    TransactionId commitId = request.commitId();
    if (result instanceof Reply.Rows(Page page, _)) {
      view.keepWrites(request.batch());
      if (commitId != null && page.continuation() == null && transaction.hasWrites()) {
        // The entry's own commit proves that this replica was still primary.
        stopBatch();
        term.commit(call, transaction, commitId, List.of(context.spec().shard()), page.output());
        return;
      }
    }
    if (!context.log().hasLease()) {
      transaction.discardWritesFrom(request.batch());
      pollForQuorum();
      return;
    }
    view.keepReads(request.batch());
    stopBatch();
    Reply reply = createReply(result);
    if (commitId != null
        && result instanceof Reply.Rows(Page page, _)
        && page.continuation() == null) {
      term.close(transaction);
    }
    term.getCommits()
        .whenApplied(
            transaction.dependencyIndex,
            () -> call.reply(reply),
            () -> call.reply(new Reply.Unavailable(false)));
  }

  private boolean advanceSnapshot(long position) {
    if (request.mayAdvance()) {
      snapshot = position;
    } else {
      finish(createReply(new Reply.TooOld(position)));
    }
    return request.mayAdvance();
  }

  /** Returns whether nothing that the transaction read here changed up to the new snapshot. */
  private boolean validateReads() {
    VersionStore versions = context.state().getVersions();
    for (OpenTransaction.Batched<KeyRange> read : transaction.reads) {
      if (transaction.snapshot < versions.getFloorPosition()) {
        return false;
      }
      for (VersionChain chain : versions.findChains(read.value())) {
        Version next = chain.findAbove(transaction.snapshot);
        if (next != null && next.commitPosition() <= snapshot) {
          return false;
        }
      }
      context.state().getInDoubt().check(read.value(), snapshot);
      term.getCommits().getUnapplied().check(read.value(), snapshot);
    }
    return true;
  }

  private Reply createReply(Reply result) {
    return new Reply.Executed(
        result,
        transaction.snapshot,
        !transaction.reads.isEmpty(),
        !transaction.owner.keys.isEmpty() || transaction.hasWrites(),
        transaction.hasWrites());
  }

  /** Passes a probe for {@code initiator} to the holder of the lock that this batch waits for. */
  void sendProbe(TransactionId initiator, int hopCount) {
    LockTable.Owner holder = awaitedKey == null ? null : term.getLocks().findHolder(awaitedKey);
    // Only the youngest transaction of a cycle gets its probe back, so only that one is aborted.
    if (holder != null
        && holder.connection != null
        && holder.id.compareTo(initiator) <= 0
        && hopCount < MAX_PROBE_HOPS) {
      NodeLink.writeFrame(
          holder.connection,
          NodeLink.ONE_WAY,
          context.clock(),
          new Request.DeadlockProbe(initiator, holder.id, hopCount + 1));
    }
  }

  private void checkLockWait() {
    if (getRemainingNanos() == 0) {
      failLockWait();
    } else {
      sendProbe(transaction.owner.id, 0);
      timer =
          context
              .loop()
              .schedule(Math.min(PROBE_INTERVAL_NANOS, getRemainingNanos()), this::checkLockWait);
    }
  }

  private void failLockWait() {
    finish(
        createReply(
            new Reply.Failed(
                ClusterError.LOCK_WAIT_TIMEOUT,
                "Lock wait timeout exceeded; try restarting transaction")));
  }

  private void pollForQuorum() {
    scheduleRetry(ClusterError.NO_PRIMARY, "has no primary with a quorum");
  }

  private void scheduleRetry(ClusterError timeoutError, String cause) {
    if (getRemainingNanos() > 0) {
      timer = context.loop().schedule(POLL_INTERVAL_NANOS, this::runBatch);
    } else {
      term.abort(
          transaction,
          new Reply.Failed(
              timeoutError,
              "Refused: shard " + context.spec().shard() + " " + cause + "; nothing was written"));
    }
  }

  private void scheduleRun() {
    timer.cancel();
    awaitedKey = null;
    context
        .loop()
        .execute(() -> {
          if (equals(transaction.running)) {
            runBatch();
          }
        });
  }

  private void stopWaiting() {
    wakeup.cancel();
    wakeup = Cancellable.NONE;
    timer.cancel();
    awaitedKey = null;
  }

  private long getRemainingNanos() {
    return Math.max(0, deadlineNanoTime - context.loop().nanoTime());
  }
}
