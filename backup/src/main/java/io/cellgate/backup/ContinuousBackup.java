package io.cellgate.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.archive.TimeRange;
import io.cellgate.backup.stream.ChangeStream;
import io.cellgate.backup.stream.RestartWindow;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.backup.stream.StreamLostException;
import io.cellgate.core.position.PositionToken;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.sql.catalog.RestorePrograms;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Archives the change stream, and takes a full backup beside it if the stream has none. A stream
 * that cannot be continued ends, and a new one starts with a new backup.
 */
public final class ContinuousBackup {
  private static final long SEGMENT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long CATCH_UP_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long REFUSAL_POLL_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** How long replicas keep their log for a stopped process, within their disk limit. */
  private static final Duration LOG_LEASE = Duration.ofDays(1);

  private final NodeClient client;
  private final Archive archive;
  private final FullBackup.Options options;
  private final PrintWriter output;
  private final CountDownLatch stopRequest;
  private final long writerId = new SecureRandom().nextLong();
  private long nextReportNanoTime = System.nanoTime();

  /** Whether the current stream continues a complete backup. */
  private volatile boolean hasBackup;

  public ContinuousBackup(
      NodeClient client,
      Archive archive,
      FullBackup.Options options,
      PrintWriter output,
      CountDownLatch stopRequest) {
    this.client = client;
    this.archive = archive;
    this.options = options;
    this.output = output;
    this.stopRequest = stopRequest;
  }

  /** Returns once the archive has every write that was acknowledged before the stop request. */
  public void archiveUntilStopped() throws InterruptedException {
    archive.readContents().requireCluster(client.getTopology().getClusterId());
    StreamHead head = FullBackup.findIntactStream(archive, output);
    while (true) {
      try {
        followStream(head == null ? createStream() : archive.resumeStream(head, writerId));
        return;
      } catch (StreamLostException e) {
        output.println(
            "Warning: " + e.getMessage() + ". Starting a new stream and a new full backup.");
        output.flush();
        head = null;
        waitUntilBackupIsAllowed();
      }
    }
  }

  private void waitUntilBackupIsAllowed() throws InterruptedException {
    String printedReason = null;
    while (true) {
      StreamLostException refusal = createFullBackup().findRefusal();
      if (refusal == null) {
        return;
      }
      if (!Objects.equals(refusal.getMessage(), printedReason)) {
        printedReason = refusal.getMessage();
        output.println("Waiting, because " + printedReason + ".");
        output.flush();
      }
      if (stopRequest.await(REFUSAL_POLL_INTERVAL_NANOS, NANOSECONDS)) {
        throw refusal;
      }
    }
  }

  private FullBackup createFullBackup() {
    return new FullBackup(client, archive, options, output);
  }

  private StreamHead createStream() throws InterruptedException {
    StreamCursor cursor = ChangeStream.createCursor(client, options.timeout());
    return archive.createStream(
        client.getTopology().getClusterId(),
        cursor,
        FullBackup.convertToTime(client, cursor.position()),
        writerId);
  }

  private void followStream(StreamHead start) throws InterruptedException {
    ChangeStream stream = new ChangeStream(client, start.cursor(), options.timeout());
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      hasBackup =
          archive.readContents().getRanges().stream()
              .anyMatch(range -> range.backup().streamId().equals(start.id()));
      Future<?> backup = executor.submit(() -> ensureBackup(start.id()));
      StreamHead head = start;
      long delayNanos;
      do {
        long startNanoTime = System.nanoTime();
        head = archiveBatch(stream, head);
        if (backup.isDone()) {
          ParallelTasks.getResult(backup);
          reportIfDue(head);
        }
        boolean isBehind = client.getPosition() - head.cursor().position() > SEGMENT_INTERVAL_NANOS;
        delayNanos =
            startNanoTime
                + (isBehind ? CATCH_UP_INTERVAL_NANOS : SEGMENT_INTERVAL_NANOS)
                - System.nanoTime();
      } while (!stopRequest.await(delayNanos, NANOSECONDS));
      head = archiveRemainder(stream, head);
      if (!backup.isDone()) {
        throw new BackupException(
            "stopped before the full backup was complete; run the command again");
      }
      ParallelTasks.getResult(backup);
      printPosition(head);
    } catch (StreamLostException e) {
      stream.retainLog(
          start.id().hashCode(), start.cursor(), /* isRestorable= */ false, Duration.ZERO);
      throw e;
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }

  private @Nullable Void ensureBackup(String streamId) throws InterruptedException {
    while (!hasBackup) {
      // A backup is always one of the newest stream.
      archive.requireNewestStream(streamId);
      hasBackup = createFullBackup().createBackup().streamId().equals(streamId);
    }
    return null;
  }

  /** Returns a position at or above every write that was acknowledged before the call. */
  private long readCurrentPosition() throws InterruptedException {
    long startNanoTime = System.nanoTime();
    Set<Integer> answeredShards = new HashSet<>();
    while (true) {
      // The primaries' answers raise the client's clock.
      client
          .listRetainedSnapshots()
          .forEach((replica, reply) -> {
            if (reply.primary() && reply.readable()) {
              answeredShards.add(replica.shard());
            }
          });
      if (answeredShards.size() == client.getTopology().getShardCount()) {
        return client.getPosition();
      }
      if (System.nanoTime() - startNanoTime > options.timeout().toNanos()) {
        throw new BackupException(
            "stopped with an archive that may lack the latest writes, because a shard has had no reachable primary for %d s"
                .formatted(options.timeout().toSeconds()));
      }
      NANOSECONDS.sleep(CATCH_UP_INTERVAL_NANOS);
    }
  }

  private StreamHead archiveRemainder(ChangeStream stream, StreamHead start)
      throws InterruptedException {
    // After a restore of its disks, the cluster's clock is below the cursor. The cursor advances
    // only if every shard has confirmed its history.
    long stopPosition = Math.max(readCurrentPosition(), start.cursor().position() + 1);
    long startNanoTime = System.nanoTime();
    StreamHead head = start;
    while (head.cursor().position() < stopPosition) {
      if (System.nanoTime() - startNanoTime > options.timeout().toNanos()) {
        throw new BackupException(
            "stopped with an archive that lacks the writes after " + head.time());
      }
      NANOSECONDS.sleep(CATCH_UP_INTERVAL_NANOS);
      head = archiveBatch(stream, head);
    }
    return head;
  }

  private StreamHead archiveBatch(ChangeStream stream, StreamHead head)
      throws InterruptedException {
    List<ShardChange> changes = stream.readBatch();
    StreamCursor cursor = stream.getCursor();
    if (changes.stream().anyMatch(ContinuousBackup::isLoadingStep)) {
      throw StreamLostException.createLoadError();
    }
    if (changes.stream().anyMatch(ShardChange::publishesIngestedRows)) {
      throw StreamLostException.createImportError();
    }
    // Positions stand still while the whole cluster is down, so the present clock misdates earlier
    // ones.
    RestartWindow window = stream.getRestartWindow();
    long elapsedNanos = cursor.position() - head.cursor().position();
    Instant time = head.time().plusNanos(elapsedNanos);
    StreamHead dated = head;
    Instant presentTime = FullBackup.convertToTime(client, cursor.position());
    Duration downtime = Duration.between(time, presentTime);
    if (elapsedNanos > 0
        && (cursor.position() > window.firstPosition() || RestartWindow.hasClockJumped(downtime))) {
      OptionalLong inexactEnd =
          window.findInexactEnd(
              changes.isEmpty() ? cursor.position() : changes.getFirst().position(),
              downtime,
              client.getPosition());
      time = presentTime;
      if (inexactEnd.isPresent()) {
        // A restore to a time after the previous segment computes its position from this batch.
        Instant inexactStart =
            RestartWindow.hasClockJumped(downtime) ? head.time().plus(downtime) : head.time();
        dated =
            head.withInexactTimes(
                new TimeRange(
                    inexactStart, FullBackup.convertToTime(client, inexactEnd.getAsLong())));
      }
    }
    StreamHead next = archive.appendChanges(dated, changes, cursor, time);
    stream.retainLog(head.id().hashCode(), cursor, hasBackup, LOG_LEASE);
    return next;
  }

  private static boolean isLoadingStep(ShardChange change) {
    return change.writes().size() == 1
        && change.writes().getFirst().value() != null
        && RestorePrograms.isLoadingStep(List.of(change.writes().getFirst().key()));
  }

  private void reportIfDue(StreamHead head) {
    if (System.nanoTime() - nextReportNanoTime >= 0) {
      nextReportNanoTime = System.nanoTime() + REPORT_INTERVAL_NANOS;
      archive.requireNewestStream(head.id());
      printPosition(head);
    }
  }

  private void printPosition(StreamHead head) {
    long position = head.cursor().position();
    output.printf(
        Locale.ROOT,
        "Archived through %s, %.1f s behind.%n",
        PositionToken.encode(head.clusterId(), position),
        Duration.between(head.time(), Instant.now()).toMillis() / 1e3);
    output.flush();
  }
}
