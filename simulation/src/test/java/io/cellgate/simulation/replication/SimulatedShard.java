package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.NetworkOptions;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Five production logs, placed 2+2+1 on the sites a, b and c, with no node or router above them.
 */
final class SimulatedShard {
  /** Tiny sizes, so that seconds of traffic rotate segments, read the disk and need snapshots. */
  static final ReplicationOptions SMALL_OPTIONS =
      new ReplicationOptions(
          MILLISECONDS.toNanos(50), SECONDS.toNanos(5), 4096, 16384, 4096, 1 << 20);

  private static final long CONDITION_TIMEOUT_NANOS = SECONDS.toNanos(60);

  final Scheduler scheduler =
      new Scheduler(Boolean.getBoolean("trace") ? System.out::println : null);
  final List<SimulatedReplica> replicas = new ArrayList<>();
  final LogInvariants invariants = new LogInvariants(scheduler, replicas);
  final SplittableRandom random;
  final SimulatedNetwork network;
  final Topology topology;

  /** Applies to the processes that start later. */
  ReplicationOptions options;

  /** Every entry that {@link #write} has appended. */
  final List<EntryId> writes = new ArrayList<>();

  /** How far a test has raised the position clocks. */
  long positionJumpNanos;

  final List<List<ReplicaSpec>> committedVoters = new ArrayList<>();

  int snapshotChunkCount = 20;
  int snapshotChunkBytes = 1000;

  /** Whether the processes that start later poll in parallel phases. */
  boolean usesParallelPhases;

  boolean corruptionExpected;
  boolean conflictExpected;
  private boolean writing;

  /** Creates the machines, and starts no process. */
  SimulatedShard(long seed, int roundTripMillis, ReplicationOptions options) {
    this.options = options;
    random = new SplittableRandom(seed);
    NetworkOptions networkOptions =
        new NetworkOptions(
            MILLISECONDS.toNanos(roundTripMillis) / 2, MILLISECONDS.toNanos(1), 1 << 20);
    network = new SimulatedNetwork(scheduler, networkOptions, random.split());
    network.addSendListener((_, _, message) -> {
      if (message instanceof PeerLinks.Envelope envelope
          && envelope.message() instanceof Append append) {
        invariants.checkAppend(append);
      }
    });
    List<ReplicaSpec> nodes =
        Stream.of("a-0", "a-1", "b-0", "b-1", "c-0")
            .map(id -> new ReplicaSpec(id, id.substring(0, 1), 0, id))
            .toList();
    topology = new Topology(seed, SECONDS.toNanos(1000), nodes, List.of());
    nodes.forEach(node -> replicas.add(new SimulatedReplica(this, node.id())));
    committedVoters.add(nodes);
  }

  /** Starts the nodes 5 to 8, in the sites a, b, c and c, which have no replica yet. */
  SimulatedShard addSpareNodes() {
    // A crash just after a removal can leave the old log beside the new, empty state machine.
    corruptionExpected = true;
    for (String nodeId : List.of("a-2", "b-2", "c-1", "c-2")) {
      replicas.add(new SimulatedReplica(this, nodeId));
      replicas.getLast().start();
    }
    return this;
  }

  /** A starting replica may be told any committed configuration, however old. */
  List<ReplicaSpec> drawKnownVoters() {
    return committedVoters.size() == 1
        ? committedVoters.getFirst()
        : committedVoters.get(random.nextInt(committedVoters.size()));
  }

  /** Returns a new shard with 40 ms round trips, once every replica is verified. */
  static SimulatedShard create() {
    return new SimulatedShard(1, 40, SMALL_OPTIONS).createCluster();
  }

  SimulatedShard createCluster() {
    replicas.forEach(replica -> replica.start(/* createCluster= */ true));
    waitUntilHealthy();
    return this;
  }

  SimulatedReplica getReplica(int index) {
    return replicas.get(index);
  }

  List<SimulatedReplica> getReplicas(int... indexes) {
    return IntStream.of(indexes).mapToObj(replicas::get).toList();
  }

  /** Returns the index of the replica that serves the highest term, or -1. */
  int getPrimaryIndex() {
    return IntStream.range(0, replicas.size())
        .filter(index -> getReplica(index).isAlive() && getReplica(index).stateMachine.isServing())
        .boxed()
        .max(Comparator.comparingLong(index -> getReplica(index).log.getTerm()))
        .orElse(-1);
  }

  /** Appends a random payload on {@code replica}, which is primary. */
  EntryId write(SimulatedReplica replica, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    writes.add(replica.log.append(payload).getId());
    return writes.getLast();
  }

  /** Starts appending about every 10 ms on each running replica that considers itself primary. */
  void startWrites() {
    writing = true;
    scheduleWrite();
  }

  private void scheduleWrite() {
    scheduler.schedule(
        random.nextLong(MILLISECONDS.toNanos(20)),
        () -> {
          if (writing) {
            forEachRunningPrimary(replica -> write(replica, random.nextInt(1, 200)));
            scheduleWrite();
          }
        });
  }

  void forEachRunningPrimary(Consumer<SimulatedReplica> action) {
    for (SimulatedReplica replica : replicas) {
      if (replica.isAlive()
          && replica.machine.getProcess().isRunning()
          && replica.stateMachine.isPrimary()) {
        action.accept(replica);
      }
    }
  }

  void stopWrites() {
    writing = false;
  }

  /** Cuts the links between {@code side} and the other replicas. */
  Cancellable isolate(List<SimulatedReplica> side) {
    List<Machine> machines = side.stream().map(replica -> replica.machine).toList();
    return network.partition((from, to) -> machines.contains(from) != machines.contains(to));
  }

  /** Does what {@code cluster force-recovery --accept-data-loss} does. */
  void acceptDataLoss() {
    acceptDataLoss(/* epochOffset= */ 0);
  }

  void acceptDataLoss(long epochOffset) {
    List<SimulatedReplica> running = replicas.stream().filter(SimulatedReplica::isAlive).toList();
    EntryId completeLast =
        running.stream()
            .map(SimulatedReplica::getLastBeforeGap)
            .max(EntryId.LOG_ORDER)
            .orElseThrow();
    long listedPosition =
        running.stream().mapToLong(replica -> replica.clock.getPosition()).max().orElseThrow();
    running.forEach(replica -> replica.log.abandonGapAbove(completeLast, listedPosition));
    EntryId newestLast =
        running.stream()
            .map(replica -> replica.log.getLastAppended())
            .max(EntryId.LOG_ORDER)
            .orElseThrow();
    // As with a lost topology file, only the clocks order this recovery after earlier ones.
    running.forEach(replica -> {
      replica.clock.observe(newestLast.position());
      replica.log.acceptDataLoss(
          newestLast, epochOffset + replica.clock.getClusterAgeNanos() / MILLISECONDS.toNanos(100));
    });
  }

  void runFor(long millis) {
    scheduler.runFor(MILLISECONDS.toNanos(millis));
  }

  /** Returns the simulated milliseconds until {@code condition} held. */
  long waitUntil(String description, BooleanSupplier condition) {
    long start = scheduler.getTime();
    while (!condition.getAsBoolean()) {
      if (scheduler.getTime() - start > CONDITION_TIMEOUT_NANOS) {
        throw new InvariantViolation("Liveness", "expected " + description + ": " + getStatuses());
      }
      runFor(1);
    }
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTime() - start);
  }

  /**
   * Waits until every running replica is verified and has applied an entry of a serving primary.
   */
  void waitUntilHealthy() {
    waitUntil("a primary", () -> getPrimaryIndex() >= 0);
    long index = getReplica(getPrimaryIndex()).log.getStatus().lastIndex() + 1;
    waitUntil(
        "verified and caught-up replicas",
        () ->
            getPrimaryIndex() >= 0
                && replicas.stream()
                    .filter(this::isRunningMember)
                    .allMatch(replica ->
                        replica.isVerified()
                            && replica.stateMachine.getState().last().index() >= index));
  }

  /** Returns whether {@code replica} runs, and is a member according to the serving primary. */
  boolean isRunningMember(SimulatedReplica replica) {
    return replica.isAlive()
        && replica.spec != null
        && getReplica(getPrimaryIndex()).log.getConfiguration().hasMember(replica.spec.id());
  }

  /** Checks that no replica is elected or commits anything for ten seconds. */
  void assertNoProgress() {
    runFor(2000);
    List<Long> committed = getStatuses().stream().map(ReplicationStatus::committedIndex).toList();
    int electionCount = invariants.getElectionCount();
    runFor(10_000);
    assertThat(getStatuses()).map(ReplicationStatus::committedIndex).isEqualTo(committed);
    assertThat(invariants.getElectionCount()).isEqualTo(electionCount);
  }

  private List<ReplicationStatus> getStatuses() {
    return replicas.stream()
        .filter(SimulatedReplica::isAlive)
        .map(replica -> replica.log.getStatus())
        .toList();
  }
}
