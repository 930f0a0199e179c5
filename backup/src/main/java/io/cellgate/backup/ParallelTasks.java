package io.cellgate.backup;

import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs blocking tasks concurrently, and stops all of them at the first failure. */
public final class ParallelTasks {
  /** The work for one input. */
  @FunctionalInterface
  public interface Task<T> {
    void run(T input) throws InterruptedException;
  }

  private ParallelTasks() {}

  /** Runs {@code task}, which mostly waits, for all shards at once. */
  public static void runForShards(int shardCount, Task<Integer> task) throws InterruptedException {
    runAll(
        Executors.newVirtualThreadPerTaskExecutor(),
        IntStream.range(0, shardCount).boxed().toList(),
        task);
  }

  public static <T> void runForAll(List<T> inputs, int threadCount, Task<T> task)
      throws InterruptedException {
    runAll(Executors.newFixedThreadPool(threadCount), inputs, task);
  }

  private static <T> void runAll(ExecutorService executor, List<T> inputs, Task<T> task)
      throws InterruptedException {
    try {
      CompletionService<T> results = new ExecutorCompletionService<>(executor);
      for (T input : inputs) {
        var _ =
            results.submit(() -> {
              task.run(input);
              return input;
            });
      }
      for (int count = 0; count < inputs.size(); count++) {
        getResult(results.take());
      }
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }

  /** Waits for {@code future}, and throws its unchecked exception unwrapped. */
  public static <T> T getResult(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
