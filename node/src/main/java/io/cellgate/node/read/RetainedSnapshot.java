package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.MetadataKey;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.HistoryView;
import io.cellgate.storage.SnapshotView;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One retained snapshot of this replica. It starts as a {@link SnapshotView} and can become a
 * checkpoint. That of a slow scan or an export starts as a {@link HistoryView} and can become a
 * {@link SnapshotView}.
 */
final class RetainedSnapshot {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedSnapshot.class);

  /** Version 3 added {@link MetadataKey#CHECKPOINT_END}, and 4 the {@link #recoveryEpoch}. */
  private static final int FORMAT_VERSION = 4;

  private static final long MIN_CLOCK_MARGIN_NANOS = SECONDS.toNanos(60);
  private static final long CHECK_SPREAD_NANOS_PER_REPLICA = MILLISECONDS.toNanos(20);

  /** Changes only when a {@link CutPublisher} has stored the cut's name. */
  volatile RetentionOptions retention;

  final long position;
  final long logIndex;

  /** The {@link RecoveryEpoch} that the original holder had applied when it retained the cut. */
  final long recoveryEpoch;

  /** The RetainSnapshot requests that are answered once the cut is durable. */
  final List<Call> waitingCalls = new ArrayList<>();

  Engine.Snapshot view;
  long expiryNanoTime;

  /** Until this time, the engine is kept at or below the cut, so that it can become durable. */
  long checkpointDeadlineNanoTime;

  /** From this time, a checkpoint for which a request waits needs no permit. */
  long queueTimeoutNanoTime;

  /** False for a checkpoint from before {@link MetadataKey#CHECKPOINT_END}. */
  boolean hasEndMarker = true;

  boolean checkpointRequested;
  long retainedBytes;

  /** The shard's written bytes when the cut was retained in memory. */
  long startWrittenBytes;

  /**
   * Whether this replica offers the cut to sites that lack it. Not stored: a restart renews the
   * lease, so an abandoned cut could otherwise keep spreading to replicas where it has expired.
   */
  boolean replicated;

  RetainedSnapshot(
      RetentionOptions retention,
      long position,
      long logIndex,
      long recoveryEpoch,
      Engine.Snapshot view,
      long nanoTime) {
    this.retention = retention;
    this.position = position;
    this.logIndex = logIndex;
    this.recoveryEpoch = recoveryEpoch;
    this.view = view;
    this.expiryNanoTime = nanoTime + retention.leaseNanos();
    this.checkpointDeadlineNanoTime = nanoTime;
  }

  /** Returns the cut in {@code checkpoint}, or null if it is corrupted or of an unknown format. */
  static @Nullable RetainedSnapshot restore(Checkpoint checkpoint, long nanoTime) {
    ByteReader reader = new ByteReader(checkpoint.getDescription());
    if (reader.getRemaining() <= Integer.BYTES || reader.readInt() != computeChecksum(reader)) {
      return null;
    }
    int version = reader.readByte();
    if (version > FORMAT_VERSION) {
      return null;
    }
    RetainedSnapshot cut =
        new RetainedSnapshot(
            version == 1
                ? RetentionOptions.readVersion1(reader)
                : RetentionOptions.readFrom(reader),
            reader.readLong(),
            reader.readLong(),
            version >= 4 ? reader.readLong() : readEarliestEpoch(checkpoint),
            checkpoint,
            nanoTime);
    byte[] marker = reader.readRaw(reader.getRemaining());
    cut.hasEndMarker = version >= 3;
    return (cut.hasEndMarker ? hasEndMarker(checkpoint, marker) : hasAllTables(checkpoint))
        ? cut
        : null;
  }

  /** Returns a lower bound of the cut's epoch, which is 0 for a copy or a corrupted checkpoint. */
  private static long readEarliestEpoch(Checkpoint checkpoint) {
    try {
      return RecoveryEpoch.fromTerm(ShardState.readStoredEntry(checkpoint).term());
    } catch (EngineCorruptedException _) {
      return 0;
    }
  }

  /**
   * Returns the cut of {@code offer}, which arrived at {@code nanoTime}, with the source's lease.
   */
  static RetainedSnapshot createFromOffer(
      SnapshotRequest.OfferSnapshot offer, Checkpoint checkpoint, long nanoTime) {
    RetainedSnapshot cut =
        new RetainedSnapshot(
            offer.retention(),
            offer.position(),
            offer.logIndex(),
            offer.recoveryEpoch(),
            checkpoint,
            nanoTime);
    cut.expiryNanoTime = nanoTime + offer.remainingLeaseNanos();
    cut.replicated = true;
    return cut;
  }

  /** Describes the limit that a cut exceeds by retaining {@code byteCount} bytes; else null. */
  static @Nullable String findExceededLimit(
      RetentionOptions retention, long byteCount, long freeBytes) {
    if (byteCount > retention.diskBudgetBytes()) {
      return "its disk budget of " + retention.diskBudgetBytes() + " bytes";
    }
    return byteCount > freeBytes
        ? "the " + Math.max(0, freeBytes) + " bytes that it left free on the disk"
        : null;
  }

  SnapshotRequest.OfferSnapshot createOffer(String sourceId, long nanoTime) {
    return new SnapshotRequest.OfferSnapshot(
        retention, position, logIndex, recoveryEpoch, getRemainingLeaseNanos(nanoTime), sourceId);
  }

  /**
   * Completes {@code checkpoint}, which has all keys of this cut. RocksDB takes a damaged end of
   * its MANIFEST for a torn write and opens with only the earlier writes, which then lack the
   * marker. A copy already has its source's marker, so its own is one byte longer.
   */
  void completeCheckpoint(Checkpoint checkpoint) {
    byte[] key = MetadataKey.CHECKPOINT_END.getKey();
    byte[] sourceMarker = checkpoint.get(key);
    byte[] marker = new byte[sourceMarker == null ? 0 : sourceMarker.length + 1];
    checkpoint.addWrites(List.of(new Write(key, marker)));
    checkpoint.complete(encodeDescription(retention, marker));
  }

  /** Stores the name of this pending cut in its {@code checkpoint}. Blocks. */
  void storeName(Checkpoint checkpoint) {
    checkpoint.replaceDescription(
        encodeDescription(retention.asPublished(), requireNonNull(checkpoint.getEndMarker())));
  }

  /** Replaces the marker for a checkpoint of an earlier release. */
  private static boolean hasAllTables(Checkpoint checkpoint) {
    if (checkpoint.hasUnlistedTables()) {
      LOGGER.warn("Deleting the checkpoint of a retained snapshot: its MANIFEST lacks a table");
      return false;
    }
    return true;
  }

  private static boolean hasEndMarker(Checkpoint checkpoint, byte[] marker) {
    String problem = "its last writes are missing";
    try {
      if (Arrays.equals(checkpoint.getEndMarker(), marker)) {
        return true;
      }
    } catch (EngineCorruptedException e) {
      problem = e.toString();
    }
    LOGGER.warn("Deleting the corrupted checkpoint of a retained snapshot: {}", problem);
    return false;
  }

  private byte[] encodeDescription(RetentionOptions options, byte[] marker) {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    options.writeTo(writer);
    byte[] body =
        writer
            .writeLong(position)
            .writeLong(logIndex)
            .writeLong(recoveryEpoch)
            .writeRaw(marker)
            .toByteArray();
    return new ByteWriter()
        .writeInt(computeChecksum(new ByteReader(body)))
        .writeRaw(body)
        .toByteArray();
  }

  long getId() {
    return retention.snapshotId();
  }

  /**
   * A restart begins the lease again, and peers correct that only while they remember the cut. So a
   * named cut also ends by the cluster's clock, with a margin for that clock's jumps.
   */
  boolean isExpired(long nanoTime, long clockPosition) {
    return nanoTime - expiryNanoTime >= 0
        || (isNamed() && clockPosition > computeExpiryPosition(position, retention));
  }

  /** Returns the position after which no replica keeps the named cut at {@code position}. */
  static long computeExpiryPosition(long position, RetentionOptions retention) {
    long leaseNanos = retention.leaseNanos();
    return position + leaseNanos + Math.max(leaseNanos / 20, MIN_CLOCK_MARGIN_NANOS);
  }

  boolean isNamed() {
    return retention.kind() == SnapshotKind.NAMED;
  }

  boolean isPending() {
    return isNamed() && PendingCutName.hasSuffix(retention.owner());
  }

  /**
   * Returns the time between the checks of {@code cuts}. Named ones last for days, on idle shards
   * too.
   */
  static long getCheckIntervalNanos(Collection<RetainedSnapshot> cuts) {
    return SECONDS.toNanos(cuts.stream().allMatch(cut -> cut.isNamed() && cut.replicated) ? 5 : 1);
  }

  /**
   * Returns this replica's addition to that interval. All replicas of a node get a cut at once, and
   * their checks must not occupy the event loop together.
   */
  static long getCheckDelayNanos(NodeContext context) {
    int replicaCount = context.loop().getBudgets().getReplicaCount();
    return (long) (context.getTimerPhase() * (replicaCount - 1) * CHECK_SPREAD_NANOS_PER_REPLICA);
  }

  boolean isDurable() {
    return view instanceof Checkpoint;
  }

  RetainedSnapshotStatus getStatus(long nanoTime) {
    return new RetainedSnapshotStatus(
        getId(),
        position,
        recoveryEpoch,
        logIndex,
        retention.kind(),
        retention.owner(),
        isDurable(),
        getRemainingLeaseNanos(nanoTime),
        retainedBytes);
  }

  private long getRemainingLeaseNanos(long nanoTime) {
    return Math.max(0, expiryNanoTime - nanoTime);
  }

  private static int computeChecksum(ByteReader body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.getBuffer(), body.getOffset(), body.getRemaining());
    return (int) checksum.getValue();
  }
}
