package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.replication.clock.ClockAlarm;

/**
 * Whether a replica's disk and memory are known to hold everything that it has promised. {@link
 * #applyEvent} has every transition, and {@link LocalReplica} holds the current state. See
 * journal/verification-state.md.
 */
public sealed interface Verification {
  /** Shorter than an election timeout, so that a false alarm keeps the primary. */
  long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  /** No clock alarm is open. */
  record Trusted(RecoveryState diskState) implements Verification {}

  /** A clock alarm is open. */
  sealed interface Alarmed extends Verification {
    ClockAlarm alarm();

    /** Returns whether the replica is verified once its peers refute the alarm. */
    boolean isVerifiedByRefutation();
  }

  /** The replica takes no part in consensus, which is always safe, until {@code deadline}. */
  record Paused(
      RecoveryState diskState, ClockAlarm alarm, boolean isVerifiedByRefutation, long deadline)
      implements Alarmed {}

  /** The replica continues as after a restart on an old disk, so it is not verified. */
  record Demoted(RecoveryState diskState, ClockAlarm alarm, boolean isVerifiedByRefutation)
      implements Alarmed {}

  /** A cause of a transition. */
  sealed interface Event {}

  /** The events that have no parameter. */
  enum Evidence implements Event {
    /** The rollback-detection record, or a commit of an entry created after the last restart. */
    DISK_IS_CURRENT,
    /** A majority of the peers' clocks show that this machine has missed no time. */
    ALARM_REFUTED,
    /** The replica has given up its role and its votes, as a restart does. */
    INCARNATION_STARTED,
    /** The primary has found a branch of the log that may have been committed. */
    FORK_FOUND,
    /** A forced recovery has discarded the entries after the log's gap. */
    GAP_ABANDONED
  }

  /** The machine may have been suspended or reverted. */
  record AlarmRaised(ClockAlarm alarm, long time) implements Event {}

  /** Returns how the replica counts in quorums, unless an operator has accepted data loss. */
  RecoveryState diskState();

  /** Returns whether the replica may vote and acknowledge. {@link Quorum} weighs its answers. */
  default boolean canVote() {
    return !(this instanceof Paused);
  }

  /** Returns whether the replica counts toward a majority, and may do so after a crash too. */
  default boolean countsForCommit() {
    return canVote() && diskState() == RecoveryState.VERIFIED;
  }

  /** A pause stops no reads: each read checks its freshness proof against the missed time. */
  default boolean canServeReads() {
    return diskState() == RecoveryState.VERIFIED;
  }

  /** Returns the state after {@code event}. */
  default Verification applyEvent(Event event) {
    return switch (event) {
      case Evidence.DISK_IS_CURRENT -> canVote() ? new Trusted(RecoveryState.VERIFIED) : this;
      case Evidence.ALARM_REFUTED ->
          new Trusted(
              this instanceof Alarmed alarmed && alarmed.isVerifiedByRefutation()
                  ? RecoveryState.VERIFIED
                  : diskState());
      case Evidence.INCARNATION_STARTED ->
          demoteTo(
              diskState() == RecoveryState.VERIFIED ? RecoveryState.UNVERIFIED : diskState(),
              /* isRefutable= */ true);
      case Evidence.FORK_FOUND -> demoteTo(RecoveryState.FORKED, /* isRefutable= */ false);
      case Evidence.GAP_ABANDONED -> demoteTo(RecoveryState.EMPTY, /* isRefutable= */ false);
      case AlarmRaised(ClockAlarm raised, long time) -> openAlarm(raised, time + MAX_PAUSE_NANOS);
    };
  }

  private Verification demoteTo(RecoveryState newDiskState, boolean isRefutable) {
    return this instanceof Alarmed alarmed
        ? new Demoted(
            newDiskState, alarmed.alarm(), isRefutable && alarmed.isVerifiedByRefutation())
        : new Trusted(newDiskState);
  }

  private Verification openAlarm(ClockAlarm raised, long pauseDeadline) {
    return switch (this) {
      case Trusted _ -> new Paused(diskState(), raised, countsForCommit(), pauseDeadline);
      case Paused(var diskState, var earlier, var isVerifiedByRefutation, var deadline) ->
          new Paused(diskState, raised.mergeWith(earlier), isVerifiedByRefutation, deadline);
      case Demoted(var diskState, var earlier, var isVerifiedByRefutation) ->
          raised.isImpliedByEarlierAlarm()
              ? new Demoted(diskState, raised.mergeWith(earlier), isVerifiedByRefutation)
              : new Paused(
                  diskState, raised.mergeWith(earlier), isVerifiedByRefutation, pauseDeadline);
    };
  }
}
