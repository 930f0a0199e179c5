package io.cellgate.simulation;

import static io.cellgate.simulation.cluster.ClusterConfig.ONE_REPLICA_PER_NODE;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.replication.GapOptions;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Liveness;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.Partitioning;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedExport;
import io.cellgate.simulation.cluster.SimulatedIngestion;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.cluster.SimulatedRouter;
import io.cellgate.simulation.fault.FaultInjector;
import io.cellgate.simulation.fault.GapFaults;
import io.cellgate.simulation.fault.PrimaryReverter;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Derives a cluster, a workload and faults from one seed, runs them and checks the result. */
public final class SeedRun {
  /** Lets the seed choose the number of shards, of nodes per site, or of partitions. */
  public static final int RANDOM = -1;

  private static final int[] NODES_PER_SITE = {
    ONE_REPLICA_PER_NODE, ONE_REPLICA_PER_NODE, ONE_REPLICA_PER_NODE, 2, 2, 3
  };
  private static final int[] PARTITION_COUNTS = {1, 2, 3};
  private static final double[] CACHE_MISS_RATES = {0, 0, 0.05, 0.3, 1};
  private static final int[] SHARD_COUNTS = {1, 2, 2, 2, 2, 3, 3, 4};
  private static final int[] SHARD_COUNTS_ON_SHARED_NODES = {2, 2, 3, 3, 4, 4, 4, 7};

  /**
   * What a run did. Two runs of one seed are equal but for the failure's identity.
   *
   * @param counters the processes' own counters, and the counts of faults and session outcomes
   */
  public record Result(
      long seed,
      long digest,
      long eventCount,
      long simulatedNanos,
      Map<String, Long> counters,
      @Nullable Throwable failure) {}

  private final SplittableRandom random;
  private final SplittableRandom exportRandom;
  private final SplittableRandom gapRandom;
  private final Scheduler scheduler;
  private final Simulation simulation;
  private final int sessionsPerSecond;
  private final long seed;

  /** Applies only to a run that loses a site. */
  private final boolean losesSiteDuringCatchUp;

  private SeedRun(
      long seed,
      int shardCount,
      int nodesPerSite,
      int partitionCount,
      int raceCheckInterval,
      @Nullable Consumer<String> traceOutput) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    exportRandom = new SplittableRandom(~seed);
    gapRandom = new SplittableRandom(Long.rotateLeft(~seed, Integer.SIZE));
    scheduler = new Scheduler(traceOutput);
    // A generator of its own, so that a seed has the same limits in every layout.
    SplittableRandom layoutRandom = new SplittableRandom(Long.reverse(seed));
    int chosenNodesPerSite = chooseValue(nodesPerSite, NODES_PER_SITE, layoutRandom);
    int[] shardCounts =
        chosenNodesPerSite == ONE_REPLICA_PER_NODE ? SHARD_COUNTS : SHARD_COUNTS_ON_SHARED_NODES;
    ClusterConfig config =
        ClusterConfig.draw(random, chooseValue(shardCount, shardCounts, random), chosenNodesPerSite)
            .withDrawnKeyLists(new SplittableRandom(Long.reverseBytes(seed)));
    losesSiteDuringCatchUp = gapRandom.nextBoolean();
    if (!losesSiteDuringCatchUp) {
      config = config.withDrawnGapOptions(gapRandom);
    } else {
      config =
          config.withLimits(
              config.replication().withGaps(new GapOptions(0, 16 << 10, Long.MAX_VALUE)),
              config.nodeLimits());
    }
    if (seed % 3 == 2) {
      // The simulated load is below the default threshold for delayed rounds of polls.
      config =
          config.withLimits(config.replication().withBusyPollsPerSecond(0), config.nodeLimits());
    }
    scheduler.trace(config.toString());
    simulation = new Simulation(config, scheduler, random.split());
    int chosenPartitionCount =
        chooseValue(
            partitionCount,
            chosenNodesPerSite == ONE_REPLICA_PER_NODE ? new int[] {1} : PARTITION_COUNTS,
            new SplittableRandom(Long.rotateLeft(seed, Short.SIZE)));
    scheduler.trace("nodes have up to " + chosenPartitionCount + " partitions");
    simulation
        .getCluster()
        .setPartitioning(new Partitioning(chosenPartitionCount, raceCheckInterval));
    double missRate = CACHE_MISS_RATES[layoutRandom.nextInt(CACHE_MISS_RATES.length)];
    scheduler.trace("cache miss rate " + missRate);
    simulation
        .getCluster()
        .getNodes()
        .forEach(node -> node.getMachine().setCacheMissRate(missRate));
    if (layoutRandom.nextBoolean()) {
      shareHosts(layoutRandom);
    }
    sessionsPerSecond = (10 << random.nextInt(4)) * Math.max(1, config.shardCount() / 32);
  }

  /** Puts each router on the host of a node in its site. */
  private void shareHosts(SplittableRandom layoutRandom) {
    SimulatedCluster cluster = simulation.getCluster();
    for (SimulatedRouter router : cluster.getRouters()) {
      List<SimulatedNode> nodes =
          cluster.getNodes().stream()
              .filter(node -> node.getMachine().getSite().equals(router.getMachine().getSite()))
              .toList();
      SimulatedNode node = nodes.get(layoutRandom.nextInt(nodes.size()));
      scheduler.trace(router + " is on the host of " + node);
      cluster.shareHost(router, node);
    }
  }

  /** Returns {@code requested}, or one of {@code values} if it is {@link #RANDOM}. */
  private static int chooseValue(int requested, int[] values, SplittableRandom random) {
    int drawn = values[random.nextInt(values.length)];
    return requested == RANDOM ? drawn : requested;
  }

  public static Result run(
      long seed, int shardCount, int nodesPerSite, @Nullable Consumer<String> traceOutput) {
    return run(seed, shardCount, nodesPerSite, RANDOM, /* raceCheckInterval= */ 0, traceOutput);
  }

  /** {@code partitionCount} and {@code raceCheckInterval} are those of {@link Partitioning}. */
  public static Result run(
      long seed,
      int shardCount,
      int nodesPerSite,
      int partitionCount,
      int raceCheckInterval,
      @Nullable Consumer<String> traceOutput) {
    SeedRun run =
        new SeedRun(seed, shardCount, nodesPerSite, partitionCount, raceCheckInterval, traceOutput);
    Throwable failure = null;
    try {
      run.runProfile();
    } catch (AssertionError | RuntimeException | StackOverflowError e) {
      failure = e;
    }
    Scheduler scheduler = run.scheduler;
    return new Result(
        seed,
        scheduler.getDigest(),
        scheduler.getEventCount(),
        scheduler.getTime(),
        run.collectCounters(),
        failure);
  }

  private void runProfile() {
    simulation.start();
    if (random.nextInt(3) == 0) {
      scheduler.trace("sessions run as SQL");
      simulation.useSql();
    }
    if (random.nextInt(10) == 0) {
      runSiteLoss();
    } else {
      runRandomFaults();
    }
  }

  private void runRandomFaults() {
    Workload workload = simulation.startWorkload(sessionsPerSecond);
    FaultInjector faults = new FaultInjector(simulation.getCluster(), scheduler, random.split());
    faults.start();
    PrimaryReverter reverter =
        new PrimaryReverter(simulation.getCluster(), scheduler, new SplittableRandom(~seed));
    if (seed % 4 == 2) {
      reverter.start();
    }
    SimulatedExport export = startExport();
    SimulatedIngestion ingestion = startIngestion();
    Cancellable slowGaps =
        gapRandom.nextInt(3) == 0
            ? Cancellable.NONE
            : GapFaults.slowFilling(simulation.getCluster().getNetwork(), scheduler, gapRandom);
    // A few runs outlast the lease of a retained snapshot and the longest pinned history.
    scheduler.runFor(SECONDS.toNanos(random.nextInt(100) == 0 ? 70 : random.nextLong(4, 18)));
    faults.stop();
    reverter.stop();
    slowGaps.cancel();
    if (ingestion != null) {
      ingestion.setAddsRounds(false);
      ingestion.addComparison();
    }
    // Clients keep running through the start of the recovery.
    scheduler.runFor(random.nextLong(SECONDS.toNanos(2)));
    workload.stop();
    if (ingestion != null) {
      simulation.waitUntilSolved(ingestion::findUnfinishedWork);
    }
    simulation.checkRecoveredCluster();
    if (export != null) {
      simulation.waitUntilSolved(export::findMissingHolder);
      export.releaseCut();
      simulation.waitUntilSolved(export::findRemainingReplica);
      simulation.waitUntilIdle();
    }
  }

  /** In a fifth of the runs, loads table files into the last shard while the faults go on. */
  private @Nullable SimulatedIngestion startIngestion() {
    if (seed % 5 != 4 || !ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      return null;
    }
    SimulatedCluster cluster = simulation.getCluster();
    SimulatedIngestion ingestion =
        new SimulatedIngestion(
            cluster, scheduler, new SplittableRandom(-seed), cluster.getConfig().shardCount() - 1);
    ingestion.setAddsRounds(true);
    return ingestion;
  }

  /** In a third of the runs, retains a cut on too few replicas while the faults go on. */
  private @Nullable SimulatedExport startExport() {
    if (exportRandom.nextInt(3) != 0) {
      return null;
    }
    SimulatedCluster cluster = simulation.getCluster();
    int shard = exportRandom.nextInt(cluster.getConfig().shardCount());
    SimulatedExport export = new SimulatedExport(cluster, scheduler, exportRandom, shard);
    List<HostedReplica> replicas = new ArrayList<>(cluster.getReplicas(shard));
    Collections.shuffle(replicas, exportRandom);
    scheduler.schedule(
        exportRandom.nextLong(SECONDS.toNanos(4)), () -> export.start(replicas.subList(0, 2)));
    return export;
  }

  /** Loses a site for good: the other two must accept writes in time and hold all saved ones. */
  private void runSiteLoss() {
    SimulatedCluster cluster = simulation.getCluster();
    Workload workload = simulation.startWorkload(sessionsPerSecond);
    scheduler.runFor(random.nextLong(SECONDS.toNanos(3)));
    String site = SimulatedCluster.SITES.get(random.nextInt(SimulatedCluster.SITES.size()));
    List<Member> lostMembers = cluster.getMembers(site);
    Cancellable blockedGaps = losesSiteDuringCatchUp ? startEndlessCatchUp(site) : Cancellable.NONE;
    scheduler.trace("fault loses site " + site);
    switch (random.nextInt(3)) {
      case 0 -> lostMembers.forEach(Member::crash);
      case 1 -> lostMembers.forEach(Member::losePower);
      default -> cluster.isolate(lostMembers);
    }
    List<Gateway> survivors =
        cluster.getGateways().stream()
            .filter(gateway -> !gateway.process().getMachine().getSite().equals(site))
            .toList();
    simulation.writeToEveryShard(survivors);
    blockedGaps.cancel();
    scheduler.runFor(random.nextLong(SECONDS.toNanos(7)));
    workload.stop();
    simulation.waitForSessions();
    simulation.waitUntilSolved(() -> Liveness.findInDoubtReplica(cluster, site));
    simulation.checkHistory(survivors);
  }

  /**
   * Restarts a node outside {@code lostSite} that lacks entries. It cannot get them until
   * cancelled.
   */
  private Cancellable startEndlessCatchUp(String lostSite) {
    SimulatedCluster cluster = simulation.getCluster();
    List<SimulatedNode> survivors =
        cluster.getNodes().stream()
            .filter(node -> !node.getMachine().getSite().equals(lostSite))
            .toList();
    SimulatedNode node = survivors.get(gapRandom.nextInt(survivors.size()));
    scheduler.trace("fault makes " + node + " catch up");
    Cancellable blockedGaps = GapFaults.blockFilling(cluster.getNetwork());
    switch (gapRandom.nextInt(3)) {
      case 0 -> node.crash();
      case 1 -> node.losePower();
      default -> node.wipeData();
    }
    scheduler.runFor(SECONDS.toNanos(gapRandom.nextLong(2, 6)));
    node.start();
    scheduler.runFor(SECONDS.toNanos(5));
    if (node.getReplicas().stream()
        .map(HostedReplica::findStatus)
        .anyMatch(status -> status != null && status.replication().gap() != null)) {
      cluster.getCounters().getCounter("simulation_site_losses_with_gap_total").increment();
    }
    return blockedGaps;
  }

  private Map<String, Long> collectCounters() {
    Map<String, Long> counters = simulation.getCluster().getCounters().getValues();
    for (SessionRecord session : simulation.getHistory().getSessions()) {
      DatabaseException error = session.getError();
      String result =
          error != null ? "error_" + error.getCode() : session.isFinished() ? "ok" : "no_answer";
      String mode = session.getPlan().mode().name().toLowerCase(Locale.ROOT);
      counters.merge("simulation_session_" + mode + "_" + result, 1L, Long::sum);
    }
    return counters;
  }
}
