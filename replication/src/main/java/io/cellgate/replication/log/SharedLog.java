package io.cellgate.replication.log;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.log.SegmentFiles.Frame;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongConsumer;

/** The write-ahead log of all replicas of a node. Belongs to the event loop. */
public final class SharedLog {
  private final Disk disk;
  private final long clusterId;
  private final long maxUnflushedBytes;
  private final SegmentFiles files;
  private final LogWriter writer;
  private final LogPurger purger;
  private final LogArchive archive;
  private final LongConsumer frameListener;
  private final Map<Integer, LogStore> storesByShard = new LinkedHashMap<>();
  private final EntryCache cache;
  private final BackgroundReads backgroundReads;
  private long minAddress;
  private boolean acceptsOtherShards;

  /**
   * Prepares the log of a node with one replica of each of {@code shards}.
   *
   * @param frameListener receives the id of each durable frame, recovered or new, in order
   */
  public SharedLog(
      EventLoop loop,
      Disk disk,
      long clusterId,
      List<Integer> shards,
      ReplicationOptions options,
      Counters counters,
      LongConsumer frameListener) {
    this.disk = disk;
    this.clusterId = clusterId;
    this.frameListener = frameListener;
    maxUnflushedBytes = options.retention().maxUnflushedBytes();
    files = new SegmentFiles(disk, clusterId, options.segmentBytes(), loop.getRandom().nextLong());
    writer = new LogWriter(loop, files, counters, this::onWritten);
    backgroundReads = new BackgroundReads(loop, files);
    archive =
        new LogArchive(
            loop, disk, clusterId, options.retention(), storesByShard, backgroundReads, counters);
    purger =
        new LogPurger(
            loop,
            files,
            writer,
            archive,
            storesByShard.values(),
            options.retainedBytes(),
            counters);
    cache = new EntryCache(options.cachedBytes());
    shards.forEach(this::addStore);
  }

  private LogStore addStore(int shard) {
    cache.addReplica();
    LogStore store = new LogStore(shard, files, writer, purger, archive, cache, backgroundReads);
    storesByShard.put(shard, store);
    return store;
  }

  /** Makes {@link #recover} keep the records of other shards too, instead of refusing the log. */
  public void acceptOtherShards() {
    acceptsOtherShards = true;
  }

  /**
   * Reads and checks all segments, and converts a log of format 1.
   *
   * @param createCluster whether a replica that the log does not know is new, rather than lost
   */
  public void recover(boolean createCluster) throws IOException {
    NavigableMap<String, SegmentHeader.Encoded> headers = SegmentHeader.readAll(disk);
    FormatOneLog oldLog = FormatOneLog.find(disk, headers);
    if (oldLog != null) {
      checkOwner(oldLog);
    }
    files.recover(headers, this::applyFrame);
    files.prepareForAppends();
    if (oldLog != null) {
      convertLog(oldLog);
    }
    storesByShard.values().forEach(store -> store.durable.checkComplete(store.shard));
    HardState initialState = new HardState(0, createCluster);
    List<LogRecord> newReplicas =
        storesByShard.values().stream()
            .filter(store -> !store.durable.isKnown())
            .<LogRecord>map(
                store -> new LogRecord.State(store.shard, initialState, EntryId.NONE, true))
            .toList();
    // A log always has a segment, even before its node has a replica.
    if (!newReplicas.isEmpty() || storesByShard.isEmpty()) {
      applyFrame(files.append(minAddress, newReplicas));
    }
    archive.recover();
    writer.resumeAfter(minAddress);
    purger.resumeAfter(minAddress);
  }

  private void checkOwner(FormatOneLog oldLog) {
    if (oldLog.getClusterId() != clusterId) {
      throw new IllegalStateException(
          "the log belongs to cluster %016x, not to %016x"
              .formatted(oldLog.getClusterId(), clusterId));
    }
    requireHosted(oldLog.getShard());
  }

  /**
   * The replica's state is written last, so a log that knows the replica has all of its entries.
   */
  private void convertLog(FormatOneLog oldLog) throws IOException {
    LogStore store = getStore(oldLog.getShard());
    if (!store.durable.isKnown()) {
      // What an interrupted conversion left is written again.
      files.deleteAll();
      store.durable.apply(
          new LogRecord.State(store.shard, HardState.EMPTY, EntryId.NONE, true),
          DurableLog.NO_ADDRESS,
          0);
      oldLog.readRecords(records -> applyFrame(files.append(0, records)));
    }
    oldLog.deleteSegments();
  }

  private void applyFrame(Frame frame) {
    for (int slot = 0; slot < frame.records().size(); slot++) {
      LogRecord record = frame.records().get(slot);
      long address = frame.addresses().get(slot);
      int length = (int) (frame.addresses().get(slot + 1) - address);
      requireHosted(record.shard()).durable.apply(record, address, length);
    }
    minAddress = frame.minAddress();
    frameListener.accept(frame.id());
  }

  private LogStore requireHosted(int shard) {
    LogStore store = storesByShard.get(shard);
    if (store == null && acceptsOtherShards) {
      return addStore(shard);
    }
    if (store == null) {
      throw new IllegalStateException(
          "the log belongs to a replica of shard %d, which this node does not host"
              .formatted(shard));
    }
    return store;
  }

  private void onWritten(Frame frame) {
    applyFrame(frame);
    purger.onFrame(frame.minAddress());
  }

  /** Returns the store of {@code shard}. That of a shard that is new here is an empty disk. */
  public LogStore getStore(int shard) {
    LogStore store = storesByShard.get(shard);
    if (store == null) {
      store = addStore(shard);
      store.discard();
    }
    return store;
  }

  /** Returns the shards that have a term here, whether or not their replicas run. */
  public List<Integer> listStoredShards() {
    return storesByShard.values().stream()
        .filter(LogStore::hasTerm)
        .map(store -> store.shard)
        .toList();
  }

  /**
   * Returns the durable commit index of each shard, below any gap, whether or not its replica runs.
   */
  public Map<Integer, Long> listCommitIndexes() {
    Map<Integer, Long> indexes = LinkedHashMap.newLinkedHashMap(storesByShard.size());
    storesByShard.forEach((shard, store) -> indexes.put(shard, store.getCompleteIndex()));
    return indexes;
  }

  /** Returns whether the engines are so far behind the log that a catch-up must slow down. */
  public boolean isBacklogged() {
    long liveBytes = 0;
    for (LogStore store : storesByShard.values()) {
      liveBytes += store.durable.extents.getLiveBytes() - store.durable.getPinnedBytes();
    }
    return liveBytes > maxUnflushedBytes;
  }

  /** Returns the cost of the entries that follow a gap, which cannot be purged before it closes. */
  public long getPinnedBytes() {
    return storesByShard.values().stream().mapToLong(store -> store.durable.getPinnedBytes()).sum();
  }

  /**
   * Returns the limit that an archive of {@code sizeBytes} would have beside {@code reservedBytes}.
   */
  public long computeDiskLimitBytes(long sizeBytes, long reservedBytes) {
    return archive.computeLimitBytes(sizeBytes, reservedBytes);
  }

  public LogArchive getArchive() {
    return archive;
  }

  /** Returns the size of all frames that were ever written. */
  public long getEndAddress() {
    return files.getEndAddress();
  }

  public boolean isShared() {
    return storesByShard.size() > 1;
  }

  /**
   * Returns the duration of the last write and its sync, or of the present one if that is longer.
   */
  public long getWriteNanos() {
    return writer.getWriteNanos();
  }

  /** Returns the highest position of any replica's last durable entry. */
  public long getLastPosition() {
    return storesByShard.values().stream()
        .mapToLong(store -> store.durable.getLast().position())
        .max()
        .orElse(0);
  }

  /** Closes the files. The event loop and its blocking work must have stopped. */
  public void close() throws IOException {
    files.close();
  }
}
