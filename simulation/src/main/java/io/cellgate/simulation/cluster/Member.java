package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.Network;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node or a router, across all of its restarts. */
public abstract sealed class Member permits SimulatedNode, SimulatedRouter {
  final SimulatedCluster cluster;
  private final Machine machine;
  private @Nullable PositionClock clock;

  Member(SimulatedCluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
  }

  public Machine getMachine() {
    return machine;
  }

  /** Starts a process, unless there is one. */
  public final void start() {
    if (machine.getProcess() == null) {
      SimulatedProcess process = machine.startProcess();
      PositionClock newClock =
          new PositionClock(
              process::nanoTime,
              machine::readWallClock,
              cluster.getTopology().getInitialPosition());
      Network network = cluster.getNetwork().attach(process);
      clock = newClock;
      process.execute(() -> runProgram(process, network, newClock));
    }
  }

  /** Kills the process. The operating system keeps its written data and closes its connections. */
  public final void crash() {
    applyToProcess(SimulatedProcess::kill);
  }

  public void losePower() {
    machine.powerOff();
  }

  /** Pauses the process, if there is one, until the result is cancelled. */
  public final Cancellable pause() {
    SimulatedProcess process = machine.getProcess();
    if (process == null) {
      return Cancellable.NONE;
    }
    process.pause();
    return process::resume;
  }

  /** Moves the process's position clock forward, as a message from a faster peer would. */
  public final void advanceClock(long nanos) {
    PositionClock current = requireNonNull(clock);
    applyToProcess(
        process -> process.execute(() -> current.observe(current.getPosition() + nanos)));
  }

  public final void applyToProcess(Consumer<SimulatedProcess> action) {
    SimulatedProcess process = machine.getProcess();
    if (process != null) {
      action.accept(process);
    }
  }

  @Override
  public final String toString() {
    return machine.getId();
  }

  /** Gives the process the cluster's newest topology. Runs on its event loop. */
  abstract void followTopology();

  abstract void runProgram(SimulatedProcess process, Network network, PositionClock clock);
}
