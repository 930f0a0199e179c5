package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.ShardConfiguration;

/**
 * Decides when a spare copies its shard. A short outage then costs no copy, while a long one, or a
 * second fault, gives the shard another complete replica. See journal/spare-voter.md.
 */
final class SpareCopyPolicy {
  /** After this long with fewer than four voters, or without a commit, the copy starts. */
  private static final long DEGRADED_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /**
   * The shard may be waiting for this copy, if it commits nothing while the spare is in contact.
   */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(15);

  /** A longer time without a message of a primary or a candidate is a partition, not a stall. */
  private static final long CONTACT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final LocalReplica replica;
  private final long startTime;
  private final long copyDelayNanos;
  private long lastRedundantTime;
  private long lastContactTime;
  private long stallStartTime;
  private long lastCommitIndex;
  private boolean isCopyDue;

  SpareCopyPolicy(LocalReplica replica, long copyDelayNanos) {
    this.replica = replica;
    this.copyDelayNanos = copyDelayNanos;
    this.startTime = replica.host.nanoTime();
    this.lastRedundantTime = startTime;
    this.lastContactTime = startTime;
    this.stallStartTime = startTime;
  }

  /**
   * Returns whether this replica is a spare that needs no rows yet, or has been removed. It is
   * called for each message of a primary or a candidate.
   */
  boolean isCopyDeferred(long now) {
    Membership membership = replica.getMembership();
    // Version 0 is the topology's voters, which lack a replica that a spare has replaced.
    boolean isRemoved =
        membership.configuration.version() > 0 && membership.findMemberIndex(replica.index) < 0;
    if (!membership.isSpare(replica.index) && !isRemoved) {
      return false;
    }
    boolean hasCommitted = replica.getCommitted().index() > lastCommitIndex;
    lastCommitIndex = replica.getCommitted().index();
    if (hasCommitted && replica.countReachedVoters() >= ShardConfiguration.VOTER_COUNT - 1) {
      lastRedundantTime = now;
    }
    if (hasCommitted || now - lastContactTime > CONTACT_TIMEOUT_NANOS) {
      stallStartTime = now;
    }
    lastContactTime = now;
    isCopyDue |= now - stallStartTime >= STALL_TIMEOUT_NANOS;
    isCopyDue |= now - lastRedundantTime >= DEGRADED_TIMEOUT_NANOS;
    isCopyDue |= now - startTime >= copyDelayNanos;
    return !isCopyDue;
  }
}
