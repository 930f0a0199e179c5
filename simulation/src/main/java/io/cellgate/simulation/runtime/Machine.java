package io.cellgate.simulation.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What outlives a process: its identity, monotonic clock, power supply and disk speed. */
public final class Machine {
  private final String id;
  private final String site;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final double clockDrift;
  private long clockOrigin;
  private long wallClockOffset;
  private long diskLatencyNanos = MILLISECONDS.toNanos(1);
  private boolean powered = true;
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

  /** Returns the wall time, which drifts with the monotonic clock, as both do under NTP. */
  public long readWallClock() {
    return readClock() + wallClockOffset;
  }

  public void stepWallClock(long nanos) {
    wallClockOffset += nanos;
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
    suspended.setSuspended(true);
    return () -> {
      if (suspended.isAlive()) {
        // A step back meanwhile would cancel the only evidence of the suspension.
        wallClockOffset = Math.max(wallClockOffset, oldWallClockOffset);
        rewindClock(readClock() - suspendTime, keepsWallClock);
        suspended.setSuspended(false);
      }
    };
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
