package io.cellgate.sql;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import java.util.Set;

/**
 * One row of SHOW WARNINGS.
 *
 * @param condition the code and message, as an error would have them
 * @param rowNumber the row of an INSERT or UPDATE that raised it, from 1
 */
public record Warning(Level level, DatabaseException condition, long rowNumber) {
  /** The codes that MySQL's strict mode turns into errors. */
  private static final Set<Integer> STRICT_CODES =
      Set.of(
          1048, 1260, 1261, 1262, 1263, 1264, 1265, 1292, 1301, 1364, 1365, 1366, 1406, 1411, 1441,
          3020, 3155, 3156);

  /** The severity of a condition. */
  public enum Level {
    NOTE("Note"),
    WARNING("Warning"),
    ERROR("Error");

    private final String label;

    Level(String label) {
      this.label = label;
    }

    public String getLabel() {
      return label;
    }
  }

  boolean isErrorInStrictMode() {
    return level == Level.WARNING && STRICT_CODES.contains(condition.getCode());
  }

  /** Returns whether MySQL reports this only once for each column of a statement. */
  boolean isReportedOnce() {
    return level == Level.WARNING
        && (condition.hasCode(SqlError.NULL_NOT_ALLOWED) || condition.hasCode(SqlError.NO_DEFAULT));
  }

  void writeTo(ByteWriter writer) {
    condition.writeTo(writer.writeEnum(level));
    writer.writeVarLong(rowNumber);
  }

  static Warning readFrom(ByteReader reader) {
    return new Warning(
        reader.readEnum(Level.values()), DatabaseException.readFrom(reader), reader.readVarLong());
  }
}
