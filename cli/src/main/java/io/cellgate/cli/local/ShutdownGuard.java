package io.cellgate.cli.local;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;

/**
 * Turns Ctrl-C into an interrupt of the creating thread, and delays the JVM's exit until that
 * thread has cleaned up and closed the guard. Only that thread knows that no more processes start.
 */
public final class ShutdownGuard {
  private static final int CLEANUP_TIMEOUT_SECONDS = 30;

  private final Thread owner = Thread.currentThread();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  public ShutdownGuard() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::interruptOwner));
  }

  /** Runs {@code cleanup} with the interrupt flag cleared, then lets the JVM exit. */
  public void closeAfter(Runnable cleanup) {
    boolean interrupted = Thread.interrupted();
    try {
      cleanup.run();
    } finally {
      closed.complete(true);
      if (interrupted) {
        owner.interrupt();
      }
    }
  }

  private void interruptOwner() {
    if (!closed.isDone()) {
      owner.interrupt();
      closed.completeOnTimeout(false, CLEANUP_TIMEOUT_SECONDS, SECONDS).join();
    }
  }
}
