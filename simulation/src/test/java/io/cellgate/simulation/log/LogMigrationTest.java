package io.cellgate.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.log.EntryLog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The conversion of a log of format 1. */
final class LogMigrationTest {
  private static final int OLD_SEGMENT_COUNT = 6;

  private static EntryId getId(long term, long index) {
    return SimulatedLog.createEntry(0, term, index).getId();
  }

  /** Returns a log that a snapshot restarted after 100, and whose suffix after 150 was replaced. */
  private static SimulatedLog createOldLog(long seed) throws IOException {
    SimulatedLog node = new SimulatedLog(seed, 1, 600, 1 << 20);
    node.startProcess();
    FormatOneWriter writer = new FormatOneWriter(node.files);
    writer.writeSegment(EntryId.NONE, /* startsLog= */ true, 1, 20);
    writer.writeSegment(getId(2, 100), /* startsLog= */ true, 2, 130);
    writer.writeSegment(getId(2, 130), /* startsLog= */ false, 2, 160);
    writer.writeSegment(getId(2, 160), /* startsLog= */ false, 2, 170);
    writer.writeSegment(getId(2, 150), /* startsLog= */ false, 3, 180);
    writer.writeSegment(getId(3, 180), /* startsLog= */ false, 4, 190);
    return node;
  }

  private static void assertConverted(SimulatedLog node, long lastIndex) throws IOException {
    EntryLog log = node.startReplica(0, getId(2, 100));
    assertThat(log.getBase()).isEqualTo(getId(2, 100));
    assertThat(log.getLast()).isEqualTo(getId(4, lastIndex));
    assertThat(log.getDurableTerm()).isEqualTo(4);
    assertThat(log.isInitialized()).isTrue();
    assertThat(log.findLastIndex(2, lastIndex)).isEqualTo(150);
    node.assertEntries(0, 2, 101, 150);
    node.assertEntries(0, 3, 151, 180);
    node.assertEntries(0, 4, 181, lastIndex);
    assertThat(node.listSegments().getFirst())
        .isGreaterThan("%016d.log".formatted(OLD_SEGMENT_COUNT));
  }

  /** Returns whether the start finished within {@code operationCount} disk operations. */
  private static boolean tryStart(SimulatedLog node, int operationCount) throws IOException {
    try {
      node.restart(/* createCluster= */ false, disk -> new CrashingDisk(disk, operationCount));
      return true;
    } catch (CrashingDisk.Crash _) {
      if (node.random.nextInt(3) > 0) {
        node.losePower();
      }
      return false;
    }
  }

  @Test
  void crashAtEachPairOfDiskOperationsLosesNothing() throws IOException {
    int operationCount = 0;
    while (!tryStart(createOldLog(0), operationCount)) {
      operationCount++;
    }
    assertThat(operationCount).isGreaterThan(40);
    // The second start has more to do, since it first deletes what the first one wrote.
    for (int first = 0; first < operationCount; first++) {
      for (int second = 0; second < 2 * operationCount; second++) {
        SimulatedLog node = createOldLog(1000L * first + second);
        tryStart(node, first);
        tryStart(node, second);
        node.restart();
        node.losePower();
        node.restart();
        assertConverted(node, 190);
      }
    }
  }

  @Test
  void conversionResumesOnceAFullDiskHasSpace() throws IOException {
    SimulatedLog node = createOldLog(1);
    node.disk.setFull(true);
    assertThatThrownBy(node::restart).hasMessage("No space left on device");
    node.disk.setFull(false);
    node.restart();
    assertConverted(node, 190);
  }

  @Test
  void tornLastFrameIsDroppedAndTheConvertedLogGrows() throws IOException {
    SimulatedLog node = createOldLog(1);
    node.corruptText("<0:4:190>");
    node.restart();
    assertConverted(node, 189);
    node.appendThrough(0, 4, 220);
    node.restart();
    assertConverted(node, 220);
  }

  @Test
  void corruptedOrMissingSegmentIsReported() throws IOException {
    SimulatedLog corrupted = createOldLog(1);
    corrupted.corruptText("<0:4:185>");
    assertThatThrownBy(corrupted::restart).isInstanceOf(LogCorruptedException.class);
    SimulatedLog incomplete = createOldLog(1);
    incomplete.files.deleteFile(incomplete.listSegments().get(2));
    assertThatThrownBy(incomplete::restart).isInstanceOf(LogCorruptedException.class);
  }

  @Test
  void logOfAnotherShardIsRefusedAndLeftUnchanged() throws IOException {
    SimulatedLog node = createOldLog(1);
    node.shards = List.of(1);
    assertThatThrownBy(node::restart).isInstanceOf(IllegalStateException.class);
    assertThat(node.listSegments()).hasSize(OLD_SEGMENT_COUNT);
  }
}
