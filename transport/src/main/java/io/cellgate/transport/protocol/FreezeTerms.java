package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What a frozen cut may cost the copy that holds it.
 *
 * @param owner who asked for it, for operators
 * @param leaseNanos how long it lasts without a renewal, counted again from a restart of the copy
 * @param diskBudgetBytes the copy releases it when it retains more disk space than this
 */
public record FreezeTerms(long frozenId, String owner, long leaseNanos, long diskBudgetBytes) {
  public static final long DEFAULT_DISK_BUDGET_BYTES = 32_000_000_000L;

  public void writeTo(ByteWriter writer) {
    writer.writeLong(frozenId).writeString(owner);
    writer.writeVarLong(leaseNanos).writeVarLong(diskBudgetBytes);
  }

  public static FreezeTerms readFrom(ByteReader reader) {
    return new FreezeTerms(
        reader.readLong(), reader.readString(), reader.readVarLong(), reader.readVarLong());
  }
}
