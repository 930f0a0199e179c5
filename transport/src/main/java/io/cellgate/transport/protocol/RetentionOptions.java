package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What a retained snapshot may cost the replica that holds it.
 *
 * @param owner who asked for it, for operators
 * @param leaseNanos how long it lasts without a renewal, counted again from a restart of the
 *     replica
 * @param diskBudgetBytes the replica releases it when it retains more disk space than this
 */
public record RetentionOptions(
    long snapshotId, String owner, long leaseNanos, long diskBudgetBytes) {
  public static final long DEFAULT_DISK_BUDGET_BYTES = 32_000_000_000L;

  public void writeTo(ByteWriter writer) {
    writer.writeLong(snapshotId).writeString(owner);
    writer.writeVarLong(leaseNanos).writeVarLong(diskBudgetBytes);
  }

  public static RetentionOptions readFrom(ByteReader reader) {
    return new RetentionOptions(
        reader.readLong(), reader.readString(), reader.readVarLong(), reader.readVarLong());
  }
}
