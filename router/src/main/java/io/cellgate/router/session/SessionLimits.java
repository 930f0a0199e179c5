package io.cellgate.router.session;

import java.time.Duration;

/**
 * What clients can make one router hold. docs/sessions.md lists the defaults.
 *
 * @param maxPreparedStatements per connection
 * @param maxOpenTransactions read-write ones; a replica transaction holds nothing on the nodes
 * @param writeTimeout how long a client may leave a response unread
 * @param sharedMemoryBytes for large packets, prepared statements and user variables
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
  public static final SessionLimits DEFAULT =
      new SessionLimits(
          20_000,
          64 << 20,
          16_382,
          10_000,
          16,
          Duration.ofSeconds(10),
          Duration.ofSeconds(600),
          Runtime.getRuntime().maxMemory() / 8);

  /** Returns these limits with at most {@code connectionCount} connections. */
  public SessionLimits limitConnections(long connectionCount) {
    return new SessionLimits(
        (int) Math.min(maxConnections, connectionCount),
        maxPacketBytes,
        maxPreparedStatements,
        maxOpenTransactions,
        maxLongSnapshots,
        loginTimeout,
        writeTimeout,
        sharedMemoryBytes);
  }
}
