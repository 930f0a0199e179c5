package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.MetadataKey;
import io.cellgate.replication.copy.CopyService;
import io.cellgate.replication.copy.FileDownload;
import io.cellgate.replication.copy.FileSetId;
import io.cellgate.replication.copy.SourceSelector;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of an offered cut from a holder into a new checkpoint, one cut at a time. After
 * a restart, the next offer resumes the copy.
 */
final class RetainedSnapshotReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedSnapshotReceiver.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** Offers end when the site has a holder again, or when no holder is reachable. */
  private static final long OFFER_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /**
   * After a replica has failed, its cut is refused for this long, so that another replica gets it.
   */
  private static final long REFUSAL_NANOS = SECONDS.toNanos(10);

  private final NodeContext context;
  private final Engine engine;
  private final RetainedSnapshots cuts;
  private final FileSink sink;
  private final CopyService copies;
  private final LongAdder receivedCuts;
  private final LongAdder receivedBytes;
  private final Map<Long, Long> refusalEndNanoTimes = new HashMap<>();
  private @Nullable Transfer transfer;
  private boolean deletingFiles;

  /** Files that an earlier process has received wait for an offer until this time. */
  private long cleanupNanoTime;

  RetainedSnapshotReceiver(NodeContext context, Engine engine, RetainedSnapshots cuts) {
    this.context = context;
    this.engine = engine;
    this.cuts = cuts;
    this.sink = engine.getCheckpointSink();
    this.copies = context.log().getCopyService();
    this.cleanupNanoTime = context.loop().nanoTime() + 2 * OFFER_TIMEOUT_NANOS;
    this.receivedCuts = context.counters().getCounter("node_cuts_received_total");
    this.receivedBytes = context.counters().getCounter("node_cut_bytes_received_total");
  }

  void handleOffer(Call call, SnapshotRequest.OfferSnapshot offer) {
    long snapshotId = offer.retention().snapshotId();
    Transfer current = transfer;
    if (cuts.isReleasedByOwner(snapshotId)) {
      cuts.failCall(call, RetainedSnapshots.RELEASED_BY_OWNER);
      return;
    }
    if (offer.recoveryEpoch() < cuts.getAppliedEpoch()) {
      cuts.failCall(call, RetainedSnapshots.RELEASED_BY_RECOVERY);
      return;
    }
    if (offer.remainingLeaseNanos() == 0) {
      call.reply(new Reply.Reached(offer.logIndex(), offer.recoveryEpoch()));
      return;
    }
    if (current != null
        && current.getId() == snapshotId
        && current.offer.recoveryEpoch() == offer.recoveryEpoch()) {
      current.offer = offer;
      current.offeringIds.add(offer.sourceId());
      current.offerNanoTime = context.loop().nanoTime();
    } else if (!cuts.hasCut(snapshotId)) {
      boolean isBusy =
          current != null
              || deletingFiles
              || context.loop().getBudgets().snapshotCopies().isExhausted();
      // An incremental export reads two named cuts on one replica. After a refusal the source would
      // try another; after this reply it repeats its offer.
      if ((isBusy && offer.retention().kind() != SnapshotKind.NAMED)
          || cuts.findExceededQuota(offer.retention()) != null
          || refusalEndNanoTimes.containsKey(snapshotId)) {
        call.fail(
            ClusterError.OVERLOADED,
            "Refused: replica "
                + context.spec().id()
                + " cannot receive the retained snapshot now");
        return;
      }
      if (!isBusy) {
        Transfer started = new Transfer(offer);
        transfer = started;
        started.startDownload();
      }
    }
    call.reply(new Reply.Reached(offer.logIndex(), offer.recoveryEpoch()));
  }

  /** Returns the cut that is being received. */
  Optional<RetainedSnapshotStatus> findStatus() {
    return Optional.ofNullable(transfer).filter(Transfer::isNeeded).map(Transfer::getStatus);
  }

  void runMaintenance() {
    long now = context.loop().nanoTime();
    refusalEndNanoTimes.values().removeIf(endNanoTime -> now - endNanoTime >= 0);
    if (transfer != null) {
      transfer.cancelIfUnneeded();
    } else if (!deletingFiles && !sink.isEmpty() && now - cleanupNanoTime >= 0) {
      deletingFiles = true;
      cleanupNanoTime = now + REFUSAL_NANOS;
      copies.runDiskTask(sink::deleteFiles, _ -> deletingFiles = false);
    }
  }

  /** One sequence of steps, of which exactly one is pending until {@link #endTransfer}. */
  private final class Transfer implements FileDownload.Listener {
    SnapshotRequest.OfferSnapshot offer;
    final Set<String> offeringIds = new LinkedHashSet<>();
    long offerNanoTime = context.loop().nanoTime();

    /** Written by the blocking steps, and read on the event loop only after each has ended. */
    private @Nullable Checkpoint checkpoint;

    private final Cancellable permit =
        context.loop().acquirePermit(context.loop().getBudgets().snapshotCopies(), _ -> {});
    private final SourceSelector selector = new SourceSelector();
    private @Nullable FileDownload download;
    private long retainedBytes;
    private boolean hasEndMarker;

    Transfer(SnapshotRequest.OfferSnapshot offer) {
      this.offer = offer;
      offeringIds.add(offer.sourceId());
    }

    long getId() {
      return offer.retention().snapshotId();
    }

    RetainedSnapshotStatus getStatus() {
      return new RetainedSnapshotStatus(
          getId(),
          offer.position(),
          offer.recoveryEpoch(),
          offer.logIndex(),
          offer.retention().kind(),
          offer.retention().owner(),
          false,
          offer.remainingLeaseNanos(),
          retainedBytes);
    }

    boolean isNeeded() {
      return !cuts.isReleasedByOwner(getId())
          && !cuts.hasCut(getId())
          && offer.recoveryEpoch() >= cuts.getAppliedEpoch()
          && context.loop().nanoTime() - offerNanoTime
              < Math.min(OFFER_TIMEOUT_NANOS, offer.remainingLeaseNanos());
    }

    void startDownload() {
      List<FileSink.Usage> usages = new ArrayList<>();
      runStep(() -> usages.add(sink.measureUsage()), () -> connectToSource(usages.getFirst()));
    }

    /** The other replicas of this site are asked first, whether or not they have made an offer. */
    private void connectToSource(FileSink.Usage usage) {
      if (!isNeeded()) {
        endTransfer();
        return;
      }
      List<String> sourceIds = new ArrayList<>();
      for (ReplicaSpec member : context.log().getConfiguration().getMembers()) {
        if (member.site().equals(context.spec().site()) && !member.equals(context.spec())) {
          sourceIds.add(member.id());
        }
      }
      sourceIds.addAll(offeringIds);
      download =
          copies.startDownload(
              selector.chooseSource(sourceIds, usage, false, context.loop().nanoTime()),
              new FileSetId(FileSetId.Kind.RETAINED_SNAPSHOT, getId()),
              sink,
              receivedBytes,
              this);
    }

    void cancelIfUnneeded() {
      if (download != null && !isNeeded()) {
        download.cancel();
      }
    }

    @Override
    public long getBufferBytes() {
      return context.limits().cutBufferBytes();
    }

    @Override
    public void onListed(byte[] description) {
      hasEndMarker = Arrays.equals(description, describeCut(true));
      if (hasEndMarker || Arrays.equals(description, describeCut(false))) {
        requireNonNull(download).acceptFiles();
      } else {
        selector.excludeSource(requireNonNull(download).getSourceId());
        download.cancel();
      }
    }

    private byte[] describeCut(boolean withEndMarker) {
      return RetainedSnapshotFiles.describeCut(
          offer.position(), offer.recoveryEpoch(), withEndMarker);
    }

    /** Requires that the copy would not be released for its size. */
    @Override
    public boolean permitsSize(long missingBytes, long usableBytes) {
      retainedBytes = missingBytes;
      String limit =
          RetainedSnapshot.findExceededLimit(
              offer.retention(),
              missingBytes,
              usableBytes - cuts.getOtherReplicasBytes() - missingBytes);
      if (limit != null) {
        String reason = "a copy needs " + missingBytes + " bytes, more than " + limit;
        logFailure(reason);
        cuts.recordOversizedCopy(offer.retention(), reason);
      }
      return limit == null;
    }

    @Override
    public void onEnd(FileDownload.Outcome outcome) {
      FileDownload ended = requireNonNull(download);
      selector.recordOutcome(ended, outcome, context.loop().nanoTime());
      switch (outcome) {
        case COMPLETE -> importFiles(ended);
        case NO_SPACE, SINK_FAILED -> refuseCut();
        case CANCELLED, SOURCE_FAILED, CORRUPTED ->
            context.loop().schedule(RETRY_DELAY_NANOS, this::startDownload);
      }
    }

    private void importFiles(FileDownload ended) {
      List<FileInfo> files = ended.getFiles();
      runStep(
          () -> checkpoint = tryImportCheckpoint(files),
          () -> {
            Checkpoint target = checkpoint;
            if (target == null) {
              logFailure("the files of " + ended.getSourceId() + " are incomplete or corrupted");
              selector.excludeSource(ended.getSourceId());
              context.loop().schedule(RETRY_DELAY_NANOS, this::startDownload);
            } else {
              RetainedSnapshot cut = RetainedSnapshot.createFromOffer(offer, target, offerNanoTime);
              runStep(() -> cut.completeCheckpoint(target), () -> completeTransfer(cut));
            }
          });
    }

    /** Returns null for files that do not open, or whose MANIFEST lacks the cut's last writes. */
    private @Nullable Checkpoint tryImportCheckpoint(List<FileInfo> files) {
      try {
        checkpoint = engine.importCheckpoint(files, MetadataKey.LOCAL_KEYS);
        if (!hasEndMarker || checkpoint.get(MetadataKey.CHECKPOINT_END.getKey()) != null) {
          return checkpoint;
        }
      } catch (EngineCorruptedException e) {
        LOGGER.warn("Cannot open a received checkpoint: {}", e.getMessage());
      }
      if (checkpoint != null) {
        checkpoint.close();
      }
      return null;
    }

    private void completeTransfer(RetainedSnapshot cut) {
      if (isNeeded()) {
        LOGGER.info(
            "Received the retained snapshot of {}: {} bytes", cut.retention.owner(), retainedBytes);
        receivedCuts.increment();
        cuts.addCut(cut);
        checkpoint = null;
      }
      endTransfer();
    }

    /** Runs {@code work} off the event loop. If it fails, the transfer ends. */
    private void runStep(Runnable work, Runnable nextStep) {
      copies.runDiskTask(
          () -> {
            try {
              work.run();
            } catch (EngineCorruptedException e) {
              throw new CorruptedFileException(String.valueOf(e.getMessage()), e);
            }
          },
          error ->
              error.ifPresentOrElse(
                  cause -> {
                    logFailure(String.valueOf(cause.getMessage()));
                    refuseCut();
                  },
                  nextStep));
    }

    private void logFailure(String reason) {
      LOGGER.warn(
          "Cannot receive the retained snapshot of {}: {}", offer.retention().owner(), reason);
    }

    private void refuseCut() {
      refusalEndNanoTimes.put(getId(), context.loop().nanoTime() + REFUSAL_NANOS);
      endTransfer();
    }

    private void endTransfer() {
      transfer = null;
      cleanupNanoTime = context.loop().nanoTime();
      permit.cancel();
      if (checkpoint != null) {
        checkpoint.close();
      }
    }
  }
}
