package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.BulkTransactions;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.RowLoader;
import io.cellgate.node.state.Suspension;
import io.cellgate.transport.protocol.Guard;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One Execute request on a primary: it runs the program, waiting and rerunning as needed. */
final class BatchRun {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Repeated probes find the few cycles that no new wait or grant reveals. The delay doubles. */
  private static final long MIN_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** The router's wait-for graph takes over after this delay. */
  private static final long LAST_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private static final String NO_QUORUM_CAUSE = "has no primary with a quorum";

  /** After so many lock waits a batch keeps every lock that it got, so that it makes progress. */
  private static final int MAX_WAITS_WITH_RELEASE = 8;

  /**
   * After so many waits for others' inserts, READ COMMITTED blocks new ones in its ranges. A scan
   * ends only at an instant when it has none to wait for.
   */
  private static final int MAX_GAP_WAITS = 8;

  /** An older transaction has done more work, and goes to the front of a lock's queue. */
  private static final long MAX_REFUSED_AGE_NANOS = MILLISECONDS.toNanos(1000);

  private final NodeContext context;
  private final PrimaryTerm term;
  private final OpenTransaction transaction;
  private final ReadValidator validator;
  private final RowLoader loader;
  private final Call call;
  private final PrimaryRequest.Execute request;
  private final long arrivalNanoTime;
  private final long deadlineNanoTime;
  private long snapshot;
  private @Nullable LockRequest awaitedLock;
  private long lockWaitNanoTime;
  private int lockWaitCount;
  private int gapWaitCount;
  private int quorumPollCount;
  private @Nullable SplitPage split;
  private long firstPartPosition;
  private Cancellable wakeup = Cancellable.NONE;
  private Cancellable timer = Cancellable.NONE;

  BatchRun(
      NodeContext context,
      PrimaryTerm term,
      OpenTransaction transaction,
      Call call,
      PrimaryRequest.Execute request) {
    this.context = context;
    this.term = term;
    this.transaction = transaction;
    this.validator = new ReadValidator(context, term.getCommits(), transaction);
    this.loader = RowLoader.createForTransaction(context);
    this.call = call;
    this.request = request;
    this.arrivalNanoTime = context.loop().nanoTime();
    this.deadlineNanoTime = arrivalNanoTime + request.waitNanos();
    this.snapshot = Math.max(request.snapshot(), transaction.snapshot);
  }

  void start() {
    transaction.running = this;
    transaction.setStatement(request.statement(), term.getCommits().getAcknowledgedLimit());
    transaction.discardReadsFrom(request.batch());
    transaction.discardWritesFrom(Math.min(request.batch(), request.firstDiscardedBatch()));
    if (request.works().size() == 1) {
      split = SplitPage.tryCreate(context, request.works().getFirst());
    }
    runBatch();
  }

  /** Stops waiting and answers with {@code reply}. */
  void finish(Reply reply) {
    stopBatch();
    call.reply(reply);
  }

  /** Fails this batch, which is waiting, and keeps the transaction. */
  void cancel() {
    failBatch(ClusterError.INTERRUPTED.toException("Query execution was interrupted"));
  }

  private void stopBatch() {
    stopWaiting();
    loader.discardRows();
    transaction.releaseUnclaimedKeys(term.getLocks());
    // The router unlocks the ranges only if it has asked for them.
    if ((transaction.blocksInserts || transaction.locksCheckedRows)
        && !request.statement().locksRanges()) {
      term.getLocks().releaseRanges(transaction.owner, 0, KeyRange.ALL_KEYS);
    }
    transaction.blocksInserts = false;
    transaction.locksCheckedRows = false;
    transaction.running = null;
  }

  private void runBatch() {
    runWithinBudget(this::runFromStart);
  }

  /** Runs {@code step}, unless the node first rolls this transaction back to free memory. */
  private void runWithinBudget(Runnable step) {
    context.transactionGrowth().enforceIfExceeded();
    if (equals(transaction.running)) {
      long previousBytes = transaction.getRetainedBytes();
      step.run();
      context.transactionGrowth().recordGrowth(transaction.getRetainedBytes() - previousBytes);
    }
  }

  private void runFromStart() {
    stopWaiting();
    if (split != null && split.hasUnlockedReads()) {
      discardParts();
    }
    if (!call.connection().isWritable() && term.hasRecentLargeResult()) {
      scheduleRetry(
          ClusterError.OVERLOADED, "has more replies for this router than the network carries");
      return;
    }
    if (!isAdmitted()) {
      scheduleRetry(ClusterError.OVERLOADED, "has no memory until older transactions end");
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
        case Suspension.OnLock onLock ->
            awaitLock(
                new LockRequest(
                    onLock.getKey(), onLock.getMode(), onLock.isInsert(), onLock.isGapCheck()));
        case Suspension.OnMemory onMemory -> awaitMemory(onMemory);
        case Suspension.OnDisk miss -> loadRows(miss, this::runFromStart);
      }
    }
  }

  private boolean isAdmitted() {
    BulkTransactions bulk = context.loop().getBudgets().bulkTransactions();
    long byteCount = transaction.getMemoryBytes();
    return !bulk.isBulk(byteCount)
        || request.works().isEmpty()
        || bulk.tryRun(
            transaction,
            transaction.owner.id,
            byteCount,
            context.loop().nanoTime(),
            term.getLocks().isAwaited(transaction.owner),
            context.loop().guardTask(() -> runIfCurrent(() -> term.abortForMemory(transaction))));
  }

  /** The transaction keeps its locks meanwhile. */
  private void loadRows(Suspension.OnDisk miss, Runnable onLoaded) {
    loader.load(
        split == null ? request.works() : List.of(split.getRemainingWork()),
        miss,
        RowLoader.LONG_WAIT_NANOS,
        () ->
            context
                .primaryQueue()
                .submit(context.loop().guardTask(() -> runWithinBudget(onLoaded))),
        refusal -> runIfCurrent(() -> term.abort(transaction, refusal)));
  }

  private void runIfCurrent(Runnable step) {
    if (equals(transaction.running)) {
      step.run();
    }
  }

  private void awaitLock(LockRequest lock) {
    ByteKey key = new ByteKey(lock.key());
    if (term.getLockQueueAdmission().recordArrival(key) && isRefusable()) {
      term.abort(
          transaction,
          createRefusal(
              ClusterError.OVERLOADED, "gets more requests for one row's lock than it can grant"));
      return;
    }
    if (isRefusable()
        && !transaction.hasLocks()
        && term.getLockQueueAdmission().estimateWaitNanos(key) > getRemainingNanos()) {
      failBatch(
          ClusterError.LOCK_WAIT_TIMEOUT.toException(
              "Lock wait timeout would be exceeded, since the row's queue is too long; try restarting transaction"));
      return;
    }
    loader.discardRows();
    LockTable locks = term.getLocks();
    if (++lockWaitCount <= MAX_WAITS_WITH_RELEASE) {
      transaction.releaseUnclaimedKeys(locks);
    } else {
      transaction.locksCheckedRows =
          request.statement().isolation() == IsolationLevel.READ_COMMITTED;
    }
    if (lock.checksGap() && ++gapWaitCount >= MAX_GAP_WAITS) {
      transaction.blocksInserts = request.statement().isolation() == IsolationLevel.READ_COMMITTED;
    }
    boolean isUpgrade = locks.hasKeyLock(lock.key(), transaction.owner);
    awaitedLock = lock;
    term.getLockQueueAdmission().addWaiter(key);
    lockWaitNanoTime = context.loop().nanoTime();
    wakeup =
        locks.enqueue(
            lock,
            transaction.owner,
            () -> {
              if (!isUpgrade) {
                transaction.addUnclaimedKey(lock.key());
              }
              endLockWait(/* isGranted= */ true);
              scheduleRun();
            });
    scheduleProbe(MIN_PROBE_DELAY_NANOS);
    // The usual waiter for a hot row holds no lock on any shard, and so closes no cycle.
    if (!request.ends() || transaction.hasLocks()) {
      term.getDeadlockDetector().startProbe(transaction);
    }
  }

  private boolean isRefusable() {
    return lockWaitCount == 0
        && context.clock().getPosition() - transaction.owner.id.position() < MAX_REFUSED_AGE_NANOS;
  }

  private void endLockWait(boolean isGranted) {
    if (awaitedLock != null) {
      term.getLockQueueAdmission().removeWaiter(new ByteKey(awaitedLock.key()), isGranted);
      awaitedLock = null;
    }
  }

  /** Returns true if the snapshot moved and the programs must run again. */
  private boolean runAtSnapshot() {
    if (!term.getCommits().canServeSnapshot(snapshot)) {
      context.log().requestEntry();
      pollForQuorum();
      return false;
    }
    context.clock().observe(snapshot);
    // A commit returns no rows, so it depends only on the transaction's locks and guards.
    boolean onlyEnds = request.ends() && request.works().isEmpty();
    if (onlyEnds && term.getCommits().hasChangedGuard(transaction)) {
      term.abort(
          transaction, CommitParticipant.createRollback(CommitParticipant.CHANGED_TABLE_REASON));
      return false;
    }
    if (snapshot > transaction.snapshot && !onlyEnds && !validator.validate(snapshot)) {
      term.abort(transaction, validator.createConflictReply());
      return false;
    }
    transaction.snapshot = snapshot;
    // The view moves a repeated snapshot only if it needs a version that has left memory.
    if (!request.works().isEmpty()
        && snapshot < context.state().getVersions().getFloorPosition()
        && !request.statement().repeatsSnapshot()) {
      snapshot = context.state().getClosedPosition();
      return true;
    }
    if (!request.works().isEmpty() && mayPrecedeRestore()) {
      term.abort(
          transaction,
          new Reply.Failed(
              ClusterError.CONFLICT,
              "Rolled back: the primary of shard "
                  + context.spec().shard()
                  + " failed or moved, and the new one started after the transaction's snapshot;"
                  + " try restarting transaction"));
      return false;
    }
    long startFloor = context.getStartFloor();
    if (!request.works().isEmpty() && snapshot < startFloor) {
      // The statement may have read other shards before a restore. They must confirm a later cut.
      snapshot = Math.max(startFloor, context.state().getClosedPosition());
      return true;
    }
    TransactionView view = new TransactionView(context, term, transaction);
    List<Page> pages = new ArrayList<>(request.works().size());
    DatabaseException error = null;
    for (int index = 0; index < request.works().size() && error == null; index++) {
      ShardRequest work = split == null ? request.works().get(index) : split.getNextPart();
      Reply result = loader.run(work, view);
      term.recordResult(result);
      if (result instanceof Reply.Rows rows) {
        pages.add(rows.page());
      } else {
        error = ((Reply.Failed) result).error();
      }
    }
    if (view.getRequiredSnapshot() > snapshot) {
      snapshot = view.getRequiredSnapshot();
      return true;
    }
    if (error != null && discardParts()) {
      return true;
    }
    if (split != null && error == null) {
      completePart(split, view, pages.getFirst());
    } else {
      completeBatch(view, pages, error);
    }
    return false;
  }

  /** Returns whether an earlier statement may have read the snapshot from an abandoned history. */
  private boolean mayPrecedeRestore() {
    return request.statement().snapshotBatch() < request.statement().firstBatch()
        && snapshot < context.getStartFloor();
  }

  private void completePart(SplitPage parts, TransactionView view, Page part) {
    if (parts.getViews().isEmpty()) {
      firstPartPosition = context.clock().getPosition();
    }
    Page page = parts.addPart(view, part);
    if (parts.isComplete()) {
      completeBatch(view, List.of(page), null);
    } else {
      view.keepWrites(request.batch());
      loader.discardLargeRows();
      context
          .primaryQueue()
          .enqueue(context.loop().guardTask(() -> runWithinBudget(() -> runNextPart(parts))));
    }
  }

  /**
   * The earlier parts stay after a wait for the disk, and after another obstacle if locks protect
   * all that they read. Otherwise, and after an error, the page starts again in one piece, so
   * splitting changes no outcome.
   */
  private void runNextPart(SplitPage parts) {
    TransactionView view = new TransactionView(context, term, transaction);
    Page part;
    try {
      part = tryRunPart(parts.getNextPart(), view);
    } catch (Suspension.OnDisk miss) {
      loadRows(miss, () -> runNextPart(parts));
      return;
    } catch (Suspension _) {
      part = null;
    }
    if (part == null) {
      runFromStart();
    } else {
      completePart(parts, view, part);
    }
  }

  private @Nullable Page tryRunPart(ShardRequest work, TransactionView view) {
    return snapshot >= context.state().getVersions().getFloorPosition()
            && loader.run(work, view) instanceof Reply.Rows rows
            && view.getRequiredSnapshot() <= snapshot
        ? rows.page()
        : null;
  }

  /** Returns whether there was a part to discard. */
  private boolean discardParts() {
    if (split == null || split.getViews().isEmpty()) {
      return false;
    }
    transaction.discardWritesFrom(request.batch());
    split = null;
    return true;
  }

  private void completeBatch(
      TransactionView view, List<Page> pages, @Nullable DatabaseException error) {
    boolean ends = request.ends() && error == null;
    for (Page page : pages) {
      ends &= page.continuation() == null;
    }
    if (error == null) {
      view.keepWrites(request.batch());
    } else if (!error.hasCode(ClusterError.SCHEMA_CHANGED)) {
      // An error such as a duplicate key is a result, which the client may rely on.
      view.keepGuards();
    }
    TransactionId commitId = request.commitId();
    boolean commits = ends && transaction.hasWrites();
    if (commits && commitId != null && term.getCommits().isExpired(commitId)) {
      // The lock wait has outlasted the id. The locks stay, and the router commits with a new one.
      ends = false;
    } else if (commits && commitId != null) {
      // The entry's own commit proves that this replica was still primary.
      stopBatch();
      term.commit(
          call, transaction, commitId, List.of(context.spec().shard()), pages.getFirst().output());
      return;
    }
    if (!context.confirmLease(arrivalNanoTime)) {
      discardParts();
      transaction.discardWritesFrom(request.batch());
      awaitLease();
      return;
    }
    int resultBytes = Call.countOutputBytes(pages);
    if (!term.tryHoldResult(transaction.dependencyIndex, resultBytes)) {
      term.abort(transaction, Call.createResultRefusal(resultBytes));
      return;
    }
    List<TransactionView> views = split == null || error != null ? List.of(view) : split.getViews();
    views.forEach(partView -> partView.keepReads(request.batch()));
    stopBatch();
    Reply reply =
        new Reply.Executed(
            pages,
            error,
            snapshot,
            ends ? snapshot : findValidPosition(views),
            views.stream().anyMatch(TransactionView::hasUnlockedReads),
            transaction.hasLocks(),
            transaction.hasWrites(),
            listGuards(),
            new Reply.CurrentReads(
                findCurrentPosition(views), transaction.unreportedKeys.removeAll()));
    if (ends) {
      term.close(transaction);
    } else if (lockWaitCount > 0) {
      // The rest of the queue now waits for this transaction.
      term.getDeadlockDetector().startRemoteProbe(transaction);
    }
    term.getCommits()
        .replyWhenApplied(
            transaction.dependencyIndex,
            call,
            () -> reply,
            new Reply.Unavailable(false),
            () -> createRefusal(ClusterError.NO_PRIMARY, NO_QUORUM_CAUSE));
  }

  /** The result is above the snapshot only if the statement defers the snapshot's move. */
  private long findCurrentPosition(List<TransactionView> views) {
    long position = Math.min(snapshot, term.getCommits().getReleasePosition());
    for (TransactionView view : views) {
      if (view.getCurrentPosition() > snapshot) {
        position = Math.max(position, view.getCurrentPosition());
      }
    }
    return position;
  }

  /** A row that an earlier part has passed without a lock can have changed since that part ran. */
  private long findValidPosition(List<TransactionView> views) {
    long position = validator.findValidPosition(request.batch());
    return views.size() > 1 && views.stream().anyMatch(TransactionView::hasUnlockedReads)
        ? Math.min(position, firstPartPosition)
        : position;
  }

  private void failBatch(DatabaseException error) {
    discardParts();
    stopBatch();
    // Without the lease check, this reply confirms nothing.
    call.reply(
        new Reply.Executed(
            List.of(),
            error,
            transaction.snapshot,
            0,
            true,
            transaction.hasLocks(),
            transaction.hasWrites(),
            listGuards(),
            Reply.CurrentReads.NONE));
  }

  private List<Guard> listGuards() {
    List<Guard> guards = new ArrayList<>(transaction.guards.size());
    transaction.guards.forEach((key, value) -> guards.add(new Guard(key.bytes(), value)));
    return guards;
  }

  @Nullable LockRequest getAwaitedLock() {
    return awaitedLock;
  }

  /** Returns the time since its last lock wait began. */
  long getLockWaitNanos() {
    return context.loop().nanoTime() - lockWaitNanoTime;
  }

  private void scheduleProbe(long delayNanos) {
    timer =
        context
            .loop()
            .schedule(Math.min(delayNanos, getRemainingNanos()), () -> checkLockWait(delayNanos));
  }

  private void checkLockWait(long elapsedDelayNanos) {
    if (getRemainingNanos() == 0) {
      failLockWait();
    } else {
      boolean isLeftToRouter = elapsedDelayNanos >= LAST_PROBE_DELAY_NANOS;
      scheduleProbe(isLeftToRouter ? Long.MAX_VALUE : 2 * elapsedDelayNanos);
      term.getDeadlockDetector().startProbe(transaction);
    }
  }

  private void failLockWait() {
    failBatch(
        ClusterError.LOCK_WAIT_TIMEOUT.toException(
            "Lock wait timeout exceeded; try restarting transaction"));
  }

  private void awaitLease() {
    if (context.log().hasLease()) {
      Runnable next = context.confirmLease(arrivalNanoTime) ? this::runBatch : this::awaitLease;
      timer = context.loop().schedule(POLL_INTERVAL_NANOS, next);
    } else {
      pollForQuorum();
    }
  }

  private void pollForQuorum() {
    if (++quorumPollCount * POLL_INTERVAL_NANOS > PendingReplies.QUORUM_TIMEOUT_NANOS) {
      term.abort(transaction, createRefusal(ClusterError.NO_PRIMARY, NO_QUORUM_CAUSE));
    } else {
      scheduleRetry(ClusterError.NO_PRIMARY, NO_QUORUM_CAUSE);
    }
  }

  private void awaitMemory(Suspension.OnMemory suspension) {
    Reply refusal =
        createRefusal(ClusterError.OVERLOADED, "is receiving more writes than its memory holds");
    wakeup = term.getAdmission(suspension.isBulk()).enqueue(transaction.owner.id, this::runBatch);
    timer = context.loop().schedule(getRemainingNanos(), () -> term.abort(transaction, refusal));
  }

  private void scheduleRetry(ClusterError timeoutError, String cause) {
    if (getRemainingNanos() > 0) {
      timer = context.loop().schedule(POLL_INTERVAL_NANOS, this::runBatch);
    } else {
      term.abort(transaction, createRefusal(timeoutError, cause));
    }
  }

  private Reply createRefusal(ClusterError error, String cause) {
    return new Reply.Failed(
        error, "Refused: shard " + context.spec().shard() + " " + cause + "; nothing was written");
  }

  private void scheduleRun() {
    timer.cancel();
    context.loop().execute(() -> runIfCurrent(this::runBatch));
  }

  private void stopWaiting() {
    wakeup.cancel();
    wakeup = Cancellable.NONE;
    timer.cancel();
    endLockWait(/* isGranted= */ false);
  }

  private long getRemainingNanos() {
    return Math.max(0, deadlineNanoTime - context.loop().nanoTime());
  }
}
