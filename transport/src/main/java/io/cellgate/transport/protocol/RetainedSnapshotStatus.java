package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * One retained snapshot on one replica.
 *
 * @param recoveryEpoch that of the shard when the cut was first retained
 * @param durable whether it survives a restart of the replica
 * @param retainedBytes the disk space that releasing it would return, as last measured
 */
public record RetainedSnapshotStatus(
    long id,
    long position,
    long recoveryEpoch,
    long logIndex,
    SnapshotKind kind,
    String owner,
    boolean durable,
    long remainingLeaseNanos,
    long retainedBytes) {
  public boolean hasName(String name) {
    return kind == SnapshotKind.NAMED && owner.equals(name);
  }

  /** Like {@link #hasName}, but also true while the cut has its {@link PendingCutName}. */
  public boolean reservesName(String name) {
    return kind == SnapshotKind.NAMED && PendingCutName.removeSuffix(owner).equals(name);
  }

  /** Returns the owner, which a client chose, without characters that could control a terminal. */
  public String formatOwner() {
    return owner.replaceAll("\\p{Cntrl}", "?");
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(id)
        .writeLong(position)
        .writeVarLong(recoveryEpoch)
        .writeVarLong(logIndex)
        .writeEnum(kind)
        .writeString(owner)
        .writeBoolean(durable);
    writer.writeVarLong(remainingLeaseNanos).writeVarLong(retainedBytes);
  }

  static RetainedSnapshotStatus readFrom(ByteReader reader) {
    return new RetainedSnapshotStatus(
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readEnum(SnapshotKind.values()),
        reader.readString(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
