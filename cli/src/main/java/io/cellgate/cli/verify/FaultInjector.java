package io.cellgate.cli.verify;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.Durations;
import io.cellgate.server.config.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies single faults to a local cluster, and heals them. Not thread-safe. */
final class FaultInjector {
  /** Lets the threads of a paused process leave their system calls. */
  private static final Duration PAUSE_DELAY = Duration.ofMillis(200);

  private static final Duration MIN_BACKUP_AGE = Duration.ofSeconds(1);

  private static final int MAX_LISTED_IDS = 32;
  private static final int MAX_FAULTS_PER_SHARD = Placement.REPLICA_COUNT - Placement.QUORUM_SIZE;

  private final ClusterConfig config;
  private final ClusterAdmin admin;
  private final ProcessLauncher launcher;
  private final NodeDisks disks;
  private final Set<String> killedIds = new HashSet<>();
  private final Set<String> pausedIds = new HashSet<>();
  private final Set<String> exitedIds = new TreeSet<>();

  FaultInjector(ClusterConfig config, ClusterAdmin admin) {
    this.config = config;
    this.admin = admin;
    this.launcher = new ProcessLauncher(config);
    this.disks = new NodeDisks(config);
  }

  /**
   * Injects a fault, and returns what it hit.
   *
   * @param primaryIds the primaries before the first of the current faults
   */
  String injectFault(FaultKind kind, String site, List<String> primaryIds, RandomGenerator random)
      throws InterruptedException {
    List<String> siteIds = config.getProcessIds(site);
    List<String> nodeIds = siteIds.stream().filter(id -> !isRouter(id)).toList();
    List<String> routerIds = siteIds.stream().filter(this::isRouter).toList();
    return switch (kind) {
      case KILL_PRIMARIES ->
          killProcesses(selectNodes(config.getTopology(), drawSubset(primaryIds, random)));
      case PAUSE_PRIMARIES ->
          pauseProcesses(selectNodes(config.getTopology(), drawSubset(primaryIds, random)));
      case MOVE_PRIMARIES -> movePrimaries(primaryIds, random);
      case CRASH_NODES ->
          restartProcesses(selectNodes(config.getTopology(), drawReplicas(random)), _ -> {});
      case LAG_NODES -> lagProcesses(random.nextBoolean() ? nodeIds : drawReplicas(random), random);
      case LAG_ROUTER -> lagProcesses(routerIds, random);
      case DAMAGE_FILE -> corruptFile(drawElement(nodeIds, random), random);
      case KILL_ROUTER -> killProcesses(routerIds);
      case PAUSE_ROUTER -> pauseProcesses(routerIds);
      case KILL_SITE -> killProcesses(siteIds);
      case PAUSE_SITE -> pauseProcesses(siteIds);
      case PARTITION_SITE -> {
        admin.partitionSite(site);
        yield site;
      }
      case WIPE_SITE -> replaceDisks(nodeIds, disks::wipeDisk, random);
      case RESTORE_SITE -> restoreDisks(nodeIds, random);
      case KILL_CLUSTER -> killProcesses(config.getProcessIds());
      case PAUSE_CLUSTER -> pauseProcesses(config.getProcessIds());
      case REBOOT_CLUSTER -> {
        String description = killProcesses(config.getProcessIds());
        config.getProcessIds().forEach(this::deleteRollbackRecord);
        yield description;
      }
    };
  }

  /** Ends all faults, and starts every process that is not running. */
  void healFaults() {
    findExitedProcesses();
    launcher.resumeProcesses(config.getProcessIds());
    pausedIds.clear();
    admin.healFaults();
    launcher.startProcesses(config.getProcessIds());
    killedIds.clear();
  }

  /** Returns the processes that have exited by themselves since the last call. */
  List<String> takeExitedIds() {
    findExitedProcesses();
    List<String> ids = List.copyOf(exitedIds);
    exitedIds.clear();
    return ids;
  }

  void deleteBackups() {
    disks.deleteBackups();
  }

  static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns the nodes of {@code replicaIds}, without those that would cost a shard its quorum. */
  static List<String> selectNodes(Topology topology, List<String> replicaIds) {
    int[] faultCountsByShard = new int[topology.getShardCount()];
    List<String> nodeIds = new ArrayList<>();
    for (String nodeId : replicaIds.stream().map(topology::getProcessId).distinct().toList()) {
      List<ReplicaSpec> hosted = topology.getHostedReplicas(nodeId);
      if (hosted.stream()
          .allMatch(replica -> faultCountsByShard[replica.shard()] < MAX_FAULTS_PER_SHARD)) {
        hosted.forEach(replica -> faultCountsByShard[replica.shard()]++);
        nodeIds.add(nodeId);
      }
    }
    return nodeIds;
  }

  private void findExitedProcesses() {
    Set<String> runningIds = launcher.findPids(config.getProcessIds()).keySet();
    config.getProcessIds().stream()
        .filter(id -> !runningIds.contains(id) && !killedIds.contains(id))
        .forEach(exitedIds::add);
  }

  private String killProcesses(List<String> ids) {
    findExitedProcesses();
    launcher.killProcesses(ids);
    killedIds.addAll(ids);
    ids.forEach(pausedIds::remove);
    return describeProcesses(ids);
  }

  private String pauseProcesses(List<String> ids) {
    launcher.pauseProcesses(ids);
    pausedIds.addAll(ids);
    return describeProcesses(ids);
  }

  private String restartProcesses(List<String> ids, Consumer<String> whileStopped) {
    String description = killProcesses(ids);
    ids.forEach(whileStopped);
    launcher.startProcesses(ids);
    ids.forEach(killedIds::remove);
    return description;
  }

  private String lagProcesses(List<String> ids, RandomGenerator random) {
    Duration delay = Duration.ofMillis(drawElement(List.of(500, 3000, 6000, 20_000), random));
    List<String> runningIds = ids.stream().filter(this::isResponsive).toList();
    admin.setLag(runningIds, delay);
    return describeProcesses(runningIds) + " by " + Durations.format(delay);
  }

  private String movePrimaries(List<String> primaryIds, RandomGenerator random) {
    for (String id : primaryIds) {
      ReplicaSpec primary = requireNonNull(config.findReplica(id));
      AdminRequest request =
          new AdminRequest.TransferPrimary(
              primary.shard(), random.nextInt(Placement.REPLICA_COUNT));
      if (isResponsive(id)) {
        admin.sendRequest(List.of(primary.nodeId()), request);
      }
    }
    return describeProcesses(primaryIds);
  }

  /** Corrupts only the log: a table file is checked when it is read, which can be much later. */
  private String corruptFile(String id, RandomGenerator random) {
    return restartProcesses(
        List.of(id),
        _ ->
            NodeDisks.corruptFile(
                drawElement(disks.listLogSegments(id), random), random.nextDouble()));
  }

  private String restoreDisks(List<String> ids, RandomGenerator random)
      throws InterruptedException {
    if (random.nextBoolean() || !ids.stream().allMatch(disks::hasBackup)) {
      launcher.pauseProcesses(ids);
      Thread.sleep(PAUSE_DELAY);
      ids.forEach(disks::createBackup);
      launcher.resumeProcesses(ids);
      Thread.sleep(MIN_BACKUP_AGE.multipliedBy(random.nextInt(1, 4)));
    }
    return replaceDisks(ids, disks::restoreBackup, random);
  }

  private String replaceDisks(List<String> ids, Consumer<String> replace, RandomGenerator random) {
    return random.nextBoolean()
        ? restartProcesses(ids, replace.andThen(this::deleteRollbackRecord)) + " after a reboot"
        : restartProcesses(ids, replace);
  }

  private void deleteRollbackRecord(String id) {
    new DataDirectory(config, id).deleteRollbackRecord();
  }

  /** Returns one or two replicas of every shard. */
  private List<String> drawReplicas(RandomGenerator random) {
    return IntStream.range(0, config.getTopology().getShardCount())
        .mapToObj(config::getReplicaIds)
        .flatMap(replicaIds ->
            Stream.of(drawElement(replicaIds, random), drawElement(replicaIds, random)))
        .distinct()
        .toList();
  }

  private static List<String> drawSubset(List<String> ids, RandomGenerator random) {
    List<String> shuffledIds = new ArrayList<>(ids);
    Collections.shuffle(shuffledIds, random);
    return shuffledIds.stream().limit(1 + random.nextInt(Math.max(ids.size(), 1))).toList();
  }

  private String describeProcesses(List<String> ids) {
    if (ids.equals(config.getProcessIds())) {
      return "all";
    }
    return ids.size() <= MAX_LISTED_IDS
        ? String.join(" ", ids)
        : String.join(" ", ids.subList(0, MAX_LISTED_IDS))
            + " and "
            + (ids.size() - MAX_LISTED_IDS)
            + " more";
  }

  private boolean isResponsive(String id) {
    String processId = config.getTopology().getProcessId(id);
    return !killedIds.contains(processId) && !pausedIds.contains(processId);
  }

  private boolean isRouter(String id) {
    return config.getProcess(id).isRouter();
  }
}
