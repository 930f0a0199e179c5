package io.cellgate.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.DamagedFileException;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.stream.ChangeStream;
import io.cellgate.backup.stream.StreamLostException;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionToken;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.export.cut.DurableCut;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.export.cut.RecoveryCheck;
import io.cellgate.export.cut.ShardReader;
import io.cellgate.export.cut.SnapshotRetainer;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.transport.protocol.SnapshotKind;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies every shard's entries at one cut from followers to an archive. See journal/backup.md. */
public final class FullBackup {
  /** A killed backup does not resume, so its cut need only outlast a restart of its holders. */
  private static final Duration CUT_LEASE = Duration.ofMinutes(2);

  private static final Duration STREAM_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STOPPED_STREAM_TIMEOUT = Duration.ofSeconds(10);

  /**
   * How a backup reads the cluster.
   *
   * @param site whose replicas are read while they can serve, or null for any
   * @param diskBudgetBytes what the cut may retain on each replica
   * @param timeout how long a shard may have too few usable replicas
   */
  public record Options(@Nullable String site, long diskBudgetBytes, Duration timeout) {}

  private final NodeClient client;
  private final Archive archive;
  private final Options options;
  private final PrintWriter output;

  public FullBackup(NodeClient client, Archive archive, Options options, PrintWriter output) {
    this.client = client;
    this.archive = archive;
    this.options = options;
    this.output = output;
  }

  /** Returns once the backup is complete and durable. */
  public BackupManifest createBackup() throws InterruptedException {
    long clusterId = client.getTopology().getClusterId();
    archive.readContents().requireCluster(clusterId);
    // In this order, a prune keeps the segments from this head on.
    String id = archive.startBackup();
    StreamHead stream = findIntactStream(archive, output);
    archive.retainSegments(id, stream == null ? Long.MAX_VALUE : stream.segmentCount());
    DurableCut cut = retainRepairedCut(id);
    Instant time = convertToTime(client, cut.position());
    String token = PositionToken.encode(clusterId, cut.position());
    output.println("Backing up the cut " + token + ".");
    output.flush();
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      BackupManifest.StreamEnd streamEnd = archive.findStreamEnd();
      StreamLostException refusal = findRefusal(cut);
      if (refusal != null) {
        throw refusal;
      }
      var _ =
          timer.scheduleWithFixedDelay(
              () -> client.renewLease(cut.snapshotId(), CUT_LEASE), 1, 1, SECONDS);
      TransferProgress progress = new TransferProgress(output, "Copied", 0);
      LongAdder fileBytes = new LongAdder();
      KeyRange keys = RestorePrograms.decodeUsedKeys(readNextTableId(cut));
      Integer[] fileCounts = new Integer[cut.shards().size()];
      ParallelTasks.runForAll(
          IntStream.range(0, fileCounts.length).boxed().toList(),
          Archive.getFileConcurrency(),
          shard -> fileCounts[shard] = copyShard(id, cut, shard, keys, progress, fileBytes));
      progress.printProgress();
      new RecoveryCheck(client, cut).confirmCut(options.timeout);
      if (stream != null && !isContinuedBy(stream, cut)) {
        output.println("No running 'backup --follow' continues this backup.");
        stream = null;
      }
      BackupManifest backup =
          new BackupManifest(
              id,
              clusterId,
              cut.position(),
              time,
              List.of(fileCounts),
              progress.getByteCount(),
              fileBytes.sum(),
              stream == null ? "" : stream.id(),
              stream == null ? 0 : stream.segmentCount(),
              streamEnd);
      archive.completeBackup(backup);
      output.println("Backup " + id + " is complete, at " + token + ".");
      output.flush();
      return backup;
    } finally {
      client.releaseCut(cut.snapshotId());
    }
  }

  /** Returns the head of the newest stream, or null if there is none or it is damaged. */
  static @Nullable StreamHead findIntactStream(Archive archive, PrintWriter output) {
    try {
      return archive.findNewestStream();
    } catch (DamagedFileException e) {
      output.println("Warning: " + e.getMessage() + ". Its stream cannot be continued.");
      output.flush();
      return null;
    }
  }

  /** Returns why the cluster's present state must not become the archive's latest, or null. */
  @Nullable StreamLostException findRefusal() throws InterruptedException {
    DurableCut cut = createRetainer("backup check").retainSnapshot(0, options.timeout);
    try {
      return findRefusal(cut);
    } finally {
      client.releaseCut(cut.snapshotId());
    }
  }

  private @Nullable StreamLostException findRefusal(DurableCut cut) throws InterruptedException {
    ShardReader reader = createReader(cut, 0);
    if (RestorePrograms.decodeIsLoading(
        reader.requestPage(RestorePrograms.createMarkerRequest(0)).getPage().output())) {
      return StreamLostException.createLoadError();
    }
    Optional<Long> originId = RestorePrograms.findOriginId(new ByteReader(readNextTableId(cut)));
    for (RestorableRange range : archive.readContents().getRanges()) {
      try {
        Optional<Long> archivedId = archive.findOriginId(range);
        if (archivedId.isPresent()) {
          return archivedId.equals(originId)
              ? null
              : StreamLostException.createOtherOriginError(archive.getLocation());
        }
      } catch (DamagedFileException e) {
        // A damaged backup must not prevent the next one of a cluster with tables.
        if (originId.isEmpty()) {
          throw e;
        }
      }
    }
    return null;
  }

  private byte[] readNextTableId(DurableCut cut) throws InterruptedException {
    return createReader(cut, 0)
        .requestPage(RestorePrograms.createNextTableIdRequest(0))
        .getPage()
        .output();
  }

  private SnapshotRetainer createRetainer(String name) {
    return new SnapshotRetainer(
        client, SnapshotKind.EXPORT, name, CUT_LEASE, options.diskBudgetBytes);
  }

  /**
   * Retains a cut that includes the routers' repair after every forced recovery. Before that, the
   * shards' catalogs and global indexes can disagree, and a restored cluster would not repair them.
   */
  private DurableCut retainRepairedCut(String id) throws InterruptedException {
    SnapshotRetainer retainer = createRetainer("backup " + id);
    long startNanoTime = System.nanoTime();
    while (true) {
      DurableCut cut = retainer.retainSnapshot(0, options.timeout);
      int shard = findUnrepairedShard(cut);
      if (shard < 0) {
        return cut;
      }
      client.releaseCut(cut.snapshotId());
      if (System.nanoTime() - startNanoTime > options.timeout.toNanos()) {
        throw new BackupException(
            "no router has repaired the catalog after the forced recovery of shard %d for %d s; that needs a router, and a primary for every shard"
                .formatted(shard, options.timeout.toSeconds()));
      }
      Thread.sleep(REPAIR_POLL_INTERVAL);
    }
  }

  /** Returns -1 if there is none. */
  private int findUnrepairedShard(DurableCut cut) throws InterruptedException {
    for (int shard = 0; shard < cut.shards().size(); shard++) {
      long epoch = requireNonNull(cut.shards().get(shard).recoveryEpoch());
      if (epoch > 0) {
        Page page =
            createReader(cut, shard)
                .requestPage(RestorePrograms.createRepairedEpochRequest(shard))
                .getPage();
        if (RestorePrograms.decodeRepairedEpoch(page.output()) < epoch) {
          return shard;
        }
      }
    }
    return -1;
  }

  private ShardReader createReader(DurableCut cut, int shard) {
    return new ShardReader(
        client, cut, null, shard, new ShardReader.Policy(options.site, true, options.timeout));
  }

  /** Returns the wall time of a recent {@code position}, by this machine's clock. */
  static Instant convertToTime(NodeClient client, long position) {
    return Instant.now().minusNanos(client.getPosition() - position);
  }

  /** Returns the number of files. */
  private int copyShard(
      String id,
      DurableCut cut,
      int shard,
      KeyRange keys,
      TransferProgress progress,
      LongAdder fileBytes)
      throws InterruptedException {
    ShardReader reader = createReader(cut, shard);
    ShardRequest request = RestorePrograms.createScanRequest(shard, keys);
    ByteWriter entries = new ByteWriter();
    int fileCount = 0;
    ShardReader.PendingPage pending = reader.requestPage(request);
    while (pending != null) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      Page page = pending.getPage();
      byte[] continuation = page.continuation();
      pending =
          continuation == null ? null : reader.requestPage(request.withContinuation(continuation));
      entries.writeRaw(page.output());
      progress.addBytes(page.output().length);
      if (pending == null || entries.getSize() >= Archive.DATA_FILE_BYTES) {
        fileBytes.add(
            archive.writeData(id, new BackupManifest.DataFile(shard, fileCount++), entries));
        entries.truncate(0);
      }
    }
    return fileCount;
  }

  /**
   * Returns whether the stream, whose head was {@code before} before the cut, has passed the cut in
   * the cut's own history. A stopped stream could later continue another one.
   */
  private boolean isContinuedBy(StreamHead before, DurableCut cut) throws InterruptedException {
    if (before.cursor().position() > cut.position()) {
      return false;
    }
    StreamHead head = before;
    long progressNanoTime = System.nanoTime();
    while (head.cursor().position() < cut.position()) {
      if (System.nanoTime() - progressNanoTime > STOPPED_STREAM_TIMEOUT.toNanos()) {
        return false;
      }
      Thread.sleep(STREAM_POLL_INTERVAL);
      StreamHead previous = head;
      head = archive.readHead(before.id());
      if (!head.equals(previous)) {
        progressNanoTime = System.nanoTime();
      }
    }
    try {
      ChangeStream.confirmHistory(client, head.cursor(), options.timeout);
      return true;
    } catch (StreamLostException _) {
      return false;
    }
  }
}
