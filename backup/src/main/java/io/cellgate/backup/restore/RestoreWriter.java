package io.cellgate.backup.restore;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.backup.TransferProgress;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.sql.catalog.RestoredCatalog;
import io.cellgate.sql.schema.EntryPlacement;
import io.cellgate.storage.Write;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a backup and its changes to the target cluster. Table entries are invisible until {@link
 * #publishChanges} commits the catalog that names their tables.
 */
final class RestoreWriter {
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private final TargetCluster target;
  private final int shardCount;
  private final EntryRouter router;
  private final RestoredCatalog catalog;

  /** By target shard, the last write to each key. */
  private final List<Map<byte[], Write>> pendingWrites = new ArrayList<>();

  /** Freed only with a published catalog, as a repeated restore may write to them before that. */
  private final List<KeyRange> discardedRanges = new ArrayList<>();

  private long pendingBytes;
  private RestorePrograms.Step step = new RestorePrograms.Step(new SecureRandom().nextLong(), 0);

  RestoreWriter(TargetCluster target, int sourceShardCount) {
    EntryPlacement placement = new EntryPlacement();
    this.target = target;
    this.shardCount = target.getShardCount();
    this.router = new EntryRouter(placement, sourceShardCount, shardCount);
    this.catalog = new RestoredCatalog(sourceShardCount, shardCount, placement);
    IntStream.range(0, shardCount)
        .forEach(_ -> pendingWrites.add(new TreeMap<>(KeyRange.KEY_ORDER)));
  }

  /**
   * Excludes DDL and earlier restores. Returns the progress that one of them published, or null.
   * With {@code onlyEnds}, there must be an earlier one.
   */
  byte @Nullable [] beginRestore(boolean onlyEnds) throws InterruptedException {
    // The first request also tells this process the cluster version.
    var _ = target.readCatalog();
    if (!ClusterVersion.PROCESS.isActive(ClusterVersion.NEWEST)) {
      throw new BackupException(
          "the cluster may not store the formats of version %d yet; run 'cellgate cluster finalize-upgrade' first"
              .formatted(ClusterVersion.NEWEST));
    }
    List<Page> pages =
        target.commitRequests(
            createRequests(shard -> RestorePrograms.createBeginRequest(shard, step, onlyEnds)));
    byte[] progress = new ByteReader(pages.getFirst().output()).readNullableBytes();
    catalog.setTargetCatalog(target.readCatalog(), progress != null);
    return progress;
  }

  /** Deletes the table entries that an unpublished restore has written. */
  void clearEntries() throws InterruptedException {
    startStep();
    ParallelTasks.runForShards(
        shardCount,
        shard -> {
          byte[] startKey = RestoredCatalog.getFirstTableKey();
          while (startKey.length > 0) {
            startKey =
                target
                    .commitRequests(
                        List.of(RestorePrograms.createClearRequest(shard, step, startKey)))
                    .getFirst()
                    .output();
          }
        });
  }

  void loadBackup(Archive archive, BackupManifest backup, TransferProgress progress)
      throws InterruptedException {
    // The catalog precedes all table entries of shard 0, and routing needs it.
    boolean isCatalogComplete = false;
    for (int index = 0; !isCatalogComplete && index < backup.fileCounts().getFirst(); index++) {
      isCatalogComplete =
          readCatalogEntries(0, archive.readData(backup, new BackupManifest.DataFile(0, index)))
              != null;
    }
    startStep();
    ParallelTasks.runForAll(
        backup.listFiles(),
        Math.min(Archive.getFileConcurrency(), 8 * shardCount),
        file -> loadEntries(file.shard(), archive.readData(backup, file), progress));
  }

  /** Returns the table entry that follows the catalog entries, or null if there is none. */
  private synchronized @Nullable Write readCatalogEntries(int sourceShard, ByteReader entries) {
    while (entries.getRemaining() > 0) {
      Write write = Write.readFrom(entries);
      if (!RestoredCatalog.isCatalogKey(write.key())) {
        return write;
      }
      addCatalogEntry(sourceShard, write);
    }
    return null;
  }

  private void addCatalogEntry(int sourceShard, Write write) {
    try {
      catalog.addEntry(sourceShard, write.key(), write.value());
    } catch (DatabaseException e) {
      throw EntryRouter.createEntryError(sourceShard, write, e);
    }
  }

  private void loadEntries(int sourceShard, ByteReader entries, TransferProgress progress)
      throws InterruptedException {
    int unreportedBytes = entries.getRemaining();
    Map<Integer, WriteRequests> requestsByShard = new HashMap<>();
    Deque<List<ShardRequest>> fullBatches = new ArrayDeque<>();
    Write next = readCatalogEntries(sourceShard, entries);
    while (next != null) {
      Write write = next;
      router.routeWrite(
          sourceShard,
          write,
          shard -> {
            WriteRequests requests =
                requestsByShard.computeIfAbsent(shard, _ -> new WriteRequests(shard, step));
            if (requests.addWrite(write)) {
              fullBatches.add(requests.takeBatch());
            }
          });
      while (!fullBatches.isEmpty()) {
        target.commitRequests(fullBatches.remove());
        progress.addBytes(unreportedBytes - entries.getRemaining());
        unreportedBytes = entries.getRemaining();
      }
      next = entries.getRemaining() > 0 ? Write.readFrom(entries) : null;
    }
    for (WriteRequests requests : requestsByShard.values()) {
      if (!requests.isEmpty()) {
        target.commitRequests(requests.takeBatch());
      }
    }
    progress.addBytes(unreportedBytes);
  }

  /** Buffers all {@code changes} of the next position. */
  void addPosition(List<ShardChange> changes) {
    // A source that is itself being restored commits a table together with its rows.
    changes.forEach(this::addCatalogEntries);
    // A unique key can pass to a row on any other shard, so all deletions precede all new values.
    changes.forEach(this::addDeletions);
    changes.forEach(this::addValues);
  }

  private void addCatalogEntries(ShardChange change) {
    change.writes().stream()
        .filter(write -> RestoredCatalog.isCatalogKey(write.key()))
        .forEach(write -> addCatalogEntry(change.shard(), write));
  }

  private void addDeletions(ShardChange change) {
    for (Write write : change.writes()) {
      if (!RestoredCatalog.isCatalogKey(write.key())
          && (write.value() == null || router.placement().canChangeHash(write.key()))) {
        addTableWrite(change.shard(), new Write(write.key(), null));
      }
    }
    if (change.shard() == 0) {
      discardedRanges.addAll(change.discardedRanges());
    }
  }

  private void addValues(ShardChange change) {
    for (Write write : change.writes()) {
      if (!RestoredCatalog.isCatalogKey(write.key()) && write.value() != null) {
        addTableWrite(change.shard(), write);
      }
    }
  }

  private void addTableWrite(int sourceShard, Write write) {
    router.routeWrite(sourceShard, write, shard -> addPendingWrite(shard, write));
  }

  private void addPendingWrite(int shard, Write write) {
    pendingWrites.get(shard).put(write.key(), write);
    pendingBytes += write.getMemoryBytes();
  }

  boolean isBufferFull() {
    return pendingBytes >= MAX_PENDING_BYTES;
  }

  /** Writes the buffered table entries in single-shard transactions. They must be invisible. */
  void flushChanges() throws InterruptedException {
    startStep();
    ParallelTasks.runForShards(
        shardCount,
        shard -> {
          for (List<ShardRequest> batch : takeBatches(shard)) {
            target.commitRequests(batch);
          }
        });
    pendingBytes = 0;
  }

  /** Commits the buffered changes, the catalog and {@code progress} in one transaction. */
  void publishChanges(byte[] progress) throws InterruptedException {
    step = step.getNext();
    catalog.publishEntries(
        progress, (shard, key, value) -> addPendingWrite(shard, new Write(key, value)));
    List<List<ShardRequest>> rounds = new ArrayList<>();
    rounds.add(
        new ArrayList<>(
            createRequests(shard ->
                RestorePrograms.createEndStepRequest(shard, step, discardedRanges, false))));
    for (int shard = 0; shard < shardCount; shard++) {
      List<List<ShardRequest>> batches = takeBatches(shard);
      for (int round = 0; round < batches.size(); round++) {
        if (round == rounds.size()) {
          rounds.add(new ArrayList<>());
        }
        rounds.get(round).addAll(batches.get(round));
      }
    }
    try {
      target.commitBatches(rounds);
    } catch (DatabaseException e) {
      throw e.hasCode(ClusterError.TRANSACTION_TOO_LARGE)
          ? new BackupException(
              "the catalog, or a transaction of the source, is too large for one transaction of this cluster (%s). Restore into a new cluster, whose nodes need a larger heap if it is the catalog"
                  .formatted(e.getMessage()),
              e)
          : e;
    }
    discardedRanges.clear();
    pendingBytes = 0;
  }

  /** Allows DDL and writes. */
  void endRestore() throws InterruptedException {
    step = step.getNext();
    target.commitRequests(
        createRequests(
            shard -> RestorePrograms.createEndStepRequest(shard, step, List.of(), true)));
  }

  /** Raises every marker, so that the concurrent transactions of the step do not conflict on it. */
  private void startStep() throws InterruptedException {
    step = step.getNext();
    ParallelTasks.runForShards(
        shardCount,
        shard ->
            target.commitRequests(
                List.of(RestorePrograms.createWriteRequest(shard, step, new ByteWriter()))));
  }

  private List<List<ShardRequest>> takeBatches(int shard) {
    List<List<ShardRequest>> batches = new ArrayList<>();
    WriteRequests requests = new WriteRequests(shard, step);
    for (Write write : pendingWrites.get(shard).values()) {
      if (requests.addWrite(write)) {
        batches.add(requests.takeBatch());
      }
    }
    if (!requests.isEmpty()) {
      batches.add(requests.takeBatch());
    }
    pendingWrites.get(shard).clear();
    return batches;
  }

  private List<ShardRequest> createRequests(IntFunction<ShardRequest> createRequest) {
    return IntStream.range(0, shardCount).mapToObj(createRequest).toList();
  }
}
