package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.spill.ValueCodec;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One side of some equalities. Two sides have the same encoding exactly if all equalities hold.
 *
 * @param types the type by which each equality compares
 */
public record JoinKeys(List<BoundExpression> expressions, List<SqlType> types) {
  /** Returns null if a value is NULL, since that equals nothing. */
  byte @Nullable [] encode(TreeRun run) {
    ByteWriter key = new ByteWriter(16);
    for (int index = 0; index < types.size(); index++) {
      Object value = run.evaluate(expressions.get(index));
      if (value == null) {
        return null;
      }
      appendValue(key, types.get(index), value);
    }
    return key.toByteArray();
  }

  /**
   * Appends those {@code values} of {@link #expressions} whose indexes are not in {@code omitted}.
   */
  void appendValues(ByteWriter key, @Nullable Object[] values, BitSet omitted) {
    for (int index = omitted.nextClearBit(0);
        index < values.length;
        index = omitted.nextClearBit(index + 1)) {
      appendValue(key, types.get(index), requireNonNull(values[index]));
    }
  }

  private static void appendValue(ByteWriter key, SqlType type, Object value) {
    switch (value) {
      case Long _ -> ValueCodec.writeValue(key, value);
      case BigDecimal decimal -> {
        BigDecimal canonical = decimal.stripTrailingZeros();
        boolean isLong = canonical.scale() <= 0 && canonical.toBigInteger().bitLength() < Long.SIZE;
        ValueCodec.writeValue(key, isLong ? (Object) canonical.longValue() : canonical);
      }
      case String text -> type.collation().appendKey(key, text);
      case Float _, Double _ ->
          key.writeLong(Double.doubleToLongBits(Numbers.toDouble(value) + 0.0));
      default -> Keys.appendValue(key, type, value);
    }
  }
}
