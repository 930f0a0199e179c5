package io.cellgate.core.shard;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sharded, transactional key-value store, as one event loop of a router sees it. */
public interface Cluster {
  /** The promised bound on the staleness of a replica read. */
  long MAX_STALENESS_NANOS = 5_000_000_000L;

  int getShardCount();

  /**
   * Opens a read-only session on replicas. Its first batch chooses the cut. This is cheap enough
   * for every autocommit SELECT.
   */
  ShardSession openCut(CutOptions options);

  /**
   * Opens a session at a strong cut at or above {@code options.minPosition()}, and retains the cut
   * on every shard, so that it lasts until closed.
   */
  void openLongSnapshot(CutOptions options, Callback<ShardSession> callback);

  /** Finds the cut {@code name}, or fails with an error that says why there is none. */
  default void findNamedCut(String name, Callback<NamedCut> callback) {
    callback.onFailure(ClusterError.SNAPSHOT_UNAVAILABLE.toException("Unknown cut '" + name + "'"));
  }

  /** Begins a transaction on primaries. Sends nothing yet. */
  Transaction beginTransaction(TransactionOptions options);

  /**
   * Runs {@code onGranted} once the primary of {@code shard} can spare {@code costNanos} for a
   * schema job, or cannot be asked.
   */
  default void acquireJobPermit(int shard, long costNanos, Runnable onGranted) {
    onGranted.run();
  }

  /**
   * Asks every voter of {@code shard} whether it has applied all commits up to {@code position}.
   * {@code callback} gets false if one is down, or still behind after a short wait.
   */
  default void checkAllReplicas(int shard, long position, Consumer<Boolean> callback) {
    callback.accept(true);
  }

  /** Returns the cut that a read-only transaction would use now, given {@code minPosition}. */
  long chooseCut(long minPosition);

  /** Returns whether a reply that leaves a token at {@code position} needs {@link #holdReply}. */
  default boolean isHoldRequired(long position) {
    return false;
  }

  /** Makes this router's default reads of any key include {@code position}. */
  default void recordWriteOfAllKeys(long position) {}

  /** Runs {@code reply} once reads at {@code position} wait for no shard, or after a timeout. */
  default void holdReply(long position, Runnable reply) {
    reply.run();
  }

  /**
   * Returns, by shard, the index of the last log entry at or below the recent cut {@code position}.
   */
  void getLogIndexes(long position, Callback<List<Long>> callback);

  /**
   * Returns the id of the replica that a request to {@code shard} would use now, or null if none.
   */
  @Nullable String findReplicaId(int shard, boolean primary);

  /**
   * Returns whether a site is down, or within the last minute a site has returned or a replica in
   * this site has stopped or started. Reads should then wait for a backlog to drain instead of
   * being refused.
   */
  boolean isRecovering();

  /** Returns whether no replica of any shard has been readable for longer than a failover takes. */
  default boolean isCutOff() {
    return false;
  }

  /** Returns how much time the monotonic clock may have missed, as in a suspended machine. */
  default long getMissedNanos() {
    return 0;
  }

  /**
   * Brings {@link #getMissedNanos} up to date from another host, as the reply to a read does too.
   * {@code callback} gets false if no such host has answered in time.
   */
  default void checkClock(Consumer<Boolean> callback) {
    callback.accept(true);
  }

  /**
   * Runs {@code listener} on this loop after each forced recovery of a shard, which may have
   * discarded anything that was read or written before. It can also run when the router starts.
   */
  default void addDataLossListener(Runnable listener) {}
}
