package io.cellgate.workload.bench;

import java.util.concurrent.locks.LockSupport;

/** The time since the start of the measurement. It is negative during the warmup. */
public record RunClock(long originNanos) {
  public long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  double getElapsedSeconds() {
    return getElapsedNanos() / 1e9;
  }

  public void sleepUntil(long elapsedNanos) throws InterruptedException {
    long remainingNanos;
    do {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      remainingNanos = elapsedNanos - getElapsedNanos();
      if (remainingNanos > 0) {
        LockSupport.parkNanos(remainingNanos);
      }
    } while (remainingNanos > 0);
  }
}
