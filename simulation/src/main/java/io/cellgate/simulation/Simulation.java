package io.cellgate.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.simulation.check.HistoryInvariant;
import io.cellgate.simulation.check.VersionOrder;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Liveness;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.ReplicaConvergence;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.History;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.SqlTable;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One cluster and its clients' history, with the steps that seeds and scenarios share. */
public final class Simulation {
  /** The promised bound on refused writes. It also bounds every recovery after faults. */
  public static final long RECOVERY_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final History history;

  public Simulation(ClusterConfig config, Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
    this.cluster = new SimulatedCluster(config, scheduler, random.split());
    this.history = new History(scheduler, cluster.getDurabilityCheck()::check);
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public History getHistory() {
    return history;
  }

  /** Creates the cluster and waits until every shard has a primary and five verified replicas. */
  public void start() {
    cluster.getMembers().forEach(Member::start);
    waitUntilIdle();
  }

  /** Creates a table, and makes all sessions run as SQL on it. Call it before the first session. */
  public void useSql() {
    SqlTable table =
        new SqlTable(
            getShardCount(),
            cluster.getConfig().nodesPerSite() != ClusterConfig.ONE_REPLICA_PER_NODE);
    AtomicReference<@Nullable String> problem = new AtomicReference<>("CREATE TABLE has no answer");
    table.createTable(
        cluster.getGateways().getFirst(),
        Callback.of(_ -> problem.set(null), error -> problem.set(error.getMessage())));
    waitUntilSolved(problem::get);
    history.useSql(table);
  }

  public Workload startWorkload(int sessionsPerSecond) {
    Workload workload =
        new Workload(
            scheduler,
            history,
            random.split(),
            getShardCount(),
            sessionsPerSecond,
            cluster::getGateways);
    workload.start();
    return workload;
  }

  /** Runs until {@code findProblem} returns null, and fails with its last result at the timeout. */
  public void waitUntilSolved(Supplier<@Nullable String> findProblem) {
    if (!scheduler.runUntil(() -> findProblem.get() == null, RECOVERY_TIMEOUT_NANOS)) {
      throw new InvariantViolation("Liveness", "after 30 s, " + findProblem.get());
    }
  }

  /** Waits until every session has its answer and every replica is healthy and holds nothing. */
  public void waitUntilIdle() {
    waitForSessions();
    waitUntilSolved(() -> Liveness.findBusyReplica(cluster));
  }

  /**
   * Time in which a client idles inside a transaction does not count: others queue for its locks.
   */
  public void waitForSessions() {
    long waitedNanos = 0;
    for (List<SessionRecord> pending = history.getPendingSessions();
        !pending.isEmpty();
        pending = history.getPendingSessions()) {
      if (waitedNanos >= RECOVERY_TIMEOUT_NANOS) {
        throw new InvariantViolation(
            "Liveness", "after 30 s, " + pending.getFirst() + " has no answer");
      }
      if (pending.stream().noneMatch(SessionRecord::isIdleInTransaction)) {
        waitedNanos += Scheduler.POLL_INTERVAL_NANOS;
      }
      scheduler.runFor(Scheduler.POLL_INTERVAL_NANOS);
    }
  }

  /** Runs {@code plan} on {@code gateway} to its end, successful or not. */
  public SessionRecord runSession(Gateway gateway, SessionPlan plan) {
    SessionRecord session = history.startSession(gateway, plan);
    waitUntilSolved(() -> session.isFinished() ? null : session + " has no answer");
    return session;
  }

  /** Runs all {@code plans} at once on running routers, and retries each until it succeeds. */
  public List<SessionRecord> runUntilSuccessful(List<Gateway> gateways, List<SessionPlan> plans) {
    List<SessionRecord> attempts = new ArrayList<>();
    plans.forEach(plan -> attempts.add(startOnAny(gateways, plan)));
    waitUntilSolved(() -> {
      Optional<SessionRecord> unsuccessful =
          attempts.stream().filter(attempt -> !attempt.isSuccessful()).findFirst();
      attempts.replaceAll(attempt ->
          attempt.getError() == null ? attempt : startOnAny(gateways, attempt.getPlan()));
      return unsuccessful.map(attempt -> "this still fails: " + attempt).orElse(null);
    });
    return attempts;
  }

  /** Commits a write on every shard. */
  public void writeToEveryShard(List<Gateway> gateways) {
    runUntilSuccessful(
        gateways,
        IntStream.range(0, getShardCount())
            .mapToObj(shard ->
                SessionPlan.create(
                    SessionPlan.Mode.AUTOCOMMIT,
                    Statement.create(
                        Operation.Kind.APPEND, new Row(shard, Statement.MAX_ROWS_PER_SHARD - 1))))
            .toList());
  }

  /** Reads the final state from the primaries, and checks the whole history against it. */
  public SessionRecord checkHistory(List<Gateway> gateways) {
    SessionPlan plan =
        SessionPlan.create(SessionPlan.Mode.COMMIT, Statement.createFullScan(getShardCount()));
    SessionRecord audit = runUntilSuccessful(gateways, List.of(plan)).getFirst();
    VersionOrder order = new VersionOrder(history.getSessions(), audit);
    HistoryInvariant.checkAll(order);
    return audit;
  }

  /** Runs every check on a cluster whose faults have ended and whose clients have stopped. */
  public void checkRecoveredCluster() {
    waitUntilIdle();
    List<Gateway> gateways = cluster.getGateways();
    writeToEveryShard(gateways);
    SessionPlan fullScan =
        SessionPlan.create(SessionPlan.Mode.CUT, Statement.createFullScan(getShardCount()));
    gateways.forEach(gateway -> runUntilSuccessful(List.of(gateway), List.of(fullScan)));
    checkHistory(gateways);
    ReplicaConvergence convergence = new ReplicaConvergence(cluster);
    waitUntilSolved(convergence::poll);
    waitUntilIdle();
  }

  private SessionRecord startOnAny(List<Gateway> gateways, SessionPlan plan) {
    return history.startSession(gateways.get(random.nextInt(gateways.size())), plan);
  }

  private int getShardCount() {
    return cluster.getConfig().shardCount();
  }
}
