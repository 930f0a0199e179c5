package io.cellgate.cli.local;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.server.placement.DeletionRules;
import io.cellgate.server.placement.MovePlanner;
import io.cellgate.server.placement.NodeHealth;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Adds and removes the processes of a running cluster, and follows the moves. Calls block. */
public final class ClusterResizer {
  public static final Duration PRIMARY_SITE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long MIN_PRINT_INTERVAL_NANOS = SECONDS.toNanos(2);

  /**
   * What is left until the placement is the desired one.
   *
   * @param obstacles what the remaining moves wait for, other than their turn
   */
  public record Progress(
      int runningCount,
      int waitingCount,
      int undeletedCount,
      List<String> leavingIds,
      List<String> obstacles,
      boolean isSettled) {}

  private final ClusterAdmin admin;

  public ClusterResizer(ClusterAdmin admin) {
    this.admin = admin;
  }

  /**
   * Records new processes in the topology file and in the cluster, and returns them. It does not
   * start them.
   *
   * @param chooseProcesses gets the present configuration, and returns processes with unused ids
   */
  public List<ProcessConfig> addProcesses(
      Function<ClusterConfig, List<ProcessConfig>> chooseProcesses) {
    return changeProcesses(chooseProcesses, PlacementMap.State.ACTIVE, this::checkAddition);
  }

  /** A new process starts with this topology file, so it must have every replacement. */
  private void checkAddition(ClusterConfig next) {
    ProcessAddress.requireCurrentFile(
        next.validate(), admin.getProcessStatuses(admin.getConfig().getProcessIds()));
  }

  /**
   * Starts the removal of the processes that {@code selectProcesses} returns. The controller
   * finishes it.
   */
  public List<ProcessConfig> removeProcesses(
      Function<ClusterConfig, List<ProcessConfig>> selectProcesses) {
    return changeProcesses(
        selectProcesses, PlacementMap.State.LEAVING, ClusterResizer::checkRemoval);
  }

  private List<ProcessConfig> changeProcesses(
      Function<ClusterConfig, List<ProcessConfig>> selectProcesses,
      PlacementMap.State state,
      Consumer<ClusterConfig> checkResult) {
    DataDirectory.requireConfigUser(admin.getConfig());
    try (ResizeLock lock = new ResizeLock(admin)) {
      ClusterConfig config = lock.lockAndLoadConfig();
      List<ProcessConfig> processes = selectProcesses.apply(config);
      PlacementMap updates = PlacementMap.create(processes, state);
      checkResult.accept(config.withPlacementMap(updates));
      // A pause of this command can have outlasted the lock's lease.
      ClusterConfig current = lock.lockAndLoadConfig();
      if (current.getPlacementMap().subtract(config.getPlacementMap()).processes().values().stream()
          .anyMatch(change ->
              change.state() != PlacementMap.State.REMOVED
                  || config.getState(change.process().id()) != PlacementMap.State.LEAVING)) {
        throw new CommandException(
            "nothing was changed, because another command changed the processes first");
      }
      announce(updates, lock);
      return processes;
    }
  }

  /** Makes {@code site} the primary site, or none if it is empty. The controller does the rest. */
  public void setPrimarySite(String site) {
    DataDirectory.requireConfigUser(admin.getConfig());
    try (ResizeLock lock = new ResizeLock(admin)) {
      ClusterConfig config = lock.lockAndLoadConfig();
      PlacementMap updates =
          config.withPrimarySite(site).getPlacementMap().subtract(config.getPlacementMap());
      if (!updates.equals(PlacementMap.EMPTY)
          && admin.getProcessStatuses(config.getProcessIds()).values().stream()
              .noneMatch(status -> status.versions().active() >= ClusterVersion.VERSION_9)) {
        throw new CommandException(
            "a primary site needs cluster version 9; run 'cluster finalize-upgrade' first");
      }
      announce(updates, lock);
    }
  }

  /** Returns the shards whose primary is outside the primary site after {@code timeout}. */
  public List<Integer> waitForPrimaries(Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      ClusterStatus status = admin.getStatus();
      List<Integer> shards = status.listShardsLedOutside(status.primarySite());
      if (shards.isEmpty() || System.nanoTime() - deadline >= 0) {
        return shards;
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
  }

  private static void checkRemoval(ClusterConfig next) {
    for (String site : next.getTopology().getSites()) {
      if (next.getTopology().getTrackers(site).isEmpty()) {
        throw new CommandException("site '" + site + "' would have no router; add another first");
      }
    }
    next.getNodes().stream()
        .filter(node -> next.getState(node.id()) == PlacementMap.State.LEAVING)
        .map(ProcessConfig::site)
        .distinct()
        .forEach(site -> requireNodesForVoters(next, site));
    MovePlanner planner = new MovePlanner(next, _ -> NodeHealth.AVAILABLE);
    planner.planMoves();
    List<String> stuckIds = planner.listStuckNodeIds();
    if (!stuckIds.isEmpty()) {
      throw new CommandException(
          "the other nodes of its site cannot take the replicas of "
              + stuckIds.getFirst()
              + ", since a site needs two nodes; add a node first");
    }
  }

  /** A repair can have moved replicas out of {@code site}, which must be able to take them back. */
  private static void requireNodesForVoters(ClusterConfig next, String site) {
    long nodeCount =
        next.getNodes().stream()
            .filter(node ->
                node.site().equals(site) && next.getState(node.id()) == PlacementMap.State.ACTIVE)
            .count();
    for (int shard = 0; shard < next.getTopology().getShardCount(); shard++) {
      if (Collections.frequency(next.getVoterSites(shard).sites(), site) > nodeCount) {
        throw new CommandException(
            "the other nodes of site '%s' cannot take the replicas of shard %d, since a site needs two nodes; add a node first"
                .formatted(site, shard));
      }
    }
  }

  private void announce(PlacementMap updates, ResizeLock lock) {
    // Witnesses are counted without new processes, which do not run yet.
    ClusterConfig before = admin.getConfig();
    // A file that cannot be written must end the command before it changes anything.
    TopologyFile.updateFile(before, UnaryOperator.identity());
    lock.announceUpdates(updates);
    admin.getView().merge(updates);
    TopologyFile.updateFile(admin.getConfig(), UnaryOperator.identity());
    Map<String, PlacementReport> reports =
        admin.getExchange().exchange(before.getProcessIds()).reports();
    if (!new PlacementExchange.Round(before, reports).isStoredByMajority()) {
      throw new CommandException(
          "fewer than half of the processes have stored the change, which spreads once they are reachable; see 'cluster status'");
    }
  }

  public Progress getProgress() {
    Map<String, PlacementReport> reports =
        admin.getExchange().pull(admin.getConfig().getProcessIds());
    ClusterConfig config = admin.getConfig();
    if (reports.isEmpty()) {
      throw new CommandException("no process of the cluster answered");
    }
    // Nothing moves while a spare votes for a node that is down.
    long runningCount =
        config.getPlacementMap().shards().values().stream()
            .map(PlacementMap.Shard::move)
            .filter(move ->
                move != null
                    && (move.kind() != MoveKind.RETURN
                        || reports.containsKey(move.incoming().nodeId())))
            .count();
    List<String> leavingIds =
        config.getProcessIds().stream()
            .filter(id -> config.getState(id) == PlacementMap.State.LEAVING)
            .toList();
    MovePlanner planner = new MovePlanner(config, id -> NodeHealth.fromReport(reports.get(id)));
    int waitingCount = planner.planMoves().size();
    int undeletedCount =
        reports.values().stream().mapToInt(report -> report.retiredReplicas().size()).sum();
    // A node that is down gets its share only once it runs.
    List<String> obstacles = new ArrayList<>();
    for (ProcessConfig node : config.getNodes()) {
      NodeHealth health = NodeHealth.fromReport(reports.get(node.id()));
      if (health != NodeHealth.AVAILABLE && !leavingIds.contains(node.id())) {
        obstacles.add(
            node.id() + (health == NodeHealth.DOWN ? " is down" : " is drained or starting"));
      } else if (health == NodeHealth.DOWN) {
        obstacles.add(
            node.id()
                + " is down and may hold cuts; its removal ends once it returns, after replace_after, or with 'cluster repair'");
      }
    }
    if (reports.values().stream().noneMatch(report -> report.primaryShards().contains(0))) {
      obstacles.add("shard 0 has no primary, so no controller runs");
    }
    if (!reports.keySet().containsAll(leavingIds)) {
      DeletionRules.findUnheldCutIds(config, reports)
          .forEach(id ->
              obstacles.add(
                  "no running node has all of cut %016x, so no removal of a node that is down ends; start or replace that node, or run 'cuts release'"
                      .formatted(id)));
    }
    reports.forEach((id, report) -> {
      if (report.snapshots().stream()
          .anyMatch(snapshot ->
              !config
                  .getShard(snapshot.replica().shard())
                  .toConfiguration()
                  .getTargetVoters()
                  .contains(snapshot.replica()))) {
        obstacles.add(id + " holds a retained snapshot that is in use or being copied");
      }
    });
    boolean isCurrent =
        reports.values().stream().allMatch(report -> report.map() == null && report.isStored());
    return new Progress(
        (int) runningCount,
        waitingCount,
        undeletedCount,
        leavingIds,
        obstacles,
        isCurrent
            && planner.planPreferences().isEmpty()
            && runningCount + waitingCount + undeletedCount + leavingIds.size() == 0);
  }

  /**
   * Asks the controller to replace the nodes that are down, and returns whether nothing is left to
   * repair. It must be repeated, because a new controller does not inherit the request.
   *
   * @throws CommandException if no move is left, but a shard cannot lose another replica
   */
  public boolean requestRepair() {
    Map<String, PlacementReport> reports =
        admin.getExchange().pull(admin.getConfig().getProcessIds());
    admin.sendRequest(
        reports.entrySet().stream()
            .filter(report -> report.getValue().primaryShards().contains(0))
            .map(Map.Entry::getKey)
            .toList(),
        new AdminRequest.Repair());
    ClusterConfig config = admin.getConfig();
    boolean isDone =
        config.getPlacementMap().shards().values().stream().allMatch(shard -> shard.move() == null)
            && new MovePlanner(
                    config,
                    id ->
                        reports.containsKey(id)
                            ? NodeHealth.fromReport(reports.get(id))
                            : NodeHealth.FAILED)
                .planMoves()
                .isEmpty()
            && !hasVoterWithGap();
    List<Integer> unrepairedShards =
        IntStream.range(0, config.getTopology().getShardCount())
            .filter(shard ->
                config.getShard(shard).countVoters(voter -> reports.containsKey(voter.nodeId()))
                    <= Placement.QUORUM_SIZE)
            .boxed()
            .toList();
    if (isDone && !unrepairedShards.isEmpty()) {
      throw new CommandException(
          "the shards %s have at most %d running replicas, and no node can take another; undrain, start or add a node, and repeat the command:%s"
              .formatted(
                  unrepairedShards,
                  Placement.QUORUM_SIZE,
                  Polling.formatProblems(getProgress().obstacles())));
    }
    return isDone;
  }

  /** A repair can turn a spare into a lasting voter, which then has to copy its shard. */
  private boolean hasVoterWithGap() {
    return admin.getStatus().replicas().stream()
        .anyMatch(
            replica -> replica.state() != null && replica.state().replication().gap() != null);
  }

  /** Prints the progress until {@code isDone}. An interruption does not stop the moves. */
  public void waitForMoves(Predicate<Progress> isDone, PrintWriter output) {
    long startNanoTime = System.nanoTime();
    long printNanoTime = startNanoTime - MIN_PRINT_INTERVAL_NANOS;
    Set<ReplicaSpec> formerReplicas = Set.copyOf(admin.getConfig().getTopology().getReplicas());
    String lastLine = "";
    for (Progress progress = getProgress(); !isDone.test(progress); progress = getProgress()) {
      String line = countMoved(formerReplicas) + " replicas moved. " + formatProgress(progress);
      if (!line.equals(lastLine) && System.nanoTime() - printNanoTime >= MIN_PRINT_INTERVAL_NANOS) {
        printNanoTime = System.nanoTime();
        lastLine = line;
        output.println(line);
        output.flush();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      if (Thread.currentThread().isInterrupted()) {
        throw new CommandException("interrupted; the moves continue");
      }
    }
    output.printf(
        "Done: %d replicas moved in %d s.%n",
        countMoved(formerReplicas),
        Duration.ofNanos(System.nanoTime() - startNanoTime).toSeconds());
  }

  public static String formatProgress(Progress progress) {
    return "%d are moving, %d are waiting, and %d old ones are not deleted yet."
            .formatted(progress.runningCount(), progress.waitingCount(), progress.undeletedCount())
        + Polling.formatProblems(progress.obstacles());
  }

  private long countMoved(Set<ReplicaSpec> formerReplicas) {
    return admin.getConfig().getPlacementMap().shards().values().stream()
        .flatMap(shard -> shard.voters().stream())
        .filter(voter -> !formerReplicas.contains(voter))
        .count();
  }

  /**
   * Starts the added {@code processes} of a local cluster, and waits until they know the placement.
   */
  public void startLocally(List<ProcessConfig> processes) {
    List<String> ids = processes.stream().map(ProcessConfig::id).toList();
    new ProcessLauncher(admin.getConfig()).startProcesses(ids);
    Polling.waitUntilResolved(
        "the new processes did not start serving",
        Duration.ofMinutes(2),
        () -> {
          Map<String, ProcessStatus> statuses = admin.getProcessStatuses(ids);
          return ids.stream()
              .map(id ->
                  statuses.containsKey(id)
                      ? requireNonNull(statuses.get(id)).server().problem()
                      : id + " does not answer")
              .filter(problem -> !problem.isEmpty())
              .toList();
        });
  }
}
