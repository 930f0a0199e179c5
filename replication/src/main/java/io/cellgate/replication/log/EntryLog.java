package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.ShardConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's view of the log, which runs ahead of the disk. Changes take effect here at once,
 * and {@link LogWriter} makes them durable in order.
 *
 * <p>{@code base.index < tailIndex <= durable.index + 1 <= last.index + 1}. The exception is a new
 * {@link LogGap}: until it is durable, {@code durable} precedes it, and {@code tailIndex} follows
 * it.
 */
public final class EntryLog {
  private static final int APPLY_BLOCK_BYTES = 64 << 10;

  /** Larger, since a follower gets one block per batch interval. */
  private static final int SEND_BLOCK_BYTES = 256 << 10;

  private final LogStore store;
  private final EntryCache cache;
  private final ReplicationOptions options;

  /** Maps an index to the term that holds from there to the next key. */
  private final NavigableMap<Long, Long> terms;

  private final ConfigurationHistory configurations;

  /** The entries from {@code tailIndex} on. */
  private final List<LogEntry> tail = new ArrayList<>();

  private final ByteWindow unsynced = new ByteWindow();
  private long tailIndex;
  private long tailBytes;
  private final EntryReader applyReader;
  private long truncationCount;
  private EntryId stored;
  private EntryId base;
  private EntryId durableBase;
  private EntryId durable;
  private EntryId last;
  private HardState state;
  private HardState durableState;
  private TermStarts termStarts;

  /** Its start advances only over durable entries. {@code base.index <= gap.previous.index} */
  private @Nullable LogGap gap;

  /** The entries at the start of {@link #gap} that have arrived, and are not durable yet. */
  private final List<LogEntry> gapEntries = new ArrayList<>();

  private long gapEntryBytes;
  private @Nullable LogGap durableGap;

  /** Where the disk's log ends after the last batch. That entry may have been removed here. */
  private long writtenIndex;

  /** Whether the last batch has entries after a gap that has since been abandoned. */
  private boolean isBatchAbandoned;

  /** The lowest of the commit indexes that the other members are known to store. */
  private long memberCommitIndex = Long.MAX_VALUE;

  /** Written with the next batch, and never by itself. */
  private EntryId recordedCommit = EntryId.NONE;

  /** Aligns the recovered log with a state machine that holds everything through {@code stored}. */
  public EntryLog(LogStore store, ReplicationOptions options, EntryId stored) {
    LogStore.Recovered recovered = store.getRecovered();
    this.store = store;
    this.applyReader = new EntryReader(this, store, APPLY_BLOCK_BYTES);
    this.cache = store.cache;
    this.options = options;
    this.stored = stored;
    terms = recovered.terms();
    termStarts = recovered.termStarts();
    configurations = recovered.configurations();
    base = recovered.base();
    durableBase = base;
    last = recovered.last();
    durable = last;
    tailIndex = last.index() + 1;
    writtenIndex = last.index();
    gap = recovered.gap();
    durableGap = gap;
    durableState = recovered.state();
    state = new HardState(Math.max(durableState.term(), stored.term()), durableState.initialized());
    if (stored.index() < base.index()) {
      throw new LogCorruptedException(
          store.shard,
          "the stored data ends at index %d, but the log starts after index %d"
              .formatted(stored.index(), base.index()));
    }
    // A crash can follow the installation of a snapshot that replaces an uncommitted branch.
    // A log with an entry of the present term matches its primary, whose snapshots replace nothing.
    boolean mayReplaceBranch =
        stored.hasChecksum()
            && last.term() < durableState.term()
            && stored.index() > recovered.commitIndex();
    if (hasForkAt(stored) && !mayReplaceBranch) {
      throw new IllegalStateException(
          "the engine of shard %d belongs to another log: it ends at %s, but this log has %s"
              .formatted(store.shard, stored, getId(stored.index())));
    }
    recordedCommit =
        recovered.commitIndex() > stored.index() ? getId(recovered.commitIndex()) : EntryId.NONE;
    skipTo(stored);
  }

  public int getShard() {
    return store.shard;
  }

  public long getTerm() {
    return state.term();
  }

  public void setTerm(long term) {
    state = new HardState(term, state.initialized());
  }

  public long getDurableTerm() {
    return durableState.term();
  }

  public boolean isTermDurable() {
    return durableState.term() == state.term();
  }

  public boolean isInitialized() {
    return durableState.initialized();
  }

  public void markInitialized() {
    state = new HardState(state.term(), true);
  }

  /** Returns the entry before the first that the segments hold. */
  public EntryId getBase() {
    return base;
  }

  /** Returns the index above which an {@link EntryReader} finds every entry, archived or not. */
  public long getRetainedIndex() {
    ArchivedRange archived = store.findArchivedRange();
    return archived == null ? base.index() : Math.min(base.index(), archived.baseIndex());
  }

  /** Returns the entry after which the segments hold every entry through the last. */
  public EntryId getContiguousBase() {
    return gap == null ? base : gap.last();
  }

  /** Returns the index above which an {@link EntryReader} finds every entry through the last. */
  public long getContiguousIndex() {
    return gap == null ? getRetainedIndex() : gap.last().index();
  }

  public @Nullable LogGap findGap() {
    return gap;
  }

  public EntryId getDurable() {
    return durable;
  }

  public EntryId getLast() {
    return last;
  }

  /** Returns the last entry that this or an earlier process has passed to {@link #recordCommit}. */
  public EntryId getRecordedCommit() {
    return recordedCommit;
  }

  public void recordCommit(EntryId committed) {
    if (committed.index() > recordedCommit.index()) {
      recordedCommit = committed;
    }
  }

  public TermStarts getTermStarts() {
    return termStarts;
  }

  /** Restores what a snapshot has skipped, from a log that has all of this log's entries. */
  public void adoptTermStarts(TermStarts source) {
    if (termStarts.entries().isEmpty()) {
      termStarts = source.truncateAbove(last.index());
    } else if (termStarts.samples().isEmpty() && !source.samples().isEmpty()) {
      termStarts =
          new TermStarts(termStarts.entries(), source.truncateAbove(last.index()).samples());
    }
  }

  /** Keeps the term starts and samples with which a commit from {@code index} on is compared. */
  public void setMemberCommitIndex(long index) {
    memberCommitIndex = index;
  }

  /**
   * Keeps the ids of committed entries at doubling distances after {@code absentIndex}, the last
   * known commit of an absent member. One call reads at most one entry from the disk.
   */
  public void sampleEntriesAfter(long absentIndex) {
    for (long distance = 1; absentIndex + distance <= recordedCommit.index(); distance *= 2) {
      long baseIndex = getContiguousBase().index();
      long index = Math.max(absentIndex + distance, baseIndex);
      long endIndex = absentIndex + 2 * distance;
      if (index < endIndex && !termStarts.hasSampleBetween(absentIndex + distance, endIndex)) {
        termStarts = termStarts.addSample(getId(index), memberCommitIndex);
        if (index > baseIndex && !isInMemory(index)) {
          return;
        }
      }
    }
  }

  public long getUnsyncedBytes() {
    return unsynced.getBytes();
  }

  /** Returns whether the node's disk is so far behind that this log must accept no more entries. */
  public boolean isNodeBacklogFull() {
    return cache.isBacklogFull(unsynced.getBytes() + gapEntryBytes);
  }

  /** Returns the term of the entry {@code index}, from the base to the last entry. */
  public long getTermAt(long index) {
    // Terms never decrease, so a recent entry needs no search.
    boolean isInLastTerm =
        index == last.index()
            || (index >= recordedCommit.index() && recordedCommit.term() == last.term());
    return isInLastTerm ? last.term() : requireNonNull(terms.floorEntry(index)).getValue();
  }

  /**
   * Returns whether the log has {@code entry}, or has purged or skipped its index. It can read the
   * disk.
   */
  public boolean mayContain(EntryId entry) {
    return entry.index() < base.index() || isIdSkipped(entry.index()) || hasEntry(entry);
  }

  private boolean isIdSkipped(long index) {
    return gap != null && gap.containsIndex(index) && index < gap.last().index();
  }

  /** Unlike {@link #mayContain}, is false below the base and within a gap. */
  public boolean hasEntry(EntryId entry) {
    return hasTermAndIndex(entry) && getId(entry.index()).equals(entry);
  }

  /** Returns whether the log has another entry with the term and index of {@code entry}. */
  public boolean hasForkAt(EntryId entry) {
    return hasTermAndIndex(entry) && !getId(entry.index()).equals(entry);
  }

  private boolean hasTermAndIndex(EntryId entry) {
    long index = entry.index();
    return index >= base.index()
        && index <= last.index()
        && !isIdSkipped(index)
        && getTermAt(index) == entry.term();
  }

  /**
   * Returns the highest index through {@code maxIndex} whose term is at most {@code maxTerm}. A
   * result below {@link #getContiguousBase} means that there is none.
   */
  public long findLastIndex(long maxTerm, long maxIndex) {
    return findLastIndex(
        terms, getContiguousBase().index(), maxTerm, Math.min(maxIndex, last.index()));
  }

  private static long findLastIndex(
      NavigableMap<Long, Long> terms, long minIndex, long maxTerm, long maxIndex) {
    long index = maxIndex;
    while (index >= minIndex && requireNonNull(terms.floorEntry(index)).getValue() > maxTerm) {
      index = requireNonNull(terms.floorKey(index)) - 1;
    }
    return index;
  }

  /** Like {@link #findLastIndex(long, long)}, but searches down to {@link #getContiguousIndex}. */
  public long findLastRetainedIndex(long maxTerm, long maxIndex) {
    long index = findLastIndex(maxTerm, maxIndex);
    ArchivedRange archived = store.findArchivedRange();
    return archived == null || gap != null || index >= base.index()
        ? index
        : findLastIndex(archived.terms(), archived.baseIndex(), maxTerm, index);
  }

  /** Returns the last configuration at or below {@code index}, or null if there has been none. */
  public @Nullable ShardConfiguration findConfiguration(long index) {
    return configurations.findConfiguration(index);
  }

  /** Sets the last configuration at or below {@code index}, which the state machine stores. */
  public void setStoredConfiguration(long index, @Nullable ShardConfiguration configuration) {
    configurations.replaceThrough(index, configuration);
  }

  public boolean isInMemory(long index) {
    return index >= tailIndex;
  }

  public EntryId getId(long index) {
    if (index == base.index()) {
      return base;
    }
    if (index == last.index()) {
      return last;
    }
    if (gap != null && index == gap.previous().index()) {
      return gap.previous();
    }
    if (gap != null && index == gap.last().index()) {
      return gap.last();
    }
    // A single read leaves the block of a lagging state machine cached.
    boolean onDisk = index > base.index() && !isInMemory(index) && !isIdSkipped(index);
    return (onDisk ? store.read(index, index).getFirst() : getEntry(index)).getId();
  }

  public LogEntry getEntry(long index) {
    if (index <= base.index() || index > last.index()) {
      throw new IllegalArgumentException(
          "index %d is outside the log (%d, %d]".formatted(index, base.index(), last.index()));
    }
    if (gap != null && gap.containsIndex(index)) {
      throw new IllegalArgumentException("index " + index + " is in " + gap);
    }
    if (isInMemory(index)) {
      // A node cannot keep a block for each of its replicas.
      applyReader.releaseBlockBefore(index);
      return tail.get((int) (index - tailIndex));
    }
    return applyReader.getEntry(index);
  }

  /**
   * Returns whether {@link #getEntry} has the entry {@code index} without the disk. Otherwise it
   * starts to read it.
   */
  public boolean prefetchEntry(long index) {
    if (!applyReader.hasEntry(index)) {
      applyReader.startRead(index);
      return false;
    }
    return true;
  }

  /** Returns a reader for the entries that one follower needs. */
  public EntryReader createReader() {
    return new EntryReader(this, store, SEND_BLOCK_BYTES);
  }

  /** Returns the last of the consecutive entries from {@code index} on that only the disk holds. */
  long getReadLimit(long index) {
    return gap != null && index <= gap.previous().index() ? gap.previous().index() : tailIndex - 1;
  }

  long getTruncationCount() {
    return truncationCount;
  }

  /**
   * Returns one message of entries from {@code firstIndex}, which is above the base. It can wait
   * for the disk.
   */
  public List<LogEntry> getEntries(long firstIndex) {
    return getEntries(firstIndex, options.messageBytes());
  }

  public int getMessageBytes() {
    return options.messageBytes();
  }

  /** Like {@link #getEntries(long)}, but ends a message from memory after {@code maxBytes}. */
  List<LogEntry> getEntries(long firstIndex, int maxBytes) {
    return isInMemory(firstIndex)
        ? selectMessage(tail, (int) (firstIndex - tailIndex), maxBytes)
        : store.read(firstIndex, getReadLimit(firstIndex));
  }

  static List<LogEntry> selectMessage(List<LogEntry> entries, int start, int maxBytes) {
    int end = start;
    for (long bytes = 0; end < entries.size() && bytes < maxBytes; end++) {
      bytes += entries.get(end).getMemoryBytes();
    }
    return List.copyOf(entries.subList(start, end));
  }

  public void append(LogEntry entry) {
    if (entry.index() != last.index() + 1
        || entry.term() < last.term()
        || entry.position() <= last.position()) {
      throw new IllegalStateException(entry.getId() + " cannot follow " + last);
    }
    if (entry.term() != last.term()) {
      terms.put(entry.index(), entry.term());
      termStarts = termStarts.append(entry.getId(), memberCommitIndex);
    }
    configurations.recordEntry(entry);
    tail.add(entry);
    addTailBytes(entry.getMemoryBytes());
    unsynced.add(entry.index(), entry.getMemoryBytes());
    last = entry.getId();
  }

  /** Removes the entries above {@code index}. */
  public void truncateAbove(long index) {
    if (index < getContiguousBase().index()) {
      throw new IllegalArgumentException("index " + index + " precedes " + getContiguousBase());
    }
    last = getId(index);
    while (!tail.isEmpty() && tail.getLast().index() > index) {
      addTailBytes(-tail.removeLast().getMemoryBytes());
    }
    tailIndex = Math.min(tailIndex, index + 1);
    terms.tailMap(index, false).clear();
    termStarts = termStarts.truncateAbove(index);
    if (recordedCommit.index() > index) {
      recordedCommit = EntryId.NONE;
    }
    configurations.removeFrom(index + 1);
    unsynced.removeAbove(index);
    truncationCount++;
    if (durable.index() > index) {
      durable = last;
    }
  }

  /** Returns whether the disk holds the term and exactly the entries of this log. */
  public boolean canSkipEntries() {
    return isTermDurable()
        && durable.equals(last)
        && writtenIndex == last.index()
        && durableBase.equals(base);
  }

  /**
   * Continues the log after the committed {@code skipped}, which is above its last entry. Requires
   * {@link #canSkipEntries}. What followed an earlier gap is dropped.
   *
   * @param keptIndex unless there is a gap, the entries through this committed one precede the new
   *     gap
   * @param starts those of a log that has {@code skipped}
   */
  public void skipEntries(
      long keptIndex,
      EntryId skipped,
      @Nullable ShardConfiguration configuration,
      TermStarts starts) {
    EntryId previous = gap == null ? getId(keptIndex) : gap.previous();
    gap = null;
    truncateAbove(previous.index());
    evictEntries(previous.index(), Long.MAX_VALUE);
    tailIndex = skipped.index() + 1;
    last = skipped;
    termStarts = starts.truncateAbove(skipped.index());
    setGap(new LogGap(previous, skipped, configuration));
  }

  /** Drops the entries between the gap and {@code skipped}, which is committed and durable here. */
  public void extendGap(EntryId skipped) {
    evictEntries(skipped.index(), Long.MAX_VALUE);
    setGap(new LogGap(requireNonNull(gap).previous(), skipped, findConfiguration(skipped.index())));
  }

  private void setGap(LogGap newGap) {
    gap = newGap;
    configurations.recordGap(newGap);
    terms.subMap(newGap.previous().index() + 1, newGap.last().index()).clear();
    terms.put(newGap.last().index(), newGap.last().term());
    recordCommit(newGap.last());
  }

  /** Returns the entry that {@link #fillGap} continues, or null unless there is a durable gap. */
  public @Nullable EntryId findFilledEntry() {
    if (gap == null || durable.index() < gap.last().index()) {
      return null;
    }
    return gapEntries.isEmpty() ? gap.previous() : gapEntries.getLast().getId();
  }

  /** Adds {@code entries} of the gap, which follow {@link #findFilledEntry}. */
  public void fillGap(List<LogEntry> entries) {
    gapEntries.addAll(entries);
    addGapEntryBytes(LogEntry.sumMemoryBytes(entries));
  }

  private void removeGapEntries(int count) {
    List<LogEntry> removed = gapEntries.subList(0, count);
    addGapEntryBytes(-LogEntry.sumMemoryBytes(removed));
    removed.clear();
  }

  private void addGapEntryBytes(long bytes) {
    gapEntryBytes += bytes;
    cache.addBytes(bytes);
  }

  /**
   * Ends the log before its gap. It forgets acknowledged entries, so the disk then counts as empty.
   */
  public void abandonGap() {
    long keptIndex = requireNonNull(gap).previous().index();
    removeGap();
    truncateAbove(keptIndex);
    state = new HardState(state.term(), false);
    isBatchAbandoned = true;
  }

  private void removeGap() {
    gap = null;
    removeGapEntries(gapEntries.size());
  }

  /**
   * Restarts the log after {@code stored}, which the state machine holds durably, unless the log
   * contains it. Whatever is dropped is either covered by {@code stored} or can never commit.
   */
  public void skipTo(EntryId stored) {
    if (mayContain(stored)) {
      if (gap != null && stored.index() > gap.previous().index()) {
        shortenGap(gap, stored);
      }
      return;
    }
    removeGap();
    boolean skipsNoTerm = last.term() == stored.term() && last.index() < stored.index();
    TermStarts keptStarts = skipsNoTerm ? termStarts : TermStarts.NONE;
    truncateAbove(base.index());
    termStarts = keptStarts;
    base = stored;
    durable = stored;
    last = stored;
    tailIndex = stored.index() + 1;
    terms.clear();
    terms.put(stored.index(), stored.term());
    store.removeArchivedRange();
  }

  /** Replaces the log before {@code oldGap}, and as much of the gap as {@code image} covers. */
  private void shortenGap(LogGap oldGap, EntryId image) {
    removeGap();
    gap = oldGap.findRemainderAfter(image);
    advanceBase(gap == null ? oldGap.last() : image);
    if (durable.index() < base.index()) {
      durable = base;
    }
    store.removeArchivedRange();
  }

  /** Reports that the state machine durably holds everything through {@code entry}. */
  public void compactThrough(EntryId entry) {
    if (entry.index() > stored.index()) {
      stored = entry;
      store.setStoredIndex(entry.index());
    }
  }

  EntryId getStored() {
    return stored;
  }

  /** Returns the last entry that both the state machine and the disk hold. */
  EntryId getReleasable() {
    return stored.index() <= durable.index() ? stored : durable;
  }

  /** Drops the entries through {@code boundary}, which is at most {@link #getReleasable}. */
  void advanceBase(EntryId boundary) {
    if (boundary.index() > base.index()) {
      base = boundary;
      terms.headMap(base.index(), false).clear();
      terms.put(base.index(), base.term());
      evictEntries(base.index(), Long.MAX_VALUE);
    }
  }

  boolean hasChanges() {
    return durable.index() != last.index()
        || !durableState.equals(state)
        || durableBase.index() != base.index()
        || writtenIndex > last.index()
        || !gapEntries.isEmpty()
        || !Objects.equals(gap, durableGap);
  }

  /** Returns the next changes, which the caller must write, or null if everything is durable. */
  @Nullable WriteBatch createBatch(int maxBytes) {
    if (!hasChanges()) {
      return null;
    }
    EntryId previous = gap != null && durable.index() < gap.last().index() ? gap.last() : durable;
    List<LogEntry> filled =
        gapEntries.isEmpty() ? List.of() : selectMessage(gapEntries, 0, maxBytes);
    WriteBatch batch =
        new WriteBatch(
            state,
            base,
            previous,
            getEntries(previous.index() + 1, maxBytes),
            recordedCommit.index(),
            termStarts,
            filled.isEmpty()
                ? gap
                : requireNonNull(gap).findRemainderAfter(filled.getLast().getId()),
            filled);
    writtenIndex = batch.getLast().index();
    isBatchAbandoned = false;
    return batch;
  }

  void markDurable(WriteBatch batch) {
    durableState = batch.state();
    durableBase = batch.base();
    durableGap = batch.gap();
    markGapEntriesDurable(batch.gapEntries());
    EntryId written = batch.getLast();

    // A truncation, snapshot or gap during the write may have voided the batch's entries.
    if (written.index() > durable.index() && !isBatchAbandoned && hasEntry(written)) {
      durable = written;
      unsynced.removeThrough(written.index());
    }
    evictEntries(durable.index(), cache.getExcessUnreadBytes(tailBytes));
  }

  private void markGapEntriesDurable(List<LogEntry> written) {
    // A snapshot during the write has removed them, and later ones start elsewhere.
    if (written.isEmpty()
        || gapEntries.isEmpty()
        || gapEntries.getFirst().index() != written.getFirst().index()) {
      return;
    }
    LogGap oldGap = requireNonNull(gap);
    long term = oldGap.previous().term();
    for (LogEntry entry : written) {
      configurations.recordEntry(entry);
      if (entry.term() != term) {
        term = entry.term();
        terms.put(entry.index(), term);
      }
    }
    removeGapEntries(written.size());
    gap = oldGap.findRemainderAfter(written.getLast().getId());
  }

  public boolean isCacheFull() {
    return cache.getExcessBytes(tailBytes) > 0;
  }

  /** Shrinks a full cache by entries through {@code readIndex}, which no reader needs soon. */
  public void releaseThrough(long readIndex) {
    evictEntries(Math.min(readIndex, durable.index()), cache.getExcessBytes(tailBytes));
  }

  /** Returns the cached bytes to the node's budget. The log is not used afterwards. */
  void releaseCache() {
    addTailBytes(-tailBytes);
    addGapEntryBytes(-gapEntryBytes);
  }

  private void evictEntries(long maxIndex, long maxBytes) {
    int count = 0;
    long bytes = 0;
    while (tailIndex <= maxIndex && bytes < maxBytes) {
      bytes += tail.get(count++).getMemoryBytes();
      tailIndex++;
    }
    if (count > 0) {
      tail.subList(0, count).clear();
      addTailBytes(-bytes);
    }
  }

  private void addTailBytes(long bytes) {
    tailBytes += bytes;
    cache.addBytes(bytes);
  }
}
