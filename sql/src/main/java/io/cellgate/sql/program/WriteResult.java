package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of a {@link ModifyProgram}.
 *
 * @param matchedRows like {@code changedRows}, plus the rows that an update left as they were
 * @param unclaimedIds the AUTO_INCREMENT values that the router must claim before the commit
 * @param failure the error of a row, which ends the statement once those values are claimed
 */
public record WriteResult(
    long changedRows,
    long matchedRows,
    List<Long> unclaimedIds,
    @Nullable DatabaseException failure) {
  /** The continuation of a writing program that has finished, but whose commit must wait. */
  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final byte[] COMMIT_DEFERRED = {};

  /**
   * Returns whether {@code error} belongs in the output. As in InnoDB, the values that earlier rows
   * got raise the counter even though the statement fails.
   */
  static boolean isReportedFailure(
      DatabaseException error, TableDefinition table, @Nullable RowUpdate update) {
    return update != null
        && update.assignsAny(List.of(table.findAutoIncrementColumn()))
        && InsertResult.isRowError(error);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(changedRows).writeVarLong(matchedRows);
    writer.writeList(unclaimedIds, (id, output) -> output.writeVarLong(id));
    Optionals.write(writer, failure, DatabaseException::writeTo);
  }

  public static WriteResult readFrom(ByteReader reader) {
    return new WriteResult(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(ByteReader::readVarLong),
        Optionals.read(reader, DatabaseException::readFrom));
  }
}
