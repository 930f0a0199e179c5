package io.cellgate.router.session;

import java.time.Duration;

/**
 * What clients can make one router hold. journal/details/sessions.md lists the defaults.
 *
 * @param maxPreparedStatements per connection
 * @param maxOpenTransactions read-write ones; a replica transaction holds nothing on the nodes
 * @param writeTimeout how long a client may leave a response unread
 * @param sharedMemoryBytes for large packets, prepared statements and user variables. Unread rows
 *     get twice as much
 */
public record SessionLimits(
    int maxConnections,
    int maxPacketBytes,
    int maxPreparedStatements,
    int maxOpenTransactions,
    int maxLongSnapshots,
    Duration loginTimeout,
    Duration writeTimeout,
    long sharedMemoryBytes) {
  /** Covers what a connection holds outside the budgets. See journal/router-allocations.md. */
  static final int HEAP_BYTES_PER_CONNECTION = 40 << 10;

  public static final SessionLimits DEFAULT = createDefault(RouterMemory.PROCESS);

  static SessionLimits createDefault(RouterMemory memory) {
    long connectionBytes = memory.getMaximumBytes(RouterMemory.Use.CONNECTIONS);
    return new SessionLimits(
        Math.clamp(connectionBytes / HEAP_BYTES_PER_CONNECTION, 1, 20_000),
        64 << 20,
        16_382,
        10_000,
        16,
        Duration.ofSeconds(10),
        Duration.ofSeconds(600),
        memory.getMaximumBytes(RouterMemory.Use.COMMANDS));
  }
}
