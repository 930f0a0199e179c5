package io.cellgate.simulation.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What outlives a process: its identity, monotonic clock, power supply and disk speed. */
public final class Machine {
  /** Every lease and freshness proof has expired after this much monotonic time. */
  private static final long MAX_PROOF_AGE_NANOS = SECONDS.toNanos(11);

  private final String id;
  private final String site;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final double clockDrift;
  private long clockOrigin;
  private long wallClockOffset;
  private long diskLatencyNanos = MILLISECONDS.toNanos(1);
  private double cacheMissRate;
  private boolean powered = true;
  private long undetectableNanos;

  /** The corrections of the wall clock after suspensions, since the process last read it. */
  private long unreadCorrectionNanos;

  private long positionLagNanos;
  private long suspendedNanos;
  private long unsharedJumpNanos;
  private long resumeTime;
  private boolean hasReadMessage;
  private @Nullable SimulatedProcess process;

  /** Creates a machine whose monotonic clock runs at {@code 1 + clockDrift} times real time. */
  public Machine(
      String id, String site, double clockDrift, Scheduler scheduler, SplittableRandom random) {
    this.id = id;
    this.site = site;
    this.clockDrift = clockDrift;
    this.scheduler = scheduler;
    this.random = random;
    resetClock();
  }

  public String getId() {
    return id;
  }

  public String getSite() {
    return site;
  }

  /** Returns the running or paused process, or null. */
  public @Nullable SimulatedProcess getProcess() {
    return process != null && process.isAlive() ? process : null;
  }

  /** Boots the machine if it is off, and starts a process. */
  public SimulatedProcess startProcess() {
    if (getProcess() != null) {
      throw new IllegalStateException(id + " already has a process");
    }
    if (!powered) {
      powered = true;
      resetClock();
    }
    undetectableNanos = 0;
    unreadCorrectionNanos = 0;
    suspendedNanos = 0;
    // Until it reads a message, a new process's positions show nothing about the time before it.
    positionLagNanos = scheduler.getTime();
    hasReadMessage = false;
    process = new SimulatedProcess(this, scheduler, random.split());
    return process;
  }

  /** Kills the process without closing its connections. The next boot has another clock origin. */
  public void powerOff() {
    powered = false;
    if (process != null) {
      process.kill();
    }
  }

  public long getDiskLatencyNanos() {
    return diskLatencyNanos;
  }

  /** Sets the mean duration of blocking work. */
  public void setDiskLatencyNanos(long diskLatencyNanos) {
    this.diskLatencyNanos = diskLatencyNanos;
  }

  double getCacheMissRate() {
    return cacheMissRate;
  }

  /** Sets the probability that a read of an engine's memory tier needs the disk. */
  public void setCacheMissRate(double cacheMissRate) {
    this.cacheMissRate = cacheMissRate;
  }

  /** Returns the wall time, which drifts with the monotonic clock, as both do under NTP. */
  public long readWallClock() {
    unreadCorrectionNanos = 0;
    return readClock() + wallClockOffset;
  }

  /** A backward step also hides a suspension whose correction the process has not read yet. */
  public void stepWallClock(long nanos) {
    wallClockOffset += nanos;
    long hiddenNanos = Math.clamp(-nanos, 0, unreadCorrectionNanos);
    unreadCorrectionNanos -= hiddenNanos;
    undetectableNanos = Math.min(undetectableNanos + hiddenNanos, positionLagNanos);
  }

  /**
   * Sets the monotonic clock back by {@code nanos}, as a revert to a snapshot of that age does.
   *
   * @param keepsWallClock whether the wall clock is corrected at once, as by a guest agent
   */
  public void rewindClock(long nanos, boolean keepsWallClock) {
    clockOrigin -= nanos;
    wallClockOffset += keepsWallClock ? nanos : 0;
  }

  /**
   * Returns an action that reverts the machine to the present boot and monotonic time. The wall
   * clock is corrected at once, as by a guest agent.
   */
  public Runnable createSnapshot() {
    long clockTime = readClock();
    long realTime = scheduler.getTime();
    long oldWallClockOffset = wallClockOffset;
    return () -> {
      powerOff();
      powered = true;
      clockOrigin -= readClock() - clockTime;
      wallClockOffset = oldWallClockOffset + (scheduler.getTime() - realTime);
    };
  }

  /** Stops the running process and the monotonic clock, until the result is cancelled. */
  public Cancellable suspend(boolean keepsWallClock) {
    SimulatedProcess suspended = getProcess();
    if (suspended == null || !suspended.isRunning()) {
      return Cancellable.NONE;
    }
    long suspendTime = readClock();
    long oldWallClockOffset = wallClockOffset;
    long oldUndetectableNanos = getUndetectableNanos();
    long oldPositionLagNanos = getPositionLagNanos();
    suspended.setSuspended(true);
    return () -> {
      if (suspended.isAlive()) {
        long missedNanos = readClock() - suspendTime;
        rewindClock(missedNanos, keepsWallClock);
        long wallStepNanos = Math.clamp(wallClockOffset - oldWallClockOffset, 0, missedNanos);
        undetectableNanos = oldUndetectableNanos + missedNanos - wallStepNanos;
        unreadCorrectionNanos += wallStepNanos;
        suspendedNanos += missedNanos;
        positionLagNanos = oldPositionLagNanos + missedNanos;
        resumeTime = scheduler.getTime();
        suspended.setSuspended(false);
      }
    };
  }

  /**
   * Returns how much of its suspensions the process cannot know of: neither its wall clock nor a
   * message has shown that this time passed. The checks allow a lease or a proof to be that much
   * older, which is a limit in docs/faults.md.
   */
  public long getUndetectableNanos() {
    return scheduler.getTime() - resumeTime < MAX_PROOF_AGE_NANOS ? undetectableNanos : 0;
  }

  /** Returns the real time, which no process can read. */
  public long getTime() {
    return scheduler.getTime();
  }

  /** Returns the latest real time that the process can know to have passed. */
  public long getDetectableTime() {
    return scheduler.getTime() - getUndetectableNanos();
  }

  /**
   * Returns how much of its suspensions the positions in the process's messages do not show. A
   * corrected wall clock moves no position.
   */
  public long getPositionLagNanos() {
    return !hasReadMessage || scheduler.getTime() - resumeTime < MAX_PROOF_AGE_NANOS
        ? positionLagNanos
        : 0;
  }

  /** Returns the part of {@link #getPositionLagNanos} that is not due to the process's start. */
  public long getSuspensionLagNanos() {
    return Math.min(suspendedNanos, getPositionLagNanos());
  }

  /**
   * For a scripted position jump of {@code jumpNanos} that the process's senders have missed. Until
   * the result is cancelled, their messages show that much less of a suspension.
   */
  public Cancellable declareUnsharedJump(long jumpNanos) {
    unsharedJumpNanos = jumpNanos;
    return () -> unsharedJumpNanos = 0;
  }

  /**
   * Records that the process has read a message whose position shows the real time {@code time}.
   */
  void recordMessage(long time) {
    if (!hasReadMessage) {
      hasReadMessage = true;
      resumeTime = scheduler.getTime();
    }
    positionLagNanos = Math.min(positionLagNanos, scheduler.getTime() - time + unsharedJumpNanos);
    undetectableNanos = Math.min(undetectableNanos, positionLagNanos);
  }

  boolean isPowered() {
    return powered;
  }

  long readClock() {
    long time = scheduler.getTime();
    return clockOrigin + time + (long) (time * clockDrift);
  }

  long toRealDuration(long clockNanos) {
    // Rounded up, so that a timer never fires before its deadline on this machine's clock.
    return clockNanos <= 0 ? 0 : (long) (clockNanos / (1 + clockDrift) + 2);
  }

  /** Half of all origins are near zero, so that times from different boots look comparable. */
  private void resetClock() {
    long bound = random.nextBoolean() ? SECONDS.toNanos(20) : 1L << 60;
    clockOrigin = random.nextLong(-bound, bound) - scheduler.getTime();
  }
}
