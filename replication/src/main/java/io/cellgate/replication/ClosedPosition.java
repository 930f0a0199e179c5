package io.cellgate.replication;

/**
 * States that no entry after {@code index} will ever be at or below {@code position}, provided that
 * the entry {@code index} commits. It lets an idle shard's cut advance without a disk write.
 */
public record ClosedPosition(long index, long position) {
  public static final ClosedPosition NONE = new ClosedPosition(0, 0);
}
