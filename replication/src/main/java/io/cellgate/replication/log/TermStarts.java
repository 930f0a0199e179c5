package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first entry of each of a log's latest terms, with no term omitted after the first that is
 * listed. It outlasts the purge of those entries, so that logs with no common index can be
 * compared.
 *
 * @param samples committed entries that follow the last known commit of an absent member, in index
 *     order. They show a fork within one term. Empty before cluster version 8
 */
public record TermStarts(List<EntryId> entries, List<EntryId> samples) {
  public static final TermStarts NONE = new TermStarts(List.of());

  /** Each list keeps this many ids although no member needs them. */
  private static final int MIN_RETAINED_COUNT = 32;

  private static final int MAX_RETAINED_COUNT = 1024;

  public TermStarts(List<EntryId> entries) {
    this(entries, List.of());
  }

  /** Keeps what a member whose last known commit is {@code neededIndex} is compared with. */
  TermStarts append(EntryId start, long neededIndex) {
    return new TermStarts(insertId(entries, start, neededIndex), samples);
  }

  /** See {@link #append} for {@code neededIndex}. */
  TermStarts addSample(EntryId sample, long neededIndex) {
    return new TermStarts(entries, insertId(samples, sample, neededIndex));
  }

  private static List<EntryId> insertId(List<EntryId> ids, EntryId added, long neededIndex) {
    List<EntryId> extended = new ArrayList<>(ids);
    extended.add(added);
    extended.sort(Comparator.comparingLong(EntryId::index));
    int first = Math.max(0, extended.size() - MAX_RETAINED_COUNT);
    while (extended.size() - first > MIN_RETAINED_COUNT
        && extended.get(first + 1).index() <= neededIndex) {
      first++;
    }
    return List.copyOf(extended.subList(first, extended.size()));
  }

  /** Returns whether a sample's index is at least {@code minIndex} and below {@code endIndex}. */
  boolean hasSampleBetween(long minIndex, long endIndex) {
    return samples.stream()
        .anyMatch(sample -> sample.index() >= minIndex && sample.index() < endIndex);
  }

  TermStarts truncateAbove(long index) {
    return endsAbove(entries, index) || endsAbove(samples, index)
        ? new TermStarts(selectThrough(entries, index), selectThrough(samples, index))
        : this;
  }

  private static boolean endsAbove(List<EntryId> ids, long index) {
    return !ids.isEmpty() && ids.getLast().index() > index;
  }

  private static List<EntryId> selectThrough(List<EntryId> ids, long index) {
    return ids.stream().filter(id -> id.index() <= index).toList();
  }

  /** Returns the last sample at or below {@code index}, or null. */
  public @Nullable EntryId findSample(long index) {
    List<EntryId> earlier = selectThrough(samples, index);
    return earlier.isEmpty() ? null : earlier.getLast();
  }

  /** Returns whether {@code entry} is in no log with all samples, whose positions would ascend. */
  public boolean hasSampleContradicting(EntryId entry) {
    for (EntryId sample : samples) {
      if (Long.compare(sample.index(), entry.index())
          != Long.compare(sample.position(), entry.position())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether so many terms have followed the entry {@code index} that its own is dropped.
   */
  public boolean hasDroppedTermOf(long index) {
    return entries.size() >= MIN_RETAINED_COUNT && !coversIndex(index);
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
    if (hasSampleContradicting(entry)) {
      return true;
    }
    EntryId start = findStart(entry.index());
    if (start == null) {
      return !entries.isEmpty() && entries.getFirst().term() <= entry.term();
    }
    EntryId otherStart = other.findStart(entry.index());
    return start.term() != entry.term() || (otherStart != null && !otherStart.equals(start));
  }

  /** Writes one list, in which {@link EntryId#NONE} precedes the samples if there are any. */
  public void writeTo(ByteWriter writer) {
    List<EntryId> ids =
        samples.isEmpty()
            ? entries
            : Stream.of(entries, List.of(EntryId.NONE), samples).flatMap(List::stream).toList();
    writer.writeList(ids, EntryId::writeTo);
  }

  public static TermStarts readFrom(ByteReader reader) {
    return fromWrittenIds(reader.readList(EntryId::readFrom));
  }

  static TermStarts fromWrittenIds(List<EntryId> ids) {
    int separator = ids.indexOf(EntryId.NONE);
    return separator < 0
        ? new TermStarts(ids)
        : new TermStarts(ids.subList(0, separator), ids.subList(separator + 1, ids.size()));
  }
}
