package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.StatementIds;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of an {@link InsertProgram}. A row that it does not list was simply inserted.
 *
 * @param unclaimedIds the AUTO_INCREMENT values that the router must claim before the commit
 */
public record InsertResult(
    List<Conflict> conflicts, List<Long> unclaimedIds, @Nullable Failure failure) {
  /** What happened to a row that was not simply inserted. */
  public enum Action {
    IGNORED,
    /** ON DUPLICATE KEY UPDATE left the existing row as it was. */
    UNCHANGED,
    UPDATED,
    /** ON DUPLICATE KEY UPDATE caused a duplicate itself, and IGNORE skipped it. */
    UPDATE_IGNORED,
    REPLACED,
    /**
     * IGNORE skipped a row that violates a CHECK constraint, which does not count as a duplicate.
     */
    REJECTED
  }

  /**
   * The outcome of one row.
   *
   * @param deletedCount the rows that REPLACE counts as deleted
   * @param id the AUTO_INCREMENT value of the row as it was written, or would have been; for {@link
   *     Action#IGNORED}, that of the existing row
   * @param hasEqualIds whether a skipped row had the AUTO_INCREMENT value of the existing one
   */
  public record Conflict(
      int rowNumber, Action action, int deletedCount, long id, boolean hasEqualIds) {
    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(rowNumber).writeEnum(action).writeVarInt(deletedCount).writeVarLong(id);
      writer.writeBoolean(hasEqualIds);
    }

    private static Conflict readFrom(ByteReader reader) {
      return new Conflict(
          reader.readVarInt(),
          reader.readEnum(Action.values()),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readBoolean());
    }
  }

  /** The error of a row, which ends the statement. */
  public record Failure(int rowNumber, DatabaseException error) {
    private void writeTo(ByteWriter writer) {
      error.writeTo(writer.writeVarInt(rowNumber));
    }

    private static Failure readFrom(ByteReader reader) {
      return new Failure(reader.readVarInt(), DatabaseException.readFrom(reader));
    }
  }

  /** Returns whether a row's values caused {@code error}, so that a retry would fail too. */
  public static boolean isRowError(DatabaseException error) {
    return !StatementIds.isRefusal(error)
        && Arrays.stream(SqlError.values()).anyMatch(error::hasCode);
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(conflicts, Conflict::writeTo);
    writer.writeList(unclaimedIds, (id, output) -> output.writeVarLong(id));
    Optionals.write(writer, failure, Failure::writeTo);
  }

  public static InsertResult readFrom(ByteReader reader) {
    return new InsertResult(
        reader.readList(Conflict::readFrom),
        reader.readList(ByteReader::readVarLong),
        Optionals.read(reader, Failure::readFrom));
  }
}
