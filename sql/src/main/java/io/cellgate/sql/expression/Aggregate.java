package io.cellgate.sql.expression;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate call. COUNT(*) counts a constant.
 *
 * @param ordersByIndex whether MIN and MAX order an ENUM as an index does, not as strings
 * @param concatenation null except for GROUP_CONCAT and the JSON aggregates
 * @param roundsResult whether a DECIMAL result loses the digits beyond its scale
 */
public record Aggregate(
    AggregateFunction function,
    boolean distinct,
    BoundExpression argument,
    boolean ordersByIndex,
    @Nullable Concatenation concatenation,
    boolean roundsResult) {
  /** MySQL gives a sum this many more digits than its argument. */
  private static final int SUM_DIGIT_INCREMENT = 22;

  /** The type of MIN and MAX of a FLOAT. No column has it. */
  static final SqlType FLOAT_EXTREME = SqlType.of(TypeKind.FLOAT, 23, 0);

  private static final int GROUP_CONCAT_LENGTH = 65_535;
  private static final SqlType COUNT_TYPE = IntegerDigits.createType(20);

  Aggregate(AggregateFunction function, boolean distinct, BoundExpression argument) {
    this(function, distinct, argument, false, null, false);
  }

  /** Binds {@code node}, whose argument is in the scope of {@code argumentBinder}. */
  public static Aggregate bind(Expression.Aggregate node, Binder argumentBinder) {
    Expression syntax = node.argument() == null ? Literal.ofLong(1) : node.argument();
    BoundExpression argument =
        switch (node.function()) {
          case SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
              argumentBinder.bindNumber(syntax);
          case BIT_XOR ->
              argumentBinder.bind(
                  new Expression.Binary(
                      Expression.BinaryOperator.BIT_XOR, syntax, Literal.ofLong(0)));
          default -> argumentBinder.bind(syntax);
        };
    boolean isExtreme =
        node.function() == AggregateFunction.MIN || node.function() == AggregateFunction.MAX;
    if (argument.type().kind() == TypeKind.JSON && (isExtreme || node.distinct())) {
      throw SqlError.unsupported("MIN, MAX and DISTINCT on JSON values");
    }
    Aggregate aggregate = new Aggregate(node.function(), node.distinct() && !isExtreme, argument);
    return aggregate.distinct ? aggregate.withRoundedArgument() : aggregate;
  }

  public Aggregate withIndexOrder() {
    return new Aggregate(function, distinct, argument, true, concatenation, roundsResult);
  }

  /** Returns this aggregate of at most one row. An average then gains no digits from a division. */
  public Aggregate forSingleRow() {
    return function == AggregateFunction.AVG
        ? new Aggregate(AggregateFunction.SUM, distinct, argument)
        : this;
  }

  public Aggregate withRoundedResult() {
    return new Aggregate(function, distinct, argument, ordersByIndex, concatenation, true);
  }

  /** Returns this aggregate of values without the digits that a quotient has beyond its scale. */
  public Aggregate withRoundedArgument() {
    return argument instanceof Call && argument.type().kind() == TypeKind.DECIMAL
        ? new Aggregate(
            function,
            distinct,
            Call.of(Operator.ROUND_TO_SCALE, argument.type(), argument),
            ordersByIndex,
            concatenation,
            roundsResult)
        : this;
  }

  public SqlType getType() {
    SqlType type = argument.type();
    int scale =
        type.scale()
            + (function == AggregateFunction.AVG ? Arithmetic.DIVISION_SCALE_INCREMENT : 0);
    return switch (function) {
      case COUNT -> COUNT_TYPE;
      case BIT_XOR -> SqlType.UNSIGNED_BIGINT;
      case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> SqlType.DOUBLE;
      case GROUP_CONCAT ->
          type.getFamily() == TypeFamily.BYTES
              ? SqlType.of(TypeKind.BLOB, GROUP_CONCAT_LENGTH, 0)
              : SqlType.ofString(TypeKind.TEXT, GROUP_CONCAT_LENGTH, type.collation());
      case JSON_ARRAYAGG, JSON_OBJECTAGG -> SqlType.JSON;
      case SUM, AVG ->
          type.getFamily().isExactNumber()
              ? getDecimalType(scale, function == AggregateFunction.SUM ? SUM_DIGIT_INCREMENT : 0)
              : type.hasFixedScale() ? FixedScales.createType(scale) : SqlType.DOUBLE;
      case MIN, MAX ->
          switch (type.kind()) {
            case DECIMAL -> getDecimalType(scale, 0);
            case BIGINT ->
                type.unsigned() ? type : IntegerDigits.createType(IntegerDigits.count(argument));
            case FLOAT -> type.hasFixedScale() ? type : FLOAT_EXTREME;
            case TINYINT -> SqlType.ofInteger(TypeKind.TINYINT, type.unsigned());
            case ENUM -> SqlType.ofString(type.collation());
            default -> type;
          };
    };
  }

  private SqlType getDecimalType(int scale, int addedDigitCount) {
    int boundedScale = Math.min(scale, SqlType.MAX_SCALE);
    int precision = IntegerDigits.count(argument) + addedDigitCount + boundedScale;
    return SqlType.of(TypeKind.DECIMAL, Math.min(precision, SqlType.MAX_PRECISION), boundedScale);
  }

  /** Returns the expressions that are evaluated on each row. */
  public Stream<BoundExpression> getExpressions() {
    return concatenation == null
        ? Stream.of(argument)
        : Stream.of(
            argument,
            concatenation.orderKey(),
            concatenation.distinctKey(),
            concatenation.maxLength());
  }

  public Aggregate mapExpressions(UnaryOperator<BoundExpression> mapping) {
    return new Aggregate(
        function,
        distinct,
        mapping.apply(argument),
        ordersByIndex,
        concatenation == null ? null : concatenation.mapExpressions(mapping),
        roundsResult);
  }

  /** Returns whether {@link Accumulator#remove} can undo a row. */
  public boolean isInvertible() {
    return !distinct
        && (function == AggregateFunction.COUNT
            || function == AggregateFunction.SUM
            || function == AggregateFunction.AVG);
  }

  public Accumulator createAccumulator() {
    return new Accumulator(this);
  }

  public void writeTo(ByteWriter writer) {
    argument.writeTo(writer.writeEnum(function).writeBoolean(distinct));
    writer.writeBoolean(ordersByIndex).writeBoolean(concatenation != null);
    if (concatenation != null) {
      concatenation.writeTo(writer);
    }
    writer.writeBoolean(roundsResult);
  }

  public static Aggregate readFrom(ByteReader reader) {
    return new Aggregate(
        reader.readEnum(AggregateFunction.values()),
        reader.readBoolean(),
        BoundExpression.readFrom(reader),
        reader.readBoolean(),
        reader.readBoolean() ? Concatenation.readFrom(reader) : null,
        reader.readBoolean());
  }
}
