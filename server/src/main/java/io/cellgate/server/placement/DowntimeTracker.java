package io.cellgate.server.placement;

import io.cellgate.server.admin.PlacementReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides how long the controller waits for a node that is down. */
final class DowntimeTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DowntimeTracker.class);

  /** A node that can catch up from the log is waited for this many times {@code replace_after}. */
  private static final int CATCH_UP_WAIT_FACTOR = 6;

  private static final Duration RETENTION_CHECK_INTERVAL = Duration.ofMinutes(1);

  private final LongSupplier nanoClock;

  /** Since when each process has answered no round. A new controller starts these times again. */
  private final Map<String, Long> downNanoTimes = new HashMap<>();

  private final Set<String> failedIds = new HashSet<>();
  private final Set<String> overdueIds = new HashSet<>();
  private long nextRetentionCheckNanoTime;

  DowntimeTracker(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextRetentionCheckNanoTime = nanoClock.getAsLong();
  }

  void recordUp(String id) {
    downNanoTimes.remove(id);
    failedIds.remove(id);
    overdueIds.remove(id);
  }

  /** {@code nanoTime} is when the process was sent the request that it has not answered. */
  void recordDown(String id, long nanoTime) {
    downNanoTimes.putIfAbsent(id, nanoTime);
  }

  /** Unless {@code active}, the node is being removed, and no catch-up is waited for. */
  void checkTimeouts(String id, Duration replaceAfter, boolean active) {
    Duration downtime = getDowntime(id);
    if (downtime.dividedBy(active ? CATCH_UP_WAIT_FACTOR : 1).compareTo(replaceAfter) >= 0) {
      markFailed(id);
    } else if (downtime.compareTo(replaceAfter) >= 0) {
      overdueIds.add(id);
    }
  }

  /** Ends the wait for the overdue nodes among {@code listExpiredIds}, which need a copy anyway. */
  void checkRetention(Supplier<List<String>> listExpiredIds) {
    long now = nanoClock.getAsLong();
    if (!failedIds.containsAll(overdueIds) && now - nextRetentionCheckNanoTime >= 0) {
      nextRetentionCheckNanoTime = now + RETENTION_CHECK_INTERVAL.toNanos();
      listExpiredIds.get().stream().filter(overdueIds::contains).forEach(this::markFailed);
    }
  }

  void markFailed(String id) {
    if (failedIds.add(id)) {
      LOGGER.warn(
          "Rebuilding the replicas of {} elsewhere; it has been down for {} s",
          id,
          getDowntime(id).toSeconds());
    }
  }

  boolean hasFailed(String id) {
    return failedIds.contains(id);
  }

  NodeHealth getHealth(String id, @Nullable PlacementReport report) {
    if (hasFailed(id)) {
      return NodeHealth.FAILED;
    }
    return overdueIds.contains(id) ? NodeHealth.OVERDUE : NodeHealth.fromReport(report);
  }

  Duration getDowntime(String id) {
    long now = nanoClock.getAsLong();
    return Duration.ofNanos(now - downNanoTimes.getOrDefault(id, now));
  }
}
