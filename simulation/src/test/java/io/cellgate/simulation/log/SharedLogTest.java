package io.cellgate.simulation.log;

import static io.cellgate.simulation.log.SimulatedLog.createEntry;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.disk.DiskFile;
import io.cellgate.replication.log.EntryLog;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of a node's log, one at a time. */
final class SharedLogTest {
  private static final String SYNC_COUNTER = "replication_log_syncs_total";

  private SimulatedLog node = new SimulatedLog(1, 2, 2000, 20_000);

  @BeforeEach
  void openEmptyLog() throws IOException {
    node.restart();
  }

  private void assertRestartReportsCorruption() {
    assertThatThrownBy(node::restart).isInstanceOf(LogCorruptedException.class);
  }

  @Test
  void recoversEntriesAndTermAcrossSegments() throws IOException {
    node.appendThrough(0, 1, 50);
    node.appendThrough(1, 2, 30);
    node.appendThrough(0, 3, 100);
    node.losePower();
    node.restart();
    assertThat(node.listSegments()).hasSizeGreaterThan(2);
    assertThat(node.getLog(0).getTerm()).isEqualTo(3);
    node.assertEntries(0, 1, 1, 50);
    node.assertEntries(0, 3, 51, 100);
    node.assertEntries(1, 2, 1, 30);
    assertThat(node.getLog(0).findLastIndex(2, 80)).isEqualTo(50);
  }

  @Test
  void replacedSuffixStaysReplaced() throws IOException {
    node.appendThrough(0, 1, 100);
    node.getLog(0).truncateAbove(20);
    node.appendThrough(0, 2, 21);
    node.restart();
    assertThat(node.getLog(0).getLast().index()).isEqualTo(21);
    node.appendThrough(0, 2, 60);
    node.assertEntries(0, 1, 1, 20);
    node.assertEntries(0, 2, 21, 60);
  }

  @Test
  void entriesTruncatedDuringTheirWriteDoNotBecomeDurable() {
    node.appendThrough(0, 1, 2);
    node.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(100));
    long syncCount = node.getCounter(SYNC_COUNTER);
    node.appendEntry(0, 1);
    node.scheduler.runFor(MICROSECONDS.toNanos(10));
    node.getLog(0).truncateAbove(2);
    node.appendEntry(0, 2);
    while (node.getCounter(SYNC_COUNTER) == syncCount) {
      node.scheduler.runFor(MICROSECONDS.toNanos(5));
    }
    assertThat(node.getLog(0).getDurable().index()).isEqualTo(2);
  }

  @Test
  void tornLastFrameIsDroppedForAllOfItsReplicas() throws IOException {
    node.appendThrough(0, 1, 4);
    node.appendEntry(0, 1);
    node.appendEntry(1, 1);
    node.runFor(20);
    node.corruptText("<0:1:5>");
    node.restart();
    assertThat(node.getLog(0).getLast().index()).isEqualTo(4);
    assertThat(node.getLog(1).getLast().index()).isZero();
    node.appendThrough(0, 2, 6);
    node.restart();
    node.assertEntries(0, 2, 5, 6);
  }

  @Test
  void corruptionBeforeTheLastFrameIsReportedAtStartAndOnRead() throws IOException {
    node.appendThrough(0, 1, 16);
    assertThat(node.listSegments()).hasSize(1);
    node.corruptText("<0:1:3>");
    assertThatThrownBy(() -> node.getLog(0).getEntry(3)).isInstanceOf(LogCorruptedException.class);
    assertThatThrownBy(node::restart)
        .isInstanceOf(LogCorruptedException.class)
        .hasMessageContaining("corrupted frame");
  }

  @Test
  void shortenedOrMissingSegmentIsReportedEvenIfItHeldOnlyATerm() throws IOException {
    for (long term = 1; term < 200; term++) {
      node.getLog(0).setTerm(term);
      node.getStore(0).flush();
      node.runFor(20);
    }
    assertThat(node.listSegments()).hasSizeGreaterThan(2);
    String middle = node.listSegments().get(1);
    try (DiskFile file = node.files.openFile(middle)) {
      file.truncate(500);
    }
    assertRestartReportsCorruption();
    node.files.deleteFile(middle);
    assertRestartReportsCorruption();
    node.files.deleteFile(node.listSegments().getFirst());
    assertRestartReportsCorruption();
  }

  @Test
  void compactionKeepsAMarginAndWhatAFollowerNeeds() throws IOException {
    node.appendThrough(0, 1, 300);
    EntryLog log = node.getLog(0);
    node.neededIndexes.put(0, 100L);
    log.compactThrough(log.getLast());
    node.runFor(1000);
    assertThat(log.getRetainedIndex()).isBetween(60L, 100L);
    node.neededIndexes.clear();
    node.appendThrough(0, 1, 340);
    assertThat(log.getRetainedIndex()).isBetween(230L, 280L);
    assertThat(node.listSegments()).hasSizeLessThan(6);

    node.restart();
    log = node.startReplica(0, createEntry(0, 1, 300).getId());
    node.assertEntries(0, 1, log.getBase().index() + 1, 340);
    node.restart();
    assertThatThrownBy(() -> node.startReplica(0, createEntry(0, 1, 100).getId()))
        .isInstanceOfSatisfying(
            LogCorruptedException.class, error -> assertThat(error.getShard()).isZero())
        .hasMessageContaining("the stored data ends at index 100");
  }

  @Test
  void laggingShardDoesNotPinTheLog() throws IOException {
    for (int round = 1; round <= 40; round++) {
      node.appendThrough(1, 1, round);
      node.appendThrough(0, 1, 50 * round);
      node.getLog(0).compactThrough(node.getLog(0).getLast());
    }
    assertThat(node.listSegments()).hasSizeLessThan(8);
    assertThat(node.getCounter("replication_log_copied_entries_total")).isPositive();
    node.assertEntries(1, 1, 1, 40);
    node.losePower();
    node.restart();
    node.assertEntries(1, 1, 1, 40);
  }

  @Test
  void logRestartsAfterAStateMachineThatIsAheadOrConflicts() throws IOException {
    node.appendThrough(0, 1, 100);
    for (LogEntry entry : List.of(createEntry(0, 2, 50), createEntry(0, 3, 500))) {
      EntryId stored = entry.getId();
      node.restart();
      assertThat(node.startReplica(0, stored).getLast()).isEqualTo(stored);
      node.getStore(0).flush();
      node.runFor(20);
      node.restart();
      assertThat(node.startReplica(0, stored).getLast()).isEqualTo(stored);
      node.appendThrough(0, stored.term(), stored.index() + 2);
      node.restart();
      assertThat(node.startReplica(0, stored).getBase()).isEqualTo(stored);
      node.assertEntries(0, stored.term(), stored.index() + 1, stored.index() + 2);
    }
  }

  @Test
  void unknownReplicaStartsAsAnEmptyDiskUnlessTheClusterIsCreated() throws IOException {
    node = new SimulatedLog(1, 1, 2000, 20_000);
    node.restart(/* createCluster= */ true, UnaryOperator.identity());
    node.shards = List.of(0, 1);
    node.restart();
    assertThat(node.getLog(0).isInitialized()).isTrue();
    assertThat(node.getLog(1).isInitialized()).isFalse();
  }

  @Test
  void logOfAnotherShardIsRefusedAndNotCalledCorrupted() {
    node.shards = List.of(1, 2);
    assertThatThrownBy(node::restart)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("shard 0, which this node does not host");
  }

  @Test
  void shardJoinsAndLeavesARunningLog() throws IOException {
    node.appendThrough(0, 1, 10);
    assertThat(node.getLog(7).isInitialized()).isFalse();
    node.appendThrough(7, 2, 10);
    node.acceptsOtherShards = true;
    node.losePower();
    node.restart();
    assertThat(node.listStoredShards()).containsExactly(0, 7);
    node.assertEntries(7, 2, 1, 10);

    node.getStore(7).discard();
    node.runFor(20);
    node.restart();
    assertThat(node.listStoredShards()).containsExactly(0);
    node.assertEntries(0, 1, 1, 10);
  }

  @Test
  void stalledDiskLimitsTheBacklogOfTheWholeNode() throws IOException {
    node = new SimulatedLog(1, 100, 2000, 20_000);
    node.restart();
    byte[] payload = new byte[1 << 20];
    int acceptedCount = 0;
    for (int step = 0; step < 500; step++) {
      EntryLog log = node.getLog(step % 99);
      if (!log.isNodeBacklogFull()) {
        log.append(new LogEntry(1, log.getLast().index() + 1, step + 1, payload));
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isEqualTo(99);
    assertThat(node.getLog(99).isNodeBacklogFull()).isFalse();
  }

  @Test
  void replicasShareOneSyncPerIntervalAndLightLoadDoesNotWait() throws IOException {
    node = new SimulatedLog(1, 850, 1 << 20, 1 << 30);
    node.restart();
    node.machine.setDiskLatencyNanos(MICROSECONDS.toNanos(10));
    for (int step = 0; step < 10_000; step++) {
      node.appendEntry(step % 850, 1);
      node.scheduler.runFor(MICROSECONDS.toNanos(20));
    }
    assertThat(node.getCounter(SYNC_COUNTER)).as("syncs in 200 ms").isBetween(45L, 56L);
    node.runFor(20);
    for (int shard = 0; shard < 3; shard++) {
      node.appendEntry(shard, 1);
      node.scheduler.runFor(MICROSECONDS.toNanos(100));
      assertThat(node.getLog(shard).getDurable()).isEqualTo(node.getLog(shard).getLast());
    }
  }
}
