package io.cellgate.router.commit;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A read-write transaction. Every batch returns data of one snapshot. When a shard needs a newer
 * one, the batch runs again there, and every shard that was read or locked confirms that its reads
 * and locks still hold.
 */
public final class PrimaryTransaction implements Transaction {
  private static final int MAX_SNAPSHOT_ADVANCES = 64;

  private final ClusterClient client;
  private final long minPosition;
  private final long lockWaitTimeoutNanos;
  private final TransactionId id;
  private final Map<Integer, Participant> participants = new TreeMap<>();
  private final ProbeFilter probeFilter = new ProbeFilter();
  private long snapshot;
  private long position;
  private int nextBatch;
  private boolean active = true;
  private @Nullable Batch running;
  private @Nullable ReadListener readListener;

  /** Why the transaction ended, if not by its commit. */
  private @Nullable DatabaseException abortCause;

  public PrimaryTransaction(ClusterClient client, TransactionOptions options) {
    this.client = client;
    this.minPosition = options.minPosition();
    this.lockWaitTimeoutNanos = options.lockWaitTimeoutNanos();
    this.id = client.createId();
  }

  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    startBatch(new Batch(requests, false, callback));
  }

  @Override
  public void executeAndCommit(List<ShardRequest> requests, Callback<List<Page>> callback) {
    boolean singleShard =
        requests.size() == 1
            && participants.keySet().stream()
                .allMatch(shard -> shard == requests.getFirst().shard());
    if (singleShard) {
      startBatch(new Batch(requests, true, callback));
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
                abortTransaction(error);
                callback.onFailure(client.recordFailure(error));
              } else {
                callback.onSuccess(false);
              }
            });
    if (!active
        || nextBatch > 0
        || !client.getDirectCommits().tryStart(requests, minPosition, onOutcome)) {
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
  public void commit(Callback<Long> callback) {
    if (!active) {
      callback.onFailure(getAbortCause());
    } else if (participants.values().stream().anyMatch(participant -> participant.hasWrites)) {
      commitWrites(callback);
    } else {
      close();
      callback.onSuccess(position);
    }
  }

  private void commitWrites(Callback<Long> callback) {
    List<Participant> voters =
        participants.values().stream().filter(participant -> participant.hasLocks).toList();
    voters.forEach(voter -> participants.remove(voter.shard));
    close();
    client.getMetrics().getCommits(voters.size() > 1).increment();
    Callback<Outcome> onOutcome =
        Callback.of(
            outcome -> {
              position = outcome.position();
              callback.onSuccess(position);
            },
            error -> callback.onFailure(client.recordFailure(error)));
    new CommitDriver(
            client,
            client.createId(),
            voters.stream().map(voter -> voter.shard).toList(),
            onOutcome)
        .commit(id, voters);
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
  public boolean isActive() {
    return active;
  }

  @Override
  public void close() {
    abortTransaction(ClusterClient.createInterruptedError());
  }

  @Override
  public void cancelStatement() {
    if (running != null) {
      running.isCancelled = true;
      participants.values().forEach(participant -> participant.send(new Request.CancelBatch(id)));
    }
  }

  /** Returns whether the running batch must send no further request. */
  boolean isInterrupted() {
    return !active || (running != null && running.isCancelled);
  }

  /** Passes {@code probe} on to where this transaction may be waiting, or ends a deadlock. */
  public void onProbe(Request.DeadlockProbe probe) {
    if (running == null) {
      return;
    }
    if (probe.initiator().equals(id)) {
      abortTransaction(
          ClusterError.CONFLICT.toException(
              "Deadlock found when trying to get lock; try restarting transaction"));
    } else if (probeFilter.shouldForward(probe.initiator(), client.getLoop().nanoTime())) {
      running.requests.forEach(request -> getParticipant(request.shard()).send(probe));
    }
  }

  private void abortTransaction(DatabaseException cause) {
    if (!active) {
      return;
    }
    active = false;
    abortCause = cause;
    client.unregister(id);
    participants.values().forEach(participant -> participant.send(new Request.Rollback(id)));
    // A batch that can commit must report what really happened, so it waits for its reply.
    if (running != null && !running.commits) {
      running.fail(cause);
    }
  }

  private void startBatch(Batch batch) {
    if (!active) {
      batch.callback.onFailure(getAbortCause());
      return;
    }
    client.register(id, this);
    running = batch;
    batch.chooseSnapshot();
  }

  private DatabaseException getAbortCause() {
    return requireNonNull(abortCause);
  }

  private Participant getParticipant(int shard) {
    return participants.computeIfAbsent(shard, Participant::new);
  }

  private final class Batch {
    final List<ShardRequest> requests;
    final boolean commits;

    final Callback<List<Page>> callback;
    final int number = nextBatch++;
    final long startNanoTime = client.getLoop().nanoTime();
    int advanceCount;
    boolean isCancelled;

    Batch(List<ShardRequest> requests, boolean commits, Callback<List<Page>> callback) {
      this.requests = requests;
      this.commits = commits;

      this.callback = callback;
    }

    /**
     * A token is client input, so the clock must reach it by itself before it becomes a snapshot.
     */
    void chooseSnapshot() {
      long clockPosition = client.getMonitor().getClock().getPosition();
      if (!active) {
        fail(getAbortCause());
      } else if (isCancelled) {
        fail(ClusterClient.createInterruptedError());
      } else if (snapshot > 0 || clockPosition >= minPosition) {
        snapshot = snapshot > 0 ? snapshot : clockPosition;
        send();
      } else if (client.getLoop().nanoTime() - startNanoTime < ReplicaCall.TIMEOUT_NANOS) {
        client.getLoop().schedule(PrimaryCall.RETRY_DELAY_NANOS, this::chooseSnapshot);
      } else {
        abortWith(
            ClusterError.NOT_FRESH.toException(
                "Refused: the cluster did not reach position_token in time"));
      }
    }

    void send() {
      Set<Participant> targetSet = new LinkedHashSet<>();
      requests.forEach(request -> targetSet.add(getParticipant(request.shard())));
      boolean mayAdvance =
          requests.size() == 1
              && participants.values().stream()
                  .allMatch(participant ->
                      !participant.dependsOnSnapshot() || targetSet.contains(participant));
      for (Participant participant : participants.values()) {
        if (participant.snapshot < snapshot && participant.dependsOnSnapshot()) {
          targetSet.add(participant);
        }
      }
      List<Participant> targets = List.copyOf(targetSet);
      ReplyCollector.collect(
          targets.size(),
          (index, onReply) -> {
            Participant participant = targets.get(index);
            ShardRequest work = index < requests.size() ? requests.get(index) : null;
            new PrimaryCall(
                    client,
                    PrimaryTransaction.this,
                    participant,
                    commits,
                    commitId ->
                        new Request.Execute(
                            id,
                            !participant.opened,
                            number,
                            participant.firstDiscardedBatch,
                            snapshot,
                            mayAdvance,
                            lockWaitTimeoutNanos,
                            commitId,
                            work),
                    reply -> onReply.accept(extractResult(participant, reply)))
                .send();
          },
          this::complete);
    }

    /** Updates the transaction's state from {@code reply}, and returns the program's part of it. */
    Reply extractResult(Participant participant, Reply reply) {
      if (reply instanceof Reply.Executed executed) {
        participant.update(executed);
        snapshot = Math.max(snapshot, executed.snapshot());
        return executed.result();
      }
      if (reply instanceof Outcome outcome) {
        snapshot = outcome.position();
        client
            .getMonitor()
            .getRecentWrites()
            .recordCommit(participant.shard, snapshot, outcome.keyHashes());
        client.getMetrics().getCommits(false).increment();
        return new Reply.Rows(new Page(outcome.output(), null));
      }
      if (reply instanceof Reply.Unavailable) {
        return new Reply.Failed(active ? ClusterClient.createInterruptedError() : getAbortCause());
      }
      DatabaseException error = ((Reply.Failed) reply).error();
      abortTransaction(error);
      return error.hasCode(ClusterError.OUTCOME_UNKNOWN)
          ? reply
          : new Reply.Failed(getAbortCause());
    }

    void complete(List<Reply> results) {
      if (!equals(running)) {
        return;
      }
      DatabaseException error = ReplyCollector.findError(results);
      long requiredSnapshot = ReplyCollector.findRequiredPosition(results);
      if (error != null) {
        // An error such as a duplicate key tells the client about rows, so later reads must see
        // them.
        position = active ? snapshot : position;
        fail(error);
      } else if (requiredSnapshot == 0) {
        succeed(ReplyCollector.getPages(results, requests.size()));
      } else if (++advanceCount > MAX_SNAPSHOT_ADVANCES) {
        abortWith(
            ClusterError.CONFLICT.toException(
                "Rolled back: the statement's rows keep changing; try restarting transaction"));
      } else {
        snapshot = Math.max(snapshot, requiredSnapshot);
        send();
      }
    }

    void succeed(List<Page> pages) {
      running = null;
      position = participants.isEmpty() ? position : snapshot;
      if (readListener != null) {
        for (ShardRequest request : requests) {
          String replicaId = requireNonNull(getParticipant(request.shard()).link).getNodeId();
          readListener.onRead(request.shard(), replicaId, snapshot);
        }
      }
      if (commits && pages.getFirst().continuation() == null) {
        participants.clear();
        close();
      }
      callback.onSuccess(pages);
    }

    void abortWith(DatabaseException cause) {
      abortTransaction(cause);
      fail(cause);
    }

    void fail(DatabaseException error) {
      if (equals(running)) {
        running = null;
        callback.onFailure(client.recordFailure(error));
      }
    }
  }
}
