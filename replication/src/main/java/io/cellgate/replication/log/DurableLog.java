package io.cellgate.replication.log;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the disk holds of one replica's log. Recovery and each later write apply the same records in
 * the same order. Recovery starts in mid-history, so the entries have gaps until it ends.
 */
final class DurableLog {
  static final long NO_ADDRESS = -1;

  final ExtentIndex extents = new ExtentIndex();

  /** Those above the base. The state machine stores the last one below it. */
  final ConfigurationHistory configurations = new ConfigurationHistory();

  /** Maps an index to the term that holds from there to the next key. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private HardState state = HardState.EMPTY;
  private long stateAddress = NO_ADDRESS;
  private EntryId base = EntryId.NONE;
  private EntryId last = EntryId.NONE;
  private long commitIndex;
  private long commitAddress = Long.MAX_VALUE;
  private TermStarts termStarts = TermStarts.NONE;
  private long termsAddress = Long.MAX_VALUE;
  private @Nullable LogGap gap;
  private long gapAddress = Long.MAX_VALUE;

  /** Above this index, addresses ascend with indexes. */
  private long maxCopiedIndex;

  private long truncationCount;

  void apply(LogRecord record, long address, int length) {
    switch (record) {
      case LogRecord.State update -> applyState(update, address);
      case LogRecord.Entries added -> applyEntries(added, address, length);
      case LogRecord.Gap update -> applyGap(update.gap(), address);
      case LogRecord.Truncation truncation -> {
        truncateFrom(truncation.last().index() + 1);
        last = truncation.last();
      }
      case LogRecord.Commit commit -> {
        commitIndex = commit.index();
        commitAddress = address;
      }
      case LogRecord.Terms update -> {
        termStarts = update.starts();
        termsAddress = address;
      }
    }
  }

  private void applyState(LogRecord.State record, long address) {
    state = record.state();
    stateAddress = address;
    base = record.base();
    if (record.startsLog()) {
      truncateFrom(0);
      applyGap(null, address);
      commitIndex = 0;
      commitAddress = Long.MAX_VALUE;
      termStarts = TermStarts.NONE;
      termsAddress = Long.MAX_VALUE;
    }
    if (record.startsLog() || last.index() <= base.index()) {
      last = base;
    }
    extents.replaceRange(0, base.index(), null);
    configurations.replaceThrough(base.index(), null);
    terms.headMap(base.index()).clear();
    terms.put(base.index(), base.term());
  }

  private void applyGap(@Nullable LogGap newGap, long address) {
    gap = newGap;
    gapAddress = newGap == null ? Long.MAX_VALUE : address;
    if (newGap == null) {
      return;
    }
    long firstIndex = newGap.previous().index() + 1;
    long lastIndex = newGap.last().index();
    int slot = extents.findSlot(firstIndex);
    if (slot < extents.getSize() && extents.get(slot).firstIndex() <= lastIndex) {
      extents.replaceRange(firstIndex, lastIndex, null);
      truncationCount++;
    }
    configurations.recordGap(newGap);
    terms.subMap(firstIndex, lastIndex).clear();
    terms.put(lastIndex, newGap.last().term());
    if (last.index() <= lastIndex) {
      last = newGap.last();
    }
  }

  private void applyEntries(LogRecord.Entries record, long address, int length) {
    long firstIndex = record.entries().getFirst().index();
    EntryId lastAdded = record.entries().getLast().getId();
    if (record.copied()) {
      maxCopiedIndex = Math.max(maxCopiedIndex, lastAdded.index());
    } else if (firstIndex <= last.index()) {
      truncateFrom(firstIndex);
    }
    extents.replaceRange(
        firstIndex, lastAdded.index(), new Extent(firstIndex, lastAdded.index(), address, length));
    long term = firstIndex == last.index() + 1 ? last.term() : findTerm(firstIndex);
    for (LogEntry entry : record.entries()) {
      configurations.recordEntry(entry);
      if (entry.term() != term) {
        term = entry.term();
        terms.put(entry.index(), term);
      }
    }
    if (!record.copied() || lastAdded.index() > last.index()) {
      last = lastAdded;
    }
  }

  /**
   * Returns whether {@code entry} is above the log's end or in its gap, or the log has another
   * term.
   */
  boolean lacksEntry(EntryId entry) {
    return entry.index() > last.index()
        || (gap != null && gap.containsIndex(entry.index()))
        || (entry.index() > base.index() && findTerm(entry.index()) != entry.term());
  }

  private long findTerm(long index) {
    Map.Entry<Long, Long> start = terms.floorEntry(index);
    return start == null ? -1 : start.getValue();
  }

  private void truncateFrom(long index) {
    extents.replaceRange(index, Long.MAX_VALUE, null);
    configurations.removeFrom(index);
    terms.tailMap(index, true).clear();
    maxCopiedIndex = Math.min(maxCopiedIndex, index);
    truncationCount++;
  }

  /** Throws {@link LogCorruptedException} unless recovery has found the state and every entry. */
  void checkComplete(int shard) {
    long index = skipGap(base.index());
    for (int slot = 0; slot < extents.getSize(); slot++) {
      Extent extent = extents.get(slot);
      if (extent.firstIndex() == index + 1) {
        index = skipGap(extent.lastIndex());
      }
    }
    if (index != last.index() || (!isKnown() && index > 0)) {
      throw new LogCorruptedException(
          "the log of shard %d lacks its term or the entry after %d".formatted(shard, index));
    }
  }

  private long skipGap(long index) {
    return gap != null && index == gap.previous().index() ? gap.last().index() : index;
  }

  /** Returns the extents that lie below {@code address}, in index order. */
  List<Extent> listExtentsBelow(long address) {
    List<Extent> found = new ArrayList<>();
    for (int slot = 0; slot < extents.getSize(); slot++) {
      Extent extent = extents.get(slot);
      if (extent.address() < address) {
        found.add(extent);
      } else if (extent.firstIndex() > maxCopiedIndex) {
        break;
      }
    }
    return found;
  }

  boolean isKnown() {
    return stateAddress != NO_ADDRESS;
  }

  HardState getState() {
    return state;
  }

  /** Returns the lowest address of the current state, commit, terms and gap records. */
  long getStateAddress() {
    return Math.min(Math.min(stateAddress, gapAddress), Math.min(commitAddress, termsAddress));
  }

  EntryId getBase() {
    return base;
  }

  EntryId getLast() {
    return last;
  }

  @Nullable LogGap findGap() {
    return gap;
  }

  /** Returns the cost of the entries after the gap, which no flush can release yet. */
  long getPinnedBytes() {
    return gap == null ? 0 : extents.getLiveBytesAbove(gap.last().index());
  }

  long getCommitIndex() {
    return commitIndex;
  }

  TermStarts getTermStarts() {
    return termStarts;
  }

  NavigableMap<Long, Long> copyTerms() {
    return new TreeMap<>(terms);
  }

  /** While this number is unchanged, no entry has been replaced. */
  long getTruncationCount() {
    return truncationCount;
  }
}
