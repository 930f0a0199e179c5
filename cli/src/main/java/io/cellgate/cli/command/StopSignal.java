package io.cellgate.cli.command;

import io.cellgate.backup.ParallelTasks;
import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** Lets a command finish its work after SIGTERM or SIGINT, and exit with its own status. */
final class StopSignal {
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
}
