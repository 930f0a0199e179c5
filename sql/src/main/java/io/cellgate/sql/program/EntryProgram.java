package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Locks and changes the keys of one table for a write that the router computes. It outputs the
 * values of the locked keys. The router has assumed that they are absent, so if one is present it
 * changes nothing and returns {@link WriteResult#COMMIT_DEFERRED}.
 */
public record EntryProgram(GuardedTable table) implements ShardProgram {
  /** A key whose value the router does not know yet. */
  public record KeyLock(byte[] key, boolean isExclusive) {}

  /** {@code value} is null for a deletion. */
  public record KeyWrite(byte[] key, byte @Nullable [] value) {}

  /** {@code lowestGeneratedId} is 0 if no row for this shard has a generated id. */
  public static byte[] encodeArguments(
      long idCheckPosition,
      long lowestGeneratedId,
      Collection<KeyLock> locks,
      Collection<KeyWrite> writes) {
    return new ByteWriter()
        .writeLong(idCheckPosition)
        .writeVarLong(lowestGeneratedId)
        .writeList(
            locks, (lock, writer) -> writer.writeBytes(lock.key).writeBoolean(lock.isExclusive))
        .writeList(
            writes, (write, writer) -> writer.writeBytes(write.key).writeNullableBytes(write.value))
        .toByteArray();
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    table.guard().require(view);
    LocalShard store = new LocalShard(table.definition(), view);
    ByteReader reader = new ByteReader(arguments);
    store.requireCheckedRange(reader.readLong());
    long lowestGeneratedId = reader.readVarLong();
    if (lowestGeneratedId > 0) {
      store.requireUnfencedId(lowestGeneratedId);
    }
    boolean isAnyPresent = false;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      byte[] value = store.lockKey(reader.readBytes(), reader.readBoolean());
      output.writeNullableBytes(value);
      isAnyPresent |= value != null;
    }
    if (isAnyPresent) {
      return WriteResult.COMMIT_DEFERRED;
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      byte[] key = reader.readBytes();
      byte[] value = reader.readNullableBytes();
      if (value == null) {
        store.delete(key);
      } else {
        store.put(key, value);
      }
    }
    return null;
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.WRITE_ENTRIES.startProgram();
    table.writeTo(writer);
    return writer.toByteArray();
  }

  static EntryProgram readFrom(ByteReader reader) {
    return new EntryProgram(GuardedTable.readFrom(reader));
  }
}
