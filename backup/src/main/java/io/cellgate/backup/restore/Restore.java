package io.cellgate.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.ArchiveContents;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.DamagedFileException;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.backup.load.Worker;
import io.cellgate.backup.restore.ChangeReader.Progress;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.sql.catalog.RestorePrograms.ShardState;
import io.cellgate.sql.schema.TableDefinition;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Restores one point of an archive into an empty cluster. See journal/backup.md. */
public final class Restore {
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Archive archive;
  private final TargetCluster target;
  private final RestorePoint point;
  private final Worker worker;
  private final PrintWriter output;
  private final BackupManifest backup;
  private final RestoreWriter writer;
  private final ChangeReader reader;
  private boolean isVisible;

  /** Starts from the backup {@code backupId}, or from the newest one that covers {@code point}. */
  public Restore(
      Archive archive,
      TargetCluster target,
      RestorePoint point,
      @Nullable String backupId,
      Worker worker,
      PrintWriter output) {
    ArchiveContents contents = archive.readContents();
    RestorableRange range =
        backupId == null ? point.chooseRange(contents) : point.chooseRange(contents, backupId);
    this.archive = archive;
    this.target = target;
    this.point = point;
    this.worker = worker;
    this.output = output;
    this.backup = range.backup();
    this.reader = new ChangeReader(archive, range, point);
    this.writer = new RestoreWriter(target, backup.fileCounts().size());
  }

  /**
   * Returns a backup of the stream that the standby {@code target} has followed, if the latest
   * state is that of a full backup without a stream. Otherwise returns null.
   */
  public static @Nullable String findStandbyBackupId(Archive archive, TargetCluster target)
      throws InterruptedException {
    ArchiveContents contents = archive.readContents();
    if (contents.getLatestRange().head() != null) {
      return null;
    }
    byte[] published = new RestoreWriter(target, target.getShardCount()).readProgress();
    if (published == null) {
      return null;
    }
    String streamId = Progress.decode(published).streamId();
    return contents.getRanges().stream()
        .map(RestorableRange::backup)
        .filter(backup -> backup.streamId().equals(streamId))
        .map(BackupManifest::id)
        .findFirst()
        .orElse(null);
  }

  /**
   * Ends an interrupted restore without its archive. The cluster keeps the transactions that are
   * visible, or is emptied if none are.
   */
  public static void endInterruptedRestore(TargetCluster target, PrintWriter output)
      throws InterruptedException {
    RestoreWriter writer = new RestoreWriter(target, target.getShardCount());
    List<ShardState> states = writer.beginRestore(/* onlyEnds= */ true);
    boolean isEmpty = states.stream().allMatch(ShardState::isEmpty);
    if (isEmpty) {
      writer.clearEntries();
    }
    printLockedTables(target, output);
    writer.endRestore();
    byte[] published = states.getFirst().progress();
    if (isEmpty) {
      output.println("The restore had made nothing visible. The cluster is empty again.");
    } else if (published != null
        && states.stream()
            .allMatch(
                state -> !state.hasDataLoss() && Arrays.equals(state.progress(), published))) {
      output.println(
          "The restore has ended, at "
              + Progress.decode(published).getToken()
              + " of the source cluster.");
    } else {
      output.println(
          "The restore has ended. Warning: a forced recovery of this cluster may have discarded restored entries.");
    }
  }

  /** Loads the share of a worker other than the first, which does the rest of the restore. */
  public void loadShare() throws InterruptedException {
    archive.requireDataFiles(backup);
    writer.loadShare(archive, backup, worker, output);
  }

  public void restoreOnce() throws InterruptedException {
    DamagedFileException headError = reader.getHeadError();
    if (headError != null) {
      output.printf(
          "Warning: the changes after backup %s are not restored, because %s.%n",
          backup.id(), headError.getMessage());
    }
    restorePoint();
    finishRestore();
  }

  /** Also applies new changes, through those that the archive has at {@code stopRequest}. */
  public void restoreUntilStopped(CountDownLatch stopRequest) throws InterruptedException {
    if (reader.getHead() == null) {
      DamagedFileException headError = reader.getHeadError();
      throw headError != null
          ? headError
          : new BackupException("--follow needs an archive that 'backup --follow' writes");
    }
    restorePoint();
    long nextReportNanoTime = System.nanoTime();
    boolean isStopping = false;
    while (!isStopping) {
      if (System.nanoTime() - nextReportNanoTime >= 0) {
        nextReportNanoTime = System.nanoTime() + REPORT_INTERVAL_NANOS;
        output.printf(
            Locale.ROOT,
            "Following at %s, %.1f s behind.%n",
            reader.getProgress().getToken(),
            Duration.between(requireNewestStream().time(), Instant.now()).toMillis() / 1e3);
        output.flush();
      }
      isStopping = stopRequest.await(POLL_INTERVAL_MILLIS, MILLISECONDS);
      if (applySegments()) {
        publishChanges();
      }
    }
    requireNewestStream();
    requireLatestState();
    finishRestore();
  }

  /** A full backup can have passed a stream whose process has stopped. */
  private void requireLatestState() {
    BackupManifest latest = archive.readContents().getLatestRange().backup();
    if (!latest.streamId().equals(reader.getProgress().streamId())) {
      throw new BackupException(
          "backup %s has a later state than %s, where the stream ends; restore into a new cluster, or keep this state with 'cellgate restore --end'"
              .formatted(latest.id(), reader.getProgress().getToken()));
    }
  }

  private StreamHead requireNewestStream() {
    StreamHead newest = archive.findNewestStream();
    if (newest == null || !newest.id().equals(reader.getProgress().streamId())) {
      throw new BackupException(
          "stream %s has ended at %s, and a later one does not continue it; restore into a new cluster, or keep this state with 'cellgate restore --end'"
              .formatted(reader.getProgress().streamId(), reader.getProgress().getToken()));
    }
    return requireNonNull(reader.getHead());
  }

  private void restorePoint() throws InterruptedException {
    archive.requireDataFiles(backup);
    if (!target.hasIngestion() && writer.readProgress() == null) {
      throw TargetCluster.createUnfinalizedError();
    }
    byte[] published = writer.beginRestore(/* onlyEnds= */ false).getFirst().progress();
    if (published == null) {
      loadInvisibly();
    } else {
      resumeAfter(Progress.decode(published));
    }
    publishChanges();
    isVisible = true;
  }

  private void loadInvisibly() throws InterruptedException {
    output.printf(
        "Restoring backup %s from %s into %s shards.%n",
        backup.id(), backup.fileCounts().size(), target.getShardCount());
    output.flush();
    Future<?> bulkLoad = target.startBulkLoad();
    try {
      writer.clearEntries();
      writer.loadBackup(archive, backup, worker, output);
      applySegments();
      writer.flushChanges();
      writer.stageCatalog();
    } catch (BackupException e) {
      output.println("Emptying the cluster again, because " + e.getMessage() + ".");
      output.flush();
      writer.clearEntries();
      writer.endRestore();
      throw e;
    } finally {
      bulkLoad.cancel(false);
    }
  }

  private void resumeAfter(Progress published) throws InterruptedException {
    if (!published.streamId().equals(reader.getProgress().streamId())
        || !(point instanceof RestorePoint.Latest)) {
      throw new BackupException(
          "the cluster is not empty: it has an interrupted restore of %s, which only a restore of that archive's latest state continues, and 'cellgate restore --end' ends"
              .formatted(published.streamId()));
    }
    reader.resumeAt(published);
    isVisible = true;
    output.println("Resuming the restore at " + reader.getProgress().getToken() + ".");
    applySegments();
  }

  /** Passes the archive's new segments to the writer, and returns whether there were any. */
  private boolean applySegments() throws InterruptedException {
    return reader.readSegments(this::applyPosition);
  }

  private void applyPosition(List<ShardChange> changes, Instant segmentTime)
      throws InterruptedException {
    if (!writer.hasBufferSpace(changes) && isVisible) {
      publishChanges();
    } else if (!writer.hasBufferSpace(changes)) {
      writer.flushChanges();
      output.println("Applied the changes until about " + segmentTime + ".");
      output.flush();
    }
    writer.addPosition(changes);
  }

  private void publishChanges() throws InterruptedException {
    writer.publishChanges(reader.getProgress().encode());
  }

  private static void printLockedTables(TargetCluster target, PrintWriter output)
      throws InterruptedException {
    for (TableDefinition table : target.readCatalog().listLockedTables()) {
      output.printf(
          "Warning: a dump or import was loading table %s.%s at this point, so load it again.%n",
          table.database(), table.name());
    }
  }

  private void finishRestore() throws InterruptedException {
    printLockedTables(target, output);
    writer.endRestore();
    output.println(
        "The restore is complete, at "
            + reader.getProgress().getToken()
            + " of the source cluster.");
    output.println("Its token in this cluster is " + target.getToken() + ".");
    if (point instanceof RestorePoint.Latest) {
      StreamHead head = reader.getHead();
      output.println("It is the state of " + (head == null ? backup.time() : head.time()) + ".");
    }
  }
}
