package io.cellgate.cli.command;

import io.cellgate.backup.ParallelTasks;
import java.io.PrintWriter;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** Lets a command finish its work after SIGTERM or SIGINT, and exit with its own status. */
final class StopSignal {
  /** That of a process that SIGHUP has ended. */
  private static final int HANGUP_EXIT_STATUS = 129;

  private StopSignal() {}

  /** Runs {@code task} with a latch that opens at the signal. */
  static void runUntilSignal(PrintWriter output, ParallelTasks.Task<CountDownLatch> task)
      throws InterruptedException {
    CountDownLatch stopRequest = new CountDownLatch(1);
    CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
    Thread hook =
        new Thread(() -> {
          stopRequest.countDown();
          Runtime.getRuntime().halt(exitStatus.join());
        });
    Runtime.getRuntime().addShutdownHook(hook);
    haltAtHangup();
    try {
      task.run(stopRequest);
      output.flush();
      exitStatus.complete(0);
    } catch (RuntimeException e) {
      if (stopRequest.getCount() == 0) {
        // The hook ends the process before the caller can report this.
        System.err.println("cellgate: " + e.getMessage());
      } else {
        Runtime.getRuntime().removeShutdownHook(hook);
      }
      throw e;
    } finally {
      exitStatus.complete(1);
    }
  }

  /**
   * The JVM also runs its hooks at SIGHUP, but a closed terminal must not make a standby writable.
   * The compiler warns of any direct use of the only API for signals.
   */
  private static void haltAtHangup() {
    try {
      Class<?> signalClass = Class.forName("sun.misc.Signal");
      Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
      Object handler =
          Proxy.newProxyInstance(
              StopSignal.class.getClassLoader(),
              new Class<?>[] {handlerClass},
              (_, _, _) -> {
                Runtime.getRuntime().halt(HANGUP_EXIT_STATUS);
                return null;
              });
      signalClass
          .getMethod("handle", signalClass, handlerClass)
          .invoke(null, signalClass.getConstructor(String.class).newInstance("HUP"), handler);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot install a handler for SIGHUP", e);
    }
  }
}
