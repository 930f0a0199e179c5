package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.List;

/**
 * What ANALYZE TABLE has measured. It guides plans, and never changes a result.
 *
 * @param distinctCounts for each column that the table had then, an estimate
 */
public record TableStatistics(long tableId, long rowCount, List<Long> distinctCounts) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeVarLong(rowCount);
    writer.writeList(distinctCounts, (count, output) -> output.writeVarLong(count));
  }

  static TableStatistics readFrom(ByteReader reader) {
    return new TableStatistics(
        reader.readVarLong(), reader.readVarLong(), reader.readList(ByteReader::readVarLong));
  }
}
