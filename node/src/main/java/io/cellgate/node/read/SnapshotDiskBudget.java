package io.cellgate.node.read;

import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.service.NodeContext;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.SnapshotView;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the disk space that a replica's retained snapshots take, and finds those with too much.
 */
final class SnapshotDiskBudget {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDiskBudget.class);

  private record DiskUsage(List<Long> retainedBytes, long freeBytes) {}

  private final NodeContext context;
  private final Engine engine;

  /** What this replica's largest cut retains. Its other cuts mostly share those files. */
  private final MemoryBudget.Account account;

  private boolean checking;
  private long lastCheckNanoTime;

  SnapshotDiskBudget(NodeContext context, Engine engine) {
    this.context = context;
    this.engine = engine;
    this.account = context.loop().openAccount(context.loop().getBudgets().snapshotFiles());
    this.lastCheckNanoTime = context.loop().nanoTime();
  }

  /** Returns what the snapshots of the node's other replicas retain, on the same disk. */
  long getOtherReplicasBytes() {
    return account.getOtherAccountsBytes();
  }

  /** If a check is due, passes each of {@code cuts} that exceeds a limit to {@code release}. */
  void checkIfDue(Collection<RetainedSnapshot> cuts, BiConsumer<RetainedSnapshot, String> release) {

    long now = context.loop().nanoTime();
    if (cuts.isEmpty()) {
      account.setUsedBytes(0);
      return;
    }
    long intervalNanos =
        RetainedSnapshot.getCheckIntervalNanos(cuts) + RetainedSnapshot.getCheckDelayNanos(context);
    if (checking || now - lastCheckNanoTime < intervalNanos) {
      return;
    }
    lastCheckNanoTime = now;
    List<RetainedSnapshot> measuredCuts = new ArrayList<>();
    List<LongSupplier> measurements = new ArrayList<>();
    for (RetainedSnapshot cut : cuts) {
      if (cut.view instanceof Checkpoint checkpoint) {
        measuredCuts.add(cut);
        measurements.add(() ->
            checkpoint.getRetainedBytes()
                + (cut.isNamed()
                    ? engine.estimateBytes(ChangedKeys.getRecordsSince(cut.getId()))
                    : 0));
      } else if (cut.view instanceof SnapshotView && !cut.checkpointRequested) {
        // RocksDB does not report what a snapshot retains, so every later write counts.
        long byteCount = context.state().getWrittenBytes() - cut.startWrittenBytes;
        measuredCuts.add(cut);
        measurements.add(() -> byteCount);
      }
    }
    if (measuredCuts.isEmpty()) {
      account.setUsedBytes(0);
      return;
    }
    checking = true;
    context
        .loop()
        .executeBlocking(
            () -> measureUsage(measurements),
            usage -> {
              checking = false;
              usage.ifPresent(measured -> enforceLimits(measuredCuts, measured, release));
            });
  }

  private Optional<DiskUsage> measureUsage(List<LongSupplier> measurements) {
    try {
      return Optional.of(
          new DiskUsage(
              measurements.stream().map(LongSupplier::getAsLong).toList(),
              engine.getFreeDiskBytes()));
    } catch (UncheckedIOException e) {
      LOGGER.warn("The disk usage of the retained snapshots could not be measured", e);
      return Optional.empty();
    }
  }

  private void enforceLimits(
      List<RetainedSnapshot> cuts, DiskUsage usage, BiConsumer<RetainedSnapshot, String> release) {
    long maxKeptBytes = 0;
    for (int index = 0; index < cuts.size(); index++) {
      RetainedSnapshot cut = cuts.get(index);
      cut.retainedBytes = usage.retainedBytes().get(index);
      String limit =
          RetainedSnapshot.findExceededLimit(
              cut.retention, cut.retainedBytes, usage.freeBytes() - getOtherReplicasBytes());
      if (limit == null) {
        maxKeptBytes = Math.max(maxKeptBytes, cut.retainedBytes);
      } else {
        String reason = "it retained " + cut.retainedBytes + " bytes, more than " + limit;
        LOGGER.warn("Releasing the retained snapshot of {}: {}", cut.retention.owner(), reason);
        release.accept(cut, reason);
      }
    }
    account.setUsedBytes(maxKeptBytes);
  }
}
