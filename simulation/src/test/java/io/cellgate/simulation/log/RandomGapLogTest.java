package io.cellgate.simulation.log;

import static io.cellgate.simulation.log.SimulatedLog.assertEntry;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogGap;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Opens, extends, fills and abandons gaps in the logs of one history, through snapshots, purges,
 * archives, full disks, crashes and power losses. {@code -Dseeds=N} runs more seeds.
 */
final class RandomGapLogTest {
  private static final int STEP_COUNT = 2000;
  private static final int ENTRIES_PER_TERM = 13;

  @Test
  void keepsEveryDurableEntryOutsideTheGap() {
    long firstSeed = Long.getLong("firstSeed", 0);
    long startCount =
        LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 100))
            .parallel()
            .map(RandomGapLogTest::runSeed)
            .sum();
    assertThat(startCount).as("starts with a gap").isPositive();
  }

  private static long runSeed(long seed) {
    try {
      return new Run(seed).execute();
    } catch (AssertionError | RuntimeException | IOException failure) {
      throw new AssertionError("seed " + seed + ": " + failure, failure);
    }
  }

  private static long getTerm(long index) {
    return Math.ceilDiv(index, ENTRIES_PER_TERM);
  }

  private static final class ReplicaModel {
    final int shard;
    EntryId stored = EntryId.NONE;
    EntryLog log;

    /** A restart must find a log that ends here or later. */
    long durableIndex;

    /** A restart must find no gap through this index. */
    long completeIndex;

    ReplicaModel(int shard) {
      this.shard = shard;
    }

    LogEntry createEntry(long index) {
      return SimulatedLog.createEntry(shard, getTerm(index), index);
    }

    long getIndexBeforeGap() {
      LogGap gap = log.findGap();
      return (gap == null ? log.getLast() : gap.previous()).index();
    }

    void recordDurable() {
      durableIndex = log.getDurable().index();
      completeIndex = Math.min(durableIndex, getIndexBeforeGap());
    }
  }

  private static final class Run {
    private final SplittableRandom random;
    private final SimulatedLog node;
    private final List<ReplicaModel> replicas;
    private long gapStartCount;

    Run(long seed) {
      random = new SplittableRandom(~seed);
      node =
          new SimulatedLog(
              seed,
              1 + random.nextInt(4),
              300 << random.nextInt(5),
              random.nextBoolean() ? 0 : random.nextInt(30_000));
      replicas = node.shards.stream().map(ReplicaModel::new).toList();
      node.onDurable = shard -> replicas.get(shard).recordDurable();
    }

    long execute() throws IOException {
      restartNode();
      int crashInterval = 20 << random.nextInt(6);
      for (int step = 0; step < STEP_COUNT; step++) {
        ReplicaModel replica = replicas.get(random.nextInt(replicas.size()));
        runStep(replica);
        node.getStore(replica.shard).flush();
        node.scheduler.runFor(MICROSECONDS.toNanos(random.nextInt(20 << random.nextInt(10))));
        if (random.nextInt(crashInterval) == 0) {
          restartNode();
        }
      }
      restartNode();
      node.runFor(5000);
      long syncCount = node.getCounter("replication_log_syncs_total");
      node.runFor(1000);
      assertThat(node.getCounter("replication_log_syncs_total"))
          .as("syncs of an idle log")
          .isEqualTo(syncCount);
      return gapStartCount;
    }

    private void runStep(ReplicaModel replica) {
      int choice = random.nextInt(100);
      if (choice < 35) {
        appendEntry(replica);
      } else if (choice < 60) {
        fillGap(replica);
      } else if (choice < 70) {
        flushStateMachine(replica);
      } else if (choice < 77) {
        skipEntries(replica);
      } else if (choice < 80) {
        extendGap(replica);
      } else if (choice < 83) {
        installSnapshot(replica);
      } else if (choice < 84) {
        abandonGap(replica);
      } else if (choice < 90) {
        node.disk.setFull(random.nextInt(20) == 0);
      } else if (choice < 93) {
        node.neededIndexes.put(replica.shard, random.nextLong(replica.log.getLast().index() + 20));
      } else {
        checkEntries(replica);
      }
    }

    private void appendEntry(ReplicaModel replica) {
      LogEntry entry = replica.createEntry(replica.log.getLast().index() + 1);
      replica.log.setTerm(Math.max(replica.log.getTerm(), entry.term()));
      replica.log.append(entry);
      replica.log.recordCommit(entry.getId());
    }

    private void fillGap(ReplicaModel replica) {
      EntryId filled = replica.log.findFilledEntry();
      if (filled != null) {
        long lastIndex =
            Math.min(filled.index() + 1 + random.nextInt(8), replica.log.findGap().last().index());
        replica.log.fillGap(
            LongStream.rangeClosed(filled.index() + 1, lastIndex)
                .mapToObj(replica::createEntry)
                .toList());
      }
    }

    private void flushStateMachine(ReplicaModel replica) {
      if (replica.getIndexBeforeGap() > replica.stored.index()) {
        replica.stored =
            replica
                .createEntry(
                    random.nextLong(replica.stored.index(), replica.getIndexBeforeGap()) + 1)
                .getId();
        replica.log.compactThrough(replica.stored);
      }
    }

    private void skipEntries(ReplicaModel replica) {
      if (replica.log.canSkipEntries()) {
        long lastIndex = replica.log.getLast().index();
        long keptIndex =
            random.nextBoolean()
                ? lastIndex
                : random.nextLong(replica.stored.index(), lastIndex + 1);
        replica.log.skipEntries(
            keptIndex,
            replica.createEntry(lastIndex + 1 + random.nextInt(40)).getId(),
            null,
            TermStarts.NONE);
        replica.completeIndex = Math.min(replica.completeIndex, keptIndex);
        assertThat(replica.log.getDurable().index()).isLessThanOrEqualTo(lastIndex);
      }
    }

    private void extendGap(ReplicaModel replica) {
      LogGap gap = replica.log.findGap();
      long durableIndex = replica.log.getDurable().index();
      if (gap != null && durableIndex > gap.last().index()) {
        replica.log.extendGap(
            replica.createEntry(random.nextLong(gap.last().index(), durableIndex) + 1).getId());
      }
    }

    private void installSnapshot(ReplicaModel replica) {
      replica.stored =
          replica
              .createEntry(
                  random.nextLong(replica.stored.index(), replica.log.getLast().index() + 5) + 1)
              .getId();
      replica.log.skipTo(replica.stored);
    }

    private void abandonGap(ReplicaModel replica) {
      if (replica.log.findGap() != null) {
        replica.log.abandonGap();
        replica.durableIndex = Math.min(replica.durableIndex, replica.log.getLast().index());
      }
    }

    private void checkEntries(ReplicaModel replica) {
      EntryLog log = replica.log;
      LogGap gap = log.findGap();
      assertThat(log.getBase().index()).isLessThanOrEqualTo(replica.stored.index());
      assertThat(replica.getIndexBeforeGap()).isGreaterThanOrEqualTo(replica.stored.index());
      for (long index = log.getBase().index() + 1; index <= log.getLast().index(); index++) {
        if (gap == null || index <= gap.previous().index() || index > gap.last().index()) {
          assertEntry(log.getEntry(index), replica.createEntry(index));
          assertThat(log.hasEntry(replica.createEntry(index).getId())).isTrue();
        }
      }
      if (gap == null) {
        node.countRetainedEntries(
            replica.shard,
            Math.max(log.getRetainedIndex(), log.getBase().index() - 30) + 1,
            RandomGapLogTest::getTerm);
      }
    }

    private void restartNode() throws IOException {
      if (random.nextBoolean()) {
        node.losePower();
      }
      node.startProcess();
      node.disk.setFull(false);
      node.restart();
      for (ReplicaModel replica : replicas) {
        replica.log = node.startReplica(replica.shard, replica.stored);
        assertThat(replica.log.getLast().index()).isGreaterThanOrEqualTo(replica.durableIndex);
        assertThat(replica.getIndexBeforeGap()).isGreaterThanOrEqualTo(replica.completeIndex);
        gapStartCount += replica.log.findGap() == null ? 0 : 1;
        node.getStore(replica.shard).flush();
      }
      replicas.forEach(this::checkEntries);
    }
  }
}
