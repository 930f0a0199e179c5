package io.cellgate.backup.restore;

import static java.util.Objects.requireNonNull;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.backup.TransferProgress;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.BackupManifest.DataFile;
import io.cellgate.backup.load.TableFileSender;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.sql.catalog.RestoredCatalog;
import io.cellgate.storage.Write;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns the data files of a backup into table files of the target's shards. */
final class BackupLoader {
  /** So many consecutive data files for each target shard give table files of the full size. */
  private static final int MAX_RUN_LENGTH = 8;

  /** A small backup has shorter runs, so that they keep all threads and nodes busy. */
  private static final int MIN_RUN_COUNT = 64;

  private final TargetCluster target;
  private final Archive archive;
  private final BackupManifest backup;
  private final EntryRouter router;
  private final RestoredCatalog catalog;

  BackupLoader(
      TargetCluster target,
      Archive archive,
      BackupManifest backup,
      EntryRouter router,
      RestoredCatalog catalog) {
    this.target = target;
    this.archive = archive;
    this.backup = backup;
    this.router = router;
    this.catalog = catalog;
  }

  /** Reads the catalog entries of the first source shards. Routing needs those of shard 0. */
  void readCatalog(int shardCount) throws InterruptedException {
    ParallelTasks.runForAll(
        IntStream.range(0, shardCount).boxed().toList(),
        Archive.getFileConcurrency(),
        shard -> {
          boolean isComplete = false;
          for (int index = 0; !isComplete && index < backup.fileCounts().get(shard); index++) {
            isComplete =
                addCatalogEntries(shard, archive.readData(backup, new DataFile(shard, index)));
          }
        });
  }

  /** Returns whether a table entry follows them. */
  private synchronized boolean addCatalogEntries(int sourceShard, ByteReader entries) {
    while (entries.getRemaining() > 0) {
      Write write = Write.readFrom(entries);
      if (!RestoredCatalog.isCatalogKey(write.key())) {
        return true;
      }
      EntryRouter.addCatalogEntry(catalog, sourceShard, write);
    }
    return false;
  }

  /** Commits the table entries in the share of {@code worker}, and prints its progress. */
  void loadShare(RestorePrograms.Step step, Worker worker, PrintWriter output)
      throws InterruptedException {
    TransferProgress progress =
        new TransferProgress(output, "Restored", worker.count() == 1 ? backup.entryBytes() : 0);
    try (TableFileSender sender = new TableFileSender(target, /* isServing= */ false, worker)) {
      ParallelTasks.runForAll(
          worker.selectTasks(listRuns(backup, target.getShardCount())),
          Archive.getFileConcurrency(),
          run -> loadRun(run, step, sender, progress));
    }
    progress.printProgress();
  }

  /**
   * Divides each source shard's files into runs of consecutive ones, and interleaves the shards.
   */
  static List<List<DataFile>> listRuns(BackupManifest backup, int targetShardCount) {
    List<DataFile> files = backup.listFiles();
    int runLength =
        Math.clamp(
            files.size() / MIN_RUN_COUNT,
            1,
            MAX_RUN_LENGTH * Math.ceilDiv(targetShardCount, backup.fileCounts().size()));
    return List.copyOf(
        files.stream()
            .collect(
                Collectors.groupingBy(
                    file -> new DataFile(file.shard(), file.index() / runLength),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values());
  }

  private void loadRun(
      List<DataFile> run,
      RestorePrograms.Step step,
      TableFileSender sender,
      TransferProgress progress)
      throws InterruptedException {
    List<TableFileSender.Output> outputs =
        IntStream.range(0, target.getShardCount())
            .mapToObj(shard ->
                sender.openOutput(
                    shard,
                    (range, file) -> RestorePrograms.createFileRequest(shard, step, range, file)))
            .toList();
    try {
      for (DataFile file : run) {
        ByteReader entries = archive.readData(backup, file);
        int byteCount = entries.getRemaining();
        routeEntries(file.shard(), entries, outputs);
        progress.addBytes(byteCount);
      }
      for (TableFileSender.Output output : outputs) {
        output.sendFile();
      }
      for (TableFileSender.Output output : outputs) {
        output.finishFiles();
      }
    } finally {
      outputs.forEach(TableFileSender.Output::close);
    }
  }

  private void routeEntries(
      int sourceShard, ByteReader entries, List<TableFileSender.Output> outputs)
      throws InterruptedException {
    Deque<TableFileSender.Output> receivers = new ArrayDeque<>();
    IntConsumer addReceiver = shard -> receivers.add(outputs.get(shard));
    while (entries.getRemaining() > 0) {
      Write write = Write.readFrom(entries);
      if (!RestoredCatalog.isCatalogKey(write.key())) {
        router.routeWrite(sourceShard, write, addReceiver);
      }
      while (!receivers.isEmpty()) {
        receivers.remove().addEntry(write.key(), requireNonNull(write.value()));
      }
    }
  }
}
