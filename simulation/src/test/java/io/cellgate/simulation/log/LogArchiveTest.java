package io.cellgate.simulation.log;

import static io.cellgate.simulation.log.SimulatedLog.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.log.EntryLog;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The entries that a node keeps below the base of its log, for replicas that lack them. */
final class LogArchiveTest {
  private static final long NEEDED_INDEX = 100;

  private final SimulatedLog node = new SimulatedLog(1, 3, 2000, 20_000);
  private EntryId stored = EntryId.NONE;

  @BeforeEach
  void openEmptyLog() throws IOException {
    node.restart();
    node.neededIndexes.put(0, NEEDED_INDEX);
    node.neededIndexes.put(1, NEEDED_INDEX);
  }

  /** Interleaves entries of the three shards, whose state machines store each at once. */
  private void appendThrough(long term, long lastIndex) {
    while (stored.index() < lastIndex) {
      node.shards.forEach(shard -> node.appendEntry(shard, term));
      node.runFor(20);
      stored = node.getLog(0).getLast();
      node.shards.forEach(shard -> node.getLog(shard).compactThrough(stored));
    }
    node.runFor(5000);
  }

  private void restartAfterPowerLoss() throws IOException {
    node.losePower();
    node.restart();
    // The archive must outlast the time until the replicas start.
    node.runFor(5000);
    node.shards.forEach(shard -> node.startReplica(shard, stored));
  }

  @Test
  void keepsOnlyNeededShardsAndSurvivesAPowerLoss() throws IOException {
    appendThrough(1, 200);
    appendThrough(3, 600);
    restartAfterPowerLoss();
    appendThrough(3, 800);

    assertThat(node.listSegments()).hasSizeLessThan(6);
    for (int shard = 0; shard < 2; shard++) {
      EntryLog log = node.getLog(shard);
      assertThat(log.getBase().index()).isGreaterThan(750);
      assertThat(log.getRetainedIndex()).isBetween(80L, NEEDED_INDEX);
      assertThat(node.countRetainedEntries(shard, NEEDED_INDEX + 1, index -> index <= 200 ? 1 : 3))
          .isEqualTo(700);
      assertThat(log.findLastRetainedIndex(2, 500)).isEqualTo(200);
    }
    assertThat(node.getLog(2).getRetainedIndex()).isGreaterThan(750);
  }

  @Test
  void filesAreDeletedAsTheirReadersAdvance() throws IOException {
    appendThrough(1, 600);
    node.neededIndexes.put(0, 400L);
    node.neededIndexes.put(1, 300L);
    node.runFor(5000);
    assertThat(node.getLog(0).getRetainedIndex()).isBetween(280L, 300L);
    restartAfterPowerLoss();
    assertThat(node.getLog(0).getRetainedIndex()).isBetween(280L, 300L);

    node.neededIndexes.clear();
    node.runFor(5000);
    assertThat(node.files.listFiles()).hasSameElementsAs(node.listSegments());
  }

  @Test
  void staysWithinItsShareAndShrinksWhenOtherFilesGrow() throws IOException {
    node.disk.setCapacityBytes(200_000);
    appendThrough(1, 2000);
    assertThat(node.getArchiveBytes()).isBetween(45_000L, 50_000L);
    long firstIndex = node.getLog(0).getRetainedIndex() + 1;
    assertThat(node.countRetainedEntries(0, firstIndex, _ -> 1))
        .isEqualTo(2001 - firstIndex)
        .isGreaterThan(300);

    node.files.openFile("table").write(0, new byte[140_000]);
    node.runFor(5000);
    assertThat(node.getArchiveBytes()).isBetween(15_000L, 25_000L);
    node.files.openFile("table").write(0, new byte[185_000]);
    appendThrough(1, 2200);
    assertThat(node.getArchiveBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 1280})
  void archivesThatShareADiskLeaveItsReserveFree(int nodeCount) {
    LogRetention retention =
        LogRetention.create(
            LogRetention.DEFAULT_DISK_PERCENT, LogRetention.DEFAULT_RESERVE_PERCENT);
    long totalBytes = 1L << 40;
    long fileBytes = 8 << 20;
    long freeBytes = totalBytes / 2;
    long[] sizes = new long[nodeCount];
    for (int step = 0; step < 200_000; step++) {
      int index = step % nodeCount;
      if (sizes[index] < retention.computeLimitBytes(sizes[index], freeBytes, totalBytes)) {
        sizes[index] += fileBytes;
        freeBytes -= fileBytes;
      }
    }
    assertThat(freeBytes).isGreaterThan(totalBytes / 20);
    assertThat(Arrays.stream(sizes).min().orElseThrow())
        .isGreaterThan(totalBytes * 2 / 5 / (nodeCount + 1));
  }

  @Test
  void corruptedBlockCostsOnlyItsShardsArchive() throws IOException {
    appendThrough(1, 600);
    node.corruptText("<0:1:300>");
    restartAfterPowerLoss();
    assertThat(node.countRetainedEntries(0, NEEDED_INDEX + 1, _ -> 1)).isBetween(150L, 199L);
    assertThat(node.getLog(0).getRetainedIndex()).isEqualTo(node.getLog(0).getBase().index());
    assertThat(node.countRetainedEntries(1, NEEDED_INDEX + 1, _ -> 1)).isEqualTo(500);
  }

  @ParameterizedTest
  @CsvSource({
    "0, true, true", "0, true, false", "0, false, true", "0, false, false",
    "50, true, true", "50, true, false", "50, false, true", "50, false, false",
    "100, true, true", "100, true, false", "100, false, true", "100, false, false"
  })
  void missingOrTruncatedFileShortensTheRangeAndArchivingContinues(
      int filePercentile, boolean deletesFile, boolean restarts) throws IOException {
    appendThrough(1, 600);
    List<String> names =
        node.files.listFiles().stream().filter(name -> name.endsWith(".archive")).sorted().toList();
    String name = names.get((names.size() - 1) * filePercentile / 100);
    if (deletesFile) {
      node.files.deleteFile(name);
    } else {
      node.files.openFile(name).truncate(20);
    }
    if (restarts) {
      node.restart();
      node.shards.forEach(shard -> node.startReplica(shard, stored));
    }
    node.countRetainedEntries(0, NEEDED_INDEX + 1, _ -> 1);
    long retainedIndex = node.getLog(0).getRetainedIndex();
    assertThat(retainedIndex).isGreaterThan(NEEDED_INDEX);

    appendThrough(1, 900);
    assertThat(node.countRetainedEntries(0, retainedIndex + 1, _ -> 1))
        .isEqualTo(900 - retainedIndex);
    node.neededIndexes.clear();
    node.runFor(5000);
    assertThat(node.files.listFiles()).hasSameElementsAs(node.listSegments());
  }

  @Test
  void archiveOfAReplacedLogIsVoid() throws IOException {
    appendThrough(1, 600);
    EntryId snapshot = createEntry(0, 2, 700).getId();
    node.getLog(0).skipTo(snapshot);
    node.getStore(0).flush();
    assertThat(node.getLog(0).getRetainedIndex()).isEqualTo(700);
    node.runFor(100);
    node.restart();
    assertThat(node.startReplica(0, snapshot).getRetainedIndex()).isEqualTo(700);
  }
}
