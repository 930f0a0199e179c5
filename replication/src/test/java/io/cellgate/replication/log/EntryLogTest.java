package io.cellgate.replication.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.FileSystemDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log over real files. Reopening without closing stands for a process crash. */
final class EntryLogTest {
  private static final LogIdentity IDENTITY = new LogIdentity(7, 0);
  private static final ReplicationOptions OPTIONS =
      new ReplicationOptions(1, 1, 1000, 2000, 500, 1 << 20, 1);

  @TempDir Path directory;
  private SegmentedLog segments;
  private EntryLog log;

  @BeforeEach
  void openEmptyLog() throws IOException {
    reopenLog(EntryId.NONE);
  }

  private void reopenLog(EntryId stored) throws IOException {
    segments = new SegmentedLog(new FileSystemDisk(directory), IDENTITY, OPTIONS.segmentBytes(), 1);
    log = new EntryLog(segments, OPTIONS, stored, /* createCluster= */ false);
  }

  private static LogEntry createEntry(long term, long index) {
    return new LogEntry(term, index, 1000 * term + index, ("entry " + index).getBytes(UTF_8));
  }

  /** Appends entries through {@code lastIndex}, each in a frame of its own. */
  private void appendThrough(long term, long lastIndex) throws IOException {
    log.setTerm(term);
    while (log.getLast().index() < lastIndex) {
      log.append(createEntry(term, log.getLast().index() + 1));
      WriteBatch batch = log.createBatch();
      segments.write(batch);
      log.markDurable(batch);
      log.releaseThrough(Long.MAX_VALUE);
    }
  }

  private void assertEntries(long term, long firstIndex, long lastIndex) {
    assertThat(LongStream.rangeClosed(firstIndex, lastIndex).mapToObj(log::getEntry).toList())
        .usingRecursiveComparison()
        .isEqualTo(
            LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> createEntry(term, index))
                .toList());
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  private static void corruptFile(Path segment, String text) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text)] ^= 1;
    Files.write(segment, bytes);
  }

  @Test
  void recoversEntriesAndTermAcrossSegments() throws IOException {
    appendThrough(1, 50);
    appendThrough(3, 100);
    reopenLog(EntryId.NONE);
    assertThat(listSegments()).hasSizeGreaterThan(2);
    assertThat(log.getTerm()).isEqualTo(3);
    assertEntries(1, 1, 50);
    assertEntries(3, 51, 100);
    assertThat(log.findLastIndex(2, 80)).isEqualTo(50);
  }

  @Test
  void replacedSuffixStaysReplaced() throws IOException {
    appendThrough(1, 100);
    log.truncateAbove(20);
    appendThrough(2, 21);
    reopenLog(EntryId.NONE);
    assertThat(log.getLast().index()).isEqualTo(21);
    appendThrough(2, 60);
    assertEntries(1, 1, 20);
    assertEntries(2, 21, 60);
  }

  @Test
  void entriesTruncatedDuringTheirWriteDoNotBecomeDurable() throws IOException {
    appendThrough(1, 2);
    log.append(createEntry(1, 3));
    WriteBatch batch = log.createBatch();
    log.truncateAbove(2);
    log.append(createEntry(2, 3));
    segments.write(batch);
    log.markDurable(batch);
    log.releaseThrough(Long.MAX_VALUE);
    assertThat(log.getDurable().index()).isEqualTo(2);
  }

  @Test
  void tornLastFrameIsDropped() throws IOException {
    appendThrough(1, 5);
    corruptFile(listSegments().getLast(), "entry 5");
    reopenLog(EntryId.NONE);
    assertThat(log.getLast().index()).isEqualTo(4);
    appendThrough(2, 6);
    reopenLog(EntryId.NONE);
    assertEntries(2, 5, 6);
  }

  @Test
  void corruptionBeforeTheLastFrameIsReportedAtStartAndOnRead() throws IOException {
    appendThrough(1, 20);
    corruptFile(listSegments().getLast(), "entry 3");
    assertThatThrownBy(() -> log.getEntry(3)).isInstanceOf(LogCorruptedException.class);
    assertThatThrownBy(() -> reopenLog(EntryId.NONE))
        .isInstanceOf(LogCorruptedException.class)
        .hasMessageContaining("corrupted frame");
  }

  @Test
  void shortenedOrMissingSegmentIsReported() throws IOException {
    appendThrough(1, 100);
    Path middle = listSegments().get(1);
    try (RandomAccessFile file = new RandomAccessFile(middle.toFile(), "rw")) {
      file.setLength(500);
    }
    assertThatThrownBy(() -> reopenLog(EntryId.NONE)).isInstanceOf(LogCorruptedException.class);
    Files.delete(middle);
    assertThatThrownBy(() -> reopenLog(EntryId.NONE)).isInstanceOf(LogCorruptedException.class);
  }

  @Test
  void compactionKeepsAMarginAndWhatAFollowerNeeds() throws IOException {
    appendThrough(1, 300);
    log.compact(300, 100);
    assertThat(log.getBase().index()).isBetween(70L, 100L);
    log.compact(300, Long.MAX_VALUE);
    assertThat(log.getBase().index()).isBetween(180L, 250L);
    appendThrough(1, 301);
    assertThat(listSegments()).hasSizeLessThan(5);
    reopenLog(createEntry(1, 300).getId());
    assertEntries(1, log.getBase().index() + 1, 301);
    assertThatThrownBy(() -> reopenLog(createEntry(1, 100).getId()))
        .isInstanceOf(LogCorruptedException.class)
        .hasMessageContaining("the stored data ends at index 100");
  }

  @Test
  void logRestartsAfterAStateMachineThatIsAheadOrConflicts() throws IOException {
    appendThrough(1, 100);
    for (EntryId stored : List.of(createEntry(2, 50).getId(), createEntry(3, 500).getId())) {
      reopenLog(stored);
      assertThat(log.getLast()).isEqualTo(stored);
      appendThrough(stored.term(), stored.index() + 2);
      reopenLog(stored);
      assertThat(log.getBase()).isEqualTo(stored);
      assertEntries(stored.term(), stored.index() + 1, stored.index() + 2);
    }
  }

  @Test
  void logOfAnotherShardIsRefusedAndNotCalledCorrupted() throws IOException {
    SegmentedLog other =
        new SegmentedLog(new FileSystemDisk(directory), new LogIdentity(7, 1), 1000, 1);
    assertThatThrownBy(() -> other.recover(new HardState(0, false)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("belongs to LogIdentity[clusterId=7, shard=0]");
  }
}
