package io.cellgate.replication.log;

import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties and deletes the oldest segment while the log exceeds its budget. Each replica releases
 * the entries there that its state machine holds, and copies the others to the end of the log, so
 * that a lagging shard pins nothing. Released entries that another replica lacks move to the {@link
 * LogArchive} first. All reads and deletions run off the event loop.
 */
final class LogPurger {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogPurger.class);

  private static final int MAX_COPY_BYTES = 64 << 10;
  private static final int MAX_STEP_BYTES = 256 << 10;

  /** Either entries to copy, or the one entry through which the log is released. */
  private record Task(LogStore store, List<Extent> extents, boolean copies, long truncationCount) {}

  private final EventLoop loop;
  private final SegmentFiles files;
  private final LogWriter writer;
  private final LogArchive archive;
  private final Collection<LogStore> stores;
  private final long retainedBytes;
  private final LongAdder copiedEntryCount;

  /** {@code deletedAddress <= durableMinAddress <= emptiedAddress <= targetAddress} */
  private long deletedAddress;

  private long durableMinAddress;
  private long emptiedAddress;
  private long targetAddress;

  /** The budget is checked again once the log has a segment above this address. */
  private long checkedAddress;

  private boolean checkRequested;
  private boolean busy;

  LogPurger(
      EventLoop loop,
      SegmentFiles files,
      LogWriter writer,
      LogArchive archive,
      Collection<LogStore> stores,
      long retainedBytes,
      Counters counters) {
    this.loop = loop;
    this.files = files;
    this.writer = writer;
    this.archive = archive;
    this.stores = stores;
    this.retainedBytes = retainedBytes;
    this.copiedEntryCount = counters.getCounter("replication_log_copied_entries_total");
  }

  /** Continues after the recovered frame that named {@code minAddress}. */
  void resumeAfter(long minAddress) {
    durableMinAddress = minAddress;
    emptiedAddress = minAddress;
    targetAddress = minAddress;
  }

  /** Continues after a durable frame that names {@code minAddress}. */
  void onFrame(long minAddress) {
    durableMinAddress = minAddress;
    if (targetAddress > deletedAddress || files.findNextSegment(checkedAddress) > checkedAddress) {
      requestCheck();
    }
  }

  void requestCheck() {
    loop.runExclusively(() -> {
      checkRequested = true;
      if (!busy) {
        busy = true;
        loop.execute(this::runStep);
      }
    });
  }

  private void runStep() {
    checkRequested = false;
    checkedAddress = files.getEndAddress() - 1;
    if (deletedAddress < durableMinAddress) {
      deleteSegments(durableMinAddress);
      return;
    }
    if (targetAddress == emptiedAddress && isPurgeDue()) {
      targetAddress = files.findNextSegment(emptiedAddress);
    }
    List<Task> tasks = targetAddress > emptiedAddress ? planTasks() : List.of();
    if (tasks.isEmpty()) {
      finishStep();
    } else {
      archiveEntries(
          tasks,
          () ->
              loop.executeBlocking(() -> readTasks(tasks), results -> finishTasks(tasks, results)));
    }
  }

  /** Runs {@code callback} once the archive has the needed entries that {@code tasks} release. */
  private void archiveEntries(List<Task> tasks, Runnable callback) {
    Map<LogStore, List<Extent>> extentsByStore = new LinkedHashMap<>();
    for (Task task : tasks) {
      LogStore store = task.store();
      long lastIndex = task.extents().getLast().lastIndex();
      long archivedIndex = archive.getLast(store).index();
      if (!task.copies() && lastIndex > Math.max(archivedIndex, store.getNeededIndex())) {
        extentsByStore.put(store, store.findExtents(archivedIndex + 1, lastIndex));
      }
    }
    if (extentsByStore.isEmpty() || archive.getLimitBytes() < targetAddress - emptiedAddress) {
      callback.run();
    } else {
      archive.addFile(extentsByStore, files.new BulkReader(emptiedAddress)::readEntries, callback);
    }
  }

  private void finishStep() {
    busy = false;
    if (checkRequested) {
      requestCheck();
    }
  }

  private boolean isPurgeDue() {
    long totalBytes = files.getEndAddress() - emptiedAddress;
    long liveBytes = 0;
    for (LogStore store : stores) {
      ExtentIndex extents = store.durable.extents;
      totalBytes += (long) extents.getSize() * ExtentIndex.EXTENT_COST_BYTES;
      // The term of a replica is live too.
      liveBytes += extents.getLiveBytes() + ExtentIndex.EXTENT_COST_BYTES;
      totalBytes += ExtentIndex.EXTENT_COST_BYTES;
    }
    long garbageBytes = totalBytes - liveBytes;
    // Entries are copied only once garbage outweighs them, which limits write amplification to 2.
    return garbageBytes > retainedBytes
        && (garbageBytes > liveBytes || isOldestSegmentReleasable());
  }

  /** Returns whether the oldest segment has entries, and none of them would have to be copied. */
  private boolean isOldestSegmentReleasable() {
    boolean hasEntries = false;
    for (LogStore store : stores) {
      long lastIndex = findLastIndexInOldestSegment(store);
      if (lastIndex > store.getReleasable().index()) {
        return false;
      }
      hasEntries |= lastIndex > 0;
    }
    return hasEntries;
  }

  private long findLastIndexInOldestSegment(LogStore store) {
    List<Extent> extents = store.durable.listExtentsBelow(files.findNextSegment(emptiedAddress));
    return extents.isEmpty() ? 0 : extents.getLast().lastIndex();
  }

  /** Starts the next part of emptying the segment, and returns what must be read for it. */
  private List<Task> planTasks() {
    List<Task> tasks = new ArrayList<>();
    long copiedBytes = 0;
    boolean empty = true;
    for (LogStore store : stores) {
      if (store.hasPendingPurge() || copiedBytes >= MAX_STEP_BYTES) {
        empty = false;
        continue;
      }
      List<Extent> extents = store.durable.listExtentsBelow(targetAddress);
      if (!extents.isEmpty()) {
        copiedBytes += planEntries(store, extents, tasks);
        empty = false;
      } else if (store.durable.getStateAddress() < targetAddress) {
        store.copyState();
        empty = false;
      }
    }
    if (empty) {
      emptiedAddress = targetAddress;
      writer.setMinAddress(emptiedAddress);
    }
    return tasks;
  }

  /** Plans to release or to copy some of {@code extents}, and returns the bytes to copy. */
  private static long planEntries(LogStore store, List<Extent> extents, List<Task> tasks) {
    long truncationCount = store.durable.getTruncationCount();
    long lastIndex = Math.min(store.getReleasable().index(), extents.getLast().lastIndex());
    if (lastIndex >= extents.getFirst().firstIndex()) {
      tasks.add(
          new Task(
              store,
              store.findExtents(lastIndex, lastIndex),
              /* copies= */ false,
              truncationCount));
      return 0;
    }
    int count = 1;
    long bytes = extents.getFirst().length();
    while (count < extents.size()
        && bytes < MAX_COPY_BYTES
        && extents.get(count).firstIndex() == extents.get(count - 1).lastIndex() + 1) {
      bytes += extents.get(count++).length();
    }
    tasks.add(new Task(store, extents.subList(0, count), /* copies= */ true, truncationCount));
    return bytes;
  }

  private List<List<LogEntry>> readTasks(List<Task> tasks) {
    List<List<LogEntry>> results = new ArrayList<>();
    try {
      for (Task task : tasks) {
        results.add(files.read(task.extents()));
      }
    } catch (IOException error) {
      throw LogCorruptedException.translate("cannot read the oldest log segment", error);
    }
    return results;
  }

  private void finishTasks(List<Task> tasks, List<List<LogEntry>> results) {
    for (int taskIndex = 0; taskIndex < tasks.size(); taskIndex++) {
      Task task = tasks.get(taskIndex);
      List<LogEntry> entries = results.get(taskIndex);
      if (task.copies()) {
        copiedEntryCount.add(entries.size());
        task.store().copyEntries(entries, task.truncationCount());
      } else {
        task.store().releaseThrough(entries.getLast().getId(), task.truncationCount());
      }
    }
    finishStep();
  }

  private void deleteSegments(long address) {
    loop.executeBlocking(
        () -> {
          try {
            files.deleteBelow(address);
            return Optional.<IOException>empty();
          } catch (IOException error) {
            return Optional.of(error);
          }
        },
        error -> {
          if (DiskErrors.isMediaError(error.orElse(null))) {
            throw LogCorruptedException.translate(
                "cannot delete a log segment", error.orElseThrow());
          }
          error.ifPresent(cause -> LOGGER.warn("Cannot delete a log segment", cause));
          // The next segment's deletion includes this one again.
          deletedAddress = address;
          checkRequested = true;
          finishStep();
        });
  }
}
