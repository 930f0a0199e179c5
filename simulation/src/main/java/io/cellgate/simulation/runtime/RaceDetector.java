package io.cellgate.simulation.runtime;

import io.cellgate.core.runtime.Partition;
import io.cellgate.core.runtime.PartitionedLoop.PartitionRun;
import io.cellgate.core.runtime.ThreadSafe;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Fails a run in which two partitions change the same field or array element in parallel phases,
 * unless it is {@link ThreadSafe}. The phases need not be the same: all partitions run the same
 * code, so real threads would do both at once sooner or later.
 */
public final class RaceDetector {
  private final int samplingInterval;
  private final Predicate<Object> isOutsideProcess;
  private final IdentityHashMap<Object, Map<Object, Partition>> writersByObjectAndSlot =
      new IdentityHashMap<>();
  private long runCount;

  /**
   * Creates the detector of one process.
   *
   * @param samplingInterval one run of a partition in this many is examined, or none if it is 0
   * @param isOutsideProcess selects the objects that the process reaches but does not own
   */
  public RaceDetector(int samplingInterval, Predicate<Object> isOutsideProcess) {
    this.samplingInterval = samplingInterval;
    this.isOutsideProcess = isOutsideProcess;
  }

  void runPartition(PartitionRun run) {
    if (samplingInterval == 0 || ++runCount % samplingInterval != 0) {
      run.run();
      return;
    }
    HeapSnapshot before =
        new HeapSnapshot(
            List.of(run),
            isOutsideProcess.or(RaceDetector::isUnchecked),
            field -> field.isAnnotationPresent(ThreadSafe.class));
    run.run();
    before.listChanges().forEach(change -> recordWrite(change, run.partition()));
  }

  private static boolean isUnchecked(Object object) {
    return object.getClass().isAnnotationPresent(ThreadSafe.class)
        || object.getClass().getPackage() == RaceDetector.class.getPackage()
        || MemorySnapshot.isShared(object);
  }

  private void recordWrite(HeapSnapshot.Change change, Partition writer) {
    Partition firstWriter =
        writersByObjectAndSlot
            .computeIfAbsent(change.object(), _ -> new HashMap<>())
            .putIfAbsent(change.slot(), writer);
    if (firstWriter != null && !firstWriter.equals(writer)) {
      throw new InvariantViolation(
          "NoDataRace",
          "partitions %d and %d both change %s in parallel phases; change it in EventLoop.runExclusively, or synchronize it and mark it @ThreadSafe"
              .formatted(firstWriter.getIndex(), writer.getIndex(), change.description()));
    }
  }
}
