package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first entry of each of a log's latest terms, with no term omitted after the first that is
 * listed. It outlasts the purge of those entries, so that logs with no common index can be
 * compared.
 */
public record TermStarts(List<EntryId> entries) {
  public static final TermStarts NONE = new TermStarts(List.of());

  private static final int MAX_TERM_COUNT = 32;

  TermStarts append(EntryId start) {
    List<EntryId> extended = new ArrayList<>(entries);
    extended.add(start);
    return new TermStarts(
        List.copyOf(
            extended.subList(Math.max(0, extended.size() - MAX_TERM_COUNT), extended.size())));
  }

  TermStarts truncateAbove(long index) {
    return entries.isEmpty() || entries.getLast().index() <= index
        ? this
        : new TermStarts(entries.stream().filter(start -> start.index() <= index).toList());
  }

  /** Returns the start of the term of the entry {@code index}, or null if it is not listed. */
  @Nullable EntryId findStart(long index) {
    List<EntryId> earlier = truncateAbove(index).entries;
    return earlier.isEmpty() ? null : earlier.getLast();
  }

  /** Returns the first entry of {@code term}, or {@link EntryId#NONE} if it is not listed. */
  public EntryId getStartOfTerm(long term) {
    return entries.stream().filter(start -> start.term() == term).findFirst().orElse(EntryId.NONE);
  }

  /** Returns whether this list and {@code other} begin {@code term} with different entries. */
  public boolean hasOtherElection(long term, TermStarts other) {
    for (EntryId start : entries) {
      if (start.term() == term) {
        EntryId otherStart = other.getStartOfTerm(term);
        return !otherStart.equals(EntryId.NONE) && !otherStart.equals(start);
      }
    }
    return false;
  }

  /** Returns whether this list reaches back to the entry {@code index}. */
  public boolean coversIndex(long index) {
    return index == 0 || findStart(index) != null;
  }

  /** Returns whether this list's log certainly lacks {@code entry} of the log of {@code other}. */
  public boolean excludesEntry(EntryId entry, TermStarts other) {
    EntryId start = findStart(entry.index());
    if (start == null) {
      return !entries.isEmpty() && entries.getFirst().term() <= entry.term();
    }
    EntryId otherStart = other.findStart(entry.index());
    return start.term() != entry.term() || (otherStart != null && !otherStart.equals(start));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(entries, EntryId::writeTo);
  }

  public static TermStarts readFrom(ByteReader reader) {
    return new TermStarts(reader.readList(EntryId::readFrom));
  }
}
