package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;

/**
 * What ANALYZE TABLE has measured. It guides plans, and never changes a result.
 *
 * @param distinctCounts for each column that the table had then, an estimate
 */
public record TableStatistics(long tableId, long rowCount, List<Long> distinctCounts) {
  private static final long UNKNOWN_COUNT = -1;

  /** Returns the statistics for {@code altered}, a later version of {@code measured}. */
  TableStatistics moveColumns(TableDefinition measured, TableDefinition altered) {
    return new TableStatistics(
        tableId,
        rowCount,
        altered.columns().stream()
            .map(column -> measured.findColumnById(column.getId()))
            .map(column ->
                column >= 0 && column < distinctCounts.size()
                    ? distinctCounts.get(column)
                    : UNKNOWN_COUNT)
            .toList());
  }

  public boolean hasDistinctCount(int column) {
    return column < distinctCounts.size() && distinctCounts.get(column) != UNKNOWN_COUNT;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeVarLong(rowCount);
    writer.writeList(distinctCounts, (count, output) -> output.writeVarLong(count));
  }

  static TableStatistics readFrom(ByteReader reader) {
    return new TableStatistics(
        reader.readVarLong(), reader.readVarLong(), reader.readList(ByteReader::readVarLong));
  }
}
