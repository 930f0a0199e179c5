package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.runtime.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that is slow for its peers leads no shard. */
final class SlowHostPlacementScenarioTest extends PrimaryPlacementScenario {
  enum Slowness {
    DISK,
    DELAY,
    LOSS,
    CPU,
    SEVERE_CPU
  }

  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void warmUp() {
    runForMillis(10_000);
  }

  private Cancellable slowDown(SimulatedNode node, Slowness slowness) {
    Machine machine = node.getMachine();
    return switch (slowness) {
      case DISK -> {
        machine.setDiskLatencyNanos(MILLISECONDS.toNanos(80));
        yield () -> machine.setDiskLatencyNanos(cluster.getConfig().diskLatencyNanos());
      }
      case DELAY -> addLatency(machine, () -> MILLISECONDS.toNanos(200));
      case LOSS ->
          addLatency(machine, () -> random.nextInt(5) == 0 ? MILLISECONDS.toNanos(200) : 0);
      case CPU -> starve(node, 150);
      case SEVERE_CPU -> starve(node, 650);
    };
  }

  private Cancellable addLatency(Machine machine, LongSupplier nanos) {
    return cluster.getNetwork().addLatency((sender, _) -> sender.equals(machine), nanos);
  }

  /**
   * Pauses the process for up to {@code maxPauseMillis} at a time, and runs it for 10 ms in
   * between.
   */
  private Cancellable starve(SimulatedNode node, int maxPauseMillis) {
    boolean[] starving = {true};
    schedulePause(node, maxPauseMillis, starving);
    return () -> starving[0] = false;
  }

  private void schedulePause(SimulatedNode node, int maxPauseMillis, boolean[] starving) {
    if (starving[0]) {
      long pauseNanos = MILLISECONDS.toNanos(random.nextInt(maxPauseMillis - 100, maxPauseMillis));
      scheduler.schedule(pauseNanos, node.pause()::cancel);
      scheduler.schedule(
          pauseNanos + MILLISECONDS.toNanos(10),
          () -> schedulePause(node, maxPauseMillis, starving));
    }
  }

  private boolean leadsAShard(SimulatedNode node) {
    // A paused primary has no status.
    return findPrimaries().stream()
        .anyMatch(primary -> primary == null || primary.getNode().equals(node));
  }

  @ParameterizedTest
  @EnumSource
  void slowHostHasNoPrimariesUntilItRecovers(Slowness slowness) {
    List<HostedReplica> preferred = findPrimaries();
    SimulatedNode node = getNode(0, 0);
    addFault(slowDown(node, slowness));
    writeForMillis(4500);

    assertThat(leadsAShard(node)).isFalse();
    simulation.waitUntilSolved(() -> getReplica(0, 0).findStatus() == null ? "paused" : null);
    assertThat(getReplica(0, 0).findStatus().replication().slowness()).startsWith("slow host");
    assertSettled(250);
    assertThat(findPrimaries().subList(1, 3)).isEqualTo(preferred.subList(1, 3));
    heal();
    runForMillis(45_000);
    assertThat(findPrimaries()).isEqualTo(preferred);
  }

  @Test
  void followerThatIsTooFarBehindToServeIsShownAsRecovering() {
    HostedReplica follower = getReplica(0, 4);
    delayApply(follower, 20);
    runForMillis(6000);
    assertThat(follower.findStatus().role()).isEqualTo(NodeStatus.Role.RECOVERING);
    heal();
    runForMillis(1000);
    assertThat(follower.findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
  }

  @Test
  void slowHostIsNotElectedWhenItsSuccessorFails() {
    SimulatedNode node = getNode(0, 0);
    addFault(slowDown(node, Slowness.DELAY));
    writeForMillis(5000);
    long electionCount = countElections();
    HostedReplica successor = cluster.findPrimary(0);
    long lostCount =
        findPrimaries().stream()
            .filter(other -> other.getNode().equals(successor.getNode()))
            .count();
    successor.getNode().losePower();
    runForMillis(1900);

    assertThat(leadsAShard(node)).isFalse();
    assertThat(countElections()).isEqualTo(electionCount + lostCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600})
  void occasionalPausesMoveNoPrimary(int pauseMillis) {
    long electionCount = countElections();
    for (int round = 0; round < 8; round++) {
      scheduler.schedule(
          MILLISECONDS.toNanos(70L * round),
          () ->
              scheduler.schedule(MILLISECONDS.toNanos(pauseMillis), getNode(0, 0).pause()::cancel));
      writeForMillis(5000);
    }

    assertThat(countElections()).isEqualTo(electionCount);
  }

  @Test
  void suspensionOfAHostDoesNotMakeItsLinksLookSlow() {
    SimulatedNode node = getNode(0, 4);
    for (int round = 0; round < 20; round++) {
      Cancellable suspension = node.getMachine().suspend(/* keepsWallClock= */ true);
      runForMillis(45);
      suspension.cancel();
      runForMillis(1430);
    }
    runForMillis(5000);

    assertThat(getReplica(0, 4).findStatus().replication().slowness()).isEmpty();
  }

  @Test
  void hostThatRestartsBehindASlowLinkGetsNoPrimary() {
    SimulatedNode node = getNode(0, 0);
    node.crash();
    addFault(slowDown(node, Slowness.DELAY));
    runForMillis(5000);
    node.start();
    runForMillis(5000);

    assertSettled(250);
    assertThat(leadsAShard(node)).isFalse();
  }

  @Test
  void hostThatIsSlowOnlyAsPrimaryReturnsEverMoreRarely() {
    SimulatedNode node = getNode(0, 0);
    List<Integer> absenceSeconds = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      Cancellable fault = slowDown(node, Slowness.DISK);
      writeForMillis(4500);
      fault.cancel();
      int seconds = 0;
      for (; !leadsAShard(node) && seconds < 300; seconds++) {
        runForMillis(1000);
      }
      absenceSeconds.add(seconds);
    }
    assertThat(absenceSeconds.get(0)).isBetween(30, 45);
    assertThat(absenceSeconds.get(1)).isBetween(60, 75);
    assertThat(absenceSeconds.get(2)).isBetween(180, 195);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "DELAY", "LOSS", "CPU"})
  void uniformlySlowClusterKeepsItsPrimaries(Slowness slowness) {
    long electionCount = countElections();
    cluster.getNodes().forEach(node -> addFault(slowDown(node, slowness)));
    writeForMillis(5000);
    runForMillis(30_000);

    assertThat(cluster.getCounters().getCounter("replication_slow_host_detections_total").sum())
        .isZero();
    assertThat(countElections()).isEqualTo(electionCount);
  }
}
