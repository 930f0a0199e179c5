package io.cellgate.simulation.log;

import static io.cellgate.simulation.log.SimulatedLog.assertEntry;
import static io.cellgate.simulation.log.SimulatedLog.createEntry;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.log.EntryLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Compares a log of many replicas with one map per replica, through truncations, snapshots, purges,
 * archives, failed syncs, full disks, crashes and power losses. {@code -Dseeds=N} runs more seeds.
 */
final class RandomLogTest {
  private static final int STEP_COUNT = 3000;

  @Test
  void matchesTheModel() {
    long firstSeed = Long.getLong("firstSeed", 0);
    long copiedEntryCount =
        LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 150))
            .parallel()
            .map(RandomLogTest::runSeed)
            .sum();
    assertThat(copiedEntryCount).isPositive();
  }

  private static long runSeed(long seed) {
    try {
      return new Run(seed).execute();
    } catch (AssertionError | RuntimeException | IOException failure) {
      throw new AssertionError("seed " + seed + ": " + failure, failure);
    }
  }

  /** The term of each entry, of which a restart must find all through {@code durableIndex}. */
  private record Version(NavigableMap<Long, Long> terms, long durableIndex) {
    boolean matches(EntryLog log) {
      long lastIndex = log.getLast().index();
      return lastIndex >= durableIndex
          && LongStream.rangeClosed(log.getBase().index(), lastIndex)
              .allMatch(index -> Long.valueOf(log.getTermAt(index)).equals(terms.get(index)));
    }
  }

  private static final class ReplicaModel {
    final int shard;
    NavigableMap<Long, Long> terms = new TreeMap<>();

    /** The logs before truncations that may not be durable yet. */
    final List<Version> olderVersions = new ArrayList<>();

    EntryId stored = EntryId.NONE;
    long term;
    long durableTerm;
    long durableIndex;
    long forkIndex;
    boolean discardPending;

    /** Null until the replica has started in this process. */
    EntryLog log;

    ReplicaModel(int shard) {
      this.shard = shard;
      terms.put(0L, 0L);
    }

    void restartAfter(EntryId entry) {
      terms.clear();
      terms.put(entry.index(), entry.term());
      olderVersions.clear();
      stored = entry;
      durableIndex = entry.index();
    }
  }

  private static final class Run {
    private final SplittableRandom random;
    private final SimulatedLog node;
    private final List<ReplicaModel> replicas;

    Run(long seed) {
      random = new SplittableRandom(~seed);
      node =
          new SimulatedLog(
              seed,
              1 + random.nextInt(random.nextBoolean() ? 4 : 40),
              300 << random.nextInt(5),
              random.nextBoolean() ? 0 : random.nextInt(30_000));
      replicas = node.shards.stream().map(ReplicaModel::new).toList();
      node.onDurable = shard -> recordDurable(replicas.get(shard));
      node.disk.setCapacityBytes(20_000L << random.nextInt(8));
      if (seed % 2 == 1) {
        // Every shard then joins a running log.
        node.shards = List.of();
        node.acceptsOtherShards = true;
      }
    }

    long execute() throws IOException {
      node.restart();
      int crashInterval = 30 << random.nextInt(6);
      for (int step = 0; step < STEP_COUNT; step++) {
        // A few replicas get most of the steps.
        ReplicaModel replica = replicas.get(random.nextInt(1 + random.nextInt(replicas.size())));
        if (replica.log == null) {
          startReplica(replica);
        }
        runStep(replica);
        node.getStore(replica.shard).flush();
        node.scheduler.runFor(MICROSECONDS.toNanos(random.nextInt(3000)));
        if (random.nextInt(crashInterval) == 0) {
          restartNode();
        }
      }
      restartNode();
      replicas.forEach(this::startReplica);
      node.runFor(5000);
      long syncCount = node.getCounter("replication_log_syncs_total");
      node.runFor(1000);
      assertThat(node.getCounter("replication_log_syncs_total"))
          .as("syncs of an idle log")
          .isEqualTo(syncCount);
      return node.getCounter("replication_log_copied_entries_total");
    }

    private void runStep(ReplicaModel replica) {
      int choice = random.nextInt(1000);
      if (choice < 600) {
        appendEntries(replica);
      } else if (choice < 700) {
        flushStateMachine(replica);
      } else if (choice < 760) {
        replaceSuffix(replica);
      } else if (choice < 770) {
        installSnapshot(replica);
      } else if (choice < 775) {
        discardReplica(replica);
      } else if (choice < 777) {
        node.disk.failSyncs(1);
      } else if (choice < 830) {
        node.disk.setFull(choice < 779);
      } else if (choice < 860) {
        moveNeededIndex(replica);
      } else if (choice < 875) {
        checkArchive(replica);
      } else {
        checkRead(replica);
      }
    }

    private void moveNeededIndex(ReplicaModel replica) {
      node.neededIndexes.put(replica.shard, random.nextLong(replica.terms.lastKey() + 20));
    }

    private void checkArchive(ReplicaModel replica) {
      long retainedIndex = replica.log.getRetainedIndex();
      assertThat(retainedIndex).isBetween(replica.terms.firstKey(), replica.log.getBase().index());
      long index = random.nextLong(retainedIndex, replica.log.getBase().index() + 1);
      node.countRetainedEntries(replica.shard, index + 1, replica.terms::get);
    }

    private void appendEntries(ReplicaModel replica) {
      replica.term += replica.term == 0 || random.nextInt(20) == 0 ? 1 : 0;
      for (int count = random.nextInt(3); count >= 0; count--) {
        node.appendEntry(replica.shard, replica.term);
        replica.terms.put(replica.terms.lastKey() + 1, replica.term);
      }
    }

    private void flushStateMachine(ReplicaModel replica) {
      // Every third replica lags for ever.
      if (replica.shard % 3 != 1 && replica.terms.lastKey() > replica.stored.index()) {
        long index = random.nextLong(replica.stored.index(), replica.terms.lastKey()) + 1;
        replica.stored = createEntry(replica.shard, replica.terms.get(index), index).getId();
        replica.log.compactThrough(replica.stored);
      }
    }

    private void replaceSuffix(ReplicaModel replica) {
      long index =
          Math.max(
              replica.stored.index(),
              replica.terms.lastKey() - random.nextInt(random.nextBoolean() ? 5 : 100));
      replica.olderVersions.add(new Version(new TreeMap<>(replica.terms), replica.durableIndex));
      replica.terms.tailMap(index, false).clear();
      replica.durableIndex = Math.min(replica.durableIndex, index);
      replica.forkIndex = index;
      replica.log.truncateAbove(index);
      replica.term++;
      appendEntries(replica);
    }

    private void installSnapshot(ReplicaModel replica) {
      long index = random.nextLong(replica.stored.index(), replica.terms.lastKey() + 20) + 1;
      replica.restartAfter(createEntry(replica.shard, ++replica.term, index).getId());
      replica.log.setTerm(replica.term);
      replica.log.skipTo(replica.stored);
    }

    private void discardReplica(ReplicaModel replica) {
      node.getStore(replica.shard).discard();
      replica.restartAfter(EntryId.NONE);
      replica.durableTerm = 0;
      replica.discardPending = true;
      replica.log = node.startReplica(replica.shard, EntryId.NONE);
      assertThat(replica.log.getLast()).isEqualTo(EntryId.NONE);
    }

    private void recordDurable(ReplicaModel replica) {
      replica.discardPending = false;
      replica.durableTerm = replica.log.getDurableTerm();
      replica.durableIndex = replica.log.getDurable().index();
      if (replica.durableIndex > replica.forkIndex) {
        replica.olderVersions.clear();
      }
    }

    private void checkRead(ReplicaModel replica) {
      long baseIndex = replica.log.getBase().index();
      assertThat(baseIndex).isLessThanOrEqualTo(replica.stored.index());
      if (baseIndex < replica.terms.lastKey()) {
        long index = random.nextLong(baseIndex, replica.terms.lastKey()) + 1;
        for (LogEntry entry : replica.log.getEntries(index)) {
          assertEntry(entry, createEntry(replica.shard, replica.terms.get(index), index++));
        }
      }
    }

    private void restartNode() throws IOException {
      if (random.nextBoolean()) {
        node.losePower();
      }
      node.startProcess();
      node.disk.setFull(false);
      node.disk.failSyncs(0);
      node.restart();
      replicas.forEach(replica -> replica.log = null);
    }

    private void startReplica(ReplicaModel replica) {
      if (replica.discardPending) {
        discardReplica(replica);
        return;
      }
      EntryLog log = node.startReplica(replica.shard, replica.stored);
      replica.log = log;
      assertThat(log.getTerm()).isBetween(replica.durableTerm, replica.term);
      replica.olderVersions.addFirst(new Version(replica.terms, replica.durableIndex));
      Version found =
          replica.olderVersions.stream()
              .filter(version -> version.matches(log))
              .findFirst()
              .orElseThrow(() -> new AssertionError("shard " + replica.shard + " lost entries"));
      replica.terms = new TreeMap<>(found.terms().headMap(log.getLast().index(), true));
      replica.olderVersions.clear();
      replica.durableIndex = log.getLast().index();
      replica.term++;
      for (long index = log.getBase().index() + 1; index <= log.getLast().index(); index++) {
        assertEntry(
            log.getEntry(index), createEntry(replica.shard, replica.terms.get(index), index));
      }
      node.getStore(replica.shard).flush();
    }
  }
}
