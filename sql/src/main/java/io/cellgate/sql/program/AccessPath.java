package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of one index that a scan visits: the union of {@code conditions}. */
public record AccessPath(IndexDefinition index, List<KeyCondition> conditions, boolean descending) {
  /** Receives a span and the shard key of its rows, or null if the span does not determine it. */
  @FunctionalInterface
  public interface SpanConsumer {
    void accept(KeySpan span, @Nullable Object shardKey);
  }

  public static AccessPath ofFullScan(TableDefinition table) {
    return new AccessPath(table.getPrimaryKey(), List.of(KeyCondition.ALL_KEYS), false);
  }

  /** Returns the columns that every key of {@code index} starts with, in key order. */
  public static List<Integer> getKeyColumns(TableDefinition table, IndexDefinition index) {
    return index.unique()
        ? index.columns()
        : Stream.concat(index.columns().stream(), table.getPrimaryKey().columns().stream())
            .toList();
  }

  public String describeAccess() {
    if (selectsSingleKeys()) {
      return selectsAtMostOneRow() ? "key" : "keys";
    }
    return conditions.contains(KeyCondition.ALL_KEYS) ? "all" : "range";
  }

  public boolean selectsSingleKeys() {
    return conditions.stream().allMatch(condition -> condition.selectsSingleKeys(index));
  }

  /** Returns the most spans that this path produces. */
  long getSpanCount() {
    long spanCount = 0;
    for (KeyCondition condition : conditions) {
      spanCount += condition.getSpanCount();
    }
    return spanCount;
  }

  public boolean selectsAtMostOneRow() {
    return conditions.size() == 1
        && conditions.getFirst().getSpanCount() == 1
        && selectsSingleKeys();
  }

  /** Returns the columns that have the same value in every key that this path visits. */
  public List<Integer> findFixedColumns(TableDefinition table) {
    List<List<BoundExpression>> firstPrefix = conditions.getFirst().prefix();
    return IntStream.range(0, firstPrefix.size())
        .filter(depth -> firstPrefix.get(depth).size() == 1)
        .filter(depth ->
            conditions.stream()
                .map(KeyCondition::prefix)
                .allMatch(prefix ->
                    depth < prefix.size() && prefix.get(depth).equals(firstPrefix.get(depth))))
        .mapToObj(getKeyColumns(table, index)::get)
        .toList();
  }

  /** Evaluates the conditions, which can read outer tables in {@code row}. Spans can overlap. */
  public void computeSpans(
      TableDefinition table, Row row, @Nullable Object[] parameters, SpanConsumer consumer) {
    SpanBuilder builder = new SpanBuilder(table, index, row, parameters, consumer);
    conditions.forEach(builder::addSpans);
  }

  void writeTo(ByteWriter writer) {
    index.writeTo(writer);
    writer.writeList(conditions, KeyCondition::writeTo).writeBoolean(descending);
  }

  static AccessPath readFrom(ByteReader reader) {
    return new AccessPath(
        IndexDefinition.readFrom(reader),
        reader.readList(KeyCondition::readFrom),
        reader.readBoolean());
  }
}
