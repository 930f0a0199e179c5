package io.cellgate.router.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spares the shards on which a committing transaction has only locks their PREPAREs. They promise
 * those locks through a position, and the other shards commit at or below it. See
 * journal/lock-leases.md.
 */
final class LeaseRound {
  /** The result of a round after which every shard must prepare. */
  static final long NO_LEASE = Long.MAX_VALUE;

  /** Fewer PREPAREs are not worth the round trip. */
  private static final int MIN_LOCK_ONLY_SHARD_COUNT = 8;

  /** The leases must outlast a second such round by this much, or a slow commit is rolled back. */
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(100);

  /** No lease has that margin after a longer round. */
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private final ClusterClient client;
  private final TransactionId owner;
  private final List<Participant> holders;
  private final Set<Participant> rowLockHolders = new HashSet<>();
  private final long startNanoTime;
  private long endPosition = Long.MAX_VALUE;
  private int awaitedCount;
  private @Nullable LongConsumer callback;
  private Cancellable timer = Cancellable.NONE;

  /** {@code holders} are all of the transaction's shards with locks or writes. */
  LeaseRound(ClusterClient client, TransactionId owner, List<Participant> holders) {
    this.client = client;
    this.owner = owner;
    this.holders = holders;
    this.startNanoTime = client.getLoop().nanoTime();
  }

  static boolean isWorthwhile(List<Participant> holders) {
    return holders.size() > MIN_LOCK_ONLY_SHARD_COUNT
        && holders.stream().filter(holder -> !holder.hasWrites).count() >= MIN_LOCK_ONLY_SHARD_COUNT
        && ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9);
  }

  /** Passes {@code onEnd} the position at which the first lease ends, or {@link #NO_LEASE}. */
  void requestLeases(LongConsumer onEnd) {
    callback = onEnd;
    awaitedCount = holders.size();
    timer = client.getLoop().schedule(TIMEOUT_NANOS, () -> finishRound(NO_LEASE));
    for (Participant holder : holders) {
      requireNonNull(holder.link)
          .call(new PrimaryRequest.LeaseLocks(owner), reply -> recordReply(holder, reply));
    }
  }

  private void recordReply(Participant holder, Reply reply) {
    if (reply instanceof Reply.LockLease lease) {
      endPosition = Math.min(endPosition, lease.endPosition());
      if (lease.hasRowLocks()) {
        rowLockHolders.add(holder);
      }
    } else {
      // The PREPAREs find out what has happened to that shard.
      endPosition = 0;
    }
    if (--awaitedCount == 0) {
      long roundNanos = client.getLoop().nanoTime() - startNanoTime;
      long remainingNanos = endPosition - client.getMonitor().getClock().getPosition();
      finishRound(remainingNanos >= roundNanos + MARGIN_NANOS ? endPosition : NO_LEASE);
    }
  }

  private void finishRound(long result) {
    LongConsumer pending = callback;
    callback = null;
    timer.cancel();
    if (pending != null) {
      pending.accept(result);
    }
  }

  /**
   * Ends the transaction on the shards without writes. The client's response awaits the row locks,
   * or its next NOWAIT through another router could find them.
   */
  void releaseLeases(Reply.Outcome decision, LockRelease release) {
    PrimaryRequest request =
        switch (decision.state()) {
          case COMMITTED -> new PrimaryRequest.ReleaseLocks(owner, decision.position());
          case ABORTED -> new PrimaryRequest.ReleaseLocks(owner, PrimaryRequest.Resolve.ABORTED);
          // The locks then stay until their leases end.
          case PREPARED, EXPIRED -> new PrimaryRequest.Rollback(owner);
        };
    for (Participant holder : holders) {
      if (holder.hasWrites) {
        continue;
      }
      if (rowLockHolders.contains(holder)) {
        release.sendRequest(requireNonNull(holder.link), request);
      } else {
        holder.send(request);
      }
    }
  }
}
