package io.cellgate.workload.client;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking tasks on virtual threads. */
public final class Tasks {
  /** A task that ends soon after its thread is interrupted. */
  public interface Task {
    void run() throws Exception;
  }

  private Tasks() {}

  /**
   * Returns when all {@code tasks} have ended, and interrupts {@code backgroundTasks} then. The
   * first failure of any task interrupts all others and is rethrown.
   */
  public static void runAll(List<Task> tasks, List<Task> backgroundTasks)
      throws SQLException, InterruptedException {
    runAll(Thread.ofVirtual(), tasks, backgroundTasks);
  }

  /** As {@link #runAll}, for tasks that compute or block in ways that occupy a carrier thread. */
  public static void runOnPlatformThreads(List<Task> tasks)
      throws SQLException, InterruptedException {
    runAll(Thread.ofPlatform(), tasks, List.of());
  }

  private static void runAll(Thread.Builder threads, List<Task> tasks, List<Task> backgroundTasks)
      throws SQLException, InterruptedException {
    try (ExecutorService executor = Executors.newThreadPerTaskExecutor(threads.factory())) {
      CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
      try {
        tasks.forEach(task -> submitTask(completions, task, true));
        backgroundTasks.forEach(task -> submitTask(completions, task, false));
        int remainingCount = tasks.size();
        while (remainingCount > 0) {
          remainingCount -= completions.take().get() ? 1 : 0;
        }
      } finally {
        executor.shutdownNow();
      }
    } catch (ExecutionException e) {
      throwCause(e);
    }
  }

  private static void throwCause(ExecutionException failure) throws SQLException {
    switch (requireNonNull(failure.getCause())) {
      case ExecutionException cause -> throwCause(cause);
      case SQLException cause -> throw cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case Throwable cause -> throw new IllegalStateException(cause);
    }
  }

  private static void submitTask(
      CompletionService<Boolean> completions, Task task, boolean awaited) {
    var _ =
        completions.submit(() -> {
          task.run();
          return awaited;
        });
  }
}
