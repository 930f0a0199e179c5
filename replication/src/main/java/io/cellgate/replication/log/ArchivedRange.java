package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The consecutive entries of one replica in the {@link LogArchive}: those above {@code baseIndex},
 * through {@code last}. Immutable.
 *
 * @param firstSequence every file from this one on has a section for the range; the replica's
 *     sections in earlier files are void
 * @param terms maps an index to the term that holds from there to the next key
 */
record ArchivedRange(
    long firstSequence, long baseIndex, EntryId last, NavigableMap<Long, Long> terms) {
  static ArchivedRange createEmpty(long firstSequence, EntryId base) {
    return new ArchivedRange(
        firstSequence, base.index(), base, new TreeMap<>(Map.of(base.index(), base.term())));
  }

  ArchivedRange appendEntries(List<LogEntry> entries) {
    if (entries.getFirst().index() != last.index() + 1) {
      throw new IllegalStateException(entries.getFirst().getId() + " cannot follow " + last);
    }
    NavigableMap<Long, Long> newTerms = new TreeMap<>(terms);
    long term = last.term();
    for (LogEntry entry : entries) {
      if (entry.term() != term) {
        term = entry.term();
        newTerms.put(entry.index(), term);
      }
    }
    return new ArchivedRange(firstSequence, baseIndex, entries.getLast().getId(), newTerms);
  }

  ArchivedRange removeThrough(long index) {
    if (index <= baseIndex) {
      return this;
    }
    long termStart = requireNonNull(terms.floorKey(index));
    return new ArchivedRange(firstSequence, index, last, new TreeMap<>(terms.tailMap(termStart)));
  }

  void writeTo(ByteWriter writer) {
    last.writeTo(writer.writeVarLong(firstSequence).writeVarLong(baseIndex));
    writer.writeList(
        terms.entrySet(),
        (start, output) -> output.writeVarLong(start.getKey()).writeVarLong(start.getValue()));
  }

  static ArchivedRange readFrom(ByteReader reader) {
    ArchivedRange range =
        new ArchivedRange(
            reader.readVarLong(), reader.readVarLong(), EntryId.readFrom(reader), new TreeMap<>());
    for (int count = reader.readVarInt(); count > 0; count--) {
      range.terms.put(reader.readVarLong(), reader.readVarLong());
    }
    return range;
  }
}
