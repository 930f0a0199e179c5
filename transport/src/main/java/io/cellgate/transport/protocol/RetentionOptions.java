package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What a retained snapshot may cost the replica that holds it.
 *
 * @param account whose share of the quota it takes; empty for the operator and the routers, which
 *     may take all of it
 * @param owner who asked for it, for operators
 * @param leaseNanos how long it lasts without a renewal, counted again from a restart of the
 *     replica
 * @param diskBudgetBytes the replica releases it when it retains more disk space than this
 */
public record RetentionOptions(
    long snapshotId,
    SnapshotKind kind,
    String account,
    String owner,
    long leaseNanos,
    long diskBudgetBytes) {
  public static final long DEFAULT_DISK_BUDGET_BYTES = 32_000_000_000L;

  public static RetentionOptions createForExport(
      long snapshotId, String owner, long leaseNanos, long diskBudgetBytes) {
    return new RetentionOptions(
        snapshotId, SnapshotKind.EXPORT, "", owner, leaseNanos, diskBudgetBytes);
  }

  /** Returns these options without the suffix of a {@link PendingCutName}. */
  public RetentionOptions asPublished() {
    return new RetentionOptions(
        snapshotId, kind, account, PendingCutName.removeSuffix(owner), leaseNanos, diskBudgetBytes);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(snapshotId).writeEnum(kind).writeString(account).writeString(owner);
    writer.writeVarLong(leaseNanos).writeVarLong(diskBudgetBytes);
  }

  public static RetentionOptions readFrom(ByteReader reader) {
    return new RetentionOptions(
        reader.readLong(),
        reader.readEnum(SnapshotKind.values()),
        reader.readString(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  /** Reads the options in a checkpoint of format 1, which has no kind and counts as an export. */
  public static RetentionOptions readVersion1(ByteReader reader) {
    return createForExport(
        reader.readLong(), reader.readString(), reader.readVarLong(), reader.readVarLong());
  }
}
