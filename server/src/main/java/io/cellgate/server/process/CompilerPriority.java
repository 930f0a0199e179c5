package io.cellgate.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the Linux scheduling priority of the JVM's optimizing compiler, once that has compiled the
 * hottest code. After a failover every process of a host compiles at once, and each compiler would
 * get the CPU share of an event loop. A low priority from the start would keep a saturated process
 * on slow code. See journal/jit-compilation.md.
 */
final class CompilerPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final String THREAD_NAME_PREFIX = "C2 Compiler";

  /** The user time in a thread's stat file, counted from the field after its name. */
  private static final int USER_TICKS_FIELD_INDEX = 11;

  private static final Duration TICK = Duration.ofMillis(10);

  /**
   * An eighteenth of the normal share. With less, a starved compiler delays the JVM's safepoints.
   */
  private static final int NICE_VALUE = 13;

  private static final int PRIO_PROCESS = 0;

  /** A thread with this policy does not preempt another when it wakes. */
  private static final int SCHED_BATCH = 3;

  private final Duration warmupCpuTime;
  private boolean isFinished = !Files.isDirectory(THREADS_DIRECTORY);
  private List<Path> threads = List.of();

  /** The compiler keeps its priority until it has used {@code warmupCpuTime}. */
  CompilerPriority(Duration warmupCpuTime) {
    this.warmupCpuTime = warmupCpuTime;
  }

  /** Does nothing on other systems. A failure is only logged, since it costs only latency. */
  void lowerIfWarm() {
    if (isFinished) {
      return;
    }
    try {
      if (threads.isEmpty()) {
        threads = findCompilerThreads();
      }
      long tickCount = 0;
      for (Path thread : threads) {
        tickCount += readUserTicks(thread);
      }
      isFinished = threads.isEmpty() || TICK.multipliedBy(tickCount).compareTo(warmupCpuTime) >= 0;
      if (isFinished && !threads.isEmpty()) {
        lowerPriority();
      }
    } catch (Throwable error) {
      isFinished = true;
      LOGGER.warn("Cannot lower the priority of the compiler threads: {}", error.toString());
    }
  }

  private void lowerPriority() throws Throwable {
    MethodHandle setPriority = findFunction("setpriority", JAVA_INT);
    MethodHandle setScheduler = findFunction("sched_setscheduler", ADDRESS);
    try (Arena arena = Arena.ofConfined()) {
      for (Path thread : threads) {
        int threadId = Integer.parseInt(thread.getFileName().toString());
        if ((int) setPriority.invokeExact(PRIO_PROCESS, threadId, NICE_VALUE) != 0
            || (int) setScheduler.invokeExact(threadId, SCHED_BATCH, arena.allocate(JAVA_INT))
                != 0) {
          throw new IOException(
              "the system refused nice value "
                  + NICE_VALUE
                  + " or SCHED_BATCH for thread "
                  + threadId);
        }
      }
    }
  }

  private static List<Path> findCompilerThreads() throws IOException {
    try (Stream<Path> allThreads = Files.list(THREADS_DIRECTORY)) {
      return allThreads.filter(CompilerPriority::isCompilerThread).toList();
    }
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(THREAD_NAME_PREFIX);
    } catch (IOException _) {
      // The thread has ended.
      return false;
    }
  }

  private static long readUserTicks(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    return Long.parseLong(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[USER_TICKS_FIELD_INDEX]);
  }

  @SuppressWarnings("restricted") // bin/cellgate enables native access.
  private static MethodHandle findFunction(String name, MemoryLayout thirdParameter) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, thirdParameter));
  }
}
