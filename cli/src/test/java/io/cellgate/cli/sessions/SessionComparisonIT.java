package io.cellgate.cli.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * Seeded sequences of session commands give the same responses and status flags as in MySQL. The
 * properties {@code sessions.firstSeed} and {@code sessions.seedCount} select other seeds.
 */
class SessionComparisonIT {
  private static final long FIRST_SEED = Long.getLong("sessions.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("sessions.seedCount", 30);
  private static final int STEP_COUNT = 80;
  private static final int WORKER_COUNT = Integer.getInteger("sessions.workerCount", 3);

  private final TestCluster cluster = TestCluster.getShared();
  private final AtomicLong nextSeed = new AtomicLong(FIRST_SEED);
  private final List<String> differences = new CopyOnWriteArrayList<>();

  @Test
  void responsesEqualThoseOfMySql() throws Exception {
    int referencePort = MySqlServer.getShared().getPort();
    List<Callable<Void>> workers = new ArrayList<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      String name = "session_comparison" + index;
      workers.add(() -> compareSequences(referencePort, name));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT)) {
      for (Future<Void> worker : executor.invokeAll(workers)) {
        worker.get();
      }
    }
    assertThat(String.join("\n\n", differences)).isEmpty();
  }

  private Void compareSequences(int referencePort, String name) throws IOException {
    try (SessionUnderTest reference = new SessionUnderTest(referencePort, "", name);
        SessionUnderTest router =
            new SessionUnderTest(cluster.getPort("a"), cluster.getPassword(), name)) {
      for (long seed = nextSeed.getAndIncrement();
          seed < FIRST_SEED + SEED_COUNT;
          seed = nextSeed.getAndIncrement()) {
        compareSequence(seed, name, reference, router);
      }
    }
    return null;
  }

  /** Adds the steps up to the first difference, if there is one, to {@link #differences}. */
  private void compareSequence(
      long seed, String name, SessionUnderTest reference, SessionUnderTest router)
      throws IOException {
    CommandGenerator generator = new CommandGenerator(seed, name);
    int collationId = generator.drawCollationId();
    reference.restart(collationId);
    router.restart(collationId);
    StringBuilder history = new StringBuilder("seed " + seed + ", collation " + collationId);
    for (int index = 0; index < STEP_COUNT; index++) {
      CommandGenerator.Step step = generator.drawStep();
      history.append("\n  ").append(step.description());
      String expected = runStep(step, reference, history);
      history.append(" -> ").append(expected);
      String actual = runStep(step, router, history);
      if (!actual.equals(expected)) {
        differences.add(history + "\n  but cellgate: " + actual);
        return;
      }
    }
  }

  private static String runStep(
      CommandGenerator.Step step, SessionUnderTest session, StringBuilder history)
      throws IOException {
    try {
      return step.action().run(session);
    } catch (UncheckedIOException e) {
      throw new IOException(history.toString(), e);
    }
  }
}
