package io.cellgate.replication.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.copy.CopyMessage.Offer;
import io.cellgate.replication.copy.CopyStatus.Phase;
import io.cellgate.transport.Connection;
import io.cellgate.transport.MalformedMessageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the state of a follower that has an {@link Offer}. In each turn that {@link NodeCopies}
 * grants, it tries one source after another. Any replica can be the source, but an image is
 * installed only if the present primary has approved its last entry.
 */
final class SnapshotReceiver implements NodeCopies.Request {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(5);
  private static final long DISK_RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long CLEANUP_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** After this time, a source is asked again for the size of an image that did not fit. */
  private static final long REQUIRED_SPACE_EXPIRY_NANOS = MINUTES.toNanos(1);

  /**
   * A turn outlasts failed attempts for this long without progress. Otherwise every queued copy
   * would fail on a restarting source, and then copy across sites.
   */
  private static final long TURN_TIMEOUT_NANOS = SECONDS.toNanos(35);

  /** A neighbor that is not offered is asked only if it has reported within this time. */
  private static final long NEIGHBOR_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final CopyService service;
  private final EventLoop loop;
  private final ReplicaSpec spec;
  private final SourceSelector selector = new SourceSelector();
  private final SnapshotStore store;
  private final FileSink sink;
  private final CopyService.Host host;
  private @Nullable OfferChannel channel;
  private @Nullable Attempt attempt;

  /** Whether a turn, the delay after one, or a cleanup has not ended. They use the sink. */
  private boolean busy;

  private long turnDeadline;

  /** The images since the last installation. Each has cost its source a flush. */
  private long imageCount;

  private boolean cleanupScheduled;
  private boolean stopped;

  /** The space that the last attempt lacked, or 0. */
  private long requiredBytes;

  private long requiredBytesExpiry;

  SnapshotReceiver(
      CopyService service, ReplicaSpec spec, SnapshotStore store, CopyService.Host host) {
    this.service = service;
    this.loop = store.getLoop();
    this.spec = spec;
    this.store = store;
    this.sink = store.getImageSink();
    this.host = host;
  }

  @Nullable CopyChannel acceptOffer(Connection connection, Offer offer) {
    if (offer.sources().isEmpty() || !host.acceptsSnapshot(offer.term(), offer.minIndex())) {
      // If an image has just been installed, the primary continues after it.
      connection.send(new CopyMessage.Proposal(host.getCommitted()));
      return null;
    }
    OfferChannel previous = channel;
    OfferChannel opened = new OfferChannel(connection, offer);
    channel = opened;
    if (previous != null) {
      previous.close();
    }
    if (attempt != null) {
      attempt.proposeImage();
    }
    requestTurn();
    return opened;
  }

  void stop() {
    stopped = true;
    if (channel != null) {
      channel.close();
    }
    service.node.removeRequest(this);
  }

  @Nullable CopyStatus findStatus() {
    if (attempt != null && attempt.download.isStarted()) {
      return attempt.getStatus();
    }
    if (channel == null) {
      return null;
    }
    if (requiredBytes > 0) {
      return new CopyStatus(Phase.WAITING_FOR_DISK_SPACE, "", 0, requiredBytes, 0, -1);
    }
    return busy
        ? new CopyStatus(Phase.WAITING_FOR_SOURCE, "", 0, 0, 0, -1)
        : new CopyStatus(Phase.QUEUED, "", 0, 0, 0, service.node.estimateRemainingSeconds());
  }

  @Override
  public int getSlack() {
    return channel == null ? 0 : channel.offer.slack();
  }

  private void requestTurn() {
    if (channel != null && !busy) {
      service.node.updateRequest(this);
    }
  }

  @Override
  public boolean hasReceivedFiles() {
    return !sink.isEmpty();
  }

  @Override
  public void onGranted() {
    busy = true;
    turnDeadline = loop.nanoTime() + TURN_TIMEOUT_NANOS;
    prepareAttempt();
  }

  private void prepareAttempt() {
    List<FileSink.Usage> usages = new ArrayList<>();
    service.runDiskTask(
        () -> usages.add(sink.measureUsage()),
        error -> {
          if (error.isPresent()) {
            LOGGER.warn("Cannot start to copy the state: {}", error.get().getMessage());
            service.runDiskTask(sink::deleteFiles, _ -> endTurn(DISK_RETRY_DELAY_NANOS));
          } else {
            startAttempt(usages.getFirst());
          }
        });
  }

  private void startAttempt(FileSink.Usage usage) {
    long now = loop.nanoTime();
    if (channel == null || !service.node.isRunning(this)) {
      scheduleRetry(0);
    } else if (requiredBytes > 0
        && now < requiredBytesExpiry
        && requiredBytes > usage.usableBytes() - service.node.getReservedBytes()) {
      endTurn(DISK_RETRY_DELAY_NANOS);
    } else {
      requiredBytes = 0;
      attempt =
          new Attempt(
              selector.chooseSource(rankSources(channel.offer, now), usage, getSlack() < 0, now));
    }
  }

  /** Puts this site first, and followers before the primary. Shards spread over the followers. */
  private List<String> rankSources(Offer offer, long now) {
    List<ReplicaSpec> ranked = new ArrayList<>(offer.sources());
    Collections.rotate(ranked.subList(0, ranked.size() - 1), spec.shard());
    if (offer.slack() >= 0) {
      // A voter that has paused for a moment is missing from the offer.
      host.getVoters().stream()
          .filter(voter -> voter.site().equals(spec.site()) && !voter.equals(spec))
          .filter(voter -> host.getReportAgeNanos(voter, now) < NEIGHBOR_TIMEOUT_NANOS)
          .forEach(ranked::add);
    }
    ranked.sort(Comparator.comparing(source -> !source.site().equals(spec.site())));
    return ranked.stream().map(ReplicaSpec::id).toList();
  }

  @Override
  public void onPreempted() {
    if (attempt != null) {
      attempt.download.cancel();
    }
  }

  private void endTurn(long retryDelayNanos) {
    scheduleRetry(retryDelayNanos);
    service.node.removeRequest(this);
  }

  private void scheduleRetry(long retryDelayNanos) {
    long backoffNanos =
        attempt == null || attempt.last == null
            ? 0
            : Math.min(imageCount * RETRY_DELAY_NANOS, MAX_BACKOFF_NANOS);
    attempt = null;
    scheduleCleanup();
    loop.schedule(Math.max(retryDelayNanos, backoffNanos), this::retryCopy);
  }

  private void retryCopy() {
    boolean keepsTurn = service.node.isRunning(this) && loop.nanoTime() < turnDeadline;
    if (keepsTurn && channel != null) {
      prepareAttempt();
    } else if (keepsTurn && hasReceivedFiles()) {
      // The source may have been the primary. Its successor sends the next offer.
      scheduleRetry(RETRY_DELAY_NANOS);
    } else {
      service.node.removeRequest(this);
      busy = false;
      requestTurn();
    }
  }

  /** Arranges to delete the received files if the replica catches up from a log instead. */
  void scheduleCleanup() {
    if (!cleanupScheduled && !stopped && !sink.isEmpty()) {
      cleanupScheduled = true;
      long committedIndex = host.getCommitted().index();
      loop.schedule(CLEANUP_INTERVAL_NANOS, () -> cleanUpIfPast(committedIndex));
    }
  }

  private void cleanUpIfPast(long committedIndex) {
    cleanupScheduled = false;
    if (!stopped && channel == null && host.getCommitted().index() > committedIndex) {
      service.node.removeRequest(this);
      onPreempted();
      if (!busy) {
        busy = true;
        service.runDiskTask(sink::deleteFiles, _ -> endTurn(0));
      }
    }
    scheduleCleanup();
  }

  /** The channel from one primary, which stays open while this replica needs a copy. */
  private final class OfferChannel implements CopyChannel {
    final Connection connection;
    Offer offer;
    @Nullable EntryId approvedEntry;

    OfferChannel(Connection connection, Offer offer) {
      this.connection = connection;
      this.offer = offer;
    }

    @Override
    public void onMessage(CopyMessage message) {
      if (message instanceof Offer update && !update.sources().isEmpty()) {
        offer = update;
        requestTurn();
      } else if (message instanceof CopyMessage.Verdict verdict) {
        if (attempt != null && verdict.last().equals(attempt.last)) {
          approvedEntry = verdict.approved() ? verdict.last() : null;
          attempt.onVerdict(verdict.approved());
        }
      } else {
        close();
      }
    }

    @Override
    public void close() {
      connection.close();
      if (equals(channel)) {
        channel = null;
        scheduleCleanup();
        if (!busy) {
          service.node.removeRequest(SnapshotReceiver.this);
        }
      }
    }
  }

  /** The copy and installation of one image. */
  private final class Attempt implements FileDownload.Listener {
    final String sourceId;
    final FileDownload download;
    @Nullable EntryId last;
    private boolean accepted;

    Attempt(String sourceId) {
      this.sourceId = sourceId;
      this.download =
          service.startDownload(
              sourceId,
              FileSetId.STATE,
              sink,
              service.counters.getCounter("replication_snapshot_received_bytes_total"),
              this);
    }

    CopyStatus getStatus() {
      long remainingBytes = download.getRemainingBytes();
      long bytesPerSecond = download.getBytesPerSecond();
      return new CopyStatus(
          Phase.COPYING,
          sourceId,
          download.getTotalBytes() - remainingBytes,
          download.getTotalBytes(),
          bytesPerSecond,
          bytesPerSecond == 0 ? -1 : Math.ceilDiv(remainingBytes, bytesPerSecond));
    }

    @Override
    public long getBufferBytes() {
      return store.getBufferBytes();
    }

    @Override
    public boolean isUrgent() {
      return getSlack() < 0;
    }

    @Override
    public void onListed(byte[] description) {
      last =
          MalformedMessageException.decodeMessage(new ByteReader(description), EntryId::readFrom);
      imageCount++;
      proposeImage();
    }

    void proposeImage() {
      if (last != null && channel != null) {
        channel.connection.send(new CopyMessage.Proposal(last));
      }
    }

    /** The files of another image are kept until the first approval of this one. */
    void onVerdict(boolean approved) {
      if (!approved) {
        if (!accepted) {
          selector.excludeSource(sourceId);
        }
        download.cancel();
      } else if (!accepted) {
        accepted = true;
        service.node.recordImageSize(download.getTotalBytes());
        download.acceptFiles();
      }
    }

    @Override
    public void onEnd(FileDownload.Outcome outcome) {
      selector.recordOutcome(download, outcome, loop.nanoTime());
      if (download.getWrittenBytes() > 0 && outcome == FileDownload.Outcome.SOURCE_FAILED) {
        turnDeadline = loop.nanoTime() + TURN_TIMEOUT_NANOS;
      }
      switch (outcome) {
        case COMPLETE -> loadImage();
        case CANCELLED, SOURCE_FAILED, CORRUPTED -> scheduleRetry(RETRY_DELAY_NANOS);
        case NO_SPACE -> waitForSpace(download.getRemainingBytes());
        case SINK_FAILED -> waitForSpace(download.getTotalBytes());
      }
    }

    private void waitForSpace(long byteCount) {
      requiredBytes = byteCount;
      requiredBytesExpiry = loop.nanoTime() + REQUIRED_SPACE_EXPIRY_NANOS;
      endTurn(DISK_RETRY_DELAY_NANOS);
    }

    private boolean canInstall(EntryId entry) {
      return channel != null
          && entry.equals(channel.approvedEntry)
          && host.acceptsSnapshot(channel.offer.term(), entry.index());
    }

    private void loadImage() {
      EntryId entry = last;
      if (entry != null && canInstall(entry)) {
        store.loadImage(download.getFiles(), entry, image -> installImage(image, entry));
      } else {
        endTurn(RETRY_DELAY_NANOS);
      }
    }

    private void installImage(Optional<SnapshotStore.LoadedImage> image, EntryId entry) {
      if (image.isEmpty()) {
        selector.excludeSource(sourceId);
        service.runDiskTask(sink::deleteFiles, _ -> waitForSpace(download.getTotalBytes()));
      } else if (canInstall(entry)) {
        image.get().install(() -> finishInstallation(entry));
      } else {
        image.get().abort();
        endTurn(RETRY_DELAY_NANOS);
      }
    }

    private void finishInstallation(EntryId entry) {
      LOGGER.info(
          "Installed {} bytes from {}, through index {}",
          download.getTotalBytes(),
          sourceId,
          entry.index());
      attempt = null;
      imageCount = 0;
      host.onInstalled(entry);
      selector.clearFailures();
      if (channel != null) {
        channel.close();
      }
      service.runDiskTask(sink::deleteFiles, _ -> endTurn(0));
    }
  }
}
