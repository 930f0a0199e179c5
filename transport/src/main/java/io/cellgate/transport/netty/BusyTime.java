package io.cellgate.transport.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the time in which one event loop handles I/O events and tasks, including its waits for a
 * core meanwhile. Only {@link #getNanos} is callable from other threads.
 */
final class BusyTime implements IoHandlerContext {
  private volatile long nanos;
  private @Nullable IoHandlerContext context;
  private long activeIoNanos;
  private long tasksStartNanoTime = System.nanoTime();

  /** Returns the sum as of the end of the last pass. */
  long getNanos() {
    return nanos;
  }

  /** Polls for I/O events and handles them. The time in which it blocks does not count. */
  int handleIo(IoHandler handler, IoHandlerContext loopContext) {
    context = loopContext;
    return handler.run(this);
  }

  void beginTasks(long now) {
    tasksStartNanoTime = now;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  void finishPass(long now) {
    nanos += activeIoNanos + now - tasksStartNanoTime;
    activeIoNanos = 0;
  }

  @Override
  public boolean shouldReportActiveIoTime() {
    return true;
  }

  @Override
  public void reportActiveIoTime(long activeNanos) {
    activeIoNanos += activeNanos;
  }

  @Override
  public boolean canBlock() {
    return requireNonNull(context).canBlock();
  }

  @Override
  public long delayNanos(long currentTimeNanos) {
    return requireNonNull(context).delayNanos(currentTimeNanos);
  }

  @Override
  public long deadlineNanos() {
    return requireNonNull(context).deadlineNanos();
  }
}
