package io.cellgate.workload.report;

/**
 * What one server process, or all of them, has used and served.
 *
 * @param cachedReadCount shard reads at a cut that the router's cache answered
 * @param localReplicaReadCount shard reads at a cut that went to a replica in the router's site
 */
public record ServerUsage(
    long residentBytes,
    long heapAfterGcBytes,
    long cpuNanos,
    long cachedReadCount,
    long localReplicaReadCount,
    long remoteReplicaReadCount,
    long primaryReadCount) {
  static final ServerUsage ZERO = new ServerUsage(0, 0, 0, 0, 0, 0, 0);

  /** Adds {@code current}'s memory, and the growth of its counters since {@code previous}. */
  ServerUsage addProcess(ServerUsage current, ServerUsage previous) {
    return new ServerUsage(
        residentBytes + current.residentBytes,
        heapAfterGcBytes + current.heapAfterGcBytes,
        cpuNanos + current.cpuNanos - previous.cpuNanos,
        cachedReadCount + current.cachedReadCount - previous.cachedReadCount,
        localReplicaReadCount + current.localReplicaReadCount - previous.localReplicaReadCount,
        remoteReplicaReadCount + current.remoteReplicaReadCount - previous.remoteReplicaReadCount,
        primaryReadCount + current.primaryReadCount - previous.primaryReadCount);
  }

  ServerUsage withoutMemory() {
    return new ServerUsage(
        0,
        0,
        cpuNanos,
        cachedReadCount,
        localReplicaReadCount,
        remoteReplicaReadCount,
        primaryReadCount);
  }
}
