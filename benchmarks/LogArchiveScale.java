import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.FileSystemDisk;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import io.cellgate.replication.log.LogStore;
import io.cellgate.replication.log.SharedLog;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;

/**
 * Fills one node's log while a peer needs all of it, then times a restart and a read of every entry.
 *
 * <p>Usage: java -cp 'cli/target/distribution/lib/*' benchmarks/LogArchiveScale.java EMPTY_DIR ENTRY_COUNT
 * PAYLOAD_BYTES
 */
final class LogArchiveScale {
  private static final int SHARD_COUNT = 213;
  private static final ReplicationOptions OPTIONS = ReplicationOptions.createDefault(SHARD_COUNT);

  private final EventLoops loops = new EventLoops("log", 1, LogArchiveScale::haltProcess);
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private final CountDownLatch remainingShards = new CountDownLatch(SHARD_COUNT);
  private final List<Replica> replicas = new ArrayList<>();
  private final SharedLog sharedLog;
  private final long lastIndex;
  private final byte[] payload;

  private LogArchiveScale(String[] arguments, boolean isRestart) throws IOException {
    lastIndex = Long.parseLong(arguments[1]) / SHARD_COUNT;
    payload = new byte[Integer.parseInt(arguments[2])];
    List<Integer> shards = IntStream.range(0, SHARD_COUNT).boxed().toList();
    FileSystemDisk disk = new FileSystemDisk(Path.of(arguments[0]));
    sharedLog = new SharedLog(loop, disk, 1, shards, OPTIONS, new Counters(), _ -> {});
    sharedLog.recover(!isRestart);
    EntryId stored = isRestart ? new EntryId(1, lastIndex, lastIndex) : EntryId.NONE;
    shards.forEach(shard -> replicas.add(new Replica(sharedLog.getStore(shard), stored)));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    writeLog(arguments);
    long startTime = System.nanoTime();
    LogArchiveScale node = new LogArchiveScale(arguments, true);
    double restartSeconds = (System.nanoTime() - startTime) / 1e9;
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    startTime = System.nanoTime();
    node.loop.execute(() -> node.replicas.forEach(Replica::onRead));
    node.remainingShards.await();
    System.out.printf(
        "archive %d MB, restart %.2f s, heap %d MB, %.0f entries/s read%n",
        node.loop.callAndWait(node.sharedLog.getArchive()::getSizeBytes) / 1_000_000,
        restartSeconds,
        heapBytes / 1_000_000,
        node.lastIndex * SHARD_COUNT * 1e9 / (System.nanoTime() - startTime));
  }

  private static void writeLog(String[] arguments) throws IOException, InterruptedException {
    LogArchiveScale node = new LogArchiveScale(arguments, false);
    node.loop.execute(() -> node.replicas.forEach(Replica::onDurable));
    node.remainingShards.await();
    node.loops.close();
    node.sharedLog.close();
  }

  private static void haltProcess(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private final class Replica implements LogStore.Owner {
    private final LogStore store;
    private final EntryLog log;
    private final EntryReader reader;
    private long nextIndex = 1;

    Replica(LogStore store, EntryId stored) {
      this.store = store;
      log = new EntryLog(store, OPTIONS, stored);
      log.setTerm(1);
      reader = log.createReader();
      store.attach(log, this);
    }

    /** One entry per frame interleaves the shards as a node's foreground writes do. */
    @Override
    public void onDurable() {
      long index = log.getLast().index();
      log.releaseThrough(index);
      if (index % 1000 == 0) {
        log.compactThrough(log.getDurable());
      }
      if (index < lastIndex) {
        log.append(new LogEntry(1, index + 1, index + 1, payload));
      } else if (log.getDurable().index() == lastIndex && nextIndex++ == 1) {
        remainingShards.countDown();
      }
      store.flush();
    }

    @Override
    public void onRead() {
      while (nextIndex <= lastIndex && reader.hasEntry(nextIndex)) {
        for (LogEntry entry : reader.takeEntries(nextIndex, OPTIONS.messageBytes())) {
          if (entry.index() != nextIndex++) {
            throw new IllegalStateException("unexpected entry " + entry.getId());
          }
        }
      }
      if (nextIndex > lastIndex) {
        remainingShards.countDown();
      } else if (nextIndex > log.getRetainedIndex()) {
        reader.startRead(nextIndex);
      } else {
        throw new IllegalStateException("the disk is too small for ENTRY_COUNT");
      }
    }

    @Override
    public long getNeededIndex() {
      return 0;
    }
  }
}
