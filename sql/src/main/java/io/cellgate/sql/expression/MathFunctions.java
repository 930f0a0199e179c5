package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Logarithms and trigonometry. They use StrictMath, so that all replicas compute the same bits. */
final class MathFunctions {
  /** The functions that read every argument as a DOUBLE, with all its digits. */
  private static final Set<String> DOUBLE_FUNCTIONS =
      Set.of(
          "POW", "POWER", "SQRT", "EXP", "LN", "LOG", "LOG2", "LOG10", "SIN", "COS", "TAN", "COT",
          "ASIN", "ACOS", "ATAN", "ATAN2", "DEGREES", "RADIANS");

  /** The digits with which MySQL prints and compares PI(). */
  private static final int PI_SCALE = 6;

  static final Constant PI = new Constant(Math.PI, FixedScales.createType(PI_SCALE));

  private MathFunctions() {}

  static boolean takesDoubles(String functionName) {
    return DOUBLE_FUNCTIONS.contains(functionName);
  }

  /** The result is NULL outside the domain of {@code function}, and an error if it is infinite. */
  static Evaluator createFunction(DoubleUnaryOperator function) {
    return Evaluator.propagateNull((call, values) -> {
      double result = function.applyAsDouble(Numbers.toDouble(values[0]));
      return Double.isNaN(result) ? null : Arithmetic.checkRange(call, result);
    });
  }

  static Object getAngle(Call call, Object[] values) {
    return StrictMath.atan2(Numbers.toDouble(values[0]), Numbers.toDouble(values[1]));
  }

  static Evaluator createLogarithm(DoubleUnaryOperator logarithm) {
    return Evaluator.propagateNull((_, values) -> {
      double value = Numbers.toDouble(values[0]);
      return checkLogarithmArgument(value > 0) ? logarithm.applyAsDouble(value) : null;
    });
  }

  /** Is exact for powers of two, unlike a quotient of natural logarithms. */
  static double getBinaryLogarithm(double value) {
    int exponent = Math.getExponent(value * Math.sqrt(2));
    return exponent + StrictMath.log(Math.scalb(value, -exponent)) / StrictMath.log(2);
  }

  /** LOG(base, value). As in MySQL, an invalid base warns before the value is evaluated. */
  static @Nullable Object evaluateLogarithmWithBase(
      Call call, Row row, @Nullable Object[] parameters) {
    if (call.evaluateOperand(0, row, parameters) instanceof Number base
        && checkLogarithmArgument(base.doubleValue() > 0)
        && call.evaluateOperand(1, row, parameters) instanceof Number value
        && checkLogarithmArgument(value.doubleValue() > 0 && base.doubleValue() != 1)) {
      return StrictMath.log(value.doubleValue()) / StrictMath.log(base.doubleValue());
    }
    return null;
  }

  /** Raises a warning unless {@code isValid}, which it returns. */
  private static boolean checkLogarithmArgument(boolean isValid) {
    if (!isValid) {
      Warnings.raiseWarning(SqlError.INVALID_LOGARITHM_ARGUMENT, "Invalid argument for logarithm");
    }
    return isValid;
  }
}
