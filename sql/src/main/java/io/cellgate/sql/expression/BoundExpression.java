package io.cellgate.sql.expression;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A typed, immutable expression over the slots of a row and a statement's parameters. Except for
 * {@link VolatileFunctions}, evaluation depends on nothing else, so a router and a node compute the
 * same value.
 */
public sealed interface BoundExpression permits ColumnSlot, ParameterSlot, Constant, Call {
  SqlType type();

  /**
   * Returns a value of {@link #type}. A DECIMAL quotient has more digits than its scale, as in
   * MySQL; formatting and key encoding round them.
   */
  @Nullable Object evaluate(Row row, @Nullable Object[] parameters);

  default List<BoundExpression> getOperands() {
    return List.of();
  }

  /** Returns whether the value is the same for every row of one execution. */
  default boolean isConstant() {
    return !(this instanceof ColumnSlot)
        && !(this instanceof Call call && call.operator().isVolatile())
        && getOperands().stream().allMatch(BoundExpression::isConstant);
  }

  /** Returns a copy in which each column is replaced by an expression of the same type. */
  default BoundExpression mapColumns(Function<ColumnSlot, BoundExpression> mapping) {
    return switch (this) {
      case ColumnSlot column -> mapping.apply(column);
      case Call call ->
          new Call(
              call.operator(),
              call.type(),
              call.operands().stream().map(operand -> operand.mapColumns(mapping)).toList());
      case ParameterSlot _, Constant _ -> this;
    };
  }

  default void writeTo(ByteWriter writer) {
    type().writeTo(writer);
    switch (this) {
      case ColumnSlot column -> writer.writeByte('C').writeVarInt(column.slot());
      case ParameterSlot parameter -> writer.writeByte('P').writeVarInt(parameter.slot());
      case Constant constant -> Values.write(writer.writeByte('K'), constant.value());
      case Call call ->
          writer
              .writeByte('F')
              .writeString(call.operator().name())
              .writeList(call.operands(), BoundExpression::writeTo);
    }
  }

  static BoundExpression readFrom(ByteReader reader) {
    SqlType type = SqlType.readFrom(reader);
    int tag = reader.readByte();
    return switch (tag) {
      case 'C' -> new ColumnSlot(reader.readVarInt(), type);
      case 'P' -> new ParameterSlot(reader.readVarInt(), type);
      case 'K' -> new Constant(Values.read(reader), type);
      case 'F' ->
          new Call(
              Operator.valueOf(reader.readString()),
              type,
              reader.readList(BoundExpression::readFrom));
      default -> throw new IllegalArgumentException("not an expression tag: " + tag);
    };
  }
}
