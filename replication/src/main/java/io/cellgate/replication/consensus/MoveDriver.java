package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.ShardConfiguration;
import org.jspecify.annotations.Nullable;

/** Decides when a primary takes the next step of a move, so that no controller is needed for it. */
final class MoveDriver {
  private static final long LEARNER_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** How long a learner that has the log may take to apply it, or to stop being slow. */
  private static final long READINESS_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** An outgoing primary hands over first, or its deletion would cost an election. */
  private static final long HANDOVER_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long NEVER = Long.MAX_VALUE;

  private long version = -1;
  private long handoverDeadline;
  private long dropTime = NEVER;
  private long promotionTime = NEVER;

  /**
   * Returns the configuration to append after the committed {@code current}, or null.
   *
   * @param incoming the replica that the move adds, or null if it is this primary
   * @param isOutgoing whether the move removes this primary
   * @param isPromotionPermitted whether the state machine lets the learner vote
   * @param requiredIndex a recently committed index
   */
  @Nullable ShardConfiguration findNextStep(
      ShardConfiguration current,
      @Nullable FollowerProgress incoming,
      boolean isOutgoing,
      boolean isPromotionPermitted,
      long requiredIndex,
      long now) {
    if (current.version() != version) {
      version = current.version();
      handoverDeadline = now + HANDOVER_TIMEOUT_NANOS;
      dropTime = NEVER;
      promotionTime = NEVER;
    }
    if (isOutgoing && now < handoverDeadline) {
      return null;
    }
    if (current.isJoint()) {
      return current.advanceMove();
    }
    if (incoming == null) {
      return null;
    }
    dropTime = incoming.isResponsive(now) ? NEVER : Math.min(dropTime, now + LEARNER_TIMEOUT_NANOS);
    if (now >= dropTime) {
      return current.withoutLearner();
    }
    if (!incoming.isCaughtUp(requiredIndex, now)) {
      return null;
    }
    promotionTime = Math.min(promotionTime, now + READINESS_TIMEOUT_NANOS);
    return isPromotionPermitted && (incoming.isEligible() || now >= promotionTime)
        ? current.advanceMove()
        : null;
  }
}
