package io.cellgate.simulation;

import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The program behind bin/simulate: runs a range of seeds on several threads. */
@Command(
    name = "simulate",
    description = "Runs the cluster under simulated faults, one run per seed.",
    showDefaultValues = true,
    sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_SHARD_COUNT = 1024;
  private static final int PROGRESS_INTERVAL = 5000;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of consecutive seeds.")
  private int seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Math.min(12, Runtime.getRuntime().availableProcessors());

  @Option(names = "--shards", description = "The number of shards; 0 lets each seed choose 1 to 7.")
  private int shardCount;

  @Option(
      names = "--nodes-per-site",
      description =
          "The nodes that share a site's replicas; 0 gives each replica its own node, and -1 lets each seed choose.")
  private int nodesPerSite = SeedRun.RANDOM;

  @Option(
      names = "--partitions",
      description = "The most partitions of a node; 0 lets each seed choose 1 to 3.")
  private int partitionCount;

  @Option(
      names = "--race-check-interval",
      description =
          "Search one in this many runs of a partition for data races, which takes milliseconds; 0 searches none.")
  private int raceCheckInterval;

  @Option(names = "--max-failures", description = "Start no more seeds after this many failures.")
  private int maxFailureCount = 1;

  @Option(names = "--trace", description = "Print every message, fault and session of one seed.")
  private boolean trace;

  @Option(
      names = "--counters",
      description = "Print how often each fault, outcome and event occurred.")
  private boolean printsCounters;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this help.")
  @SuppressWarnings("unused") // Read by picocli.
  private boolean help;

  private final Map<String, Long> counters = new TreeMap<>();
  private int startedCount;
  private int finishedCount;
  private int failureCount;
  private long eventCount;
  private long simulatedNanos;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    requireInRange("--count", seedCount, 1, trace ? 1 : Integer.MAX_VALUE);
    requireInRange("--threads", threadCount, 1, 1024);
    requireInRange("--shards", shardCount, 0, MAX_SHARD_COUNT);
    requireInRange("--nodes-per-site", nodesPerSite, SeedRun.RANDOM, MAX_SHARD_COUNT);
    if (nodesPerSite == 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--nodes-per-site cannot be 1: two replicas of a shard need two nodes");
    }
    requireInRange("--partitions", partitionCount, 0, MAX_SHARD_COUNT);
    requireInRange("--race-check-interval", raceCheckInterval, 0, Integer.MAX_VALUE);
    requireInRange("--max-failures", maxFailureCount, 1, Integer.MAX_VALUE);
    long startNanoTime = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(this::runSeeds, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    if (printsCounters) {
      counters.forEach((name, value) -> getOutput().printf("%-64s %d%n", name, value));
    }
    getOutput()
        .printf(
            Locale.ROOT,
            "%d seeds passed and %d failed in %.1f s: %d events in %.0f simulated seconds%n",
            finishedCount - failureCount,
            failureCount,
            (System.nanoTime() - startNanoTime) / 1e9,
            eventCount,
            simulatedNanos / 1e9);
    return failureCount == 0 ? 0 : 1;
  }

  private void runSeeds() {
    for (int index = claimSeedIndex(); index >= 0; index = claimSeedIndex()) {
      addResult(
          SeedRun.run(
              firstSeed + index,
              shardCount == 0 ? SeedRun.RANDOM : shardCount,
              nodesPerSite,
              partitionCount == 0 ? SeedRun.RANDOM : partitionCount,
              raceCheckInterval,
              trace ? getOutput()::println : null));
    }
  }

  private synchronized int claimSeedIndex() {
    return startedCount < seedCount && failureCount < maxFailureCount ? startedCount++ : -1;
  }

  private synchronized void addResult(SeedRun.Result result) {
    finishedCount++;
    eventCount += result.eventCount();
    simulatedNanos += result.simulatedNanos();
    result.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
    Throwable failure = result.failure();
    if (failure != null) {
      failureCount++;
      getOutput()
          .printf(
              "Seed %d failed at %s: %s%n",
              result.seed(), Scheduler.formatTime(result.simulatedNanos()), failure.getMessage());
      Throwable exception = failure instanceof InvariantViolation ? failure.getCause() : failure;
      if (exception != null) {
        exception.printStackTrace(getOutput());
      }
      getOutput()
          .printf(
              "Replay: bin/simulate --seed %d --shards %d --nodes-per-site %d --partitions %d --race-check-interval %d --trace%n",
              result.seed(), shardCount, nodesPerSite, partitionCount, raceCheckInterval);
    }
    if (finishedCount % PROGRESS_INTERVAL == 0) {
      getOutput().printf("%d of %d seeds have run%n", finishedCount, seedCount);
    }
  }

  private void requireInRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new ParameterException(
          spec.commandLine(),
          "%s must be from %d to %d, but is %d".formatted(option, min, max, value));
    }
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
