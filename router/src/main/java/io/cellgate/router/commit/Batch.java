package io.cellgate.router.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a {@link PrimaryTransaction}, which returns data of one cut. A shard that needs a
 * later cut moves there by itself. Every other shard then confirms its reads and locks at that cut,
 * or runs its part again, unless its reply already holds there. See journal/locking.md.
 */
final class Batch {
  private static final int MAX_ATTEMPTS = 64;
  private static final long CLOCK_POLL_NANOS = MILLISECONDS.toNanos(20);

  /** The PREPAREs of one commit usually reach their shards within this time of each other. */
  private static final long PREPARE_SKEW_NANOS = MILLISECONDS.toNanos(30);

  /**
   * A snapshot waits this long for a planned transfer, since a shard that it misses can fail later
   * reads.
   */
  private static final long TRANSFER_WAIT_NANOS = MILLISECONDS.toNanos(400);

  private static final int MIN_PACED_REQUESTS = 64;

  /** Below {@link ReplicaCall#TIMEOUT_NANOS}, which also counts from the batch's creation. */
  private static final long MAX_PACING_DELAY_NANOS = MILLISECONDS.toNanos(3000);

  /** From this attempt on READ COMMITTED locks ranges, or steady writes could repeat it forever. */
  private static final int FIRST_ATTEMPT_WITH_RANGES = 4;

  /** What happens to the transaction after the batch's last page. */
  enum Ending {
    NONE,
    /** The batch's only shard commits. */
    COMMIT,
    /** The batch's only shard releases its locks, since the transaction cannot have writes. */
    RELEASE,
    /** The batch has no requests, and each shard with locks confirms and releases them. */
    CONFIRM_LOCKS
  }

  final Ending ending;
  private final ClusterClient client;
  private final PrimaryTransaction transaction;
  private final SnapshotState snapshot;
  private final List<ShardRequest> requests;
  private final Callback<List<Page>> callback;
  private final int number;
  private final long startNanoTime;

  /** The requests of each shard whose result a later cut can change. */
  private final Map<Participant, List<ShardRequest>> repeatableWorks = new LinkedHashMap<>(2);

  private final Set<Participant> awaitedParticipants = new LinkedHashSet<>(2);
  private final Map<Integer, List<Page>> pagesByShard = new HashMap<>(2);
  private int attemptCount;
  private boolean hasStartedRound;
  private boolean awaitsRound;
  private boolean awaitsReplies;
  private boolean isCancelled;

  /** The start of the batch, while the pacer or a row reservation delays it. */
  private @Nullable Runnable delayedStart;

  /** The error of the last attempt, if it must hold at the strong cut before it is reported. */
  private @Nullable DatabaseException deferredError;

  /** Whether the shard has kept the writes, since its lock wait has outlasted the commit's id. */
  private boolean isCommitDeferred;

  Batch(
      ClusterClient client,
      PrimaryTransaction transaction,
      int number,
      List<ShardRequest> requests,
      Ending ending,
      Callback<List<Page>> callback) {
    this.client = client;
    this.transaction = transaction;
    this.snapshot = transaction.snapshot;
    this.number = number;
    this.requests = requests;
    this.ending = ending;
    this.callback = callback;
    this.startNanoTime = client.getLoop().nanoTime();
  }

  /**
   * Starts the batch, but paces each locking statement's first batch of many shards: a burst of
   * those would keep the nodes from their heartbeats. A limit on their number could deadlock.
   */
  void startInTurn(long minPosition) {
    if (requests.size() < MIN_PACED_REQUESTS
        || isCancelled
        || !snapshot.locksRows()
        || !snapshot.tryMarkPaced()) {
      start(minPosition);
      return;
    }
    RequestPacer pacer = transaction.getWideStatementPacer();
    long delayNanos = pacer.getDelayNanos();
    if (delayNanos > MAX_PACING_DELAY_NANOS) {
      abortWith(
          ClusterError.OVERLOADED.toException(
              "Refused: the router has too many statements that lock rows on %d or more shards; nothing was written"
                  .formatted(MIN_PACED_REQUESTS)));
      return;
    }
    pacer.recordRequests(requests.size());
    if (delayNanos == 0) {
      start(minPosition);
    } else {
      client.getLoop().schedule(delayNanos, delayStart(() -> start(minPosition)));
    }
  }

  /** Returns what runs {@code action}, unless {@link #cancel} has run it earlier. */
  Runnable delayStart(Runnable action) {
    delayedStart = action;
    return this::runDelayedStart;
  }

  private void runDelayedStart() {
    Runnable action = delayedStart;
    delayedStart = null;
    if (action != null) {
      action.run();
    }
  }

  /** A token is client input, so the clock must reach it by itself before it becomes a cut. */
  private void start(long minPosition) {
    long clockPosition = client.getMonitor().getClock().getPosition();
    if (!transaction.isActive()) {
      fail(transaction.getAbortCause());
    } else if (isCancelled) {
      fail(ClusterClient.createInterruptedError());
    } else if (ending == Ending.CONFIRM_LOCKS) {
      send(transaction.getLockHolders());
    } else if (clockPosition >= minPosition) {
      snapshot.startBatch(number, clockPosition);
      sendFirstAttempt();
    } else if (client.getLoop().nanoTime() - startNanoTime < ReplicaCall.TIMEOUT_NANOS) {
      client.getLoop().schedule(CLOCK_POLL_NANOS, () -> start(minPosition));
    } else {
      abortWith(
          ClusterError.NOT_FRESH.toException(
              "Refused: the cluster did not reach position_token in time"));
    }
  }

  void cancel() {
    if (ending != Ending.CONFIRM_LOCKS) {
      isCancelled = true;
      transaction.sendToAll(new PrimaryRequest.CancelBatch(transaction.id));
      if (delayedStart != null) {
        // No shard has the batch, so no reply would end it.
        client.getLoop().schedule(0, this::runDelayedStart);
      }
    }
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** Returns whether it began by {@code nanoTime}, and a shard has not answered. */
  boolean isWaitingSince(long nanoTime) {
    return nanoTime - startNanoTime >= 0 && !awaitedParticipants.isEmpty();
  }

  /**
   * Sends {@code request} to each shard that has not answered, and so can wait for a lock. It skips
   * a full connection, whose overflow would end all its transactions. Returns the shard count.
   */
  int sendToWaitingShards(Request request) {
    for (Participant participant : awaitedParticipants) {
      if (participant.link != null && participant.link.isWritable()) {
        participant.send(request);
      }
    }
    return awaitedParticipants.size();
  }

  private void sendFirstAttempt() {
    for (ShardRequest request : requests) {
      repeatableWorks
          .computeIfAbsent(transaction.getParticipant(request.shard()), _ -> new ArrayList<>(1))
          .add(request);
    }
    if ((!snapshot.isPerStatement() || snapshot.hasLaterReads()) && !transaction.isAutocommit()) {
      startRound();
    }
    sendRepeatableWorks();
  }

  private void sendRepeatableWorks() {
    List<Participant> targets = new ArrayList<>(repeatableWorks.keySet());
    for (Participant participant : transaction.getUnconfirmedParticipants()) {
      if (!repeatableWorks.containsKey(participant)) {
        targets.add(participant);
      }
    }
    send(targets);
  }

  /** A snapshot that outlasts its first batch cannot move freely, so it must be a strong cut. */
  private void startRound() {
    if (hasStartedRound || !snapshot.canUseStrongCut(number)) {
      return;
    }
    hasStartedRound = true;
    awaitsRound = true;
    client
        .getStrongCuts()
        .startRound(round -> {
          client.getMetrics().incompleteSnapshotRounds().add(round.isComplete() ? 0 : 1);
          if (round.isComplete() || !transaction.isRunning(this)) {
            finishRound(round, round);
          } else {
            client.getLoop().schedule(PREPARE_SKEW_NANOS, () -> repeatRound(round));
          }
        });
  }

  /**
   * After an incomplete round, a PREPARE that one shard has reported is uncertain if it commits
   * above the cut. A second round raises the cut above its other PREPAREs while that is harmless.
   */
  private void repeatRound(StrongCut first) {
    boolean hasLostPrimary =
        IntStream.range(0, client.getShardCount())
            .anyMatch(shard -> client.getLinks(shard).hasLostPrimary());
    client
        .getStrongCuts()
        .repeatRound(
            hasLostPrimary ? 0 : TRANSFER_WAIT_NANOS,
            second -> {
              long position = Math.max(first.position(), second.position());
              finishRound(
                  second.isComplete()
                      ? second
                      : new StrongCut(position, false, first.limitByShard()),
                  second);
            });
  }

  private void finishRound(StrongCut strongCut, StrongCut lastRound) {
    awaitsRound = false;
    if (transaction.isActive() && !(strongCut.isComplete() && transaction.isRunning(this))) {
      snapshot.setLateLimits(number, transaction.collectLimits(lastRound));
    }
    if (transaction.isRunning(this)) {
      snapshot.addStrongCut(strongCut);
      continueBatch();
    }
  }

  private void send(List<Participant> targets) {
    attemptCount++;
    awaitsReplies = true;
    ReplyCollector.collect(
        targets.size(),
        (index, onReply) -> sendRequest(targets.get(index), onReply),
        replies -> {
          awaitsReplies = false;
          DatabaseException error = ReplyCollector.findError(replies);
          if (error != null && !needsConfirmation(replies)) {
            fail(error);
          } else if (transaction.isRunning(this)) {
            deferredError = error;
            continueBatch();
          }
        });
  }

  /**
   * An error such as an overflow or a duplicate key is a result. So later statements keep the
   * batch's snapshot, and the reads and locks of the statement's earlier batches must hold at it.
   */
  private boolean needsConfirmation(List<Reply> replies) {
    boolean fixesSnapshot =
        hasStartedRound && snapshot.isRepeatable() && !transaction.isAutocommit();
    return (fixesSnapshot || !snapshot.isFirstOfStatement(number))
        && ending == Ending.NONE
        && !transaction.isInterrupted()
        && replies.stream().noneMatch(Batch::isClusterError);
  }

  private static boolean isClusterError(Reply reply) {
    return reply instanceof Reply.Failed(DatabaseException error)
        && ClusterError.isClusterError(error);
  }

  private void sendRequest(Participant participant, Consumer<Reply> onReply) {
    List<ShardRequest> works = repeatableWorks.getOrDefault(participant, List.of());
    boolean locksRanges =
        snapshot.isPerStatement()
            && (attemptCount >= FIRST_ATTEMPT_WITH_RANGES || snapshot.isPaged())
            && !works.isEmpty();
    // A request that only confirms a page must not end the transaction before the next page.
    boolean ends = ending == Ending.CONFIRM_LOCKS || (ending != Ending.NONE && !works.isEmpty());
    participant.hasStatementRanges |= locksRanges;
    participant.lastBatch = number;
    awaitedParticipants.add(participant);
    new PrimaryCall(
            client,
            transaction,
            participant,
            ends && ending == Ending.COMMIT,
            commitId ->
                new PrimaryRequest.Execute(
                    transaction.id,
                    !participant.hasLocks,
                    participant.getEarlierReads(
                        snapshot.getCut(), snapshot.getFirstValidatedBatch()),
                    // Repeating this batch's number would discard what the shard has done for it.
                    works.isEmpty() ? number + 1 : number,
                    participant.firstDiscardedBatch,
                    snapshot.getCut(),
                    snapshot.getOptions(participant.shard, locksRanges),
                    transaction.getLockWaitTimeoutNanos(),
                    ends,
                    commitId,
                    works),
            reply -> holdReply(reply, () -> onReply.accept(recordReply(participant, reply))))
        .send();
  }

  /** Delays {@code next} if it would raise the cuts of other connections too early. */
  private void holdReply(Reply reply, Runnable next) {
    if (reply instanceof Outcome outcome) {
      client.getReplyHold().acknowledgeCommit(outcome.position(), startNanoTime, next);
    } else {
      next.run();
    }
  }

  /** Updates the transaction's state from {@code reply}. Returns {@link Reply.Failed} on errors. */
  private Reply recordReply(Participant participant, Reply reply) {
    awaitedParticipants.remove(participant);
    isCommitDeferred =
        ending == Ending.COMMIT && reply instanceof Reply.Executed kept && kept.hasWrites();
    if (reply instanceof Reply.Executed executed && movesRepeatedSnapshot(executed)) {
      transaction.abort(
          ClusterError.CONFLICT.toException(
              "Rolled back: shard %d does not have the transaction's snapshot, which has expired or was taken while a primary did not answer; try restarting transaction"
                  .formatted(participant.shard)));
    } else if (reply instanceof Reply.Executed executed) {
      participant.update(executed, snapshot.getFirstValidatedBatch());
      transaction.addGuards(executed.guards());
      snapshot.raiseCut(executed.snapshot());
      snapshot.recordCurrentPosition(executed.currentReads().position());
      transaction.currentReads.recordReads(participant.shard, executed.currentReads());
      DatabaseException error =
          executed.error() != null ? executed.error() : meterPages(participant, executed.pages());
      if (error != null) {
        return new Reply.Failed(error);
      }
      if (!executed.pages().isEmpty()) {
        pagesByShard.put(participant.shard, executed.pages());
      }
      if (!executed.hasUnlockedReads()) {
        repeatableWorks.remove(participant);
      }
      return reply;
    }
    if (reply instanceof Outcome outcome) {
      snapshot.raiseCut(outcome.position());
      client
          .getMonitor()
          .getRecentWrites()
          .recordCommit(participant.shard, outcome.position(), outcome.keyHashes());
      client.getMetrics().getCommits(false).increment();
      pagesByShard.put(participant.shard, List.of(new Page(outcome.output(), null)));
      return reply;
    }
    if (reply instanceof Reply.RowChanged(DatabaseException error, byte[] key)) {
      transaction.recordChangedRow(participant.shard, key);
      transaction.abort(error);
    } else if (reply instanceof Reply.Failed(DatabaseException error)) {
      transaction.abort(error);
      if (error.hasCode(ClusterError.OUTCOME_UNKNOWN)) {
        return reply;
      }
    }
    return new Reply.Failed(
        transaction.isActive()
            ? ClusterClient.createInterruptedError()
            : transaction.getAbortCause());
  }

  /** Only a locking statement may move the snapshot that an earlier statement has taken. */
  private boolean movesRepeatedSnapshot(Reply.Executed reply) {
    return snapshot.repeatsSnapshot() && reply.snapshot() > snapshot.getCut();
  }

  /** Returns the error of the meter if it refuses {@code pages}, which replace earlier ones. */
  private @Nullable DatabaseException meterPages(Participant participant, List<Page> pages) {
    if (pages.isEmpty() || ending != Ending.NONE || !transaction.isRunning(this)) {
      return null;
    }
    List<Page> replaced = pagesByShard.getOrDefault(participant.shard, List.of());
    return transaction.getPageMeter().addBytes(countBytes(pages) - countBytes(replaced));
  }

  private static long countBytes(List<Page> pages) {
    return pages.stream().mapToLong(page -> page.output().length).sum();
  }

  private boolean hasContinuation() {
    for (List<Page> pages : pagesByShard.values()) {
      for (Page page : pages) {
        if (page.continuation() != null) {
          return true;
        }
      }
    }
    return false;
  }

  private void continueBatch() {
    if (awaitsReplies) {
      return;
    }
    boolean hasContinuation = hasContinuation();
    if (ending != Ending.NONE && !hasContinuation) {
      succeed(true);
      return;
    }
    boolean needsRanges = !repeatableWorks.isEmpty() || attemptCount >= FIRST_ATTEMPT_WITH_RANGES;
    if (hasContinuation && needsRanges && snapshot.tryMarkPaged() && !repeatableWorks.isEmpty()) {
      // Later pages can move the cut, past changes to the rows that this one has not locked.
      send(List.copyOf(repeatableWorks.keySet()));
      return;
    }
    if (hasContinuation) {
      startRound();
    }
    if (awaitsRound) {
      return;
    }
    if (deferredError != null && transaction.getUnconfirmedParticipants().isEmpty()) {
      fail(deferredError);
      return;
    }
    List<Participant> unconfirmed = transaction.getUnconfirmedParticipants();
    if (unconfirmed.isEmpty()) {
      succeed(false);
    } else if (attemptCount < MAX_ATTEMPTS && deferredError != null) {
      // The shard that failed has no pages, even if its reads hold at the cut.
      sendRepeatableWorks();
    } else if (attemptCount < MAX_ATTEMPTS) {
      send(unconfirmed);
    } else {
      abortWith(
          ClusterError.CONFLICT.toException(
              "Rolled back: the statement's rows keep changing; try restarting transaction"));
    }
  }

  private void succeed(boolean hasEnded) {
    List<Page> pages = listPages();
    if (!snapshot.isPaged()) {
      transaction.unlockStatementRanges();
    }
    transaction.finishBatch(requests, hasEnded && !isCommitDeferred);
    if (hasEnded && isCommitDeferred) {
      transaction.commit(Callback.of(_ -> callback.onSuccess(pages), callback::onFailure));
    } else {
      callback.onSuccess(pages);
    }
  }

  /** Returns the pages in the order of the requests. */
  private List<Page> listPages() {
    if (requests.size() == 1) {
      return requireNonNull(pagesByShard.get(requests.getFirst().shard()));
    }
    Map<Integer, Iterator<Page>> iterators = new HashMap<>();
    pagesByShard.forEach((shard, pages) -> iterators.put(shard, pages.iterator()));
    return requests.stream()
        .map(request -> requireNonNull(iterators.get(request.shard())).next())
        .toList();
  }

  private void abortWith(DatabaseException cause) {
    transaction.abort(cause);
    fail(cause);
  }

  void fail(DatabaseException error) {
    if (transaction.isRunning(this)) {
      transaction.unlockStatementRanges();
      transaction.finishBatch(List.of(), false);
      callback.onFailure(client.recordFailure(error));
    }
  }
}
