package io.cellgate.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values that a {@link Concatenation} has collected for one group. */
final class ValueList {
  private static final int BYTES_PER_ENTRY = 96;
  private static final int MIN_ENTRIES_TO_COMPACT = 64;

  private record Entry(byte[] orderKey, byte @Nullable [] distinctKey, byte[] value) {}

  private final Aggregate aggregate;
  private final Concatenation concatenation;
  private final byte[] separator;
  private List<Entry> entries = new ArrayList<>();
  private int compactedCount;
  private long retainedBytes;
  private long maxLength;

  ValueList(Aggregate aggregate, Concatenation concatenation) {
    this.aggregate = aggregate;
    this.concatenation = concatenation;
    separator = concatenation.separator().getBytes(UTF_8);
  }

  void add(Row row, @Nullable Object[] parameters) {
    Object value = aggregate.argument().evaluate(row, parameters);
    if (value == null) {
      return;
    }
    maxLength = (Long) requireNonNull(concatenation.maxLength().evaluate(row, parameters));
    byte[] bytes = TextFormat.toBytes(value);
    addEntry(
        new Entry(
            (byte[]) requireNonNull(concatenation.orderKey().evaluate(row, parameters)),
            (byte[]) concatenation.distinctKey().evaluate(row, parameters),
            // A JSON value arrives as an array or object of one element.
            isText() ? bytes : Arrays.copyOfRange(bytes, 1, bytes.length - 1)));
  }

  void writeState(ByteWriter writer) {
    compactEntries();
    writer.writeVarLong(maxLength);
    writer.writeList(
        entries,
        (entry, output) ->
            output
                .writeBytes(entry.orderKey)
                .writeNullableBytes(entry.distinctKey)
                .writeBytes(entry.value));
  }

  void mergeState(ByteReader reader) {
    maxLength = Math.max(maxLength, reader.readVarLong());
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      addEntry(new Entry(reader.readBytes(), reader.readNullableBytes(), reader.readBytes()));
    }
  }

  @Nullable Object getResult() {
    if (entries.isEmpty()) {
      return null;
    }
    compactEntries();
    ByteWriter result = new ByteWriter().writeRaw(entries.getFirst().value);
    for (int index = 1; index < entries.size(); index++) {
      result.writeRaw(separator).writeRaw(entries.get(index).value);
    }
    boolean isBinary = aggregate.getType().getFamily() == TypeFamily.BYTES;
    if (result.getSize() > maxLength) {
      int length = (int) maxLength;
      while (!isBinary && (result.getBuffer()[length] & 0xC0) == 0x80) {
        length--;
      }
      result.truncate(length);
      Warnings.raiseWarning(
          SqlError.GROUP_CONCAT_CUT, "Row %d was cut by GROUP_CONCAT()".formatted(entries.size()));
    }
    if (isBinary) {
      return result.toByteArray();
    }
    String text = new String(result.getBuffer(), 0, result.getSize(), UTF_8);
    return switch (aggregate.function()) {
      case JSON_ARRAYAGG -> "[" + text + "]";
      case JSON_OBJECTAGG -> JsonText.normalize("{" + text + "}", true);
      default -> text;
    };
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  private boolean isText() {
    return aggregate.function() == AggregateFunction.GROUP_CONCAT;
  }

  private void addEntry(Entry entry) {
    entries.add(entry);
    retainedBytes += getEntryBytes(entry);
    if (entries.size() >= Math.max(MIN_ENTRIES_TO_COMPACT, 2 * compactedCount)) {
      compactEntries();
    }
  }

  /** Sorts the entries, and drops duplicates and those after the first that exceeds the length. */
  private void compactEntries() {
    entries.sort(Comparator.comparing(Entry::orderKey, KeyRange.KEY_ORDER));
    Set<ByteBuffer> keys = new HashSet<>();
    List<Entry> kept = new ArrayList<>();
    long length = -separator.length;
    retainedBytes = 0;
    for (Entry entry : entries) {
      if (length <= maxLength
          && (entry.distinctKey == null || keys.add(ByteBuffer.wrap(entry.distinctKey)))) {
        kept.add(entry);
        length += separator.length + entry.value.length;
        retainedBytes += getEntryBytes(entry);
      }
    }
    entries = kept;
    compactedCount = kept.size();
  }

  private static long getEntryBytes(Entry entry) {
    return BYTES_PER_ENTRY + 2L * entry.orderKey.length + entry.value.length;
  }
}
