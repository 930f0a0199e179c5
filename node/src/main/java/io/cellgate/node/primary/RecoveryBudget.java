package io.cellgate.node.primary;

import io.cellgate.core.runtime.ThreadSafe;

/**
 * Limits the status queries of one maintenance run of a node, for transactions with more
 * participants than deciders. Without it a backlog of them stalls the node until its primaries are
 * deposed. See journal/scale.md.
 */
@ThreadSafe
public final class RecoveryBudget {
  private static final int MAX_REQUESTS_PER_RUN = 1000;
  private static final int MAX_NEW_LINKS_PER_RUN = 100;

  private int requestCount;
  private int newLinkCount;
  private int requesterCount;
  private int previousRequesterCount = 1;

  /** Renews the budget. Call it before the maintenance of the node's replicas. */
  public void startRun() {
    previousRequesterCount = Math.max(1, requesterCount);
    requesterCount = 0;
    requestCount = 0;
    newLinkCount = 0;
  }

  Share createShare() {
    return new Share();
  }

  /** One primary's part of the present run, so that its backlog cannot starve another's. */
  final class Share {
    private int ownRequestCount;
    private boolean requested;
    private boolean refused;

    /** Shares are rounded down, or those that are served first would leave none for the last. */
    boolean hasCapacity(int count) {
      synchronized (RecoveryBudget.this) {
        if (!requested) {
          requested = true;
          requesterCount++;
        }
        refused =
            requestCount >= MAX_REQUESTS_PER_RUN
                || newLinkCount >= MAX_NEW_LINKS_PER_RUN
                || (ownRequestCount > 0
                    && (ownRequestCount + count) * previousRequesterCount > MAX_REQUESTS_PER_RUN);
      }
      return !refused;
    }

    boolean wasRefused() {
      return refused;
    }

    void recordRequests(int count, int createdLinkCount) {
      ownRequestCount += count;
      synchronized (RecoveryBudget.this) {
        requestCount += count;
        newLinkCount += createdLinkCount;
      }
    }
  }
}
