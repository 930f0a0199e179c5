package io.cellgate.router.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.NodeFailureCounter;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.RetryState;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.router.commit.Batch.Ending;
import io.cellgate.transport.protocol.Guard;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A transaction on primaries: its participants, its savepoints and its end. {@link Batch} runs its
 * requests, and {@link SnapshotState} chooses their cut.
 */
public final class PrimaryTransaction implements Transaction {
  /** A transaction that starts later than this after a conflict is not taken for a retry. */
  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(2);

  /** After a single conflict, a pool may have given the connection to unrelated work. */
  private static final int MIN_CONFLICTS_FOR_RESERVATION = 2;

  /** Each further conflict doubles a reservation's duration, up to 6.4 s. */
  private static final int MAX_RESERVATION_DOUBLINGS = 4;

  final TransactionId id;
  final SnapshotState snapshot;
  final CurrentReadRecorder currentReads;
  private final ClusterClient client;
  private final OpenTransactions openTransactions;
  private final DirectCommits directCommits;
  private final long minPosition;
  private final Map<Integer, Participant> participants = new TreeMap<>();

  /** The first guard of each key, on any shard. A primary that reopens a participant lacks them. */
  private final Map<ByteKey, Guard> guardsByKey = new LinkedHashMap<>();

  private final LockRelease lockRelease;
  private final @Nullable RetryState previousAttempt;
  private RetryState.@Nullable ChangedRow changedRow;

  /** Ends a reservation that would delay other writers for long after the transaction. */
  private Cancellable reservation = Cancellable.NONE;

  /** Those of the running statement. The first statement continues the previous attempt's. */
  private NodeFailureCounter nodeFailures;

  private NodeFailureListener nodeFailureListener = (_, _, _) -> {};
  private long lockWaitTimeoutNanos;
  private long position;
  private int nextBatch;
  private boolean active = true;

  /** Whether the first batch was the start of the transaction's last statement. */
  private boolean isAutocommit;

  /** False while the running statement is declared not to write. */
  private boolean mayStatementWrite = true;

  private @Nullable Batch running;
  private @Nullable ReadListener readListener;
  private PageMeter pageMeter = PageMeter.NONE;

  /** Why the transaction ended, if not by its commit. */
  private @Nullable DatabaseException abortCause;

  public PrimaryTransaction(
      ClusterClient client,
      OpenTransactions openTransactions,
      DirectCommits directCommits,
      TransactionOptions options) {
    this.client = client;
    this.openTransactions = openTransactions;
    this.directCommits = directCommits;
    this.currentReads = new CurrentReadRecorder(client);
    this.minPosition = options.minPosition();
    this.lockWaitTimeoutNanos = options.lockWaitTimeoutNanos();
    this.snapshot = new SnapshotState(options.isolation());
    this.lockRelease = new LockRelease(client.getLoop());
    RetryState retry = options.retryState();
    this.previousAttempt =
        retry != null && client.getLoop().nanoTime() - retry.abortNanoTime() < MAX_RETRY_DELAY_NANOS
            ? retry
            : null;
    this.nodeFailures =
        previousAttempt == null ? new NodeFailureCounter() : previousAttempt.nodeFailures();
    TransactionId newId = client.createId();
    this.id =
        previousAttempt == null
            ? newId
            : new TransactionId(previousAttempt.startPosition(), newId.nonce());
  }

  @Override
  public void endStatement() {
    unlockStatementRanges();
  }

  @Override
  public void beginStatement(Footprint footprint) {
    endStatement();
    snapshot.beginStatement(nextBatch, footprint);
    mayStatementWrite = footprint.mayWrite();
    if (nextBatch > 0) {
      nodeFailures = new NodeFailureCounter();
    }
  }

  @Override
  public void requireSnapshot() {
    snapshot.requireSnapshot();
  }

  @Override
  public void declareSingleStatement() {
    snapshot.markAutocommit();
  }

  @Override
  public void deferSnapshotMove() {
    snapshot.deferMove();
  }

  @Override
  public long getDeferredPosition() {
    return snapshot.getDeferredPosition();
  }

  @Override
  public void moveSnapshot(Callback<Long> callback) {
    snapshot.raiseCut(snapshot.getDeferredPosition());
    execute(List.of(), Callback.of(_ -> callback.onSuccess(position), callback::onFailure));
  }

  @Override
  public void setLockWaitTimeout(long timeoutNanos) {
    lockWaitTimeoutNanos = timeoutNanos;
  }

  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    startBatch(requests, Ending.NONE, callback);
  }

  @Override
  public void executeAndCommit(List<ShardRequest> requests, Callback<List<Page>> callback) {
    if (nextBatch == 0) {
      isAutocommit = true;
      snapshot.markAutocommit();
    }
    boolean singleShard =
        requests.size() == 1
            && (participants.isEmpty()
                || (participants.size() == 1
                    && participants.containsKey(requests.getFirst().shard())));
    if (singleShard) {
      startBatch(
          requests,
          mayStatementWrite || hasWrites() ? Ending.COMMIT : Ending.RELEASE,
          currentReads.delaySuccess(callback));
      return;
    }
    execute(
        requests,
        Callback.of(
            pages -> {
              if (pages.stream().allMatch(page -> page.continuation() == null)) {
                commit(Callback.of(_ -> callback.onSuccess(pages), callback::onFailure));
              } else {
                callback.onSuccess(pages);
              }
            },
            callback::onFailure));
  }

  @Override
  public void tryCommitDirectly(List<ShardRequest> requests, Callback<Boolean> callback) {
    Callback<Outcome> onOutcome =
        Callback.of(
            outcome -> {
              close();
              position = outcome.position();
              callback.onSuccess(true);
            },
            error -> {
              if (error.hasCode(ClusterError.OUTCOME_UNKNOWN)) {
                abort(error);
                callback.onFailure(client.recordFailure(error));
              } else {
                callback.onSuccess(false);
              }
            });
    if (!active || nextBatch > 0 || !directCommits.tryStart(requests, minPosition, onOutcome)) {
      callback.onSuccess(false);
    }
  }

  @Override
  public int createSavepoint() {
    return nextBatch;
  }

  @Override
  public void rollbackTo(int savepoint) {
    participants
        .values()
        .forEach(participant ->
            participant.firstDiscardedBatch = Math.min(participant.firstDiscardedBatch, savepoint));
  }

  @Override
  public void commit(Callback<Long> onResult) {
    Callback<Long> callback = currentReads.delaySuccess(onResult);
    if (!active) {
      callback.onFailure(getAbortCause());
    } else if (hasWrites()) {
      commitWrites(callback);
    } else if (!isAutocommit && !getLockHolders().isEmpty()) {
      // The client has relied on its locks until now. One statement needs them only at its cut.
      startBatch(
          List.of(),
          Ending.CONFIRM_LOCKS,
          Callback.of(_ -> callback.onSuccess(position), callback::onFailure));
    } else {
      close();
      callback.onSuccess(position);
    }
  }

  Map<Integer, Long> collectLimits(StrongCut round) {
    return openTransactions.collectLimits(round);
  }

  RequestPacer getWideStatementPacer() {
    return openTransactions.getWideStatementPacer();
  }

  NodeFailureCounter getNodeFailures() {
    return nodeFailures;
  }

  void recordNodeFailure(int shard, ReplicaSpec primary, long sendNanoTime) {
    nodeFailures.recordFailure(
        primary.nodeId(), primary.site(), sendNanoTime, client.getLoop().nanoTime());
    nodeFailureListener.onNodeFailure(shard, primary, sendNanoTime);
  }

  @Override
  public void setNodeFailureListener(NodeFailureListener listener) {
    nodeFailureListener = listener;
  }

  PageMeter getPageMeter() {
    return pageMeter;
  }

  private boolean hasWrites() {
    return participants.values().stream().anyMatch(participant -> participant.hasWrites);
  }

  private void commitWrites(Callback<Long> callback) {
    List<Participant> holders = getLockHolders();
    // A retry does without leases, so that a delay cannot roll it back again.
    if (previousAttempt != null || !LeaseRound.isWorthwhile(holders)) {
      startCommit(holders, LeaseRound.NO_LEASE, _ -> {}, callback);
      return;
    }
    LeaseRound round = new LeaseRound(client, id, holders);
    round.requestLeases(endPosition -> {
      if (!active) {
        callback.onFailure(client.recordFailure(getAbortCause()));
      } else if (endPosition == LeaseRound.NO_LEASE) {
        startCommit(holders, endPosition, _ -> {}, callback);
      } else {
        client.getMonitor().getCounters().getCounter("router_leased_commits_total").increment();
        startCommit(
            holders.stream().filter(holder -> holder.hasWrites).toList(),
            endPosition,
            decision -> round.releaseLeases(decision, lockRelease),
            callback);
      }
    });
  }

  /** The other shards with locks have leases through {@code maxPosition}. */
  private void startCommit(
      List<Participant> voters,
      long maxPosition,
      Consumer<Outcome> onDecision,
      Callback<Long> callback) {
    for (Participant voter : voters) {
      if (voters.size() > 1 && client.getLinks(voter.shard).hasLostPrimary()) {
        // The other shards would keep their PREPAREs, with locks and memory, until it returns.
        abort(PrimaryCall.createLostPrimaryError(voter.shard));
        callback.onFailure(client.recordFailure(getAbortCause()));
        return;
      }
    }
    participants.values().removeIf(participant -> participant.hasLocks);
    close();
    client.getMetrics().getCommits(voters.size() > 1).increment();
    Callback<Outcome> onOutcome =
        Callback.of(
            outcome -> {
              position = outcome.position();
              callback.onSuccess(position);
            },
            error -> callback.onFailure(client.recordFailure(error)));
    CommitDriver driver =
        new CommitDriver(
            client,
            client.createId(),
            voters.stream().map(voter -> voter.shard).toList(),
            onOutcome);
    driver.setDecisionListener(onDecision);
    driver.commit(id, voters, List.copyOf(guardsByKey.values()), maxPosition);
  }

  void addGuards(List<Guard> guards) {
    guards.forEach(guard -> guardsByKey.putIfAbsent(new ByteKey(guard.key()), guard));
  }

  @Override
  public void setPageMeter(PageMeter meter) {
    pageMeter = meter;
  }

  @Override
  public void setReadListener(ReadListener listener) {
    readListener = listener;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public @Nullable RetryState getRetryState() {
    if (abortCause == null || !abortCause.hasCode(ClusterError.CONFLICT)) {
      return null;
    }
    int attemptCount = previousAttempt == null ? 1 : previousAttempt.attemptCount() + 1;
    return new RetryState(
        id.position(), client.getLoop().nanoTime(), attemptCount, changedRow, nodeFailures);
  }

  void recordChangedRow(int shard, byte[] key) {
    changedRow = new RetryState.ChangedRow(shard, key);
  }

  @Override
  public boolean isActive() {
    return active;
  }

  @Override
  public void close() {
    if (active) {
      abort(ClusterClient.createInterruptedError());
    }
  }

  @Override
  public void whenLocksReleased(Runnable action) {
    // The snapshot lacks a deferred position's row, so the client reads it on another connection.
    lockRelease.whenComplete(
        active && getDeferredPosition() == 0 ? action : () -> currentReads.runWhenRecorded(action));
  }

  @Override
  public void cancelStatement() {
    if (running != null) {
      running.cancel();
    }
  }

  /** Returns whether the running batch must send no further request. */
  boolean isInterrupted() {
    return !active || (running != null && running.isCancelled());
  }

  @Nullable Batch getRunningBatch() {
    return running;
  }

  void abortAsDeadlockVictim() {
    abort(ClusterError.CONFLICT.toException(PrimaryRequest.DeadlockProbe.ERROR_MESSAGE));
  }

  void abort(DatabaseException cause) {
    if (!active) {
      return;
    }
    active = false;
    abortCause = cause;
    openTransactions.remove(this);
    reservation.cancel();
    for (Participant participant : participants.values()) {
      if (participant.link != null && (participant.hasLocks || running != null)) {
        lockRelease.sendRequest(participant.link, new PrimaryRequest.Rollback(id));
      } else {
        participant.send(new PrimaryRequest.Rollback(id));
      }
    }
    // A batch that can commit must report what really happened, so it waits for its reply.
    if (running != null && running.ending != Ending.COMMIT) {
      running.fail(cause);
    }
  }

  private void startBatch(
      List<ShardRequest> requests, Ending ending, Callback<List<Page>> callback) {
    if (!active) {
      callback.onFailure(getAbortCause());
      return;
    }
    openTransactions.add(this);
    Batch batch = new Batch(client, this, nextBatch++, requests, ending, callback);
    running = batch;
    if (nextBatch > 1 || !tryReserveRow(batch)) {
      batch.startInTurn(minPosition);
    }
  }

  /**
   * Keeps other writers off the row that has failed the previous attempts. Without that, the site
   * with the shortest time from read to write always wins. Returns whether it starts {@code batch}.
   */
  private boolean tryReserveRow(Batch batch) {
    if (previousAttempt == null
        || previousAttempt.attemptCount() < MIN_CONFLICTS_FOR_RESERVATION
        || isAutocommit
        || !(previousAttempt.changedRow()
            instanceof RetryState.ChangedRow(int shard, byte[] key))) {
      return false;
    }
    NodeLink primary = client.getLinks(shard).findPrimary();
    if (primary == null) {
      return false;
    }
    int doublingCount =
        Math.min(
            previousAttempt.attemptCount() - MIN_CONFLICTS_FOR_RESERVATION,
            MAX_RESERVATION_DOUBLINGS);
    Runnable next = batch.delayStart(() -> batch.startInTurn(minPosition));
    primary.call(
        new PrimaryRequest.ReserveRow(id, key, 1 << doublingCount),
        _ -> {
          if (doublingCount > 0) {
            reservation = () -> primary.send(new PrimaryRequest.CancelReservation(id, key));
          }
          if (!active) {
            reservation.cancel();
          }
          next.run();
        });
    return true;
  }

  /**
   * Ends the running batch, which has answered {@code requests}.
   *
   * @param hasEnded whether it has ended the transaction on every shard with locks
   */
  void finishBatch(List<ShardRequest> requests, boolean hasEnded) {
    running = null;
    // An error such as a duplicate key also tells the client about rows, which later reads must
    // see.
    if ((active || hasEnded) && !participants.isEmpty()) {
      position = snapshot.getCut();
    }
    if (readListener != null) {
      for (ShardRequest request : requests) {
        String replicaId = requireNonNull(getParticipant(request.shard()).link).getNodeId();
        readListener.onRead(request.shard(), replicaId, snapshot.getCut());
      }
    }
    if (hasEnded) {
      participants.values().removeIf(participant -> participant.lastBatch == nextBatch - 1);
      close();
    }
  }

  boolean isRunning(Batch batch) {
    return batch.equals(running);
  }

  boolean isAutocommit() {
    return isAutocommit;
  }

  long getLockWaitTimeoutNanos() {
    return lockWaitTimeoutNanos;
  }

  DatabaseException getAbortCause() {
    return requireNonNull(abortCause);
  }

  Participant getParticipant(int shard) {
    return participants.computeIfAbsent(
        shard, _ -> new Participant(shard, client.getMonitor().getRoute(shard).recoveryEpoch()));
  }

  List<Participant> getLockHolders() {
    return listParticipants(participant -> participant.hasLocks);
  }

  List<Participant> getUnconfirmedParticipants() {
    return listParticipants(snapshot::isUnconfirmed);
  }

  /** Every write passes here, where a stream cost as much as encoding its request. */
  private List<Participant> listParticipants(Predicate<Participant> filter) {
    List<Participant> selected = new ArrayList<>();
    for (Participant participant : participants.values()) {
      if (filter.test(participant)) {
        selected.add(participant);
      }
    }
    return selected;
  }

  void unlockStatementRanges() {
    for (Participant participant : participants.values()) {
      if (active && participant.hasStatementRanges && participant.link != null) {
        participant.hasStatementRanges = false;
        lockRelease.sendRequest(participant.link, new PrimaryRequest.UnlockRanges(id));
      }
    }
  }

  void sendToAll(Request request) {
    participants.values().forEach(participant -> participant.send(request));
  }
}
