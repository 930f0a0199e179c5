package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;

/** A request about the cuts that a replica has retained. It needs no freshness proof. */
public sealed interface SnapshotRequest extends Request {
  /** Runs a program on a cut that this replica retained. Answered by {@link Reply.Rows}. */
  record ReadSnapshot(long snapshotId, ShardRequest work) implements SnapshotRequest {
    static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      work.writeTo(writer.writeByte(TAG).writeLong(snapshotId));
    }
  }

  /**
   * Like {@link ReadSnapshot}, but off the event loop, on a durable cut, and never on a primary.
   *
   * @param lowPriority whether it yields to foreground requests
   */
  record ScanSnapshot(long snapshotId, boolean lowPriority, ShardRequest work)
      implements SnapshotRequest {
    static final int TAG = 20;

    @Override
    public void writeTo(ByteWriter writer) {
      work.writeTo(writer.writeByte(TAG).writeLong(snapshotId).writeBoolean(lowPriority));
    }
  }

  /**
   * Runs {@code scan} on the keys whose values differ from those in the durable cut {@code
   * sinceId}. Each value is a {@link io.cellgate.core.shard.ValueChange}.
   */
  record ScanChanges(long sinceId, ScanSnapshot scan) implements SnapshotRequest {
    static final int TAG = 29;

    @Override
    public void writeTo(ByteWriter writer) {
      scan.writeTo(writer.writeByte(TAG).writeLong(sinceId));
    }
  }

  /** Estimates the disk size of a range of a durable cut. Answered by {@link Reply.Size}. */
  record MeasureSnapshot(long snapshotId, KeyRange range) implements SnapshotRequest {
    static final int TAG = 21;

    @Override
    public void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeByte(TAG).writeLong(snapshotId));
    }
  }

  /**
   * Restarts a retained snapshot's lease; a lease of 0 releases it. Answered by {@link
   * Reply.SnapshotList}.
   *
   * @param replicated whether its holders copy it to each site that has none. The owner of such a
   *     cut sends this request to all replicas
   */
  record RenewSnapshot(long snapshotId, long leaseNanos, boolean replicated)
      implements SnapshotRequest {
    static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(snapshotId).writeVarLong(leaseNanos).writeBoolean(replicated);
    }
  }

  /**
   * Asks a replica to start or continue copying a durable cut from {@code sourceId}. Answered at
   * once by {@link Reply.Reached}, or by a refusal.
   */
  record OfferSnapshot(
      RetentionOptions retention,
      long position,
      long logIndex,
      long recoveryEpoch,
      long remainingLeaseNanos,
      String sourceId)
      implements SnapshotRequest {
    static final int TAG = 23;

    @Override
    public void writeTo(ByteWriter writer) {
      retention.writeTo(writer.writeByte(TAG));
      writer.writeLong(position).writeVarLong(logIndex).writeVarLong(recoveryEpoch);
      writer.writeVarLong(remainingLeaseNanos).writeString(sourceId);
    }

    static OfferSnapshot readFields(ByteReader reader) {
      return new OfferSnapshot(
          RetentionOptions.readFrom(reader),
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readString());
    }
  }

  /**
   * Durably replaces the {@link PendingCutName} of a named cut by its name. Answered by {@link
   * Reply.Reached}.
   */
  record PublishSnapshot(long snapshotId) implements SnapshotRequest {
    static final int TAG = 24;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(snapshotId);
    }
  }

  /** Answered by {@link Reply.SnapshotList}. */
  record ListSnapshots() implements SnapshotRequest {
    static final int TAG = 22;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }
}
