package io.cellgate.simulation.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import io.cellgate.replication.log.LogStore;
import io.cellgate.replication.log.SharedLog;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One node's {@link SharedLog} on a simulated disk, with no consensus above it. */
final class SimulatedLog {
  static final long CLUSTER_ID = 7;
  private static final int MAX_READ_COUNT = 100_000;

  final Scheduler scheduler = new Scheduler(null);
  final SplittableRandom random;
  final Machine machine;
  final Counters counters = new Counters();
  final Map<Integer, Long> neededIndexes = new HashMap<>();
  SimulatedDisk disk = new SimulatedDisk();
  List<Integer> shards;
  boolean acceptsOtherShards;
  IntConsumer onDurable = _ -> {};
  Disk files;

  private final ReplicationOptions options;
  private final Map<Integer, EntryLog> entryLogs = new HashMap<>();
  private SharedLog sharedLog;

  SimulatedLog(long seed, int shardCount, int segmentBytes, long retainedBytes) {
    random = new SplittableRandom(seed);
    machine = new Machine("node", "a", 0, scheduler, random.split());
    shards = IntStream.range(0, shardCount).boxed().toList();
    options = new ReplicationOptions(1, 1, segmentBytes, retainedBytes, 500, 1 << 20);
  }

  static LogEntry createEntry(int shard, long term, long index) {
    String payload = "<%d:%d:%d>".formatted(shard, term, index).repeat(index % 17 == 0 ? 20 : 1);
    return new LogEntry(term, index, 1_000_000 * term + index, payload.getBytes(ISO_8859_1));
  }

  /** Kills the process, if any, and starts one that has not read the log yet. */
  SimulatedProcess startProcess() {
    if (machine.getProcess() != null) {
      machine.getProcess().kill();
    }
    entryLogs.clear();
    SimulatedProcess process = machine.startProcess();
    files = disk.attach(process, _ -> {});
    return process;
  }

  void restart() throws IOException {
    restart(/* createCluster= */ false, UnaryOperator.identity());
  }

  void restart(boolean createCluster, UnaryOperator<Disk> wrapDisk) throws IOException {
    SimulatedProcess process = startProcess();
    sharedLog =
        new SharedLog(
            process, wrapDisk.apply(files), CLUSTER_ID, shards, options, counters, _ -> {});
    if (acceptsOtherShards) {
      sharedLog.acceptOtherShards();
    }
    sharedLog.recover(createCluster);
  }

  void losePower() {
    machine.powerOff();
    disk.losePower(random);
  }

  /** Starts the replica of {@code shard}, whose state machine holds {@code stored}. */
  EntryLog startReplica(int shard, EntryId stored) {
    EntryLog log = new EntryLog(getStore(shard), options, stored);
    entryLogs.put(shard, log);
    getStore(shard)
        .attach(
            log,
            new LogStore.Owner() {
              @Override
              public void onDurable() {
                log.releaseThrough(Long.MAX_VALUE);
                onDurable.accept(shard);
                getStore(shard).flush();
              }

              @Override
              public long getNeededIndex() {
                return neededIndexes.getOrDefault(shard, Long.MAX_VALUE);
              }
            });
    return log;
  }

  List<Integer> listStoredShards() {
    return sharedLog.listStoredShards();
  }

  LogStore getStore(int shard) {
    return sharedLog.getStore(shard);
  }

  /** Returns the log of {@code shard}, and starts it with an empty state machine if needed. */
  EntryLog getLog(int shard) {
    return entryLogs.containsKey(shard) ? entryLogs.get(shard) : startReplica(shard, EntryId.NONE);
  }

  void appendEntry(int shard, long term) {
    EntryLog log = getLog(shard);
    log.setTerm(term);
    log.append(createEntry(shard, term, log.getLast().index() + 1));
    getStore(shard).flush();
  }

  /** Appends entries through {@code lastIndex}, each in a frame of its own. */
  void appendThrough(int shard, long term, long lastIndex) {
    while (getLog(shard).getLast().index() < lastIndex) {
      appendEntry(shard, term);
      runFor(20);
    }
  }

  void runFor(long millis) {
    scheduler.runFor(MILLISECONDS.toNanos(millis));
  }

  void assertEntries(int shard, long term, long firstIndex, long lastIndex) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      assertEntry(getLog(shard).getEntry(index), createEntry(shard, term, index));
    }
  }

  /**
   * Reads and checks entries from {@code firstIndex} as a primary does for a follower, until the
   * log ends or no longer retains the next one. Returns their number.
   */
  long countRetainedEntries(int shard, long firstIndex, LongUnaryOperator getTerm) {
    EntryLog log = getLog(shard);
    EntryReader reader = log.createReader();
    long index = firstIndex;
    int readCount = 0;
    while (index > log.getRetainedIndex() && index <= log.getLast().index()) {
      if (!reader.hasEntry(index)) {
        assertThat(++readCount).as("reads up to entry %d", index).isLessThan(MAX_READ_COUNT);
        reader.startRead(index);
        runFor(1);
        continue;
      }
      if (index <= log.getBase().index()) {
        assertThat(reader.findPreviousId(index))
            .isEqualTo(createEntry(shard, getTerm.applyAsLong(index - 1), index - 1).getId());
      }
      for (LogEntry entry : reader.takeEntries(index, 200)) {
        assertEntry(entry, createEntry(shard, getTerm.applyAsLong(index), index++));
      }
    }
    return index - firstIndex;
  }

  long getArchiveBytes() {
    return sharedLog.getArchive().getSizeBytes();
  }

  static void assertEntry(LogEntry actual, LogEntry expected) {
    assertThat(actual.getId()).isEqualTo(expected.getId());
    assertThat(actual.payload()).isEqualTo(expected.payload());
  }

  List<String> listSegments() throws IOException {
    return files.listFiles().stream().filter(name -> name.endsWith(".log")).sorted().toList();
  }

  /** Inverts one bit of the first occurrence of {@code text} in the log. */
  void corruptText(String text) throws IOException {
    for (String name : files.listFiles().stream().sorted().toList()) {
      try (DiskFile file = files.openFile(name)) {
        int offset = new String(file.read(0, (int) file.getSize()), ISO_8859_1).indexOf(text);
        if (offset >= 0) {
          file.write(offset, new byte[] {(byte) (text.charAt(0) ^ 1)});
          file.sync();
          return;
        }
      }
    }
    throw new AssertionError("the log does not contain " + text);
  }

  long getCounter(String name) {
    return counters.getCounter(name).sum();
  }
}
