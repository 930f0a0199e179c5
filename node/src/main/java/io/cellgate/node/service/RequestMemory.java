package io.cellgate.node.service;

import org.jspecify.annotations.Nullable;

/** Bounds the bytes of the large requests that a node has received and not yet answered. */
public final class RequestMemory {
  /** The limits on the number of waiting requests bound the sum of smaller ones. */
  private static final int MIN_COUNTED_BYTES = 4 << 10;

  private final long capacityBytes;
  private long usedBytes;

  public RequestMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the action that releases {@code requestBytes}, or null if they do not fit. */
  public @Nullable Runnable tryReserve(int requestBytes) {
    if (requestBytes < MIN_COUNTED_BYTES) {
      return () -> {};
    }
    if (usedBytes > 0 && usedBytes + requestBytes > capacityBytes) {
      return null;
    }
    usedBytes += requestBytes;
    return () -> usedBytes -= requestBytes;
  }
}
