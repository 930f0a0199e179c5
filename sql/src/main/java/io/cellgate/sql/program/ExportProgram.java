package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans a table of a retained snapshot in primary key order. Its pages are too large for an event
 * loop. The arguments are the page size, the continuation is the next key, and the output is {@link
 * TextRows} rows followed by the number of stored bytes that the page covered.
 *
 * @param columns the indexes of the columns to output
 */
public record ExportProgram(
    TableDefinition table, List<Integer> columns, @Nullable BoundExpression filter)
    implements ShardProgram {
  private static final Object[] NO_PARAMETERS = {};
  private static final int INITIAL_ROW_BUFFER_BYTES = 4 << 10;

  /** What a stop at a tombstone counts against the page size and the rate. */
  private static final int BYTES_PER_TOMBSTONE = 256;

  private record ColumnRange(int first, int last) {}

  /** A decoded page. */
  public record Output(ByteReader rows, int scannedBytes) {
    public static Output decode(byte[] output) {
      int length = output.length - Integer.BYTES;
      return new Output(
          new ByteReader(output, 0, length),
          new ByteReader(output, length, Integer.BYTES).readInt());
    }
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    int pageBytes = new ByteReader(arguments).readVarInt();
    ColumnRange[] ranges = mergeAdjacentColumns();
    output.ensureCapacity(pageBytes);
    StoredRow row = new StoredRow(table);
    BooleanSupplier hasProducedTooMuch = ValueBudget.getPageEndTest();
    byte[] rowBuffer = new byte[INITIAL_ROW_BUFFER_BYTES];
    int scannedBytes = 0;
    try (Cursor cursor = view.scan(getRemainingRange(continuation), false)) {
      cursor.stopAtTombstones();
      boolean hasRow = cursor.advance();
      // Defaults of added columns can make the output larger than the input.
      while (hasRow
          && Math.max(scannedBytes, output.getSize()) < pageBytes
          && !hasProducedTooMuch.getAsBoolean()) {
        if (cursor.isTombstone()) {
          scannedBytes += BYTES_PER_TOMBSTONE;
          hasRow = cursor.advance();
          continue;
        }
        int length = cursor.copyValue(rowBuffer);
        if (length > rowBuffer.length) {
          rowBuffer = new byte[length];
          cursor.copyValue(rowBuffer);
        }
        scannedBytes += length;
        row.reset(rowBuffer, length);
        if (acceptsRow(row)) {
          for (ColumnRange range : ranges) {
            row.copyValues(range.first(), range.last(), output);
          }
        }
        hasRow = cursor.advance();
      }
      output.writeInt(scannedBytes);
      return hasRow ? cursor.getKey() : null;
    }
  }

  private ColumnRange[] mergeAdjacentColumns() {
    List<ColumnRange> ranges = new ArrayList<>();
    for (int column : columns) {
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().last() == column - 1;
      ranges.add(new ColumnRange(isAdjacent ? ranges.removeLast().first() : column, column));
    }
    return ranges.toArray(ColumnRange[]::new);
  }

  /** Returns the keys that a scan from {@code continuation} visits. */
  public KeyRange getRemainingRange(byte @Nullable [] continuation) {
    KeyRange range = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), table.getPrimaryKey().id()));
    return continuation == null ? range : new KeyRange(continuation, range.end());
  }

  public ShardRequest createRequest(int shard, int pageBytes, byte @Nullable [] continuation) {
    ByteWriter writer = ProgramDecoder.Kind.EXPORT.startProgram();
    table.writeTo(writer);
    writer.writeList(columns, (column, output) -> output.writeVarInt(column));
    writer.writeBoolean(filter != null);
    if (filter != null) {
      filter.writeTo(writer);
    }
    return new ShardRequest(
        shard,
        writer.toByteArray(),
        new ByteWriter().writeVarInt(pageBytes).toByteArray(),
        continuation);
  }

  static ExportProgram readFrom(ByteReader reader) {
    return new ExportProgram(
        TableDefinition.readFrom(reader),
        reader.readList(ByteReader::readVarInt),
        reader.readBoolean() ? BoundExpression.readFrom(reader) : null);
  }

  /** Evaluates the filter as a SELECT does, in which a warning is no error. */
  private boolean acceptsRow(Row row) {
    BoundExpression condition = filter;
    return condition == null
        || new Warnings()
            .callCollecting(() -> Values.isTrue(condition.evaluate(row, NO_PARAMETERS)));
  }
}
