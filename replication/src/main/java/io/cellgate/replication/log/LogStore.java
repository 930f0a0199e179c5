package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;

import io.cellgate.replication.CommittedHistory;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part of the {@link SharedLog}. It turns the changes of the replica's {@link
 * EntryLog}, and those that {@link LogPurger} asks for, into records. Belongs to the event loop.
 */
public final class LogStore {
  private static final int MAX_READ_BYTES = 64 << 10;

  /** Among other replicas' records, each record costs a system call. */
  private static final int MAX_READ_RECORDS = 64;

  /** The replica that uses the store. */
  public interface Owner {
    /** Some of the log's changes have become durable. */
    void onDurable();

    /** An {@link EntryReader} has finished a read. */
    default void onRead() {}

    /** Returns the lowest index after which another replica, or any other reader, lacks entries. */
    long getNeededIndex();
  }

  /** What the disk holds. {@code terms} maps the first index of each term to the term. */
  record Recovered(
      HardState state,
      EntryId base,
      EntryId last,
      NavigableMap<Long, Long> terms,
      long commitIndex,
      TermStarts termStarts,
      ConfigurationHistory configurations,
      @Nullable LogGap gap) {}

  /** A started replica's log, and its batch in the frame that is being written. */
  private static final class Attachment {
    final EntryLog log;
    final Owner owner;
    @Nullable WriteBatch batch;

    Attachment(EntryLog log, Owner owner) {
      this.log = log;
      this.owner = owner;
    }
  }

  private record Copy(List<LogEntry> entries, long truncationCount) {}

  final int shard;
  final DurableLog durable = new DurableLog();
  final EntryCache cache;
  private final SegmentFiles files;
  private final BackgroundReads backgroundReads;
  private final LogWriter writer;
  private final LogPurger purger;
  private final LogArchive archive;
  private @Nullable Attachment attachment;
  private @Nullable Copy pendingCopy;
  private boolean stateCopyPending;
  private boolean discardPending;

  /** From {@link #discard} until its record is durable, {@link #durable} describes a void log. */
  private boolean discarding;

  /** Whether the store is in the writer's queue. */
  boolean queued;

  LogStore(
      int shard,
      SegmentFiles files,
      LogWriter writer,
      LogPurger purger,
      LogArchive archive,
      EntryCache cache,
      BackgroundReads backgroundReads) {
    this.backgroundReads = backgroundReads;
    this.shard = shard;
    this.files = files;
    this.writer = writer;
    this.purger = purger;
    this.archive = archive;
    this.cache = cache;
  }

  Recovered getRecovered() {
    if (discarding) {
      return new Recovered(
          HardState.EMPTY,
          EntryId.NONE,
          EntryId.NONE,
          new TreeMap<>(Map.of(0L, 0L)),
          0,
          TermStarts.NONE,
          new ConfigurationHistory(),
          null);
    }
    return new Recovered(
        durable.getState(),
        durable.getBase(),
        durable.getLast(),
        durable.copyTerms(),
        durable.getCommitIndex(),
        durable.getTermStarts(),
        durable.configurations.copy(),
        durable.findGap());
  }

  /** Starts storing the changes of {@code log}, which was created from this store. */
  public void attach(EntryLog log, Owner owner) {
    if (attachment != null) {
      throw new IllegalStateException("the log of shard " + shard + " is already in use");
    }
    attachment = new Attachment(log, owner);
    durable.extents.setStoredIndex(log.getStored().index());
  }

  /** Returns whether the disk's log lacks {@code entry}, which it has not purged either. */
  public boolean lacksEntry(EntryId entry) {
    return durable.lacksEntry(entry);
  }

  /** Detaches the stopped replica if its changes are durable, and returns whether they are. */
  public boolean tryDetach() {
    if (hasChanges() || (attachment != null && attachment.batch != null)) {
      flush();
      return false;
    }
    detach();
    return true;
  }

  private void detach() {
    if (attachment != null) {
      attachment.log.releaseCache();
    }
    attachment = null;
  }

  /** Detaches the replica, and empties its log. Its next start finds an empty disk. */
  public void discard() {
    removeArchivedRange();
    detach();
    pendingCopy = null;
    discardPending = true;
    discarding = true;
    flush();
  }

  /** Has the log's changes written with one of the next frames. */
  public void flush() {
    if (!queued && hasChanges()) {
      writer.enqueue(this);
    }
  }

  /** Returns why the log is not becoming durable, or an empty string. */
  public String describeStall() {
    return writer.describeStall();
  }

  /** Returns the committed index through which this replica stores the whole history. */
  long getCompleteIndex() {
    LogGap gap = durable.findGap();
    return gap == null || discarding ? getDurableCommitIndex() : gap.previous().index();
  }

  private long getDurableCommitIndex() {
    return discarding ? 0 : Math.max(durable.getCommitIndex(), durable.getBase().index());
  }

  /** Returns the commits that the disk records. It can read the disk. */
  public CommittedHistory readCommittedHistory() {
    if (discarding) {
      return new CommittedHistory(EntryId.NONE, TermStarts.NONE);
    }
    long index = getDurableCommitIndex();
    return new CommittedHistory(readDurableId(index), durable.getTermStarts());
  }

  /** Returns the id of the base, of the end of the gap, or of an entry that the disk holds. */
  private EntryId readDurableId(long index) {
    LogGap gap = durable.findGap();
    if (gap != null && index == gap.last().index()) {
      return gap.last();
    }
    return index == durable.getBase().index()
        ? durable.getBase()
        : read(index, index).getFirst().getId();
  }

  boolean hasTerm() {
    return !discarding && durable.getState().term() > 0;
  }

  boolean hasChanges() {
    return discardPending
        || stateCopyPending
        || pendingCopy != null
        || (attachment != null && attachment.log.hasChanges());
  }

  /**
   * Adds the next changes to {@code records}, and returns the size of their entries. No frame is
   * being written, so {@link #durable} is current.
   */
  long collectRecords(List<LogRecord> records, int maxBytes) {
    long bytes = 0;
    if (pendingCopy != null
        && pendingCopy.truncationCount() == durable.getTruncationCount()
        && pendingCopy.entries().getFirst().index() > durable.getBase().index()) {
      bytes += addEntries(records, pendingCopy.entries(), /* copied= */ true);
    }
    WriteBatch batch = attachment == null ? null : attachment.log.createBatch(maxBytes);
    if (discardPending) {
      records.add(new LogRecord.State(shard, HardState.EMPTY, EntryId.NONE, true));
    } else if (batch == null && stateCopyPending) {
      records.add(new LogRecord.State(shard, durable.getState(), durable.getBase(), false));
      addHistory(
          records, durable.getCommitIndex(), durable.getTermStarts(), /* writesBoth= */ true);
      if (durable.findGap() != null) {
        records.add(new LogRecord.Gap(shard, durable.findGap()));
      }
    }
    if (attachment != null && batch != null) {
      attachment.batch = batch;
      boolean startsLog =
          batch.previous().equals(batch.base()) && !batch.previous().equals(durable.getLast());
      if (startsLog
          || discardPending
          || stateCopyPending
          || !batch.state().equals(durable.getState())
          || !batch.base().equals(durable.getBase())) {
        records.add(new LogRecord.State(shard, batch.state(), batch.base(), startsLog));
      }
      addHistory(
          records,
          batch.getWrittenCommitIndex(),
          batch.getWrittenTermStarts(),
          startsLog || discardPending || stateCopyPending);
      if (!Objects.equals(batch.gap(), durable.findGap())
          || (stateCopyPending && batch.gap() != null)) {
        records.add(new LogRecord.Gap(shard, batch.gap()));
      }
      if (!startsLog
          && !discardPending
          && batch.entries().isEmpty()
          && batch.previous().index() < durable.getLast().index()) {
        records.add(new LogRecord.Truncation(shard, batch.previous()));
      }
      bytes += addEntries(records, batch.gapEntries(), /* copied= */ true);
      bytes += addEntries(records, batch.entries(), /* copied= */ false);
    }
    pendingCopy = null;
    stateCopyPending = false;
    discardPending = false;
    return bytes;
  }

  /** Adds the values that differ from the disk's, or both if {@code writesBoth}. */
  private void addHistory(
      List<LogRecord> records, long commitIndex, TermStarts termStarts, boolean writesBoth) {
    if (writesBoth || commitIndex != durable.getCommitIndex()) {
      records.add(new LogRecord.Commit(shard, commitIndex));
    }
    if (writesBoth || !termStarts.equals(durable.getTermStarts())) {
      records.add(new LogRecord.Terms(shard, termStarts));
    }
  }

  private long addEntries(List<LogRecord> records, List<LogEntry> entries, boolean copied) {
    if (!entries.isEmpty()) {
      records.add(new LogRecord.Entries(shard, entries, copied));
    }
    return LogEntry.sumMemoryBytes(entries);
  }

  /** Completes the frame with the records of {@link #collectRecords}. */
  void finishWrite() {
    discarding = discardPending;
    Attachment current = attachment;
    WriteBatch batch = current == null ? null : current.batch;
    if (current != null && batch != null) {
      current.batch = null;
      current.log.markDurable(batch);
      current.owner.onDurable();
    }
  }

  /** Returns the entry {@code firstIndex} and some that follow it, through {@code maxIndex}. */
  List<LogEntry> read(long firstIndex, long maxIndex) {
    try {
      return files.read(findExtents(firstIndex, maxIndex, MAX_READ_BYTES, MAX_READ_RECORDS));
    } catch (IOException error) {
      throw LogCorruptedException.translate("cannot read log entry " + firstIndex, error);
    }
  }

  /**
   * Does {@link #read} off the event loop. The result is empty if the entries were moved or removed
   * meanwhile.
   */
  void readInBackground(
      long firstIndex, long maxIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    backgroundReads.read(
        findExtents(firstIndex, maxIndex, maxBytes, MAX_READ_RECORDS),
        createReadCallback(callback));
  }

  /** See {@link LogArchive#readBlock}. */
  void readArchive(long index, long likelySequence, Consumer<ArchiveFiles.FoundBlock> callback) {
    archive.readBlock(shard, index, likelySequence, createReadCallback(callback));
  }

  /** The result notifies the owner too, and does nothing once the replica has stopped. */
  private <T> Consumer<T> createReadCallback(Consumer<T> callback) {
    Attachment reader = requireNonNull(attachment);
    return result -> {
      if (reader.equals(attachment)) {
        callback.accept(result);
        reader.owner.onRead();
      }
    };
  }

  @Nullable ArchivedRange findArchivedRange() {
    return archive.findRange(shard);
  }

  void removeArchivedRange() {
    archive.removeRange(shard);
  }

  /**
   * Returns whether {@code entry} is the base of the disk's log, or follows it with no gap. It
   * reads the disk.
   */
  boolean hasDurableEntry(EntryId entry) {
    long index = entry.index();
    LogGap gap = durable.findGap();
    long lastIndex = (gap == null ? durable.getLast() : gap.previous()).index();
    return index >= durable.getBase().index()
        && index <= lastIndex
        && readDurableId(index).equals(entry);
  }

  List<Extent> findExtents(long firstIndex, long maxIndex) {
    return findExtents(firstIndex, maxIndex, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  private List<Extent> findExtents(long firstIndex, long maxIndex, long maxBytes, int maxCount) {
    List<Extent> extents = new ArrayList<>();
    int slot = durable.extents.findSlot(firstIndex);
    long nextIndex = firstIndex;
    for (long bytes = 0; nextIndex <= maxIndex && bytes < maxBytes && extents.size() < maxCount; ) {
      Extent extent = durable.extents.get(slot++).clipTo(firstIndex, maxIndex);
      extents.add(extent);
      bytes += extent.length();
      nextIndex = extent.lastIndex() + 1;
    }
    return extents;
  }

  /** Records that the state machine durably holds everything through {@code storedIndex}. */
  void setStoredIndex(long storedIndex) {
    durable.extents.setStoredIndex(storedIndex);
    purger.requestCheck();
  }

  /** Returns the last entry that the replica itself no longer needs. */
  EntryId getReleasable() {
    return attachment == null || discarding ? durable.getBase() : attachment.log.getReleasable();
  }

  /** A replica that has not started yet keeps its archived entries. */
  long getNeededIndex() {
    return attachment == null ? 0 : attachment.owner.getNeededIndex();
  }

  /** Returns whether a frame must finish before {@link #durable} shows what is left to purge. */
  boolean hasPendingPurge() {
    return discarding
        || stateCopyPending
        || pendingCopy != null
        || (attachment != null && attachment.log.getBase().index() > durable.getBase().index());
  }

  /** Drops the entries through {@code entry}, which the disk held at {@code truncationCount}. */
  void releaseThrough(EntryId entry, long truncationCount) {
    if (attachment != null && !discarding && truncationCount == durable.getTruncationCount()) {
      if (archive.getLast(this).index() < entry.index()) {
        removeArchivedRange();
      }
      attachment.log.advanceBase(entry);
      flush();
    }
  }

  /** Writes {@code entries} again, which the disk held at {@code truncationCount}. */
  void copyEntries(List<LogEntry> entries, long truncationCount) {
    pendingCopy = new Copy(entries, truncationCount);
    flush();
  }

  void copyState() {
    stateCopyPending = true;
    flush();
  }
}
