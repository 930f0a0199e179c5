package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link ShardProgram}.
 *
 * @param program the encoded program; the same bytes for every execution of a statement shape
 * @param arguments the values of this execution, such as keys and parameters
 */
public record ShardRequest(
    int shard, byte[] program, byte[] arguments, byte @Nullable [] continuation) {
  public ShardRequest withContinuation(byte[] nextContinuation) {
    return new ShardRequest(shard, program, arguments, nextContinuation);
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarInt(shard)
        .writeBytes(program)
        .writeBytes(arguments)
        .writeNullableBytes(continuation);
  }

  public static ShardRequest readFrom(ByteReader reader) {
    return new ShardRequest(
        reader.readVarInt(), reader.readBytes(), reader.readBytes(), reader.readNullableBytes());
  }
}
