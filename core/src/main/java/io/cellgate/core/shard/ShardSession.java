package io.cellgate.core.shard;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import java.util.List;

/**
 * Runs programs on any shards at one snapshot. Routing, retries, waiting and failover are hidden
 * behind it. A session belongs to one event loop and runs one operation at a time.
 */
public interface ShardSession {
  /**
   * Starts a statement: the following batches belong to it, and read one snapshot. On replicas its
   * staleness counts from its first batch, however late it reads a shard.
   */
  default void beginStatement(Footprint footprint) {}

  /**
   * Releases what only the statement needed. The next one would do that too, but may never come.
   */
  default void endStatement() {}

  /**
   * Runs a batch in parallel, and returns the pages in request order. A {@link Transaction} runs
   * the requests of one shard in that order, as one step of its event loop. Only the first batch of
   * a session on replicas can still move its cut.
   */
  void execute(List<ShardRequest> requests, Callback<List<Page>> callback);

  /** Returns the position that the caller's token must cover, or 0 before any result. */
  long getPosition();

  /**
   * Ends the session and rolls back what is not committed. A running operation fails with {@link
   * io.cellgate.core.error.ClusterError#INTERRUPTED}, unless its commit may have been sent: then it
   * reports the real outcome. Idempotent.
   */
  void close();

  /** Returns whether a query is to return the rows of {@code shard}. */
  default boolean includesShard(int shard) {
    return true;
  }

  /** Reports each page that a shard returns from now on. */
  default void setReadListener(ReadListener listener) {}

  /** Makes {@code meter} count the pages of later batches, each as it arrives. */
  default void setPageMeter(PageMeter meter) {}

  /** Keeps the running statement's results out of the router's cache, in both directions. */
  default void bypassCache() {}

  /** Makes the first batch fail with {@code error} wherever the router's cache cannot answer it. */
  default void restrictToCache(DatabaseException error) {}

  /** Learns which replica served a read, and at which position. */
  @FunctionalInterface
  interface ReadListener {
    void onRead(int shard, String replicaId, long position);
  }
}
