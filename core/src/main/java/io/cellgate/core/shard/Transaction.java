package io.cellgate.core.shard;

import io.cellgate.core.runtime.Callback;
import java.util.List;

/**
 * A read-write session on primaries, with snapshot isolation and row locks. It sees every write
 * acknowledged before its first batch. After a failed batch, either {@link #isActive} is false and
 * everything is rolled back, or the caller must {@link #rollbackTo} a savepoint before that batch.
 */
public interface Transaction extends ShardSession {
  /** Marks the current state. It costs nothing, so each statement can take one. */
  int createSavepoint();

  /** Undoes the writes made after {@code savepoint}. Locks stay. */
  void rollbackTo(int savepoint);

  /** Commits, ends the session and returns {@link #getPosition}. */
  void commit(Callback<Long> callback);

  /**
   * Like {@link #execute}, and commits if no page has a continuation. A transaction's first batch
   * on a single shard then takes one request, and holds its locks for no network round trip.
   */
  void executeAndCommit(List<ShardRequest> requests, Callback<List<Page>> callback);

  /**
   * Like {@link #executeAndCommit} for requests that have one page and seldom conflict, but returns
   * only {@link #getPosition}. A transaction's first batch on several shards then takes one request
   * per shard. Outputs are not available, since a lost reply could not be recovered.
   */
  default void executeAndCommitWithoutOutput(List<ShardRequest> requests, Callback<Long> callback) {
    executeAndCommit(
        requests, Callback.of(_ -> callback.onSuccess(getPosition()), callback::onFailure));
  }

  /** Returns false once the transaction has committed, was closed or was rolled back. */
  boolean isActive();
}
