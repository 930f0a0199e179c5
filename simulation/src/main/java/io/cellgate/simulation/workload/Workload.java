package io.cellgate.simulation.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.runtime.Scheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Open-loop clients that run random sessions on random routers, and pass tokens between them. */
public final class Workload {
  private static final int MAX_PENDING_SESSIONS = 40;

  private final Scheduler scheduler;
  private final History history;
  private final SplittableRandom random;
  private final PlanGenerator generator;
  private final Supplier<List<Gateway>> gateways;
  private final long meanIntervalNanos;
  private final boolean raisesWhenClosed;
  private final boolean usesCommitWait;
  private Cancellable nextSession = Cancellable.NONE;
  private long lastToken;
  private long highestToken;

  /** Creates clients for the routers that {@code gateways} lists at the time of each session. */
  public Workload(
      Scheduler scheduler,
      History history,
      SplittableRandom random,
      int shardCount,
      int sessionsPerSecond,
      Supplier<List<Gateway>> gateways) {
    this.scheduler = scheduler;
    this.history = history;
    this.random = random;
    this.generator = new PlanGenerator(random, shardCount, history.isUsingSql());
    this.gateways = gateways;
    int writePolicy = random.nextInt(8);
    this.raisesWhenClosed = writePolicy == 0;
    this.usesCommitWait = writePolicy == 1;
    this.meanIntervalNanos = SECONDS.toNanos(1) / sessionsPerSecond;
  }

  public void start() {
    nextSession =
        scheduler.schedule(
            (long) (meanIntervalNanos * random.nextExponential()),
            () -> {
              startSession();
              start();
            });
  }

  /** Starts no more sessions. Those that have started run to their end. */
  public void stop() {
    nextSession.cancel();
  }

  private void startSession() {
    List<Gateway> candidates = gateways.get();
    // Past the limit a few sessions still start, so that one stuck shard cannot stop the others.
    if (candidates.isEmpty()
        || (history.getPendingSessions().size() >= MAX_PENDING_SESSIONS && random.nextInt(4) > 0)) {
      return;
    }
    Gateway gateway = candidates.get(random.nextInt(candidates.size()));
    gateway.cluster().getClient().getMonitor().setRaisingWhenClosed(raisesWhenClosed);
    if (usesCommitWait) {
      gateway.cluster().getClient().getMonitor().getHoldPolicy().forceHolding();
    }
    long token =
        switch (random.nextInt(4)) {
          case 0 -> lastToken;
          case 1 -> highestToken;
          default -> 0;
        };
    SessionRun run =
        history.startRun(gateway, generator.drawPlan().withToken(token), this::recordToken);
    if (random.nextInt(20) == 0) {
      gateway.process().schedule(random.nextLong(MILLISECONDS.toNanos(300)), run::interrupt);
    }
  }

  private void recordToken(SessionRecord session) {
    if (session.getPosition() != 0) {
      lastToken = session.getPosition();
      highestToken = Math.max(highestToken, lastToken);
    }
  }
}
