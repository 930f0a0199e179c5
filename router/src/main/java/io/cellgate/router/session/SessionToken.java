package io.cellgate.router.session;

/** The position at or above which a connection reads. */
final class SessionToken {
  /** Covers all that the connection has read and written. The cluster has reached it. */
  private long observedPosition;

  /** The newest token from the client, which the cluster may never reach. */
  private long requestedPosition;

  private long reportedPosition;

  long getPosition() {
    return Math.max(observedPosition, requestedPosition);
  }

  long getObservedPosition() {
    return observedPosition;
  }

  long getRequestedPosition() {
    return requestedPosition;
  }

  void observePosition(long position) {
    observedPosition = Math.max(observedPosition, position);
  }

  void requestPosition(long position) {
    requestedPosition = Math.max(requestedPosition, position);
  }

  /** Keeps what was observed, so that a pooled connection reads its own writes. */
  void reset() {
    requestedPosition = 0;
  }

  /** Makes the next {@link #takeChange} return true. */
  void forgetReport() {
    reportedPosition = -1;
  }

  /** Returns whether the position has changed since the previous call. */
  boolean takeChange() {
    long previous = reportedPosition;
    reportedPosition = getPosition();
    return previous != reportedPosition;
  }
}
