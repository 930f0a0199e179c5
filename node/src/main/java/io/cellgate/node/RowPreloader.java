package io.cellgate.node;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.service.NodeContext;
import io.cellgate.storage.Engine;
import io.cellgate.storage.RowBatch;
import io.cellgate.storage.VersionStore;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans a replica into the row cache if its point reads miss that, and its data fits. A row then
 * costs about a fiftieth of its first read by key. See journal/row-cache.md.
 */
final class RowPreloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowPreloader.class);

  /** A replica that has fewer reads of uncached rows is not worth a scan. */
  static final int MIN_MISS_COUNT = 32;

  /** The next scan waits until misses have cost as much as the last one. */
  private static final int ROWS_PER_MISS = 50;

  private final NodeContext context;
  private final Engine engine;
  private final LongAdder preloadedRows;
  private KeyRange remainingRange = KeyRange.ALL_KEYS;
  private long missCount;
  private long requiredMissCount = MIN_MISS_COUNT;
  private long scannedRowCount;
  private boolean isRunning;

  RowPreloader(NodeContext context, Engine engine) {
    this.context = context;
    this.engine = engine;
    this.preloadedRows = context.counters().getCounter("node_rows_preloaded_total");
  }

  /** Must be called periodically. It also resumes a scan that a write of the engine has paused. */
  void startScanIfDue() {
    VersionStore versions = context.state().getVersions();
    missCount += versions.takeCacheMissCount();
    if (!isRunning && missCount >= requiredMissCount && versions.hasCacheSpace()) {
      isRunning = true;
      context.loop().acquirePermit(context.loop().getBudgets().rowPreloads(), this::checkSize);
    }
  }

  private void checkSize(Cancellable permit) {
    context
        .loop()
        .executeBlocking(
            () -> engine.estimateBytes(KeyRange.ALL_KEYS),
            dataBytes -> {
              if (dataBytes <= context.state().getCacheShareBytes()) {
                readNextBatch(permit);
              } else {
                finishScan(permit, 2 * requiredMissCount);
              }
            });
  }

  private void readNextBatch(Cancellable permit) {
    VersionStore versions = context.state().getVersions();
    if (versions.isEvicting() || !versions.hasCacheSpace()) {
      pauseScan(permit);
      return;
    }
    RowBatch batch = versions.createRowBatch(remainingRange);
    context
        .loop()
        .executeBlocking(
            () -> tryReadRows(batch),
            isRead -> {
              if (!isRead) {
                finishScan(permit, 2 * requiredMissCount);
              } else if (versions.tryCacheRows(batch)) {
                continueAfter(batch, permit);
              } else {
                pauseScan(permit);
              }
            });
  }

  private boolean tryReadRows(RowBatch batch) {
    try {
      batch.readRows();
      return true;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot preload the rows of {}: {}", context.spec().id(), e.getMessage());
      return false;
    }
  }

  private void continueAfter(RowBatch batch, Cancellable permit) {
    scannedRowCount += batch.getRowCount();
    preloadedRows.add(batch.getRowCount());
    KeyRange nextRange = batch.findRemainingRange();
    if (nextRange == null) {
      finishScan(permit, MIN_MISS_COUNT + scannedRowCount / ROWS_PER_MISS);
    } else {
      remainingRange = nextRange;
      readNextBatch(permit);
    }
  }

  private void finishScan(Cancellable permit, long nextRequiredMissCount) {
    remainingRange = KeyRange.ALL_KEYS;
    scannedRowCount = 0;
    missCount = 0;
    requiredMissCount = nextRequiredMissCount;
    pauseScan(permit);
  }

  private void pauseScan(Cancellable permit) {
    isRunning = false;
    permit.cancel();
  }
}
