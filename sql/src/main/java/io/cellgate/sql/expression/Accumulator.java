package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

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
import java.math.MathContext;
import java.math.RoundingMode;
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

  private final @Nullable ValueList valueList;
  private long distinctBytes;
  private long count;

  /** The sum, minimum or maximum so far. Sums are exact, so shard order does not change them. */
  private @Nullable Object combined;

  /** Only for a variance or standard deviation. */
  private BigDecimal squareSum = BigDecimal.ZERO;

  Accumulator(Aggregate aggregate) {
    this.aggregate = aggregate;
    Concatenation concatenation = aggregate.concatenation();
    valueList = concatenation == null ? null : new ValueList(aggregate, concatenation);
    distinctValues =
        aggregate.distinct() && valueList == null ? new TreeMap<>(KeyRange.KEY_ORDER) : null;
  }

  public void add(Row row, @Nullable Object[] parameters) {
    if (valueList == null) {
      Object value = aggregate.argument().evaluate(row, parameters);
      addValue(value, 1);
      if (value != null && aggregate.function().isStatistical()) {
        squareSum = squareSum.add(toExactNumber(value).pow(2));
      }
    } else {
      valueList.add(row, parameters);
    }
  }

  /** Undoes {@link #add} of {@code row}, if the aggregate {@link Aggregate#isInvertible}. */
  public void remove(Row row, @Nullable Object[] parameters) {
    Object value = aggregate.argument().evaluate(row, parameters);
    if (value != null) {
      combineValue(
          aggregate.function() == AggregateFunction.COUNT ? value : toExactNumber(value).negate(),
          -1);
      combined = count == 0 ? null : combined;
    }
  }

  public void writeState(ByteWriter writer) {
    if (aggregate.function().isStatistical()) {
      Values.write(writer, squareSum);
    }
    if (valueList != null) {
      valueList.writeState(writer);
    } else if (distinctValues == null) {
      Values.write(writer.writeVarLong(count), combined);
    } else {
      writer.writeList(distinctValues.values(), (value, output) -> Values.write(output, value));
    }
  }

  /** Adds the rows that another accumulator of the same aggregate has seen. */
  public void mergeState(ByteReader reader) {
    if (valueList != null) {
      valueList.mergeState(reader);
      return;
    }
    if (aggregate.function().isStatistical()) {
      squareSum = squareSum.add((BigDecimal) requireNonNull(Values.read(reader)));
    }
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
    Object result =
        switch (aggregate.function()) {
          case COUNT -> count;
          case MIN, MAX -> combined;
          case BIT_XOR -> Numbers.fromUnsignedBits(combined == null ? 0 : (Long) combined);
          case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> getDispersion();
          case GROUP_CONCAT, JSON_ARRAYAGG, JSON_OBJECTAGG -> requireNonNull(valueList).getResult();
          case SUM, AVG -> combined == null ? null : getSumOrAverage((BigDecimal) combined);
        };
    return aggregate.roundsResult() && result instanceof BigDecimal decimal
        ? decimal.setScale(aggregate.getType().scale(), RoundingMode.HALF_UP)
        : result;
  }

  /** Returns an estimate of the heap that this holds, for query memory limits. */
  public long getRetainedBytes() {
    return BASE_BYTES
        + (valueList == null ? distinctBytes : valueList.getRetainedBytes())
        + Values.getVariableBytes(combined);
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
          case COUNT, GROUP_CONCAT, JSON_ARRAYAGG, JSON_OBJECTAGG -> count;
          case BIT_XOR -> ((Number) value).longValue() ^ (combined == null ? 0 : (Long) combined);
          case SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> {
            BigDecimal number = toExactNumber(value);
            yield combined == null ? number : number.add((BigDecimal) combined);
          }
          case MIN -> combined == null || compareValues(value, combined) < 0 ? value : combined;
          case MAX -> combined == null || compareValues(value, combined) > 0 ? value : combined;
        };
  }

  private static BigDecimal toExactNumber(Object value) {
    return value instanceof Double || value instanceof Float
        ? new BigDecimal(Numbers.toDouble(value))
        : Numbers.toDecimal(value);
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

  private @Nullable Object getDispersion() {
    AggregateFunction function = aggregate.function();
    long degreesOfFreedom =
        function == AggregateFunction.VAR_SAMP || function == AggregateFunction.STDDEV_SAMP
            ? count - 1
            : count;
    if (combined == null || degreesOfFreedom == 0) {
      return null;
    }
    BigDecimal rowCount = BigDecimal.valueOf(count);
    double variance =
        squareSum
            .multiply(rowCount)
            .subtract(((BigDecimal) combined).pow(2))
            .divide(rowCount.multiply(BigDecimal.valueOf(degreesOfFreedom)), MathContext.DECIMAL128)
            .doubleValue();
    if (Double.isInfinite(variance)) {
      throw SqlError.RESULT_OUT_OF_RANGE.toException("DOUBLE value is out of range in " + function);
    }
    return function == AggregateFunction.VAR_POP || function == AggregateFunction.VAR_SAMP
        ? variance
        : Math.sqrt(variance);
  }

  private int compareValues(Object left, Object right) {
    SqlType type = aggregate.argument().type();
    return aggregate.ordersByIndex()
        ? Values.compare(type, left, right)
        : Values.compareOperands(type, left, right);
  }
}
