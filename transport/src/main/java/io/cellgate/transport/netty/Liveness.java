package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.transport.Connection;
import java.util.function.BooleanSupplier;

/**
 * Decides when one end of a connection owes a keepalive, and when its peer has been unresponsive
 * for too long. An end whose last frame was an idle keepalive needs few keepalives in return; any
 * other frame withdraws that declaration. Time advances only through {@link #addElapsed} and {@link
 * #addStall}.
 */
final class Liveness {
  private static final long KEEPALIVE_INTERVAL_NANOS = MILLISECONDS.toNanos(700);
  private static final long IDLE_KEEPALIVE_INTERVAL_NANOS =
      Connection.IDLE_LIVENESS_TIMEOUT_NANOS - Connection.LIVENESS_TIMEOUT_NANOS;

  private long nanosSinceReceive;
  private long nanosSinceSend;
  private boolean declaredIdle;
  private boolean peerDeclaredIdle;

  void addElapsed(long elapsedNanos) {
    nanosSinceReceive += elapsedNanos;
    nanosSinceSend += elapsedNanos;
  }

  /** Adds time in which this end read nothing: it is silence for the peer, but not by the peer. */
  void addStall(long stallNanos) {
    nanosSinceSend += stallNanos;
  }

  /** Records received bytes, which {@code isIdleKeepalive} if they complete such a frame. */
  void recordReceive(boolean isIdleKeepalive) {
    nanosSinceReceive = 0;
    peerDeclaredIdle = isIdleKeepalive;
  }

  void recordSend(boolean isIdleKeepalive) {
    if (declaredIdle && !isIdleKeepalive) {
      // The peer was permitted to be silent until now.
      nanosSinceReceive = 0;
    }
    declaredIdle = isIdleKeepalive;
    nanosSinceSend = 0;
  }

  long getTimeoutNanos() {
    return declaredIdle
        ? Connection.IDLE_LIVENESS_TIMEOUT_NANOS
        : Connection.LIVENESS_TIMEOUT_NANOS;
  }

  /** An idle declaration does not excuse silence within a frame. */
  boolean isFrameOverdue() {
    return nanosSinceReceive > Connection.LIVENESS_TIMEOUT_NANOS;
  }

  boolean isPeerUnresponsive() {
    return nanosSinceReceive > getTimeoutNanos();
  }

  boolean isKeepaliveDue(BooleanSupplier isIdle) {
    return nanosSinceSend >= KEEPALIVE_INTERVAL_NANOS
        && (!peerDeclaredIdle
            || nanosSinceSend >= IDLE_KEEPALIVE_INTERVAL_NANOS
            || declaredIdle != isIdle.getAsBoolean());
  }
}
