package io.cellgate.sql.expression;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.math.BigDecimal;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate for one group. Nodes write partial states, and a router merges them.
 */
public final class Accumulator {
  private static final int BASE_BYTES = 64;
  private static final int BYTES_PER_DISTINCT_VALUE = 112;

  private final Aggregate aggregate;

  /** For DISTINCT, one value per key; they are combined only in {@link #getResult}. */
  private final @Nullable NavigableMap<byte[], Object> distinctValues;

  private long distinctBytes;
  private long count;

  /** The sum, minimum or maximum so far. Sums are exact, so shard order does not change them. */
  private @Nullable Object combined;

  Accumulator(Aggregate aggregate) {
    this.aggregate = aggregate;
    distinctValues = aggregate.distinct() ? new TreeMap<>(KeyRange.KEY_ORDER) : null;
  }

  public void add(Row row, @Nullable Object[] parameters) {
    addValue(aggregate.argument().evaluate(row, parameters), 1);
  }

  public void writeState(ByteWriter writer) {
    if (distinctValues == null) {
      Values.write(writer.writeVarLong(count), combined);
    } else {
      writer.writeList(distinctValues.values(), (value, output) -> Values.write(output, value));
    }
  }

  /** Adds the rows that another accumulator of the same aggregate has seen. */
  public void mergeState(ByteReader reader) {
    long valueCount = reader.readVarLong();
    if (distinctValues == null) {
      addValue(Values.read(reader), valueCount);
    } else {
      // The keys of each state fit a budget on its node, and one step can merge many states.
      var _ =
          ValueBudget.callLimited(() -> {
            for (long index = 0; index < valueCount; index++) {
              addValue(Values.read(reader), 1);
            }
            return true;
          });
    }
  }

  public @Nullable Object getResult() {
    if (distinctValues != null) {
      count = 0;
      combined = null;
      distinctValues.values().forEach(value -> combineValue(value, 1));
    }
    return switch (aggregate.function()) {
      case COUNT -> count;
      case MIN, MAX -> combined;
      case SUM, AVG -> combined == null ? null : getSumOrAverage((BigDecimal) combined);
    };
  }

  /** Returns an estimate of the heap that this holds, for query memory limits. */
  public long getRetainedBytes() {
    return BASE_BYTES + distinctBytes + Values.getVariableBytes(combined);
  }

  private void addValue(@Nullable Object value, long rowCount) {
    if (value == null) {
      return;
    }
    if (distinctValues == null) {
      combineValue(value, rowCount);
      return;
    }
    ByteWriter key = new ByteWriter();
    Keys.appendValue(key, aggregate.argument().type(), value);
    if (distinctValues.putIfAbsent(key.toByteArray(), value) == null) {
      distinctBytes += BYTES_PER_DISTINCT_VALUE + key.getSize() + Values.getVariableBytes(value);
    }
  }

  private void combineValue(Object value, long rowCount) {
    count += rowCount;
    combined =
        switch (aggregate.function()) {
          case COUNT -> count;
          case SUM, AVG -> {
            BigDecimal number =
                value instanceof Double || value instanceof Float
                    ? new BigDecimal(Numbers.toDouble(value))
                    : Numbers.toDecimal(value);
            yield combined == null ? number : number.add((BigDecimal) combined);
          }
          case MIN -> combined == null || compareValues(value, combined) < 0 ? value : combined;
          case MAX -> combined == null || compareValues(value, combined) > 0 ? value : combined;
        };
  }

  private Object getSumOrAverage(BigDecimal sum) {
    boolean isAverage = aggregate.function() == AggregateFunction.AVG;
    if (aggregate.getType().kind() == TypeKind.DECIMAL) {
      return isAverage ? Arithmetic.divideDecimals(sum, BigDecimal.valueOf(count)) : sum;
    }
    double result = sum.doubleValue() / (isAverage ? count : 1);
    if (Double.isInfinite(result)) {
      throw SqlError.RESULT_OUT_OF_RANGE.toException(
          "DOUBLE value is out of range in " + aggregate.function());
    }
    return result;
  }

  private int compareValues(Object left, Object right) {
    SqlType type = aggregate.argument().type();
    return aggregate.ordersByIndex()
        ? Values.compare(type, left, right)
        : Values.compareOperands(type, left, right);
  }
}
