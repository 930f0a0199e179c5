package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import java.util.function.BooleanSupplier;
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
   * @param isPromotionPermitted whether the state machine lets the learner vote; asked only once
   *     the learner has caught up
   * @param requiredIndex a recently committed index
   */
  @Nullable ShardConfiguration findNextStep(
      ShardConfiguration current,
      @Nullable FollowerProgress incoming,
      boolean isOutgoing,
      BooleanSupplier isPromotionPermitted,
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
    if (now >= dropTime && !current.hasMove(MoveKind.RETURN)) {
      return current.withoutLearner();
    }
    if (current.hasMove(MoveKind.SPARE)) {
      // The replaced voter stays a member, so its cuts need no handover.
      return incoming.isVerified() && incoming.hasSyncedThrough(requiredIndex, now)
          ? current.advanceMove()
          : null;
    }
    if (!incoming.isCaughtUp(requiredIndex, now)) {
      return null;
    }
    promotionTime = Math.min(promotionTime, now + READINESS_TIMEOUT_NANOS);
    return isPromotionPermitted.getAsBoolean() && (incoming.isEligible() || now >= promotionTime)
        ? current.advanceMove()
        : null;
  }
}
