package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.shard.LockMode;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * One term's promises that a transaction's locks hold through a position, so that this shard need
 * not log them when the transaction commits elsewhere. See journal/lock-leases.md.
 */
final class LockLeases {
  /** Several round trips between sites. A handover can raise the clock by as much. */
  private static final long DURATION_NANOS = MILLISECONDS.toNanos(400);

  private static final Reply REFUSAL = new Reply.LockLease(0, false);

  private final NodeContext context;
  private final LockTable locks;
  private final CommitParticipant commits;
  private final TransferGate transferGate;
  private final Map<LockOwner, Long> endPositionsByOwner = new HashMap<>();

  LockLeases(
      NodeContext context, LockTable locks, CommitParticipant commits, TransferGate transferGate) {
    this.context = context;
    this.locks = locks;
    this.commits = commits;
    this.transferGate = transferGate;
  }

  /** Answers {@link io.cellgate.transport.protocol.PrimaryRequest.LeaseLocks}. */
  Reply grantLease(OpenTransaction transaction) {
    if (transaction.hasWrites()) {
      // A larger commit is encoded on another thread, or has several entries.
      long maxBytes =
          Math.min(context.limits().getMaxInlineCodecBytes(), context.limits().maxEntryBytes() / 2);
      return transaction.getMemoryBytes() <= maxBytes
          ? new Reply.LockLease(Long.MAX_VALUE, true)
          : REFUSAL;
    }
    if (transferGate.isClosed()) {
      return REFUSAL;
    }
    // The next primary starts above the maximum snapshot, unless this one hands over.
    long endPosition =
        Math.min(context.clock().getPosition() + DURATION_NANOS, commits.getMaxSnapshot());
    LockOwner owner = transaction.owner;
    endPositionsByOwner.merge(owner, endPosition, Math::max);
    return new Reply.LockLease(
        endPosition,
        !owner.keys.isEmpty()
            || owner.ranges.stream().anyMatch(lock -> lock.mode() != LockMode.GAP));
  }

  /** Ends the lease of {@code owner}, whose locks no commit above {@code position} relies on. */
  void endLease(LockOwner owner, long position) {
    if (!endPositionsByOwner.isEmpty() && endPositionsByOwner.remove(owner) != null) {
      commits.recordRelease(position);
    }
  }

  /** Releases the locks of a transaction that has ended here, after its lease if it has one. */
  void releaseLocks(LockOwner owner) {
    Long endPosition = endPositionsByOwner.isEmpty() ? null : endPositionsByOwner.get(owner);
    long remainingNanos = endPosition == null ? 0 : endPosition - context.clock().getPosition();
    if (remainingNanos > 0) {
      context.loop().schedule(remainingNanos, () -> releaseLocks(owner));
      return;
    }
    if (endPosition != null) {
      endLease(owner, endPosition);
    }
    locks.releaseAll(owner);
  }

  /** A successor to which this primary hands over starts above its clock, but without its locks. */
  void expireLeases() {
    endPositionsByOwner.values().stream().max(Long::compare).ifPresent(context.clock()::observe);
  }
}
