package io.cellgate.sql.expression;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;

/** An aggregate call. COUNT(*) counts a constant. */
public record Aggregate(AggregateFunction function, boolean distinct, BoundExpression argument) {
  /** Binds {@code node}, whose argument is in the scope of {@code argumentBinder}. */
  public static Aggregate bind(Expression.Aggregate node, Binder argumentBinder) {
    Expression syntax = node.argument() == null ? Literal.ofLong(1) : node.argument();
    BoundExpression argument =
        switch (node.function()) {
          case SUM, AVG -> argumentBinder.bindNumber(syntax);
          case COUNT, MIN, MAX -> argumentBinder.bind(syntax);
        };
    boolean isExtreme =
        node.function() == AggregateFunction.MIN || node.function() == AggregateFunction.MAX;
    if (argument.type().kind() == TypeKind.JSON && (isExtreme || node.distinct())) {
      throw SqlError.unsupported("MIN, MAX and DISTINCT on JSON values");
    }
    return new Aggregate(node.function(), node.distinct() && !isExtreme, argument);
  }

  public SqlType getType() {
    SqlType type = argument.type();
    int scale =
        type.scale()
            + (function == AggregateFunction.AVG ? Arithmetic.DIVISION_SCALE_INCREMENT : 0);
    return switch (function) {
      case COUNT -> SqlType.BIGINT;
      case SUM, AVG -> type.getFamily().isExactNumber() ? SqlType.ofDecimal(scale) : SqlType.DOUBLE;
      case MIN, MAX -> type;
    };
  }

  public Accumulator createAccumulator() {
    return new Accumulator(this);
  }

  public void writeTo(ByteWriter writer) {
    argument.writeTo(writer.writeEnum(function).writeBoolean(distinct));
  }

  public static Aggregate readFrom(ByteReader reader) {
    return new Aggregate(
        reader.readEnum(AggregateFunction.values()),
        reader.readBoolean(),
        BoundExpression.readFrom(reader));
  }
}
