package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;

/** Runs admin work in order off the event loop, on a thread that exists only while it is needed. */
final class AdminWorker {
  private static final int MAX_QUEUED_TASKS = 256;

  private final ThreadPoolExecutor executor;

  AdminWorker(String threadName) {
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            30,
            SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASKS),
            Thread.ofPlatform().name(threadName).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  /** Returns false if the queue is full. */
  boolean tryExecute(Runnable task) {
    try {
      executor.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }
}
