package io.cellgate.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.cluster.SimulatedRouter;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedEngineFiles;
import io.cellgate.simulation.runtime.SimulatedNetwork;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Starts single faults. The result of each ends it. */
final class Faults {
  /** Three lost disks can lose a committed entry, which no protocol can prevent. */
  private static final int MAX_REPLICAS_MISSING_DATA = 2;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final TargetChooser targets;

  Faults(SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.scheduler = scheduler;
    this.random = random;
    this.targets = new TargetChooser(cluster, random);
  }

  /** Starts a fault that the caller will end after about {@code durationNanos}. */
  Cancellable start(FaultKind kind, long durationNanos) {
    return switch (kind) {
      case CRASH -> applyToEach(targets.drawMembers(), member -> stopMember(member, false));
      case POWER_LOSS -> applyToEach(targets.drawMembers(), member -> stopMember(member, true));
      case PAUSE -> applyToEach(targets.drawMembers(), Member::pause);
      case STALL -> stallDisk(targets.drawElement(targets.drawMembers()), durationNanos);
      case PARTITION -> cluster.isolate(traceTargets(targets.drawMembers()));
      case ONE_WAY_PARTITION -> network.partition(drawOneWayLinks());
      case SITE_LINK_FAILURE -> cutSiteLink();
      case NODE_ONLY_PARTITION -> partitionNodes(targets.drawNodes());
      case CLOCK_JUMP ->
          applyToEach(List.of(targets.drawElement(targets.drawMembers())), this::advanceClock);
      case DELAY ->
          network.delay(drawOneWayLinks(), MILLISECONDS.toNanos(25L << random.nextInt(7)));
      case CONNECTION_RESET -> resetConnections();
      case DUPLICATION -> duplicateMessages();
      case SLOW_DISK -> applyToEach(targets.drawNodes(), this::slowDisk);
      case FULL_DISK -> applyToEach(targets.drawNodes(), node -> fillDisk(node.getData()));
      case ENGINE_STALL -> applyToEach(targets.drawReplicas(), Faults::stallEngine);
      case APPLY_LAG -> applyToEach(targets.drawReplicas(), this::delayApply);
      case OLD_DISK -> applyToEach(targets.drawNodes(), this::restoreLater);
      case EMPTY_DISK -> applyToEach(targets.drawNodes(), this::wipeDisk);
      case CORRUPT_LOG ->
          applyToEach(targets.drawNodesOfShard(1), node -> loseData(node, node::corruptLog));
      case DISK_LOSS_IN_QUORUM -> loseDiskInQuorum(durationNanos);
      case DEPOSED_PRIMARY -> deposeUnnoticed();
      case PRIMARY_TRANSFER -> applyToEach(List.of(targets.drawPrimary()), this::transferPrimary);
      case DRAIN -> applyToEach(targets.drawReplicas(), Faults::drainReplica);
      case RESOLVE_DELAY -> delayResolves(targets.drawElement(cluster.getRouters()));
      case LONG_IN_DOUBT -> keepInDoubt();
      case COMMIT_STEP -> injectAtCommitStep(durationNanos);
      case SUSPENSION ->
          applyToEach(
              targets.drawMembers().stream()
                  .flatMap(member -> cluster.getHostMembers(member).stream())
                  .distinct()
                  .toList(),
              member -> member.getMachine().suspend(/* keepsWallClock= */ random.nextBoolean()));
      case WALL_CLOCK_STEP -> stepWallClocks();
      case REVERTED_MACHINE -> applyToEach(targets.drawNodes(), this::revertLater);
      case SYNC_FAILURE -> applyToEach(targets.drawNodes(), this::failSyncs);
      case CORRUPT_ENGINE -> applyToEach(targets.drawReplicas(), this::corruptEngine);
      case REPLICA_MOVE -> moveReplicas();
      case SPARE_VOTER -> replaceBySpares();
    };
  }

  private <T> Cancellable applyToEach(List<T> members, Function<T, Cancellable> fault) {
    List<Cancellable> started = traceTargets(members).stream().map(fault).toList();
    return () -> started.forEach(Cancellable::cancel);
  }

  private <T> List<T> traceTargets(List<T> members) {
    if (scheduler.isTracing()) {
      scheduler.trace("fault targets " + members);
    }
    return members;
  }

  private static Cancellable stopMember(Member member, boolean losesPower) {
    if (losesPower) {
      member.losePower();
    } else {
      member.crash();
    }
    return member::start;
  }

  private Cancellable stallDisk(Member member, long durationNanos) {
    member.applyToProcess(
        process -> process.stallAtClockRead(random.nextInt(1, 30), durationNanos));
    return () -> member.applyToProcess(process -> process.stallAtClockRead(0, 0));
  }

  private BiPredicate<Machine, Machine> drawOneWayLinks() {
    Set<Machine> inside = SimulatedCluster.getMachines(traceTargets(targets.drawMembers()));
    boolean outbound = random.nextBoolean();
    return (sender, receiver) -> inside.contains(outbound ? sender : receiver);
  }

  private Cancellable cutSiteLink() {
    String bridge = targets.drawElement(SimulatedCluster.SITES);
    return network.partition((sender, receiver) ->
        !sender.getSite().equals(receiver.getSite())
            && !sender.getSite().equals(bridge)
            && !receiver.getSite().equals(bridge));
  }

  private Cancellable partitionNodes(List<SimulatedNode> nodes) {
    Set<Machine> inside = SimulatedCluster.getMachines(traceTargets(nodes));
    Set<Machine> routers = SimulatedCluster.getMachines(cluster.getRouters());
    return network.partition((sender, receiver) ->
        inside.contains(sender) != inside.contains(receiver)
            && !routers.contains(sender)
            && !routers.contains(receiver));
  }

  private Cancellable advanceClock(Member member) {
    member.advanceClock(random.nextLong(MILLISECONDS.toNanos(100L << random.nextInt(10))));
    return Cancellable.NONE;
  }

  private Cancellable stepWallClocks() {
    long boundNanos = MILLISECONDS.toNanos(100L << random.nextInt(16));
    long stepNanos = random.nextLong(-boundNanos, boundNanos);
    List<? extends Member> members =
        random.nextBoolean() ? targets.drawMembers() : cluster.getMembers();
    traceTargets(members).forEach(member -> member.getMachine().stepWallClock(stepNanos));
    return Cancellable.NONE;
  }

  private Cancellable resetConnections() {
    network.resetConnections(drawOneWayLinks().and((_, _) -> random.nextBoolean()));
    return Cancellable.NONE;
  }

  private Cancellable duplicateMessages() {
    network.setDuplicationFilter((service, message) ->
        (service == Service.REPLICATION || CommitStep.isIdempotent(message))
            && random.nextInt(8) == 0);
    return () -> network.setDuplicationFilter((_, _) -> false);
  }

  private Cancellable slowDisk(SimulatedNode node) {
    node.getMachine().setDiskLatencyNanos(MILLISECONDS.toNanos(25L << random.nextInt(7)));
    return () -> node.getMachine().setDiskLatencyNanos(cluster.getConfig().diskLatencyNanos());
  }

  private static Cancellable fillDisk(DataDirectory data) {
    data.setFull(true);
    return () -> data.setFull(false);
  }

  private Cancellable failSyncs(SimulatedNode node) {
    SimulatedDisk log = node.getData().log();
    log.failSyncs(1 << random.nextInt(4));
    return () -> log.failSyncs(0);
  }

  private static Cancellable stallEngine(HostedReplica replica) {
    SimulatedEngineFiles files = replica.getEngineFiles();
    files.setStalled(true);
    return () -> files.setStalled(false);
  }

  private Cancellable delayApply(HostedReplica replica) {
    long delayNanos = MILLISECONDS.toNanos(100L << random.nextInt(8));
    replica.execute(running -> running.setApplyDelay(delayNanos));
    return () -> replica.execute(running -> running.setApplyDelay(0));
  }

  private Cancellable restoreLater(SimulatedNode node) {
    DataDirectory backup = node.getData().createBackup();
    return () -> loseData(node, () -> node.replaceData(drawRestored(backup, node))).cancel();
  }

  private Cancellable revertLater(SimulatedNode node) {
    SimulatedProcess process = node.getMachine().getProcess();
    if (process == null || !process.isRunning()) {
      return Cancellable.NONE;
    }
    Runnable revert = node.createMachineSnapshot();
    // A revert of less than a second is undetectable.
    long earliestTime = scheduler.getTime() + FaultKind.REVERTED_MACHINE.getMinDurationNanos();
    return () -> {
      if (scheduler.getTime() >= earliestTime) {
        loseData(node, revert).cancel();
      }
    };
  }

  /** Sometimes restores only the log or only some engines, as a careless copy of files does. */
  private DataDirectory drawRestored(DataDirectory backup, SimulatedNode node) {
    if (random.nextInt(4) > 0) {
      return backup;
    }
    DataDirectory current = node.getData().createBackup();
    DataDirectory mixed =
        random.nextBoolean()
            ? new DataDirectory(backup.log(), current.engines())
            : new DataDirectory(current.log(), mixEngines(backup, current));
    mixed.log().markCorrupted();
    return mixed;
  }

  /** Returns one engine of {@code backup}, and each of the others from either directory. */
  private List<SimulatedEngineFiles> mixEngines(DataDirectory backup, DataDirectory current) {
    List<SimulatedEngineFiles> engines = new ArrayList<>(backup.engines());
    for (int index = 1; index < engines.size(); index++) {
      if (random.nextBoolean()) {
        engines.set(index, current.getEngine(index));
      }
    }
    return engines;
  }

  private Cancellable wipeDisk(SimulatedNode node) {
    return loseData(node, node::wipeData);
  }

  /** Stops {@code node} and runs {@code corruption}, unless one of its shards is at its limit. */
  private Cancellable loseData(SimulatedNode node, Runnable corruption) {
    if (!node.getReplicas().stream().allMatch(this::canLoseData)) {
      return Cancellable.NONE;
    }
    Cancellable restart = stopMember(node, random.nextBoolean());
    scheduler.trace("fault corrupts the disk of " + node);
    corruption.run();
    return restart;
  }

  private Cancellable corruptEngine(HostedReplica replica) {
    return canLoseData(replica)
        ? replica.corruptEngine(random.nextInt(1 << random.nextInt(7)))
        : Cancellable.NONE;
  }

  private boolean canLoseData(HostedReplica replica) {
    long otherCount =
        cluster.getReplicas(replica.getShard()).stream()
            .filter(other -> !other.equals(replica) && other.isMissingData())
            .count();
    return otherCount < MAX_REPLICAS_MISSING_DATA;
  }

  private Cancellable loseDiskInQuorum(long durationNanos) {
    List<SimulatedNode> nodes = targets.drawNodesOfShard(SimulatedCluster.REPLICA_COUNT);
    SimulatedNode target = nodes.get(2);
    Cancellable restore =
        random.nextBoolean() ? restoreLater(target) : () -> wipeDisk(target).cancel();
    Cancellable[] partition = {partitionNodes(nodes.subList(0, 2))};
    Cancellable secondPhase =
        scheduler.schedule(
            durationNanos / 4,
            () -> {
              partition[0].cancel();
              network.resetConnections(
                  (machine, _) -> SimulatedCluster.getMachines(nodes).contains(machine));
              partition[0] = partitionNodes(nodes.subList(0, 3));
              restore.cancel();
            });
    return () -> {
      secondPhase.cancel();
      partition[0].cancel();
    };
  }

  private Cancellable deposeUnnoticed() {
    Machine router = targets.drawElement(cluster.getRouters()).getMachine();
    long delayNanos = MILLISECONDS.toNanos(1800);
    List<Cancellable> repairs = new ArrayList<>();
    repairs.add(network.delay((_, receiver) -> receiver.equals(router), delayNanos));
    repairs.add(
        scheduler.schedule(
            delayNanos,
            () -> {
              SimulatedNode primary = targets.drawPrimary().getNode();
              // Entries far above the router's clock leave the lease as the only check that can
              // refuse.
              primary.advanceClock(random.nextBoolean() ? SECONDS.toNanos(3) : 0);
              repairs.add(
                  scheduler.schedule(
                      MILLISECONDS.toNanos(random.nextLong(250)),
                      () -> {
                        repairs.add(partitionNodes(List.of(primary)));
                        Cancellable pause = primary.pause();
                        repairs.add(pause);
                        repairs.add(
                            scheduler.schedule(
                                MILLISECONDS.toNanos(random.nextLong(1300, 1800)), pause::cancel));
                      }));
            }));
    return () -> repairs.forEach(Cancellable::cancel);
  }

  private Cancellable moveReplicas() {
    addEmptyNode();
    for (HostedReplica outgoing : traceTargets(targets.drawReplicas())) {
      proposeToAnyNode(outgoing, cluster.getPlacement()::proposeMove);
    }
    return Cancellable.NONE;
  }

  private void addEmptyNode() {
    if (cluster.getNodes().stream().filter(node -> node.getReplicas().isEmpty()).count() < 2) {
      cluster.addNode(targets.drawElement(SimulatedCluster.SITES));
    }
  }

  private void proposeToAnyNode(
      HostedReplica outgoing, BiConsumer<HostedReplica, SimulatedNode> proposal) {
    List<SimulatedNode> candidates = new ArrayList<>(cluster.getNodes());
    candidates.removeAll(cluster.getNodes(outgoing.getShard()));
    if (!candidates.isEmpty()) {
      proposal.accept(outgoing, targets.drawElement(candidates));
    }
  }

  /** The proposals repeat, as a controller's do. A primary refuses those that break its rules. */
  private Cancellable replaceBySpares() {
    addEmptyNode();
    List<SimulatedNode> nodes = targets.drawNodes();
    List<HostedReplica> replicas =
        nodes.stream().flatMap(node -> node.getReplicas().stream()).toList();
    List<Cancellable> repairs = new ArrayList<>();
    repairs.add(
        random.nextBoolean()
            ? cluster.isolate(traceTargets(nodes))
            : applyToEach(nodes, node -> stopMember(node, random.nextBoolean())));
    for (long delayMillis = 600; delayMillis < 3000; delayMillis += 200) {
      repairs.add(
          scheduler.schedule(
              MILLISECONDS.toNanos(delayMillis),
              () ->
                  replicas.forEach(
                      replica -> proposeToAnyNode(replica, cluster.getPlacement()::proposeSpare))));
    }
    return () -> repairs.forEach(Cancellable::cancel);
  }

  private Cancellable transferPrimary(HostedReplica replica) {
    int replicaIndex = random.nextInt(SimulatedCluster.REPLICA_COUNT);
    replica.execute(running -> running.transferPrimary(replicaIndex));
    return Cancellable.NONE;
  }

  private static Cancellable drainReplica(HostedReplica replica) {
    replica.execute(running -> running.setDraining(true));
    return () -> replica.execute(running -> running.setDraining(false));
  }

  private Cancellable delayResolves(SimulatedRouter router) {
    router.setResolveDelay(MILLISECONDS.toNanos(50L << random.nextInt(8)));
    return () -> router.setResolveDelay(0);
  }

  private Cancellable keepInDoubt() {
    List<Cancellable> repairs = new ArrayList<>();
    repairs.add(applyToEach(cluster.getRouters(), this::delayResolves));
    repairs.add(
        scheduler.schedule(
            MILLISECONDS.toNanos(500),
            () ->
                repairs.add(
                    applyToEach(
                        targets.drawNodesOfShard(SimulatedCluster.REPLICA_COUNT), Member::pause))));
    return () -> repairs.forEach(Cancellable::cancel);
  }

  private Cancellable injectAtCommitStep(long durationNanos) {
    CommitStep step = targets.drawElement(List.of(CommitStep.values()));
    List<Cancellable> repairs = new ArrayList<>();
    repairs.add(
        step.trigger(
            network,
            random.nextInt(1, 4),
            sender -> {
              Member member = cluster.getMember(sender.getMachine());
              scheduler.trace("fault injected into " + member + " at " + step);
              switch (random.nextInt(5)) {
                case 0, 1 -> repairs.add(stopMember(member, random.nextBoolean()));
                case 2 -> repairs.add(cluster.isolate(List.of(member)));
                case 3 -> repairs.add(member.pause());
                default -> sender.stall(durationNanos);
              }
            }));
    return () -> repairs.forEach(Cancellable::cancel);
  }
}
