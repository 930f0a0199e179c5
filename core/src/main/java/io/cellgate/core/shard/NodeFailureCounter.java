package io.cellgate.core.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Counts the successive node failures at which one statement was outstanding. The statement may
 * have caused them, so after two it is sent to no third node. Failures with a common cause, such as
 * the loss of a site, count once.
 */
public final class NodeFailureCounter {
  /** The reason in the statement's error message. */
  public static final String CAUSE =
      "lost two nodes in turn while they ran this statement, which may have stopped them";

  private static final int MAX_FAILURE_COUNT = 2;

  /** The nodes of a site that fail within this time have failed together. */
  private static final long SITE_LOSS_NANOS = SECONDS.toNanos(1);

  private record Failure(String nodeId, String site, long nanoTime) {}

  private @Nullable Failure lastFailure;
  private int failureCount;

  /** Records that the connection to {@code nodeId} closed before it had answered a request. */
  public void recordFailure(String nodeId, String site, long sendNanoTime, long nanoTime) {
    Failure last = lastFailure;
    if (last == null
        || (!last.nodeId.equals(nodeId)
            && sendNanoTime - last.nanoTime >= 0
            && (!last.site.equals(site) || nanoTime - last.nanoTime >= SITE_LOSS_NANOS))) {
      lastFailure = new Failure(nodeId, site, nanoTime);
      failureCount++;
    }
  }

  public boolean isExhausted() {
    return failureCount >= MAX_FAILURE_COUNT;
  }
}
