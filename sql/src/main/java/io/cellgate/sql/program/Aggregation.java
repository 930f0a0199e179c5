package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.Aggregate;
import java.util.List;

/**
 * Computes groups. The row of a group has the columns of its first input row, followed from {@code
 * firstAggregateSlot} by the results of {@code aggregates}.
 *
 * @param columns the input columns that are read from the row of a group
 * @param sorted whether the input is in the order of {@code groupKeys}
 * @param firstRowOnly whether the first input row of a shard decides the result, as for MAX over a
 *     descending scan
 */
public record Aggregation(
    List<SortKey> groupKeys,
    List<Integer> columns,
    List<Aggregate> aggregates,
    int firstAggregateSlot,
    boolean sorted,
    boolean firstRowOnly)
    implements RowOutput {
  public Aggregation withoutOrder() {
    return new Aggregation(groupKeys, columns, aggregates, firstAggregateSlot, false, false);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(groupKeys, SortKey::writeTo);
    writer.writeList(columns, (column, output) -> output.writeVarInt(column));
    writer.writeList(aggregates, Aggregate::writeTo).writeVarInt(firstAggregateSlot);
    writer.writeBoolean(sorted).writeBoolean(firstRowOnly);
  }

  static Aggregation readFrom(ByteReader reader) {
    return new Aggregation(
        reader.readList(SortKey::readFrom),
        reader.readList(ByteReader::readVarInt),
        reader.readList(Aggregate::readFrom),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
