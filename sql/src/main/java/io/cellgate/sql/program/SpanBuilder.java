package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.KeyBounds;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Expands {@link KeyCondition}s into key spans, one for each combination of prefix values. */
final class SpanBuilder {
  private final TableDefinition table;
  private final IndexDefinition index;
  private final List<Integer> keyColumns;
  private final Row row;
  private final @Nullable Object[] parameters;
  private final AccessPath.SpanConsumer consumer;
  private final ByteWriter key = new ByteWriter();

  SpanBuilder(
      TableDefinition table,
      IndexDefinition index,
      Row row,
      @Nullable Object[] parameters,
      AccessPath.SpanConsumer consumer) {
    this.table = table;
    this.index = index;
    this.keyColumns = AccessPath.getKeyColumns(table, index);
    this.row = row;
    this.parameters = parameters;
    this.consumer = consumer;
    key.writeRaw(Keys.getIndexPrefix(table.id(), index.id()));
  }

  void addSpans(KeyCondition condition) {
    expandPrefix(condition, 0, null, false);
  }

  private void expandPrefix(
      KeyCondition condition, int depth, @Nullable Object shardKey, boolean hasNull) {
    if (depth == condition.prefix().size()) {
      boolean isSingleKey = index.unique() && depth > 0 && depth == keyColumns.size() && !hasNull;
      KeySpan span = isSingleKey ? KeySpan.ofKey(key.toByteArray()) : computeRange(condition);
      if (span != null) {
        consumer.accept(span, shardKey);
      }
      return;
    }
    int column = keyColumns.get(depth);
    SqlType type = table.getColumnType(column);
    int prefixLength = key.getSize();
    for (BoundExpression alternative : condition.prefix().get(depth)) {
      Object value = KeyBounds.findEqualValue(type, alternative.evaluate(row, parameters));
      if (value != null || alternative.equals(KeyCondition.IS_NULL)) {
        Keys.appendValue(key, type, value);
        Object nextShardKey = column == table.shardKeyColumn() ? value : shardKey;
        expandPrefix(condition, depth + 1, nextShardKey, hasNull || value == null);
        key.truncate(prefixLength);
      }
    }
  }

  /** Returns null if no key satisfies the bounds. */
  private @Nullable KeySpan computeRange(KeyCondition condition) {
    KeyCondition.Bound lower = condition.lower();
    KeyCondition.Bound upper = condition.upper();
    if (condition.like() != null) {
      return computeLikeRange(condition.like().operands());
    }
    if (lower == null && upper == null) {
      return KeySpan.ofRange(KeyRange.ofPrefix(key.toByteArray()));
    }
    Object lowerValue = lower == null ? null : lower.value().evaluate(row, parameters);
    Object upperValue = upper == null ? null : upper.value().evaluate(row, parameters);
    if ((lower != null && lowerValue == null) || (upper != null && upperValue == null)) {
      return null;
    }
    KeyRange range =
        KeyBounds.getRange(
            key.toByteArray(),
            table.getColumnType(keyColumns.get(condition.prefix().size())),
            lowerValue,
            lower != null && lower.inclusive(),
            upperValue,
            upper != null && upper.inclusive());
    return range.isEmpty() ? null : KeySpan.ofRange(range);
  }

  /** {@code operands} are the column, the pattern and the escape character. */
  private @Nullable KeySpan computeLikeRange(List<BoundExpression> operands) {
    Object pattern = operands.get(1).evaluate(row, parameters);
    if (pattern == null) {
      return null;
    }
    String escape = Objects.toString(operands.get(2).evaluate(row, parameters), "\\");
    return KeySpan.ofRange(
        KeyBounds.getLikeRange(key.toByteArray(), operands.getFirst().type(), pattern, escape));
  }
}
