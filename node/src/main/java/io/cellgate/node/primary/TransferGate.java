package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.PrimaryRequest;

/**
 * Lets open transactions end before a planned transfer of the primary role, which would roll them
 * back. Meanwhile newer ones are sent back to their router, which retries them on the successor.
 */
final class TransferGate {
  /** A transaction that is still open after this is rolled back. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(2);

  /** The log repeats its request at least at each heartbeat, so this silence is a cancellation. */
  private static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private long expiryNanoTime;
  private long closeNanoTime;
  private long closePosition;

  TransferGate(NodeContext context) {
    this.context = context;
    this.expiryNanoTime = context.loop().nanoTime();
  }

  /** Closes the gate, or keeps it closed, and returns whether the maximum delay has passed. */
  boolean close() {
    long now = context.loop().nanoTime();
    if (!isClosed()) {
      closeNanoTime = now;
      closePosition = context.clock().getPosition();
    }
    expiryNanoTime = now + REQUEST_TIMEOUT_NANOS;
    return now - closeNanoTime >= MAX_DELAY_NANOS;
  }

  /**
   * Returns whether {@code request} may open a transaction. One that commits at once survives a
   * transfer. One that began before the gate closed may hold up another shard's transfer, so
   * delaying it could deadlock the two.
   */
  boolean admits(PrimaryRequest.Execute request) {
    return request.commitId() != null || request.owner().position() <= closePosition || !isClosed();
  }

  boolean isClosed() {
    return context.loop().nanoTime() - expiryNanoTime < 0;
  }
}
