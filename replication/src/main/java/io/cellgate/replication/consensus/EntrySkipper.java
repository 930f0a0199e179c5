package io.cellgate.replication.consensus;

import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.GapOptions;
import io.cellgate.replication.consensus.RaftMessage.SkipOffer;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogGap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which {@link SkipOffer}s this replica takes. Entries that it drops are sent a second
 * time, so it drops none if the catch-up would then never end.
 */
final class EntrySkipper {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntrySkipper.class);

  private final LocalReplica replica;
  private final EntryLog log;
  private final LongAdder skipCount;
  private final LongAdder extensionCount;

  /** The gap as the last offer that this process took has left it. */
  private @Nullable LogGap lastGap;

  /**
   * The highest limit that the log after a gap has reached since this replica was last caught up,
   * or -1. It then lags because it refuses entries, and would do so again after each further skip.
   */
  private long reachedLimitBytes = -1;

  /**
   * The highest limit under which this replica has skipped again since then. It counts as reached
   * with the next one, so that free space that comes and goes allows no further skip.
   */
  private long resumedLimitBytes;

  EntrySkipper(LocalReplica replica, Counters counters) {
    this.skipCount = counters.getCounter("replication_log_skips_total");
    this.extensionCount = counters.getCounter("replication_log_gap_extensions_total");
    this.replica = replica;
    this.log = replica.log;
  }

  /**
   * Returns whether to continue the log after the entry of {@code offer}, which it has not reached.
   */
  boolean shouldSkip(SkipOffer offer) {
    long skippedCount = offer.skipped().index() - log.getLast().index();
    LogGap gap = log.findGap();
    if (gap == null && replica.host.getGapUsage() == GapOptions.Usage.ABOVE_LIMIT) {
      return false;
    }
    // Each further skip needs twice the limit, as after disk space was freed, so the skips end.
    boolean hasReachedLimit = replica.host.getGapLimitBytes() / 2 <= reachedLimitBytes;
    if (hasReachedLimit && !offer.needsCopy() && (gap == null || hasFillingBegun(gap))) {
      return false;
    }
    long droppedCount =
        gap == null || offer.needsCopy() ? 0 : log.getLast().index() - gap.last().index();
    return skippedCount > droppedCount;
  }

  /** See {@link EntryLog#skipEntries}. */
  void skipEntries(long keptIndex, SkipOffer offer) {
    log.skipEntries(keptIndex, offer.skipped(), offer.configuration(), offer.termStarts());
    LOGGER.info(
        "{} stores the entries after index {} while it catches up",
        replica.peers.getSpec(replica.index).id(),
        offer.skipped().index());
    if (reachedLimitBytes >= 0) {
      resumedLimitBytes = Math.max(resumedLimitBytes, replica.host.getGapLimitBytes());
    }
    recordSkip(skipCount);
  }

  /** Frees the log through {@code skipped} if the node holds too much of it after gaps. */
  void extendGapIfNeeded(EntryId skipped) {
    LogGap gap = log.findGap();
    if (gap == null
        || replica.host.getGapUsage() == GapOptions.Usage.BELOW_TARGET
        || skipped.index() <= gap.last().index()
        || skipped.index() > log.getDurable().index()) {
      return;
    }
    boolean converges =
        lastGap == null
            || !hasFillingBegun(gap)
            || skipped.index() - gap.previous().index() < lastGap.getEntryCount();
    if (converges && log.hasEntry(skipped)) {
      log.extendGap(skipped);
      recordSkip(extensionCount);
    }
  }

  /** A copy changes {@code gap} only when it is installed. */
  private boolean hasFillingBegun(LogGap gap) {
    return lastGap != null && !lastGap.previous().equals(gap.previous());
  }

  /** Records that this replica refuses entries, because the log after its gap is at the limit. */
  void recordLimitReached() {
    long limitBytes = Math.max(resumedLimitBytes, replica.host.getGapLimitBytes());
    reachedLimitBytes = Math.max(reachedLimitBytes, limitBytes);
  }

  /** Records that the log has no gap, and every entry that the primary has committed. */
  void recordCatchUp() {
    reachedLimitBytes = -1;
    resumedLimitBytes = 0;
  }

  private void recordSkip(LongAdder counter) {
    lastGap = log.findGap();
    replica.adoptSkippedCommit();
    counter.increment();
  }
}
