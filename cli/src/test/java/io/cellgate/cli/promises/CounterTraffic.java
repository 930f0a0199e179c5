package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Waiting;
import io.cellgate.workload.client.Retries;
import io.cellgate.workload.client.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps cross-shard commits in flight from every site, each on its own group, while readers on
 * replicas and primaries check that no commit is ever partly visible.
 */
final class CounterTraffic implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(50);

  private interface Step {
    void run(Connection connection) throws SQLException, InterruptedException;
  }

  private final CounterTable table;
  private final List<String> sites;
  private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(CounterTable.GROUP_COUNT);
  private final AtomicLongArray possibleCounts = new AtomicLongArray(CounterTable.GROUP_COUNT);
  private final AtomicLong readCount = new AtomicLong();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean stopped;

  CounterTraffic(CounterTable table) {
    this.table = table;
    this.sites = table.cluster().getConfig().getTopology().getSites();
    for (int i = 0; i < CounterTable.GROUP_COUNT; i++) {
      int group = i;
      repeatStep(
          () -> table.connect(getSite(group)), connection -> writeCounters(connection, group));
    }
    for (String site : sites) {
      repeatStep(() -> table.connect(site), connection -> readCounters(connection, false));
      repeatStep(
          () -> table.connectToPrimaries(site), connection -> readCounters(connection, true));
    }
  }

  /** Waits until reads succeed and each writer in {@code writerSites} commits a new write. */
  void waitForProgress(List<String> writerSites, Duration timeout) {
    long initialReadCount = readCount.get();
    // One write may have been committed already, with its acknowledgement in transit.
    Map<Integer, Long> expectedCounts =
        IntStream.range(0, CounterTable.GROUP_COUNT)
            .filter(group -> writerSites.contains(getSite(group)))
            .boxed()
            .collect(Collectors.toMap(group -> group, group -> acknowledgedCounts.get(group) + 2));
    Waiting.waitUntil(
        "the writers in " + writerSites + " commit",
        timeout,
        () ->
            tasks.stream().anyMatch(Future::isDone)
                || (readCount.get() > initialReadCount
                    && expectedCounts.entrySet().stream()
                        .allMatch(
                            entry -> acknowledgedCounts.get(entry.getKey()) >= entry.getValue())));
    // A task ends early only by failing, and its error says more than a timeout would.
    for (Future<?> task : tasks) {
      if (task.isDone()) {
        throw new AssertionError("a client failed: " + task.exceptionNow(), task.exceptionNow());
      }
    }
  }

  long getAcknowledgedCount(String site) {
    return IntStream.range(0, CounterTable.GROUP_COUNT)
        .filter(group -> getSite(group).equals(site))
        .mapToLong(acknowledgedCounts::get)
        .sum();
  }

  /** Asserts that the primaries hold every acknowledged write, and no refused one. */
  void assertNoWriteLost(String site) throws SQLException, InterruptedException {
    for (int i = 0; i < CounterTable.GROUP_COUNT; i++) {
      int group = i;
      Retries.runWithRetries(() -> {
        try (Connection connection = table.connectToPrimaries(site)) {
          return checkGroup(connection, group, true);
        }
      });
    }
  }

  /** Stops the traffic, and rethrows the first failed check or unexpected error. */
  @Override
  public void close() throws InterruptedException, ExecutionException {
    stopped = true;
    executor.close();
    for (Future<?> task : tasks) {
      task.get();
    }
  }

  private void writeCounters(Connection connection, int group) throws SQLException {
    possibleCounts.incrementAndGet(group);
    try {
      CounterTable.incrementGroup(connection, group);
    } catch (SQLException e) {
      if (SqlErrors.isRefusal(e)) {
        possibleCounts.decrementAndGet(group);
      }
      throw e;
    }
    acknowledgedCounts.incrementAndGet(group);
  }

  private void readCounters(Connection connection, boolean onPrimaries)
      throws SQLException, InterruptedException {
    checkGroup(
        connection, ThreadLocalRandom.current().nextInt(CounterTable.GROUP_COUNT), onPrimaries);
    readCount.incrementAndGet();
    Thread.sleep(PAUSE);
  }

  private long checkGroup(Connection connection, int group, boolean onPrimaries)
      throws SQLException {
    long minValue = onPrimaries ? acknowledgedCounts.get(group) : 0;
    long value =
        onPrimaries
            ? CounterTable.readGroup(connection, group)
            : CounterTable.readGroupInTransaction(connection, group);
    assertThat(value).as("group " + group).isBetween(minValue, possibleCounts.get(group));
    return value;
  }

  private void repeatStep(Retries.Attempt<Connection> connect, Step step) {
    tasks.add(
        executor.submit(() -> {
          while (!stopped) {
            try (Connection connection = connect.run()) {
              while (!stopped) {
                step.run(connection);
              }
            } catch (SQLException e) {
              if (!SqlErrors.isTransient(e)) {
                throw e;
              }
              Thread.sleep(PAUSE);
            }
          }
          return null;
        }));
  }

  private String getSite(int group) {
    return sites.get(group % sites.size());
  }
}
