package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The MySQL statements with which the binlog describes one catalog change.
 *
 * @param time the value of NOW() with which a new column filled the existing rows
 */
public record LoggedDdl(Instant time, List<Statement> statements) {
  /** {@code text} runs with {@code database} as the default database. */
  public record Statement(String database, String text) {}

  /** Such a statement writes its rows before its table has a name, so they have no events. */
  public static DatabaseException createStagedTableError() {
    return SqlError.unsupported(
        "CREATE TABLE ... SELECT while the binlog is enabled; use CREATE TABLE, and then INSERT ... SELECT");
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(ChronoUnit.MICROS.between(Instant.EPOCH, time))
        .writeList(
            statements,
            (statement, output) ->
                output.writeString(statement.database).writeString(statement.text));
  }

  static LoggedDdl readFrom(ByteReader reader) {
    return new LoggedDdl(
        Instant.EPOCH.plus(reader.readLong(), ChronoUnit.MICROS),
        reader.readList(input -> new Statement(input.readString(), input.readString())));
  }
}
