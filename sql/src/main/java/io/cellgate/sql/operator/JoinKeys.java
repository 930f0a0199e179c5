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
 * @param nullSafeIndexes those of the equalities in which NULL equals NULL
 * @param selectorSlot holds the index of the only equality that counts, or is -1 if all count
 */
public record JoinKeys(
    List<BoundExpression> expressions,
    List<SqlType> types,
    BitSet nullSafeIndexes,
    int selectorSlot) {
  /** Returns null if a value is a NULL that equals nothing. */
  byte @Nullable [] encode(TreeRun run) {
    ByteWriter key = new ByteWriter(16);
    if (selectorSlot >= 0) {
      int index = ((Long) requireNonNull(run.slots[selectorSlot])).intValue();
      return appendKey(key.writeVarInt(index), index, run) ? key.toByteArray() : null;
    }
    for (int index = 0; index < types.size(); index++) {
      if (!appendKey(key, index, run)) {
        return null;
      }
    }
    return key.toByteArray();
  }

  /** Returns false if equality {@code index} cannot hold. */
  private boolean appendKey(ByteWriter key, int index, TreeRun run) {
    Object value = run.evaluate(expressions.get(index));
    boolean isNullSafe = nullSafeIndexes.get(index);
    if (isNullSafe) {
      key.writeBoolean(value == null);
    }
    if (value != null) {
      appendValue(key, types.get(index), value);
    }
    return value != null || isNullSafe;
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
