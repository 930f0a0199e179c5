package io.cellgate.node;

import io.cellgate.node.primary.PrimaryTerm;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.ShardState;
import io.cellgate.node.state.StateTransfer;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.storage.Engine;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.VersionStore;
import java.io.UncheckedIOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves old history into the engine, flushes the engine, and lets the log drop what is flushed. */
final class EngineWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(EngineWriter.class);

  /** Evicting in steps this far apart merges the writes to hot keys and spares an idle node. */
  private static final int EVICTIONS_PER_HISTORY = 8;

  /** An eviction larger than this many full log entries is written off the event loop. */
  private static final int MAX_INLINE_ENTRIES = 4;

  private static final long MAX_UNFLUSHED_LOG_BYTES = 256 << 20;

  private final NodeContext context;
  private final Engine engine;
  private final LongSupplier evictionLimit;
  private final StateTransfer transfer;
  private long evictionTarget;
  private boolean evicting;
  private boolean flushing;
  private long lastFlushNanoTime;
  private long unflushedLogBytes;

  /** While memory allows, no history above {@code evictionLimit} is evicted. */
  EngineWriter(
      NodeContext context, Engine engine, StateTransfer transfer, LongSupplier evictionLimit) {
    this.transfer = transfer;
    this.evictionLimit = evictionLimit;
    this.context = context;
    this.engine = engine;
    this.lastFlushNanoTime = context.loop().nanoTime();
  }

  void recordApplied(LogEntry entry) {
    unflushedLogBytes += entry.payload().length;
  }

  /** Evicts the history that no read needs, sparing the snapshots that {@code primary} has open. */
  void evictHistory(@Nullable PrimaryTerm primary) {
    NodeLimits limits = context.limits();
    VersionStore versions = context.state().getVersions();
    long closedPosition = context.state().getClosedPosition();
    boolean hasSpareMemory = versions.getMemoryBytes() < limits.historyBytes() / 2;
    evictionTarget = getHistoryStart();
    if (versions.getMemoryBytes() < limits.historyBytes() * 3 / 4) {
      evictionTarget = Math.min(evictionTarget, evictionLimit.getAsLong());
    }
    if (primary != null && hasSpareMemory) {
      long lowestPinned =
          Math.max(versions.getFloorPosition(), closedPosition - limits.maxPinnedHistoryNanos());
      evictionTarget = Math.min(evictionTarget, primary.findOldestSnapshot(lowestPinned));
    }
    if (!evicting
        && (!hasSpareMemory
            || evictionTarget - versions.getFloorPosition()
                > limits.historyNanos() / EVICTIONS_PER_HISTORY)) {
      evictStep();
    }
  }

  private void evictStep() {
    evicting = evictThrough(evictionTarget);
    if (evicting) {
      context.loop().executeAfterIo(this::evictStep);
    }
  }

  /**
   * Does a bounded part of moving the history through {@code position}; true if more may follow.
   */
  private boolean evictThrough(long position) {
    VersionStore versions = context.state().getVersions();
    if (versions.releaseStored()) {
      return true;
    }
    Eviction eviction = transfer.isInstalling() ? null : context.state().startEviction(position);
    if (eviction == null) {
      return false;
    }
    if (eviction.getMemoryBytes() <= (long) MAX_INLINE_ENTRIES * context.limits().maxEntryBytes()) {
      versions.finishEviction(eviction, eviction.tryWrite());
      return versions.releaseStored();
    }
    context
        .loop()
        .executeBlocking(
            eviction::tryWrite,
            written -> {
              versions.finishEviction(eviction, written);
              if (written && !evicting) {
                evictStep();
              }
            });
    return false;
  }

  /** Returns whether history that should have left memory fills it, so that applying must wait. */
  boolean isBacklogged() {
    VersionStore versions = context.state().getVersions();
    return versions.getMemoryBytes() > context.limits().historyBytes()
        && versions.hasChangeThrough(getHistoryStart());
  }

  /** Evicts one step of a backlog, and returns whether there was one and the engine accepted it. */
  boolean evictBacklog() {
    return isBacklogged() && evictThrough(getHistoryStart());
  }

  private long getHistoryStart() {
    return context.state().getClosedPosition() - context.limits().historyNanos();
  }

  void flushIfDue() {
    long now = context.loop().nanoTime();
    if (flushing
        || (now - lastFlushNanoTime < context.limits().flushIntervalNanos()
            && unflushedLogBytes < MAX_UNFLUSHED_LOG_BYTES)) {
      return;
    }
    flushing = true;
    lastFlushNanoTime = now;
    unflushedLogBytes = 0;
    EntryId stored = ShardState.readStoredEntry(engine);
    context
        .loop()
        .executeBlocking(
            this::tryFlush,
            flushed -> {
              flushing = false;
              if (flushed) {
                context.log().compactThrough(stored);
              }
            });
  }

  private boolean tryFlush() {
    try {
      engine.flush();
      return true;
    } catch (UncheckedIOException e) {
      LOGGER.warn("The engine flush failed; the log is kept until one succeeds", e);
      return false;
    }
  }
}
