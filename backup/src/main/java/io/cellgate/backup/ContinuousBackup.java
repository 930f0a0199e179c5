package io.cellgate.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.ChangeSegment;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.stream.ChangeStream;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.backup.stream.StreamLostException;
import io.cellgate.core.position.PositionToken;
import io.cellgate.export.cut.NodeClient;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Archives the change stream, and takes a full backup beside it if the stream has none. A stream
 * that cannot be continued ends, and a new one starts with a new backup.
 */
public final class ContinuousBackup {
  private static final long SEGMENT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long CATCH_UP_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** How long replicas keep their log for a stopped process, within their disk limit. */
  private static final Duration LOG_LEASE = Duration.ofDays(1);

  private final NodeClient client;
  private final Archive archive;
  private final FullBackup.Options options;
  private final PrintWriter output;
  private final CountDownLatch stopRequest;
  private final long writerId = new SecureRandom().nextLong();
  private long nextReportNanoTime = System.nanoTime();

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
    archive.requireCluster(client.getTopology().getClusterId());
    StreamHead head = archive.findNewestStream();
    while (true) {
      try {
        followStream((head == null ? createStream() : head).withWriter(writerId));
        return;
      } catch (StreamLostException e) {
        output.println(
            "Warning: " + e.getMessage() + ". Starting a new stream and a new full backup.");
        output.flush();
        head = null;
      }
    }
  }

  private StreamHead createStream() throws InterruptedException {
    StreamCursor cursor = ChangeStream.createCursor(client, options.timeout());
    return new StreamHead(
        archive.createStreamId(),
        client.getTopology().getClusterId(),
        cursor,
        FullBackup.convertToTime(client, cursor.position()),
        0,
        cursor.position(),
        List.of());
  }

  private void followStream(StreamHead start) throws InterruptedException {
    archive.writeHead(start);
    ChangeStream stream = new ChangeStream(client, start.cursor(), options.timeout());
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      Future<BackupManifest> backup = executor.submit(() -> ensureBackup(start.id()));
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
      stream.retainLog(start.id().hashCode(), start.cursor(), Duration.ZERO);
      throw e;
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }

  private BackupManifest ensureBackup(String streamId) throws InterruptedException {
    BackupManifest backup =
        archive
            .streamBackups()
            .filter(existing -> existing.streamId().equals(streamId))
            .findFirst()
            .orElse(null);
    while (backup == null || !backup.streamId().equals(streamId)) {
      backup = new FullBackup(client, archive, options, output).createBackup();
    }
    return backup;
  }

  private StreamHead archiveRemainder(ChangeStream stream, StreamHead start)
      throws InterruptedException {
    // The primaries' answers raise the client's clock above every acknowledged write.
    client.listRetainedSnapshots();
    long stopPosition = client.getPosition();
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
    if (archive.readHead(head.id()).writers().getLast().id() != writerId) {
      throw new BackupException(
          "another 'backup --follow' has taken over " + archive.getLocation());
    }
    Instant time =
        cursor.position() == head.cursor().position()
            ? head.time()
            : FullBackup.convertToTime(client, cursor.position());
    if (!changes.isEmpty()) {
      archive.writeSegment(
          head,
          new ChangeSegment(
              head.segmentCount(), head.segmentPosition(), cursor.position(), time, changes));
    }
    StreamHead next =
        new StreamHead(
            head.id(),
            head.clusterId(),
            cursor,
            time,
            head.segmentCount() + (changes.isEmpty() ? 0 : 1),
            changes.isEmpty() ? head.segmentPosition() : cursor.position(),
            head.writers());
    archive.writeHead(next);
    stream.retainLog(head.id().hashCode(), cursor, LOG_LEASE);
    return next;
  }

  private void reportIfDue(StreamHead head) {
    if (System.nanoTime() - nextReportNanoTime >= 0) {
      nextReportNanoTime = System.nanoTime() + REPORT_INTERVAL_NANOS;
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
