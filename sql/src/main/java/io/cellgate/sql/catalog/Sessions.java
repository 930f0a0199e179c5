package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import java.util.List;

/** Steps that the catalog's short transactions share. */
public final class Sessions {
  static final long LOCK_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private Sessions() {}

  /** Returns a callback that closes {@code session} and then calls {@code callback}. */
  public static <T> Callback<T> closeBefore(ShardSession session, Callback<T> callback) {
    return Callback.of(
        result -> {
          session.close();
          callback.onSuccess(result);
        },
        error -> {
          session.close();
          callback.onFailure(error);
        });
  }

  /** Runs a one-page program in a transaction of its own, and returns its output. */
  static void executeAndCommit(
      Transaction transaction, ShardRequest request, Callback<byte[]> callback) {
    transaction.executeAndCommit(
        List.of(request),
        closeBefore(
            transaction,
            Callback.of(
                pages -> callback.onSuccess(pages.getFirst().output()), callback::onFailure)));
  }
}
