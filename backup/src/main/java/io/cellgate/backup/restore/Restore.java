package io.cellgate.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.TransferProgress;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.ChangeSegment;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionToken;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restores one point of an archive into an empty cluster. See journal/backup.md. */
public final class Restore {
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** The target has the cut {@code position}, and later changes start near {@code sequence}. */
  private record Progress(long clusterId, String streamId, long sequence, long position) {
    Progress advanceTo(long nextSequence, long cut) {
      return new Progress(clusterId, streamId, nextSequence, Math.max(position, cut));
    }

    String getToken() {
      return PositionToken.encode(clusterId, position);
    }

    byte[] encode() {
      return new ByteWriter()
          .writeLong(clusterId)
          .writeString(streamId)
          .writeLong(sequence)
          .writeLong(position)
          .toByteArray();
    }

    static Progress decode(byte[] value) {
      ByteReader reader = new ByteReader(value);
      return new Progress(
          reader.readLong(), reader.readString(), reader.readLong(), reader.readLong());
    }
  }

  private final Archive archive;
  private final TargetCluster target;
  private final RestorePoint point;
  private final PrintWriter output;
  private final BackupManifest backup;
  private final RestoreWriter writer;
  private Progress progress;
  private @Nullable StreamHead head;
  private boolean isVisible;

  public Restore(Archive archive, TargetCluster target, RestorePoint point, PrintWriter output) {
    this.archive = archive;
    this.target = target;
    this.point = point;
    this.output = output;
    this.backup = point.chooseBackup(archive);
    // A backup's own cut stays restorable if its stream is damaged.
    this.head =
        point.compareWithCut(backup.clusterId(), backup.position(), backup.time()) == 0
            ? null
            : archive.findHead(backup);
    this.writer = new RestoreWriter(target, backup.fileCounts().size());
    this.progress =
        new Progress(
            backup.clusterId(),
            head == null ? backup.id() : head.id(),
            backup.firstSequence(),
            backup.position());
  }

  /**
   * Ends an interrupted restore without its archive. The cluster keeps the transactions that are
   * visible, or is emptied if none are.
   */
  public static void endInterruptedRestore(TargetCluster target, PrintWriter output)
      throws InterruptedException {
    RestoreWriter writer = new RestoreWriter(target, target.getShardCount());
    byte[] published = writer.beginRestore(/* onlyEnds= */ true);
    if (published == null) {
      writer.clearEntries();
    }
    writer.endRestore();
    output.println(
        published == null
            ? "The restore had made nothing visible. The cluster is empty again."
            : "The restore has ended, at "
                + Progress.decode(published).getToken()
                + " of the source cluster.");
  }

  public void restoreOnce() throws InterruptedException {
    restorePoint();
    finishRestore();
  }

  /** Also applies new changes, through those that the archive has at {@code stopRequest}. */
  public void restoreUntilStopped(CountDownLatch stopRequest) throws InterruptedException {
    if (head == null) {
      throw new BackupException("--follow needs an archive that 'backup --follow' writes");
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
            progress.getToken(),
            Duration.between(requireNewestStream().time(), Instant.now()).toMillis() / 1e3);
        output.flush();
      }
      isStopping = stopRequest.await(POLL_INTERVAL_MILLIS, MILLISECONDS);
      if (applySegments()) {
        writer.publishChanges(progress.encode());
      }
    }
    requireNewestStream();
    finishRestore();
  }

  private StreamHead requireNewestStream() {
    StreamHead newest = archive.findNewestStream();
    if (newest == null || !newest.id().equals(progress.streamId)) {
      throw new BackupException(
          "stream %s has ended at %s, and a later one does not continue it; restore into a new cluster, or keep this state with 'cellgate restore --end'"
              .formatted(progress.streamId, progress.getToken()));
    }
    return requireNonNull(head);
  }

  private void restorePoint() throws InterruptedException {
    archive.requireDataFiles(backup);
    byte[] published = writer.beginRestore(/* onlyEnds= */ false);
    if (published == null) {
      loadInvisibly();
    } else {
      resumeAfter(Progress.decode(published));
    }
    writer.publishChanges(progress.encode());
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
      TransferProgress transfer = new TransferProgress(output, "Restored", backup.entryBytes());
      writer.loadBackup(archive, backup, transfer);
      transfer.printProgress();
      applySegments();
      writer.flushChanges();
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
    if (!published.streamId.equals(progress.streamId) || !(point instanceof RestorePoint.Latest)) {
      throw new BackupException(
          "the cluster is not empty: it has an interrupted restore of %s, which only a restore of that archive's latest state continues, and 'cellgate restore --end' ends"
              .formatted(published.streamId));
    }
    progress = published;
    isVisible = true;
    output.println("Resuming the restore at " + progress.getToken() + ".");
    applySegments();
  }

  /** Passes the archive's new segments to the writer, and returns whether there were any. */
  private boolean applySegments() throws InterruptedException {
    if (head == null) {
      return false;
    }
    StreamHead current = archive.readHead(head.id());
    head = current;
    boolean hasSegments = progress.position < current.segmentPosition();
    while (progress.position < current.segmentPosition()) {
      ChangeSegment segment =
          archive.readNextSegment(current, progress.sequence, progress.position);
      long limit = point.computePosition(progress.clusterId, segment.position(), segment.time());
      applyChanges(segment, limit);
      progress = progress.advanceTo(segment.sequence() + 1, Math.min(limit, segment.position()));
      if (limit <= segment.position()) {
        return true;
      }
    }
    long endPosition = current.cursor().position();
    progress =
        progress.advanceTo(
            progress.sequence,
            Math.min(
                endPosition,
                point.computePosition(progress.clusterId, endPosition, current.time())));
    return hasSegments;
  }

  private void applyChanges(ChangeSegment segment, long limit) throws InterruptedException {
    Map<Long, List<ShardChange>> changesByPosition =
        segment.changes().stream()
            .filter(change -> change.position() > progress.position && change.position() <= limit)
            .collect(
                Collectors.groupingBy(
                    ShardChange::position, LinkedHashMap::new, Collectors.toList()));
    for (List<ShardChange> changes : changesByPosition.values()) {
      writer.addPosition(changes);
      progress = progress.advanceTo(progress.sequence, changes.getFirst().position());
      if (writer.isBufferFull() && isVisible) {
        writer.publishChanges(progress.encode());
      } else if (writer.isBufferFull()) {
        writer.flushChanges();
        output.println("Applied the changes until about " + segment.time() + ".");
        output.flush();
      }
    }
  }

  private void finishRestore() throws InterruptedException {
    writer.endRestore();
    output.println(
        "The restore is complete, at " + progress.getToken() + " of the source cluster.");
    output.println("Its token in this cluster is " + target.getToken() + ".");
    if (point instanceof RestorePoint.Latest) {
      output.println("It is the state of " + (head == null ? backup.time() : head.time()) + ".");
    }
  }
}
