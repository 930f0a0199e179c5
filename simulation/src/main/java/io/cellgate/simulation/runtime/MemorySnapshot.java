package io.cellgate.simulation.runtime;

import io.cellgate.core.runtime.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/**
 * A snapshot of a running machine: its process's memory and tasks, the disks that it has open, and
 * both clocks. The process continues from there, and notices only that its connections are reset.
 */
public final class MemorySnapshot {
  private static final Set<Class<?>> SHARED_CLASSES =
      Set.of(
          Scheduler.class,
          Scheduler.Event.class,
          Machine.class,
          SimulatedProcess.class,
          SimulatedNetwork.class,
          SimulatedConnection.class,
          RaceDetector.class,
          Counters.class,
          LongAdder.class);

  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final long clockTime;
  private final List<Scheduler.PendingTask> tasks;
  private final List<SimulatedConnection> connections;
  private final HeapSnapshot heap;

  /**
   * Takes the snapshot of {@code process}, which must be {@link SimulatedProcess#isBetweenEvents}.
   *
   * @param isShared selects the caller's objects that the process reaches but does not own
   */
  public MemorySnapshot(
      SimulatedProcess process, SimulatedNetwork network, Predicate<Object> isShared) {
    this.process = process;
    this.network = network;
    clockTime = process.getMachine().readClock();
    tasks = network.scheduler.listTasks(process);
    connections = network.listOpenConnections(process);
    List<Object> roots = new ArrayList<>(tasks);
    roots.add(process.getPendingWork());
    roots.add(network.getAttachment(process));
    connections.forEach(connection -> roots.add(connection.getHandler()));
    heap = new HeapSnapshot(roots, isShared.or(MemorySnapshot::isShared), _ -> false);
  }

  static boolean isShared(Object object) {
    return SHARED_CLASSES.contains(object.getClass());
  }

  public boolean canRevert() {
    return process.isBetweenEvents();
  }

  public void revertMachine() {
    network.listOpenConnections(process).forEach(connection -> connection.handleExit(process));
    heap.restoreValues();
    Machine machine = process.getMachine();
    machine.rewindClock(machine.readClock() - clockTime, /* keepsWallClock= */ false);
    network.scheduler.replaceTasks(process, tasks);
    connections.forEach(connection -> process.execute(connection.getHandler()::onClose));
  }
}
