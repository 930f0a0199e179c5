package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.ValueChange;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.catalog.KeyPartColumns;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.OrphanedEntries;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans a table of a retained snapshot in key order. Its pages are too large for an event loop. The
 * arguments are the page size and the key ranges, the continuation is the next key, and the output
 * is {@link TextRows} rows followed by the number of stored bytes that the page covered.
 *
 * @param columns the indexes of the columns to output
 */
public record ExportProgram(
    TableDefinition table, List<Integer> columns, @Nullable BoundExpression filter, Source source)
    implements ShardProgram {
  /** Follows the columns of a row from {@link Source#CHANGES}. */
  public static final ColumnDefinition CHANGE_COLUMN =
      ColumnDefinition.of(
          "_change", SqlType.ofString(TypeKind.VARCHAR, 6, Collation.DEFAULT), false);

  private static final Object[] NO_PARAMETERS = {};
  private static final int INITIAL_ROW_BUFFER_BYTES = 4 << 10;

  /** What a stop at a tombstone counts against the page size and the rate. */
  private static final int BYTES_PER_TOMBSTONE = 256;

  /** The same for the lookup of a row by its key, which can read a block. */
  private static final int BYTES_PER_LOOKUP = 512;

  /** What the values in the key ranges are. */
  public enum Source {
    ROWS,
    /** The entries of a secondary index. */
    PRIMARY_KEYS,
    /** A {@link ValueChange} of a row. */
    CHANGES
  }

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
    ByteReader reader = new ByteReader(arguments);
    PageScan scan = new PageScan(view, reader.readVarInt(), output);
    byte[] nextKey = null;
    for (KeyRange range : getRemainingRanges(reader.readList(KeyRange::readFrom), continuation)) {
      nextKey = scan.scanRange(range);
      if (nextKey != null) {
        break;
      }
    }
    output.writeInt(scan.scannedBytes);
    return nextKey;
  }

  /**
   * Returns the parts of the ascending {@code ranges} that a scan from {@code continuation} visits.
   */
  public static List<KeyRange> getRemainingRanges(
      List<KeyRange> ranges, byte @Nullable [] continuation) {
    return continuation == null
        ? ranges
        : ranges.stream()
            .filter(range -> Arrays.compareUnsigned(continuation, range.end()) < 0)
            .map(range ->
                range.contains(continuation) ? new KeyRange(continuation, range.end()) : range)
            .toList();
  }

  public ShardRequest createRequest(
      int shard, int pageBytes, List<KeyRange> ranges, byte @Nullable [] continuation) {
    ByteWriter writer = ProgramDecoder.Kind.EXPORT.startProgram();
    table.writeTo(writer);
    writer.writeList(columns, (column, output) -> output.writeVarInt(column));
    Optionals.write(writer, filter, BoundExpression::writeTo);
    return new ShardRequest(
        shard,
        writer.writeEnum(source).toByteArray(),
        new ByteWriter().writeVarInt(pageBytes).writeList(ranges, KeyRange::writeTo).toByteArray(),
        continuation);
  }

  static ExportProgram readFrom(ByteReader reader) {
    return new ExportProgram(
        TableDefinition.readFrom(reader),
        reader.readList(ByteReader::readVarInt),
        Optionals.read(reader, BoundExpression::readFrom),
        reader.readEnum(Source.values()));
  }

  private ColumnRange[] mergeAdjacentColumns(List<Integer> selected) {
    List<ColumnRange> ranges = new ArrayList<>();
    for (int column : selected) {
      boolean isAdjacent =
          !ranges.isEmpty()
              && ranges.getLast().last() == column - 1
              && table.columns().get(column - 1).storageIndex() + 1
                  == table.columns().get(column).storageIndex();
      ranges.add(new ColumnRange(isAdjacent ? ranges.removeLast().first() : column, column));
    }
    return ranges.toArray(ColumnRange[]::new);
  }

  /** Evaluates the filter as a SELECT does, in which a warning is no error. */
  private boolean acceptsRow(Row row) {
    BoundExpression condition = filter;
    return condition == null
        || new Warnings()
            .callCollecting(() -> Values.isTrue(condition.evaluate(row, NO_PARAMETERS)));
  }

  /** The state of one page. */
  private final class PageScan {
    private final ShardView view;
    private final int pageBytes;
    private final ByteWriter output;
    private final ColumnRange[] outputColumns = mergeAdjacentColumns(columns);
    private final ColumnRange[] keyColumns =
        mergeAdjacentColumns(
            table.getDeclaredPrimaryKey().columns().stream()
                .map(column -> KeyPartColumns.getDeclaredColumn(table, column))
                .toList());
    private final StoredRow row = new StoredRow(table);
    private final StoredRow oldRow = new StoredRow(table);
    private final BooleanSupplier hasProducedTooMuch = ValueBudget.getPageEndTest();
    private byte[] rowBuffer = new byte[INITIAL_ROW_BUFFER_BYTES];
    int scannedBytes;

    PageScan(ShardView view, int pageBytes, ByteWriter output) {
      this.view = view;
      this.pageBytes = pageBytes;
      this.output = output;
      output.ensureCapacity(pageBytes);
    }

    /** Returns the key at which the page is full, or null at the end of {@code range}. */
    byte @Nullable [] scanRange(KeyRange range) {
      IndexDefinition index = findIndexWithOrphans(range);
      try (Cursor cursor = view.scan(range, false)) {
        cursor.stopAtTombstones();
        while (cursor.advance()) {
          // Defaults of added columns can make the output larger than the input.
          if (Math.max(scannedBytes, output.getSize()) >= pageBytes
              || hasProducedTooMuch.getAsBoolean()) {
            return cursor.getKey();
          }
          if (cursor.isTombstone()
              || (index != null && OrphanedEntries.isOrphaned(table, index, cursor.getKey()))) {
            scannedBytes += Math.max(BYTES_PER_TOMBSTONE, cursor.getComparedBytes());
          } else if (source == Source.CHANGES) {
            writeChange(ValueChange.decode(cursor.getValue()));
          } else if (source == Source.ROWS
              ? acceptsRow(readRow(cursor))
              : lookUpRow(row, requireNonNull(view.get(cursor.getValue())))) {
            copyColumns(row, outputColumns, output);
          }
        }
        return null;
      }
    }

    /** Returns the index of {@code range} if it can have {@link OrphanedEntries}. */
    private @Nullable IndexDefinition findIndexWithOrphans(KeyRange range) {
      return table.indexes().stream()
          .filter(index ->
              KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), index.id()))
                  .contains(range.start()))
          .filter(index -> OrphanedEntries.canOccurIn(table, index))
          .findFirst()
          .orElse(null);
    }

    private StoredRow readRow(Cursor cursor) {
      int length = cursor.copyValue(rowBuffer);
      if (length > rowBuffer.length) {
        rowBuffer = new byte[length];
        cursor.copyValue(rowBuffer);
      }
      scannedBytes += length;
      return row.reset(rowBuffer, length);
    }

    /** Counts a lookup, and returns whether {@code value} is a row that passes the filter. */
    private boolean lookUpRow(StoredRow target, byte @Nullable [] value) {
      scannedBytes += BYTES_PER_LOOKUP + (value == null ? 0 : value.length);
      return value != null && acceptsRow(target.reset(value));
    }

    /** A collation or a prefix can give one key to different values. Readers join on the values. */
    private void writeChange(ValueChange change) {
      boolean hasOldRow = lookUpRow(oldRow, change.oldValue());
      boolean hasNewRow = lookUpRow(row, change.newValue());
      if (hasOldRow && hasNewRow && hasEqualValues(keyColumns)) {
        if (!hasEqualValues(outputColumns)) {
          writeChangedRow(row, "update");
        }
        return;
      }
      if (hasOldRow) {
        writeChangedRow(oldRow, "delete");
      }
      if (hasNewRow) {
        writeChangedRow(row, "insert");
      }
    }

    private boolean hasEqualValues(ColumnRange[] ranges) {
      return Arrays.equals(
          copyColumns(oldRow, ranges, new ByteWriter()).toByteArray(),
          copyColumns(row, ranges, new ByteWriter()).toByteArray());
    }

    private void writeChangedRow(StoredRow changed, String kind) {
      TextRows.writeValue(copyColumns(changed, outputColumns, output), CHANGE_COLUMN.type(), kind);
    }

    private static ByteWriter copyColumns(StoredRow from, ColumnRange[] ranges, ByteWriter target) {
      for (ColumnRange range : ranges) {
        from.copyValues(range.first(), range.last(), target);
      }
      return target;
    }
  }
}
