package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a {@link SelectProgram} or {@link ModifyProgram}.
 *
 * @param rowLimit the most rows of this shard that the router can use
 * @param spans what to visit of the first table, in order
 * @param firstRowNumber what the messages of an UPDATE call the first row that it examines
 * @param firstPageRowCount a page ends when the query has output this many rows, unless it is 0.
 *     The router expects to need no more
 */
public record ScanArguments(
    PageLimits pageLimits,
    long rowLimit,
    List<KeySpan> spans,
    @Nullable Object[] parameters,
    long firstRowNumber,
    long firstPageRowCount) {
  public ScanArguments(
      PageLimits pageLimits, long rowLimit, List<KeySpan> spans, @Nullable Object[] parameters) {
    this(pageLimits, rowLimit, spans, parameters, Warnings.UNKNOWN_ROW_NUMBER, 0);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(pageLimits.keyCount()).writeVarInt(pageLimits.byteCount());
    writer.writeVarLong(rowLimit).writeList(spans, KeySpan::writeTo);
    Values.writeAll(writer, parameters);
    writer.writeVarLong(firstRowNumber);
    if (firstPageRowCount > 0) {
      writer.writeLong(firstPageRowCount);
    }
    return writer.toByteArray();
  }

  /** Returns the encoded {@code arguments} with their limit on keys divided by {@code divisor}. */
  static byte[] divideKeyLimit(byte[] arguments, int divisor) {
    ByteReader reader = new ByteReader(arguments);
    return new ByteWriter(arguments.length)
        .writeVarInt(Math.ceilDiv(reader.readVarInt(), divisor))
        .writeRaw(arguments, reader.getOffset(), reader.getRemaining())
        .toByteArray();
  }

  static ScanArguments decode(byte[] arguments) {
    ByteReader reader = new ByteReader(arguments);
    return new ScanArguments(
        new PageLimits(reader.readVarInt(), reader.readVarInt()),
        reader.readVarLong(),
        reader.readList(KeySpan::readFrom),
        Values.readAll(reader),
        reader.readVarLong(),
        // Otherwise at most the four bytes of DeferredPages follow.
        reader.getRemaining() >= Long.BYTES ? reader.readLong() : 0);
  }
}
