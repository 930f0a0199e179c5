package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.StateChunk;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies an offered cut from its holders into a new checkpoint, one cut at a time. All holders have
 * the same keys, so each chunk comes from the one that offered last. A restart deletes an
 * incomplete replica, and the next offer starts it again.
 */
final class RetainedSnapshotReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedSnapshotReceiver.class);
  private static final long BYTES_PER_SECOND = 8_000_000;

  /** The delay after a failed read, and between chunks while either replica is busy. */
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** Offers end when the site has a holder again, or when no holder is reachable. */
  private static final long OFFER_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /**
   * After a replica has failed, its cut is refused for this long, so that another replica gets it.
   */
  private static final long REFUSAL_NANOS = SECONDS.toNanos(10);

  private final NodeContext context;
  private final Engine engine;
  private final RetainedSnapshots cuts;
  private final PeerLinks links;
  private final BooleanSupplier isBusy;
  private final LongAdder receivedCuts;
  private final LongAdder receivedBytes;
  private final Map<Long, Long> refusalEndNanoTimes = new HashMap<>();
  private @Nullable Transfer transfer;

  RetainedSnapshotReceiver(
      NodeContext context,
      Engine engine,
      RetainedSnapshots cuts,
      PeerLinks links,
      BooleanSupplier isBusy) {
    this.context = context;
    this.engine = engine;
    this.cuts = cuts;
    this.links = links;
    this.isBusy = isBusy;
    this.receivedCuts = context.counters().getCounter("node_cuts_received_total");
    this.receivedBytes = context.counters().getCounter("node_cut_bytes_received_total");
  }

  void handleOffer(Call call, SnapshotRequest.OfferSnapshot offer) {
    long snapshotId = offer.terms().snapshotId();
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
      current.offerNanoTime = context.loop().nanoTime();
    } else if (!cuts.hasCut(snapshotId)) {
      if (current != null
          || context.loop().getBudgets().snapshotCopies().isExhausted()
          || cuts.findExceededQuota(offer.terms()) != null
          || refusalEndNanoTimes.containsKey(snapshotId)) {
        call.fail(
            ClusterError.OVERLOADED,
            "Refused: replica "
                + context.spec().id()
                + " cannot receive the retained snapshot now");
        return;
      }
      Transfer started = new Transfer(offer);
      transfer = started;
      started.start();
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
  }

  /** One sequence of steps, of which exactly one is pending until {@link #endTransfer}. */
  private final class Transfer {
    SnapshotRequest.OfferSnapshot offer;
    long offerNanoTime = context.loop().nanoTime();

    /** Written by the blocking steps, and read on the event loop only after each has ended. */
    private @Nullable Checkpoint checkpoint;

    private final Cancellable permit =
        context.loop().acquirePermit(context.loop().getBudgets().snapshotCopies(), _ -> {});
    private byte[] nextKey = {};
    private volatile long retainedBytes;

    Transfer(SnapshotRequest.OfferSnapshot offer) {
      this.offer = offer;
    }

    long getId() {
      return offer.terms().snapshotId();
    }

    RetainedSnapshotStatus getStatus() {
      return new RetainedSnapshotStatus(
          getId(),
          offer.position(),
          offer.recoveryEpoch(),
          offer.logIndex(),
          offer.terms().kind(),
          offer.terms().owner(),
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

    void start() {
      runStep(() -> checkpoint = engine.createEmptyCheckpoint(), this::checkSize);
    }

    private void checkSize() {
      RetentionOptions terms = offer.terms();
      long otherBytes = cuts.getOtherReplicasBytes();
      callSource(
          new SnapshotRequest.MeasureSnapshot(getId(), RetainedSnapshot.DATA_KEYS),
          Reply.Size.class,
          size ->
              runStep(
                  () ->
                      requireSpace(terms, size.byteCount(), engine.getFreeDiskBytes() - otherBytes),
                  () -> requestChunk(true)),
          this::checkSize);
    }

    private void requestChunk(boolean lowPriority) {
      long startNanoTime = context.loop().nanoTime();
      callSource(
          new SnapshotRequest.ReadSnapshotChunk(getId(), lowPriority, nextKey),
          Reply.Chunk.class,
          chunk -> storeChunk(chunk, startNanoTime),
          () -> requestChunk(false));
    }

    private <T extends Reply> void callSource(
        Request request, Class<T> replyType, Consumer<T> nextStep, Runnable retry) {
      if (!isNeeded()) {
        endTransfer();
        return;
      }
      links.callPeer(
          offer.sourceId(),
          request,
          reply -> {
            if (replyType.isInstance(reply)) {
              nextStep.accept(replyType.cast(reply));
            } else if (RetainedSnapshots.isReleaseReply(reply)) {
              endTransfer();
            } else {
              context.loop().schedule(RETRY_DELAY_NANOS, retry);
            }
          });
    }

    private void storeChunk(Reply.Chunk chunk, long startNanoTime) {
      Checkpoint target = requireNonNull(checkpoint);
      RetainedSnapshot cut = RetainedSnapshot.createFromOffer(offer, target, offerNanoTime);
      runStep(
          () -> {
            if (!chunk.hasValidChecksum()) {
              throw new EngineCorruptedException("A chunk does not match its checksum", null);
            }
            List<Write> writes = StateChunk.decodeWrites(chunk.bytes());
            if (writes.isEmpty()) {
              cut.completeCheckpoint(target);
            } else {
              target.addWrites(writes);
              nextKey = KeyRange.getSuccessor(writes.getLast().key());
            }
            retainedBytes = target.getRetainedBytes();
            requireSpace(cut.terms, retainedBytes, engine.getFreeDiskBytes() + retainedBytes);
          },
          () -> {
            if (chunk.bytes().length > 0) {
              scheduleNextChunk(chunk.bytes().length, startNanoTime);
            } else {
              completeTransfer(cut);
            }
          });
    }

    private void scheduleNextChunk(int byteCount, long startNanoTime) {
      receivedBytes.add(byteCount);
      long intervalNanos =
          isBusy.getAsBoolean() ? RETRY_DELAY_NANOS : SECONDS.toNanos(byteCount) / BYTES_PER_SECOND;
      long elapsedNanos = context.loop().nanoTime() - startNanoTime;
      context.loop().schedule(Math.max(0, intervalNanos - elapsedNanos), () -> requestChunk(true));
    }

    private void completeTransfer(RetainedSnapshot cut) {
      if (isNeeded()) {
        LOGGER.info(
            "Received the retained snapshot of {}: {} bytes", cut.terms.owner(), retainedBytes);
        receivedCuts.increment();
        cuts.addCut(cut);
        checkpoint = null;
      }
      endTransfer();
    }

    /** Runs {@code work} off the event loop. If it fails, the transfer ends. */
    private void runStep(Runnable work, Runnable nextStep) {
      String owner = offer.terms().owner();
      context
          .loop()
          .executeBlocking(
              () -> {
                try {
                  work.run();
                  return true;
                } catch (UncheckedIOException | EngineCorruptedException e) {
                  LOGGER.warn(
                      "Cannot receive the retained snapshot of {}: {}", owner, e.getMessage());
                  return false;
                }
              },
              succeeded -> {
                if (succeeded) {
                  nextStep.run();
                } else {
                  refusalEndNanoTimes.put(getId(), context.loop().nanoTime() + REFUSAL_NANOS);
                  endTransfer();
                }
              });
    }

    private void endTransfer() {
      transfer = null;
      permit.cancel();
      if (checkpoint != null) {
        checkpoint.close();
      }
    }

    /** Requires that a copy of {@code byteCount} bytes would not be released for its size. */
    private static void requireSpace(RetentionOptions terms, long byteCount, long usableBytes) {
      String limit = RetainedSnapshot.findExceededLimit(terms, byteCount, usableBytes - byteCount);
      if (limit != null) {
        String message = "it needs " + byteCount + " bytes, more than " + limit;
        throw new UncheckedIOException(message, new IOException(message));
      }
    }
  }
}
