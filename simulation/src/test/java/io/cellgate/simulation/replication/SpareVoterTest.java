package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.simulation.fault.GapFaults;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A spare votes for a silent replica, under about 100 writes a second. The replicas 0 and 1 are in
 * site a, 2 and 3 in b, and 4 in c. The nodes 5, 6 and 7 are free, in the sites a, b and c.
 */
final class SpareVoterTest {
  private static final long MAX_OUTAGE_MILLIS = 3000;
  private static final String INSTALLED_SNAPSHOTS = "replication_snapshots_installed_total";
  private static final ReplicationOptions OPTIONS =
      SimulatedShard.SMALL_OPTIONS.withRetention(LogRetention.create(25, 5));

  enum Fault {
    KILL,
    POWER_LOSS,
    REBOOT,
    REBOOT_BESIDE_CLOCK_STEP,
    SUSPENSION,
    PAUSE,
    PARTITION,
    SLOW_DISK
  }

  enum Target {
    PRIMARY,
    NEIGHBOR_OF_PRIMARY,
    VOTER_IN_SITE_C,
    SPARE
  }

  private SimulatedShard shard;
  private SimulatedController controller;

  private void createShard(long seed, ReplicationOptions options) {
    shard = new SimulatedShard(seed, 40, options).createCluster();
    controller = new SimulatedController(shard.addSpareNodes(), () -> SECONDS.toNanos(1));
    shard.startWrites();
    // By then the log no longer starts at its first entry.
    shard.runFor(12_000 + shard.random.nextInt(1000));
  }

  private String proposeSpare(int replacedIndex, int nodeIndex) {
    return controller.startSpare(
        shard.getReplica(shard.getPrimaryIndex()),
        shard.getReplica(replacedIndex).spec,
        shard.getReplica(nodeIndex));
  }

  /** Returns the spare, once it votes without rows. */
  private SimulatedReplica installSpare(int replacedIndex, int nodeIndex) {
    assertThat(proposeSpare(replacedIndex, nodeIndex)).isNull();
    String replacedId = shard.getReplica(replacedIndex).spec.id();
    long delayMillis =
        shard.waitUntil("the spare's vote", () -> controller.getCommitted().isLearner(replacedId));
    assertThat(delayMillis).isLessThan(1000);
    SimulatedReplica spare = shard.getReplica(nodeIndex);
    assertThat(spare.hasGap()).isTrue();
    return spare;
  }

  /** Returns the spare, 15 s after the loss of the site of the replicas from {@code firstIndex}. */
  private SimulatedReplica loseSite(int firstIndex) {
    long endTime = shard.scheduler.getTime() + SECONDS.toNanos(15);
    shard.getReplicas(firstIndex, firstIndex + 1).forEach(SimulatedReplica::powerOff);
    shard.runFor(12_000);
    SimulatedReplica spare = installSpare(firstIndex + 1, 7);
    shard.scheduler.runFor(endTime - shard.scheduler.getTime());
    return spare;
  }

  static Stream<Arguments> listFaultsAndTargets() {
    return Stream.of(Fault.values())
        .flatMap(fault -> Stream.of(Target.values()).map(target -> Arguments.of(fault, target)));
  }

  /** B2 and R222. */
  @ParameterizedTest
  @MethodSource("listFaultsAndTargets")
  void shardWritesThroughASiteLossAndAFurtherFault(Fault fault, Target target) {
    createShard(10 * fault.ordinal() + target.ordinal(), OPTIONS);
    int firstLostIndex = 2 * shard.random.nextInt(2);
    SimulatedReplica spare = loseSite(firstLostIndex);
    int primaryIndex = shard.getPrimaryIndex();
    assertThat(primaryIndex).isLessThan(4);

    Cancellable repair =
        injectFault(
            fault,
            switch (target) {
              case PRIMARY -> shard.getReplica(primaryIndex);
              case NEIGHBOR_OF_PRIMARY -> shard.getReplica(primaryIndex ^ 1);
              case VOTER_IN_SITE_C -> shard.getReplica(4);
              case SPARE -> spare;
            });

    assertThat(measureOutageMillis()).isLessThanOrEqualTo(MAX_OUTAGE_MILLIS);
    repair.cancel();
    shard.getReplicas(firstLostIndex, firstLostIndex + 1).forEach(SimulatedReplica::start);
    assertReturnWithoutCopy();
  }

  static Stream<Arguments> listHostsAndSites() {
    return Stream.of(0, 1, 4)
        .flatMap(host -> Stream.of("a", "b", "c").map(site -> Arguments.of(host, site)));
  }

  @ParameterizedTest
  @MethodSource("listHostsAndSites")
  void shardWritesThroughTheLossOfAHostAndThenOfASite(int hostIndex, String site) {
    createShard(hostIndex, OPTIONS);
    shard.getReplica(hostIndex).powerOff();
    shard.runFor(5000);
    installSpare(hostIndex, 5 + hostIndex / 2);
    shard.runFor(3000);

    shard.replicas.stream()
        .filter(replica -> replica.machine.getSite().equals(site))
        .forEach(SimulatedReplica::powerOff);

    assertThat(measureOutageMillis()).isLessThanOrEqualTo(MAX_OUTAGE_MILLIS);
    shard.replicas.stream()
        .filter(replica -> !replica.hasProcess())
        .forEach(SimulatedReplica::start);
    assertReturnWithoutCopy();
  }

  /** Its log has no configuration, so it starts with the topology's voters, which lack it. */
  @Test
  void replacedVoterFillsItsOwnGapOnReturn() {
    createShard(1, SimulatedShard.SMALL_OPTIONS);
    SimulatedReplica replaced = shard.getReplica(1);
    Cancellable blockedFilling = GapFaults.blockFilling(shard.network);
    replaced.powerOff();
    shard.runFor(10_000);
    replaced.start();
    shard.waitUntil("a gap", replaced::hasGap);
    shard.runFor(1000);
    replaced.powerOff();
    blockedFilling.cancel();
    shard.runFor(2000);
    installSpare(1, 5);
    shard.runFor(10_000);
    shard.committedVoters.subList(0, shard.committedVoters.size() - 1).clear();

    replaced.start();

    assertThat(shard.waitUntil("the return", () -> controller.getCommitted().move() == null))
        .isLessThan(15_000);
  }

  @Test
  void primaryRefusesASpareForAVoterThatAnswers() {
    createShard(1, OPTIONS);

    assertThat(proposeSpare(1, 7)).isEqualTo("a-1 answers, so it needs no spare");
    assertThat(proposeSpare(shard.getPrimaryIndex(), 7)).endsWith("needs no spare");
  }

  @Test
  void spareCopiesOnlyAfterTheCopyDelayAndTheReplacedVoterStillReturns() {
    createShard(1, OPTIONS.withGaps(OPTIONS.gaps().withSpareCopyDelay(MINUTES.toNanos(2))));
    SimulatedReplica spare = loseSite(0);

    shard.runFor(110_000);
    assertThat(spare.hasGap()).isTrue();
    shard.waitUntil("the spare's copy", () -> !spare.hasGap());

    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    assertOriginalVoters();
  }

  @Test
  void spareCopiesAMinuteAfterASecondFault() {
    createShard(1, OPTIONS);
    SimulatedReplica spare = loseSite(0);

    shard.getReplica(4).powerOff();

    shard.runFor(55_000);
    assertThat(spare.hasGap()).isTrue();
    assertThat(shard.waitUntil("the spare's copy", () -> !spare.hasGap())).isLessThan(15_000);
  }

  /** Only site b then has the history, so the spare's acknowledgements commit nothing. */
  @Test
  void spareCopiesAfter15SecondsWithoutACommit() {
    createShard(1, OPTIONS);
    SimulatedReplica spare = loseSite(0);
    SimulatedReplica emptied = shard.getReplica(4);
    emptied.powerOff();
    emptied.wipe();
    emptied.start();
    emptied.stateMachine.setChunkDelay(MINUTES.toNanos(60));

    assertThat(measureOutageMillis()).isGreaterThan(14_000);
    assertThat(shard.waitUntil("the spare's copy", () -> !spare.hasGap())).isLessThan(10_000);
    assertThat(measureOutageMillis()).isLessThanOrEqualTo(MAX_OUTAGE_MILLIS);
  }

  @Test
  void spareCopiesNeitherAfterItsIsolationNorWhileTheShardIsIdle() {
    createShard(1, OPTIONS);
    SimulatedReplica spare = loseSite(0);
    Cancellable partition = shard.isolate(List.of(spare));
    shard.runFor(30_000);
    partition.cancel();
    shard.stopWrites();

    shard.runFor(90_000);

    assertThat(spare.hasGap()).isTrue();
  }

  /** All five must acknowledge, and no three of them have committed an entry to skip to. */
  @Test
  void emptiedSpareCopiesAfterAPowerLossOnAllVoters() {
    createShard(1, SimulatedShard.SMALL_OPTIONS);
    shard.getReplica(1).powerOff();
    shard.runFor(2000);
    SimulatedReplica spare = installSpare(1, 5);
    shard.getReplicas(0, 2, 3, 4, 5).forEach(SimulatedReplica::powerOff);
    spare.wipe();
    shard.getReplica(4).wipe();

    shard.getReplicas(0, 2, 3, 4, 5).forEach(SimulatedReplica::start);

    shard.runFor(10_000);
    assertThat(measureOutageMillis()).isLessThanOrEqualTo(MAX_OUTAGE_MILLIS);
  }

  @Test
  void spareCopiesAtOnceWhenTheReturnIsAbandoned() {
    createShard(1, OPTIONS);
    SimulatedReplica spare = loseSite(0);

    SimulatedReplica primary = shard.getReplica(shard.getPrimaryIndex());
    assertThat(primary.log.changeConfiguration(primary.log.getConfiguration().withoutLearner()))
        .isNull();

    assertThat(shard.waitUntil("the spare's copy", () -> !spare.hasGap())).isLessThan(5000);
  }

  /** Only two voters other than the replaced one have the history that the spare would skip. */
  @Test
  void spareThatCannotSkipNeitherCopiesNorVotes() {
    createShard(1, SimulatedShard.SMALL_OPTIONS);
    shard.getReplica(3).powerOff();
    Cancellable partition = shard.isolate(shard.getReplicas(1));
    shard.runFor(1000);
    assertThat(proposeSpare(1, 5)).isNull();
    partition.cancel();
    shard.getReplica(4).powerOff();

    shard.runFor(20_000);

    SimulatedReplica spare = shard.getReplica(5);
    assertThat(controller.getCommitted().isLearner(spare.spec.id())).isTrue();
    assertThat(spare.hasGap()).isFalse();
    assertThat(spare.getCounter(INSTALLED_SNAPSHOTS)).isZero();
  }

  private void assertOriginalVoters() {
    shard.waitUntil("the end of the return", () -> controller.getCommitted().move() == null);
    shard.waitUntilHealthy();
    assertThat(controller.getCommitted().voters()).isEqualTo(shard.topology.getReplicas());
  }

  private void assertReturnWithoutCopy() {
    assertOriginalVoters();
    assertThat(shard.replicas).allMatch(replica -> replica.getCounter(INSTALLED_SNAPSHOTS) == 0);
  }

  /** Returns the repair of {@code fault}, if that does not end by itself. */
  private Cancellable injectFault(Fault fault, SimulatedReplica target) {
    SimulatedProcess process = target.machine.getProcess();
    return switch (fault) {
      case KILL -> {
        target.kill();
        yield target::start;
      }
      case POWER_LOSS -> {
        target.powerOff();
        yield target::start;
      }
      case REBOOT -> {
        target.powerOff();
        yield shard.scheduler.schedule(SECONDS.toNanos(5), target::start);
      }
      case REBOOT_BESIDE_CLOCK_STEP -> {
        injectFault(Fault.REBOOT, target);
        SimulatedReplica other =
            shard.replicas.stream().filter(SimulatedReplica::isAlive).findFirst().orElseThrow();
        yield shard.scheduler.schedule(
            SECONDS.toNanos(3), () -> other.machine.stepWallClock(SECONDS.toNanos(2)));
      }
      case SUSPENSION ->
          shard.scheduler.schedule(
              MILLISECONDS.toNanos(shard.random.nextInt(1100, 6000)),
              target.machine.suspend(/* keepsWallClock= */ true)::cancel);
      case PAUSE -> {
        process.pause();
        yield process::resume;
      }
      case PARTITION -> shard.isolate(List.of(target));
      case SLOW_DISK -> {
        target.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(shard.random.nextInt(100, 3000)));
        yield () -> target.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(1));
      }
    };
  }

  /** Returns the longest time in the next 20 s in which no new write commits. */
  private long measureOutageMillis() {
    long lastCommitTime = shard.scheduler.getTime();
    long longestNanos = 0;
    int nextWriteIndex = shard.writes.size();
    for (int step = 0; step < 2000; step++) {
      shard.runFor(10);
      longestNanos = Math.max(longestNanos, shard.scheduler.getTime() - lastCommitTime);
      int primaryIndex = shard.getPrimaryIndex();
      EntryId committed =
          primaryIndex < 0 ? EntryId.NONE : shard.getReplica(primaryIndex).log.getCommitted();
      for (int index = nextWriteIndex; index < shard.writes.size(); index++) {
        EntryId write = shard.writes.get(index);
        if (write.term() == committed.term() && write.index() <= committed.index()) {
          nextWriteIndex = index + 1;
          lastCommitTime = shard.scheduler.getTime();
        }
      }
    }
    return NANOSECONDS.toMillis(longestNanos);
  }
}
