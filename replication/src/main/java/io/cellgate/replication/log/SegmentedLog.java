package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * The log on disk. Written frames never change: a conflicting suffix is replaced, and a snapshot is
 * skipped over, by starting a segment that names an earlier or later predecessor.
 */
public final class SegmentedLog implements LogStore {
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9]{16}\\.log");
  private static final int MAX_PADDING_BYTES = 256 << 10;

  private final Disk disk;
  private final LogIdentity identity;
  private final int segmentBytes;
  private final RandomGenerator saltGenerator;

  /** The live segments by the index before their first entry. */
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** Deleted oldest first, each durably, so that a crash leaves no gap between segments. */
  private final NavigableMap<String, Segment> voidSegments = new TreeMap<>();

  private long nextSequence = 1;

  public SegmentedLog(Disk disk, LogIdentity identity, int segmentBytes, long saltSeed) {
    this.disk = disk;
    this.identity = identity;
    this.segmentBytes = segmentBytes;
    this.saltGenerator = new SplittableRandom(saltSeed);
  }

  @Override
  public Recovered recover(HardState initialState) throws IOException {
    List<String> names =
        disk.listFiles().stream().filter(SEGMENT_NAME.asMatchPredicate()).sorted().toList();
    NavigableMap<Long, Long> terms = new TreeMap<>();
    for (String name : names.reversed()) {
      nextSequence = Math.max(nextSequence, Long.parseLong(name, 0, name.indexOf('.'), 10) + 1);
      recoverSegment(name, name.equals(names.getLast()), terms);
    }
    if (segments.isEmpty()) {
      startSegment(EntryId.NONE, /* startsLog= */ true, initialState);
    }
    Segment active = getActiveSegment();
    active.prepareForAppends();
    disk.syncDirectory();
    EntryId base = segments.firstEntry().getValue().header.previous();
    terms.put(base.index(), base.term());
    return new Recovered(active.getState(), base, active.getLast(), terms);
  }

  /** Recovers the segment before those already recovered. */
  private void recoverSegment(String name, boolean newest, NavigableMap<Long, Long> terms)
      throws IOException {
    DiskFile file = disk.openFile(name);
    SegmentHeader header = SegmentHeader.decode(file.read(0, SegmentHeader.MAX_BYTES));
    if (header == null) {
      boolean tornCreation = newest && file.getSize() <= SegmentHeader.MAX_BYTES;
      file.close();
      if (!tornCreation) {
        throw new LogCorruptedException("log segment " + name + " has a corrupted header");
      }
      disk.deleteFile(name);
      disk.syncDirectory();
      return;
    }
    if (!header.identity().equals(identity)) {
      throw new IllegalStateException(
          "log segment %s belongs to %s, not to %s".formatted(name, header.identity(), identity));
    }
    Segment segment = new Segment(name, file, header);
    SegmentHeader successor = segments.isEmpty() ? null : segments.firstEntry().getValue().header;
    long maxIndex = successor == null ? Long.MAX_VALUE : successor.previous().index();
    if (header.previous().index() >= maxIndex || (successor != null && successor.startsLog())) {
      voidSegments.put(name, segment);
      return;
    }
    NavigableMap<Long, Long> firstIndexByTerm = new TreeMap<>();
    segment.recover(entry -> firstIndexByTerm.putIfAbsent(entry.term(), entry.index()));
    firstIndexByTerm.values().removeIf(index -> index > maxIndex);
    if (successor != null
        && (segment.getLast().index() < maxIndex
            || firstIndexByTerm.lastKey() != successor.previous().term())) {
      throw new LogCorruptedException(
          "log segment %s does not reach %s, where the next segment starts"
              .formatted(name, successor.previous()));
    }
    firstIndexByTerm.forEach((term, index) -> terms.put(index, term));
    segments.put(header.previous().index(), segment);
  }

  @Override
  public void write(WriteBatch batch) throws IOException {
    deleteSegmentsThrough(batch.base().index());
    Segment active = getActiveSegment();
    if (!active.getLast().equals(batch.previous()) || active.getSize() >= segmentBytes) {
      startSegment(batch.previous(), batch.previous().equals(batch.base()), batch.state());
    }
    int paddingBytes = Math.min(MAX_PADDING_BYTES, segmentBytes / 4);
    getActiveSegment().append(batch.state(), batch.entries(), paddingBytes);
  }

  private void startSegment(EntryId previous, boolean startsLog, HardState state)
      throws IOException {
    String name = String.format(Locale.ROOT, "%016d.log", nextSequence);
    SegmentHeader header =
        new SegmentHeader(identity, saltGenerator.nextLong(), previous, startsLog, state);
    try (DiskFile file = disk.openFile(name)) {
      file.write(0, header.encode());
      file.sync();
    }
    disk.syncDirectory();
    Segment segment = new Segment(name, disk.openFile(name), header);
    nextSequence++;
    voidAll(startsLog ? segments : segments.tailMap(previous.index(), true));
    segments.put(previous.index(), segment);
  }

  private void deleteSegmentsThrough(long baseIndex) throws IOException {
    voidAll(segments.headMap(requireNonNull(segments.floorKey(baseIndex)), false));
    while (!voidSegments.isEmpty()) {
      Segment oldest = voidSegments.firstEntry().getValue();
      oldest.close();
      disk.deleteFile(oldest.name);
      disk.syncDirectory();
      voidSegments.remove(oldest.name);
    }
  }

  private void voidAll(Map<Long, Segment> view) {
    view.values().forEach(segment -> voidSegments.put(segment.name, segment));
    view.clear();
  }

  private Segment getActiveSegment() {
    return segments.lastEntry().getValue();
  }

  @Override
  public List<LogEntry> read(long firstIndex, long maxIndex) {
    Long segmentEnd = segments.ceilingKey(firstIndex);
    try {
      return requireNonNull(segments.lowerEntry(firstIndex))
          .getValue()
          .readBlock(firstIndex, segmentEnd == null ? maxIndex : Math.min(maxIndex, segmentEnd));
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read log entry " + firstIndex, error);
    }
  }

  @Override
  public EntryId findBoundary(long index, long retainedBytes) {
    long bytes = 0;
    boolean containsIndex = true;
    for (Segment segment : segments.headMap(index, true).descendingMap().values()) {
      bytes += containsIndex ? 0 : segment.getSize();
      containsIndex = false;
      if (bytes >= retainedBytes) {
        return segment.header.previous();
      }
    }
    return EntryId.NONE;
  }
}
