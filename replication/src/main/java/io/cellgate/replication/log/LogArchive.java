package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.log.ArchiveFiles.Addition;
import io.cellgate.replication.log.ArchiveFiles.FoundBlock;
import io.cellgate.replication.log.ArchiveFiles.Section;
import io.cellgate.replication.log.ArchiveFiles.WrittenFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed entries that have left a node's segments while another replica still lacks them.
 * They are grouped by replica and indexed on disk, so the heap holds only one range per replica and
 * one size per file. Losing any of it only costs a copy. Belongs to the event loop.
 */
public final class LogArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogArchive.class);
  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_WRITE_ATTEMPTS = 5;
  private static final int MAX_READ_ATTEMPTS = 3;

  private final EventLoop loop;
  private final Disk disk;
  private final ArchiveFiles files;
  private final LogRetention retention;
  private final Map<Integer, LogStore> storesByShard;
  private final BackgroundReads backgroundReads;
  private final LongAdder writtenBytes;
  private final LongAdder readEntryCount;
  private final LongAdder failureCount;

  /** The last entry of each range is the base of its replica's log, or is in that log. */
  @ThreadSafe private final Map<Integer, ArchivedRange> rangesByShard = new LinkedHashMap<>();

  /** Those of the files from {@link #firstSequence} on. */
  private final Deque<Long> fileSizes = new ArrayDeque<>();

  private long firstSequence = 1;
  private long sizeBytes;
  private Collection<Section> oldestSections = List.of();

  /** While this is set, {@link #oldestSections} is outdated. */
  private boolean deleting;

  private boolean checkScheduled;
  private boolean isPeerCatchingUp;

  LogArchive(
      EventLoop loop,
      Disk disk,
      long clusterId,
      LogRetention retention,
      Map<Integer, LogStore> storesByShard,
      BackgroundReads backgroundReads,
      Counters counters) {
    this.loop = loop;
    this.disk = disk;
    this.files = new ArchiveFiles(disk, clusterId);
    this.retention = retention;
    this.storesByShard = storesByShard;
    this.backgroundReads = backgroundReads;
    this.writtenBytes = counters.getCounter("replication_archive_written_bytes_total");
    this.readEntryCount = counters.getCounter("replication_archive_read_entries_total");
    this.failureCount = counters.getCounter("replication_archive_failures_total");
  }

  /** Reads the size of each file and the directories of two, after the segments are recovered. */
  void recover() throws IOException {
    List<Long> sequences = files.listSequences();
    Optional<Collection<Section>> newestSections = Optional.empty();
    for (long sequence : sequences.reversed()) {
      if (newestSections.isEmpty()) {
        newestSections = readSections(sequence);
        firstSequence = sequence + 1;
      }
      if (newestSections.isPresent() && sequence == firstSequence - 1) {
        firstSequence = sequence;
        fileSizes.addFirst(files.readSize(sequence));
        sizeBytes += fileSizes.getFirst();
      } else {
        // The file is torn, or a later one is missing.
        files.deleteFile(sequence);
      }
    }
    if (newestSections.isPresent()) {
      for (Section section : newestSections.orElseThrow()) {
        LogStore store = storesByShard.get(section.shard());
        if (store != null && store.hasDurableEntry(section.range().last())) {
          rangesByShard.put(section.shard(), section.range());
        }
      }
      setOldestSections(readSections(firstSequence));
      scheduleCheck();
    }
  }

  private Optional<Collection<Section>> readSections(long sequence) {
    return tryOperation("read", () -> files.readDirectory(sequence).values());
  }

  /** Without {@code sections}, the start of every range is unknown. */
  private void setOldestSections(Optional<Collection<Section>> sections) {
    if (sections.isEmpty()) {
      rangesByShard.clear();
    }
    oldestSections = sections.orElse(List.of());
    oldestSections.forEach(section -> removeThrough(section, section.previousIndex()));
  }

  private void removeThrough(Section section, long index) {
    if (isCurrent(section)) {
      rangesByShard.computeIfPresent(section.shard(), (_, range) -> range.removeThrough(index));
    }
  }

  private boolean isCurrent(Section section) {
    ArchivedRange range = findRange(section.shard());
    return range != null && range.firstSequence() == section.range().firstSequence();
  }

  synchronized @Nullable ArchivedRange findRange(int shard) {
    return rangesByShard.get(shard);
  }

  /** Forgets the entries of {@code shard}, which its log no longer continues. */
  synchronized void removeRange(int shard) {
    rangesByShard.remove(shard);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of all files that this process has written. */
  public long getWrittenBytes() {
    return writtenBytes.sum();
  }

  public long getLimitBytes() {
    return isPeerCatchingUp
        ? retention.computeCatchUpLimitBytes(sizeBytes, disk.getFreeBytes(), disk.getTotalBytes())
        : retention.computeLimitBytes(sizeBytes, disk.getFreeBytes(), disk.getTotalBytes());
  }

  /** Sets whether a running peer lacks entries that have left the segments. */
  public void setPeerCatchingUp(boolean isPeerCatchingUp) {
    this.isPeerCatchingUp = isPeerCatchingUp;
  }

  long computeLimitBytes(long usedBytes, long reservedBytes) {
    return retention.computeLimitBytes(
        usedBytes, disk.getFreeBytes() - reservedBytes, disk.getTotalBytes());
  }

  private long getNextSequence() {
    return firstSequence + fileSizes.size();
  }

  /** Returns the entry after which the archive continues for {@code store}. */
  EntryId getLast(LogStore store) {
    ArchivedRange range = findRange(store.shard);
    return range == null ? store.durable.getBase() : range.last();
  }

  /**
   * Writes one file with each store's extents, which follow {@link #getLast}. Runs {@code callback}
   * once they are durable, or cannot be written. Calls must not overlap.
   */
  void addFile(
      Map<LogStore, List<Extent>> extentsByStore,
      Function<List<Extent>, List<LogEntry>> readEntries,
      Runnable callback) {
    for (LogStore store : extentsByStore.keySet()) {
      rangesByShard.putIfAbsent(
          store.shard, ArchivedRange.createEmpty(getNextSequence(), store.durable.getBase()));
    }
    List<Addition> additions =
        rangesByShard.entrySet().stream()
            .map(range ->
                new Addition(
                    range.getKey(),
                    range.getValue(),
                    extentsByStore.getOrDefault(storesByShard.get(range.getKey()), List.of())))
            .toList();
    long sequence = getNextSequence();
    writeFile(() -> writeOrDeleteFile(sequence, additions, readEntries), 1, callback);
  }

  /** A partial file would occupy the last free space of a full disk, outside of any limit. */
  private WrittenFile writeOrDeleteFile(
      long sequence, List<Addition> additions, Function<List<Extent>, List<LogEntry>> readEntries)
      throws IOException {
    try {
      return files.writeFile(sequence, additions, readEntries);
    } catch (IOException error) {
      tryDeleteFile(sequence);
      throw error;
    }
  }

  /** The next start deletes a file that stays. */
  private void tryDeleteFile(long sequence) {
    tryOperation(
        "shorten",
        () -> {
          files.deleteFile(sequence);
          return sequence;
        });
  }

  private void writeFile(DiskOperation<WrittenFile> write, int attempt, Runnable callback) {
    loop.executeBlocking(
        () -> tryOperation("write", write),
        written -> {
          if (written.isEmpty() && attempt < MAX_WRITE_ATTEMPTS) {
            loop.schedule(RETRY_DELAY_NANOS, () -> writeFile(write, attempt + 1, callback));
          } else {
            written.ifPresent(this::registerFile);
            callback.run();
          }
        });
  }

  private void registerFile(WrittenFile file) {
    for (Section section : file.sections()) {
      // During the write, a range may have been removed or have lost its oldest entries.
      rangesByShard.computeIfPresent(
          section.shard(), (_, range) -> section.range().removeThrough(range.baseIndex()));
    }
    if (fileSizes.isEmpty()) {
      oldestSections = file.sections();
    }
    fileSizes.addLast(file.sizeBytes());
    sizeBytes += file.sizeBytes();
    writtenBytes.add(file.sizeBytes());
    checkOldestFile();
  }

  private void checkOldestFile() {
    if (deleting || fileSizes.isEmpty()) {
      return;
    }
    if (oldestSections.stream().noneMatch(this::isNeeded) || sizeBytes > getLimitBytes()) {
      deleteOldestFile();
    } else {
      scheduleCheck();
    }
  }

  private boolean isNeeded(Section section) {
    return isCurrent(section)
        && requireNonNull(storesByShard.get(section.shard())).getNeededIndex()
            < section.getLastIndex();
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.schedule(
          CHECK_INTERVAL_NANOS,
          () -> {
            checkScheduled = false;
            checkOldestFile();
          });
    }
  }

  private void deleteOldestFile() {
    oldestSections.forEach(section -> removeThrough(section, section.getLastIndex()));
    long sequence = firstSequence++;
    sizeBytes -= fileSizes.removeFirst();
    boolean hasNextFile = !fileSizes.isEmpty();
    deleting = true;
    loop.executeBlocking(
        () -> {
          tryDeleteFile(sequence);
          return hasNextFile ? readSections(sequence + 1) : Optional.<Collection<Section>>empty();
        },
        sections -> {
          deleting = false;
          if (hasNextFile) {
            setOldestSections(sections);
          }
          checkOldestFile();
        });
  }

  /**
   * Reads the block with the archived entry {@code index} off the event loop. It is empty if its
   * file was deleted meanwhile, or is unreadable, which removes the range.
   */
  void readBlock(int shard, long index, long likelySequence, Consumer<FoundBlock> callback) {
    readBlock(shard, index, likelySequence, 1, callback);
  }

  private void readBlock(
      int shard, long index, long likelySequence, int attempt, Consumer<FoundBlock> callback) {
    ArchivedRange range = findRange(shard);
    if (range == null || index <= range.baseIndex() || index > range.last().index()) {
      loop.execute(() -> callback.accept(new FoundBlock(EntryBlock.EMPTY, likelySequence)));
      return;
    }
    long minSequence = Math.max(firstSequence, range.firstSequence());
    long maxSequence = getNextSequence() - 1;
    backgroundReads.submit(
        () ->
            tryOperation(
                "read",
                () -> files.findBlock(shard, index, minSequence, maxSequence, likelySequence)),
        found -> {
          if (found.isPresent()) {
            readEntryCount.add(found.orElseThrow().block().entries().size());
            callback.accept(found.orElseThrow());
            return;
          }
          int nextAttempt = firstSequence > minSequence ? attempt : attempt + 1;
          if (nextAttempt > MAX_READ_ATTEMPTS) {
            removeRange(shard);
          }
          loop.schedule(
              RETRY_DELAY_NANOS,
              () -> readBlock(shard, index, likelySequence, nextAttempt, callback));
        });
  }

  private interface DiskOperation<T> {
    T run() throws IOException;
  }

  /** Returns nothing if {@code operation} fails. Callable from any thread. */
  private <T> Optional<T> tryOperation(String verb, DiskOperation<T> operation) {
    try {
      return Optional.of(operation.run());
    } catch (IOException error) {
      failureCount.increment();
      LOGGER.warn("Cannot {} the log archive: {}", verb, error.toString());
      return Optional.empty();
    }
  }
}
