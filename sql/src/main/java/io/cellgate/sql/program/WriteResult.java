package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * The output of a writing program.
 *
 * @param affectedRows as MySQL counts them: a changed row, or 2 for an update of a duplicate
 * @param matchedRows like {@code affectedRows}, plus the rows that an update left as they were
 * @param generatedId the lowest generated AUTO_INCREMENT value that was inserted, or 0
 * @param explicitId the highest other AUTO_INCREMENT value that an INSERT wrote, or 0
 */
public record WriteResult(long affectedRows, long matchedRows, long generatedId, long explicitId) {
  public static final WriteResult NONE = new WriteResult(0, 0, 0, 0);

  static WriteResult ofRow(boolean changed) {
    return new WriteResult(changed ? 1 : 0, 1, 0, 0);
  }

  public WriteResult add(WriteResult other) {
    return new WriteResult(
        affectedRows + other.affectedRows,
        matchedRows + other.matchedRows,
        generatedId == 0 || other.generatedId == 0
            ? generatedId + other.generatedId
            : Math.min(generatedId, other.generatedId),
        Math.max(explicitId, other.explicitId));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(affectedRows).writeVarLong(matchedRows);
    writer.writeVarLong(generatedId).writeVarLong(explicitId);
  }

  public static WriteResult readFrom(ByteReader reader) {
    return new WriteResult(
        reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }
}
