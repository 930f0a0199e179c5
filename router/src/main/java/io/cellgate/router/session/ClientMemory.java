package io.cellgate.router.session;

import io.cellgate.core.runtime.MemoryPool;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.router.session.RouterMemory.Use;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The budgets that share the pool of {@link RouterMemory}. Thread-safe. */
final class ClientMemory {
  final SharedBudget commands;
  final SharedBudget connectionBuffers;
  final SharedBudget queries;
  private final MemoryPool.Share connectionShare;
  private final int maxConnections;
  private int connectionCount;

  /** {@code catalogBytes} returns the heap that the decoded catalog takes. */
  ClientMemory(RouterMemory memory, SessionLimits limits, LongSupplier catalogBytes) {
    MemoryPool pool = new MemoryPool(memory.getPoolBytes(), catalogBytes);
    commands =
        new SharedBudget(
            "large commands, prepared statements, cursors, savepoints, warnings and user variables",
            limits.sharedMemoryBytes(),
            pool.createShare(memory.getMinimumBytes(Use.COMMANDS)));
    connectionBuffers =
        new SharedBudget(
            "connection buffers",
            limits.sharedMemoryBytes(),
            pool.createShare(memory.getMinimumBytes(Use.CONNECTION_BUFFERS)));
    queries =
        new SharedBudget(
            "query memory",
            memory.getMaximumBytes(Use.QUERIES),
            pool.createShare(memory.getMinimumBytes(Use.QUERIES)));
    connectionShare = pool.createShare(memory.getMinimumBytes(Use.CONNECTIONS));
    maxConnections = limits.maxConnections();
  }

  synchronized int getConnectionCount() {
    return connectionCount;
  }

  /** Charges one more connection and returns null, or describes the reached limit. */
  synchronized @Nullable String acquireConnection() {
    if (connectionCount >= maxConnections) {
      return "the limit is " + maxConnections;
    }
    if (!connectionShare.tryCover(getConnectionBytes(connectionCount + 1))) {
      return "the router's memory is in use, with " + connectionCount + " connections";
    }
    connectionCount++;
    return null;
  }

  synchronized void releaseConnection() {
    connectionShare.returnSurplus(getConnectionBytes(--connectionCount));
  }

  private static long getConnectionBytes(int connectionCount) {
    return (long) connectionCount * SessionLimits.HEAP_BYTES_PER_CONNECTION;
  }
}
