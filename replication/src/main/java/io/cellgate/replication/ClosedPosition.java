package io.cellgate.replication;

/**
 * States that no entry after {@code index} will ever be at or below {@code position}, provided that
 * the entry {@code index} commits. It lets an idle shard's cut advance without a disk write.
 */
public record ClosedPosition(long index, long position) {
  public static final ClosedPosition NONE = new ClosedPosition(0, 0);

  /**
   * Returns the promise of a primary whose log ends as given. It appends above {@code
   * clockPosition}, and the next primary writes a lease above its last entry.
   */
  public static ClosedPosition createAfter(long lastIndex, long lastPosition, long clockPosition) {
    return new ClosedPosition(
        lastIndex, Math.min(clockPosition, lastPosition + ReplicatedLog.LEASE_NANOS));
  }
}
