package io.cellgate.backup.restore;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.sql.catalog.RestorePrograms.ShardState;
import io.cellgate.sql.catalog.RestoredCatalog;
import io.cellgate.sql.schema.EntryPlacement;
import io.cellgate.storage.Write;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a backup and its changes to the target cluster. Table entries are invisible until {@link
 * #publishChanges} commits the catalog that names their tables.
 */
final class RestoreWriter {
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final int MAX_RANGES_PER_TRANSACTION = 256;

  private final TargetCluster target;
  private final int shardCount;
  private final EntryRouter router;
  private final RestoredCatalog catalog;
  private final PendingWrites pendingWrites;

  /** Freed only with a published catalog, as a repeated restore may write to them before that. */
  private final List<KeyRange> discardedRanges = new ArrayList<>();

  private boolean mayHaveEntries;
  private long pendingBytes;
  private RestorePrograms.Step step = new RestorePrograms.Step(new SecureRandom().nextLong(), 0);

  RestoreWriter(TargetCluster target, int sourceShardCount) {
    EntryPlacement placement = new EntryPlacement();
    this.target = target;
    this.shardCount = target.getShardCount();
    this.router = new EntryRouter(placement, sourceShardCount, shardCount);
    this.catalog = new RestoredCatalog(sourceShardCount, shardCount, placement);
    this.pendingWrites = new PendingWrites(target);
  }

  /**
   * Excludes DDL and earlier restores, and returns the state of each shard. With {@code onlyEnds},
   * there must be an earlier restore. Otherwise the shards have equal progress.
   */
  List<ShardState> beginRestore(boolean onlyEnds) throws InterruptedException {
    List<ShardState> states =
        decodeStates(
            target.commitIfValid(
                createRequests(shard -> RestorePrograms.createBeginRequest(shard, step, onlyEnds)),
                pages -> findBeginError(decodeStates(pages), onlyEnds)));
    mayHaveEntries = states.stream().anyMatch(ShardState::hasMarker);
    catalog.setTargetCatalog(target.readCatalog(), states.getFirst().progress() != null);
    return states;
  }

  /** Returns the progress that an earlier restore has published, and does not exclude that one. */
  byte @Nullable [] readProgress() throws InterruptedException {
    ShardRequest request = RestorePrograms.createBeginRequest(0, step, /* onlyEnds= */ true);
    return decodeStates(target.executeAndRollBack(List.of(request))).getFirst().progress();
  }

  private static List<ShardState> decodeStates(List<Page> pages) {
    return pages.stream().map(page -> ShardState.decode(page.output())).toList();
  }

  private static boolean hasEqualProgress(List<ShardState> states) {
    return states.stream()
        .allMatch(state -> Arrays.equals(state.progress(), states.getFirst().progress()));
  }

  static @Nullable DatabaseException findBeginError(List<ShardState> states, boolean onlyEnds) {
    if (onlyEnds) {
      return states.stream().anyMatch(ShardState::hasMarker)
          ? null
          : ClusterError.UNSUPPORTED.toException("the cluster has no interrupted restore");
    }
    // A shard that was recovered to a state before the restore has no marker to show that.
    return hasEqualProgress(states) ? null : RestorePrograms.createDataLossError();
  }

  /** Deletes the entries that an unpublished restore has written. */
  void clearEntries() throws InterruptedException {
    startStep();
    if (mayHaveEntries && ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      commitOnEachShard(shard ->
          RestorePrograms.createEndStepRequest(
              shard, step, List.of(RestorePrograms.TABLE_KEYS), /* isLast= */ false));
      awaitIngestion();
    }
    ParallelTasks.runForShards(
        shardCount,
        shard -> {
          byte[] startKey = RestoredCatalog.getFirstLoadedKey();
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

  /** Loads the table entries of {@code backup} with all workers, of which this is the first. */
  void loadBackup(Archive archive, BackupManifest backup, Worker worker, PrintWriter output)
      throws InterruptedException {
    BackupLoader loader = new BackupLoader(target, archive, backup, router, catalog);
    loader.readCatalog(backup.fileCounts().size());
    RestoreWorkers workers = new RestoreWorkers(target, loader, backup.id(), worker, output);
    mayHaveEntries = true;
    startStep();
    workers.loadAllShares(step);
    awaitIngestion();
    commitSeparately(0, workers.listDeletions());
  }

  /** Loads the share of a {@code worker} other than the first. */
  void loadShare(Archive archive, BackupManifest backup, Worker worker, PrintWriter output)
      throws InterruptedException {
    BackupLoader loader = new BackupLoader(target, archive, backup, router, catalog);
    loader.readCatalog(1);
    new RestoreWorkers(target, loader, backup.id(), worker, output).followFirstWorker();
  }

  /** Puts all files and discards so far before any later read or write of their keys. */
  private void awaitIngestion() throws InterruptedException {
    // No late duplicate of those requests may follow.
    startStep();
    commitOnEachShard(shard ->
        RestorePrograms.createFileRequest(shard, step, RestorePrograms.TABLE_KEYS, new byte[0]));
  }

  private void commitOnEachShard(IntFunction<ShardRequest> createRequest)
      throws InterruptedException {
    ParallelTasks.runForShards(
        shardCount, shard -> target.commitRequests(List.of(createRequest.apply(shard))));
  }

  /** Buffers all {@code changes} of the next position. */
  void addPosition(List<ShardChange> changes) {
    // A source that is itself being restored commits a table together with its rows.
    changes.forEach(this::addCatalogEntries);
    // A unique key can pass to a row on any other shard, so all deletions precede all new values.
    changes.forEach(this::addDeletions);
    changes.forEach(this::addValues);
    pendingBytes += computeTargetBytes(changes);
  }

  private void addCatalogEntries(ShardChange change) {
    change.writes().stream()
        .filter(write -> RestoredCatalog.isCatalogKey(write.key()))
        .forEach(write -> EntryRouter.addCatalogEntry(catalog, change.shard(), write));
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
    List<Integer> shards = new ArrayList<>();
    router.routeWrite(sourceShard, write, shards::add);
    pendingWrites.addWrite(shards, write);
  }

  /** Returns whether {@code changes} may share a transaction with the buffered ones. */
  boolean hasBufferSpace(List<ShardChange> changes) {
    return pendingBytes == 0 || pendingBytes + computeTargetBytes(changes) <= MAX_PENDING_BYTES;
  }

  /** Every target shard gets the catalog changes of source shard 0, once a catalog is visible. */
  private long computeTargetBytes(List<ShardChange> changes) {
    long byteCount = 0;
    for (ShardChange change : changes) {
      int catalogCopyCount = change.shard() == 0 && catalog.isPublished() ? shardCount : 0;
      for (Write write : change.writes()) {
        byteCount +=
            write.getMemoryBytes()
                * (RestoredCatalog.isCatalogKey(write.key()) ? catalogCopyCount : 1);
      }
    }
    return byteCount;
  }

  /** Writes the buffered table entries in single-shard transactions. They must be invisible. */
  void flushChanges() throws InterruptedException {
    pendingWrites.locateDeletions();
    startStep();
    ParallelTasks.runForShards(
        shardCount, shard -> commitSeparately(shard, pendingWrites.takeWrites(shard)));
    pendingBytes = 0;
  }

  /** Writes most of the first catalog, which stays invisible until {@link #publishChanges}. */
  void stageCatalog() throws InterruptedException {
    List<Write> writes =
        catalog.takeStagedEntries().entrySet().stream()
            .map(entry -> new Write(entry.getKey(), entry.getValue()))
            .toList();
    startStep();
    ParallelTasks.runForAll(
        IntStream.range(0, shardCount).boxed().toList(),
        Archive.getFileConcurrency(),
        shard -> commitSeparately(shard, writes));
  }

  private void commitSeparately(int shard, List<Write> writes) throws InterruptedException {
    for (List<ShardRequest> batch : createBatches(shard, writes)) {
      target.commitRequests(batch);
    }
  }

  /**
   * Commits the buffered changes, the catalog and {@code progress} in one transaction. Further ones
   * follow if many tables or indexes were dropped.
   */
  void publishChanges(byte[] progress) throws InterruptedException {
    pendingWrites.locateDeletions();
    do {
      List<KeyRange> ranges =
          discardedRanges.subList(0, Math.min(MAX_RANGES_PER_TRANSACTION, discardedRanges.size()));
      commitVisibleStep(progress, ranges);
      ranges.clear();
    } while (!discardedRanges.isEmpty());
    pendingBytes = 0;
  }

  private void commitVisibleStep(byte[] progress, List<KeyRange> ranges)
      throws InterruptedException {
    step = step.getNext();
    catalog.publishEntries(
        progress,
        (shard, key, value) -> pendingWrites.addWrite(List.of(shard), new Write(key, value)));
    List<List<ShardRequest>> rounds = new ArrayList<>();
    rounds.add(
        new ArrayList<>(
            createRequests(
                shard -> RestorePrograms.createEndStepRequest(shard, step, ranges, false))));
    for (int shard = 0; shard < shardCount; shard++) {
      List<List<ShardRequest>> batches = createBatches(shard, pendingWrites.takeWrites(shard));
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
              "a transaction of the source is too large for one transaction of this cluster (%s). Restore into a new cluster"
                  .formatted(e.getMessage()),
              e)
          : e;
    }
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
    commitOnEachShard(shard -> RestorePrograms.createWriteRequest(shard, step, new ByteWriter()));
  }

  private List<List<ShardRequest>> createBatches(int shard, List<Write> writes) {
    List<List<ShardRequest>> batches = new ArrayList<>();
    WriteRequests requests = new WriteRequests(shard, step);
    for (Write write : writes) {
      if (requests.addWrite(write)) {
        batches.add(requests.takeBatch());
      }
    }
    if (!requests.isEmpty()) {
      batches.add(requests.takeBatch());
    }
    return batches;
  }

  private List<ShardRequest> createRequests(IntFunction<ShardRequest> createRequest) {
    return IntStream.range(0, shardCount).mapToObj(createRequest).toList();
  }
}
