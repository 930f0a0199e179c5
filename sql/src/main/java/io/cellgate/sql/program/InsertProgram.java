package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Statement.Insert.Mode;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Values;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows in order, and outputs a {@link WriteResult}. It has one page: the router divides a
 * large INSERT into several calls, so that no row is sent twice.
 *
 * @param update the ON DUPLICATE KEY UPDATE clause, which takes precedence over {@code mode}
 */
public record InsertProgram(GuardedTable table, Mode mode, @Nullable RowUpdate update)
    implements ShardProgram {
  /** A {@link RowFormat} row, and the value that the router generated for it or 0. */
  public record NewRow(byte[] rowBytes, long generatedId) {}

  /** Returns whether an invalid value is an error, and not adjusted with a warning. */
  public boolean isStrict() {
    return mode != Mode.IGNORE;
  }

  public static byte[] encodeArguments(List<NewRow> rows, @Nullable Object[] parameters) {
    ByteWriter writer = new ByteWriter();
    Values.writeAll(writer, parameters);
    rows.forEach(row -> writer.writeBytes(row.rowBytes).writeVarLong(row.generatedId));
    return writer.toByteArray();
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    table.guard().require(view);
    TableWriter writer = new TableWriter(table.definition(), view);
    ByteReader reader = new ByteReader(arguments);
    @Nullable Object[] parameters = Values.readAll(reader);
    WriteResult result = WriteResult.NONE;
    while (reader.getRemaining() > 0) {
      NewRow row = new NewRow(reader.readBytes(), reader.readVarLong());
      result = result.add(insertRow(writer, row, parameters));
    }
    result.writeTo(output);
    return null;
  }

  private WriteResult insertRow(TableWriter writer, NewRow newRow, @Nullable Object[] parameters) {
    StoredRow row = readRow(newRow.rowBytes);
    int rowCount = 1;
    for (var duplicate = writer.findDuplicate(row);
        duplicate != null;
        duplicate = writer.findDuplicate(row)) {
      StoredRow existingRow = readRow(duplicate.rowBytes());
      checkGeneratedId(newRow.generatedId, existingRow);
      if (update != null) {
        return writer.updateRow(existingRow, update, row, parameters)
            ? new WriteResult(2, 2, 0, readId(existingRow))
            : WriteResult.ofRow(false);
      }
      switch (mode) {
        case INSERT -> throw writer.createDuplicateError(duplicate.index(), row);
        case IGNORE -> {
          return WriteResult.NONE;
        }
        case REPLACE -> {
          writer.deleteRow(existingRow);
          rowCount++;
        }
      }
    }
    writer.insertRow(row, newRow.rowBytes);
    return createResult(newRow, rowCount);
  }

  private WriteResult createResult(NewRow newRow, int rowCount) {
    long explicitId = newRow.generatedId == 0 ? readId(readRow(newRow.rowBytes)) : 0;
    return new WriteResult(rowCount, rowCount, newRow.generatedId, explicitId);
  }

  /** Returns the output for {@code rows} if no call fails, or null if stored rows can change it. */
  public @Nullable WriteResult predictResult(Stream<NewRow> rows) {
    return mode == Mode.INSERT && update == null
        ? rows.map(row -> createResult(row, 1)).reduce(WriteResult.NONE, WriteResult::add)
        : null;
  }

  /** Another router can store an explicit value that lies in this router's reserved range. */
  private void checkGeneratedId(long generatedId, Row existingRow) {
    if (generatedId != 0 && generatedId == readId(existingRow)) {
      throw SqlError.GENERATED_ID_TAKEN.toException(
          "The generated AUTO_INCREMENT value %d was already inserted explicitly; retry the statement"
              .formatted(generatedId));
    }
  }

  private StoredRow readRow(byte[] rowBytes) {
    return new StoredRow(table.definition()).reset(rowBytes);
  }

  private long readId(Row row) {
    int column = table.findAutoIncrementColumn();
    return column >= RowIdColumn.getFirstVisibleColumn(table.definition())
            && row.getValue(column) instanceof Number id
        ? id.longValue()
        : 0;
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.INSERT.startProgram();
    table.writeTo(writer);
    Optionals.write(writer.writeEnum(mode), update, RowUpdate::writeTo);
    return writer.toByteArray();
  }

  static InsertProgram readFrom(ByteReader reader) {
    return new InsertProgram(
        GuardedTable.readFrom(reader),
        reader.readEnum(Mode.values()),
        Optionals.read(reader, RowUpdate::readFrom));
  }
}
