package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** MySQL's implicit conversions: decides the type that operands need, and converts them to it. */
final class Coercions {
  static final SqlType PRECISE_DATETIME = SqlType.ofDateTime(SqlType.MAX_SECONDS_SCALE);
  static final SqlType PRECISE_TIME = SqlType.ofTime(SqlType.MAX_SECONDS_SCALE);

  private static final Set<Operator> DATE_CHOICES =
      Set.of(Operator.CASE, Operator.COALESCE, Operator.ANY_VALUE);

  private final boolean isStoredExpression;

  Coercions() {
    this(false);
  }

  /** See {@link Scope#isStoredExpression}. */
  Coercions(boolean isStoredExpression) {
    this.isStoredExpression = isStoredExpression;
  }

  /**
   * Returns {@code operand} as a value of the family, and for strings the collation, of {@code
   * type}.
   */
  BoundExpression convert(BoundExpression operand, SqlType type) {
    SqlType source = operand.type();
    if (source.kind() == TypeKind.NULL) {
      return new Constant(null, type);
    }
    if (source.kind() == TypeKind.JSON) {
      if (type.kind() == TypeKind.JSON && operand instanceof ParameterSlot parameter) {
        return JsonParameters.normalizeParameter(parameter);
      }
      BoundExpression text = JsonParameters.restoreClientText(operand);
      if (type.kind() != TypeKind.JSON
          && type.getFamily().isStringOrBytes()
          && !text.equals(operand)) {
        return convert(text, type);
      }
    }
    if (type.getFamily() == TypeFamily.BYTES && MalformedText.isMalformed(operand)) {
      return convert(operand.getOperands().getFirst(), type);
    }
    if (type.getFamily().isStringOrBytes() && source.equals(Aggregate.FLOAT_EXTREME)) {
      // MySQL's text has 6 or 17 digits, depending on its plan.
      throw SqlError.unsupported("MIN or MAX of a FLOAT as text; add CAST(... AS DOUBLE)");
    }
    if (type.getFamily().isStringOrBytes()
        && isComputedChoice(operand)
        && (source.kind() == TypeKind.FLOAT || source.kind() == TypeKind.BIT)) {
      // MySQL formats these as the widest number of their family.
      SqlType widest = source.kind() == TypeKind.BIT ? SqlType.BIGINT : SqlType.DOUBLE;
      return convert(Call.of(Operator.CONVERT, widest, operand), type);
    }
    boolean hasRepresentation =
        switch (type.getFamily()) {
          case NULL -> true;
          case INTEGER ->
              source.getFamily() == TypeFamily.INTEGER
                  && source.kind() != TypeKind.BIT
                  && (type.unsigned() || !isUnsignedBigint(source));
          case STRING, BYTES ->
              source.getFamily() == type.getFamily()
                  && type.collation().includes(source.collation())
                  && !source.equals(SqlType.HEXADECIMAL);
          case DECIMAL, FLOATING_POINT, DATETIME, TIME -> source.kind() == type.kind();
        };
    if (hasRepresentation) {
      return operand;
    }
    checkConvertible(source, type);
    if (type.getFamily().isNumber()) {
      checkNoTimeParameter(operand);
      DateFunctionBinder.checkNoDayName(operand);
    }
    if (type.getFamily().isNumber() && hasDateBranch(operand, DATE_CHOICES)) {
      // MySQL's number has the digits of a time in some contexts only.
      throw SqlError.unsupported("a choice between a DATE and a DATETIME as a number; add a CAST");
    }
    if (type.getFamily().isNumber() && isDateArithmeticOnText(operand)) {
      // MySQL reads all digits of the date, but only the year from a cache or a temporary table.
      throw SqlError.unsupported(
          "date arithmetic on a string as a number; CAST the string to DATE or DATETIME");
    }
    if (operand instanceof Call call
        && call.operator() == Operator.CASE
        && (source.getFamily().isNumber() || type.getFamily().isNumber())) {
      return mapBranches(call, type, branch -> convert(branch, type));
    }
    if (type.getFamily().isNumber() && isCaseInAnotherCollation(operand)) {
      return convert(operand.getOperands().getFirst(), type);
    }
    if (isMalformedParameter(operand) && type.getFamily().isStringOrBytes()) {
      return convert(operand.getOperands().getFirst(), type);
    }
    if (operand instanceof ParameterSlot
        && source.kind() == TypeKind.DECIMAL
        && type.getFamily().isStringOrBytes()) {
      return convert(Call.of(Operator.PLAIN_TEXT, SqlType.STRING, operand), type);
    }
    return Call.of(
        Operator.CONVERT, type, type.getFamily().isNumber() ? unwrapHexadecimal(operand) : operand);
  }

  /** Returns {@code branch} as a result of a CASE of {@code type}. */
  BoundExpression convertBranch(BoundExpression branch, SqlType type) {
    TypeKind kind = branch.type().kind();
    if (type.getFamily().isNumber() && isMalformedParameter(branch)) {
      // MySQL sends the text in a numeric column.
      throw SqlError.unsupported("a parameter that is not a number as a numeric result");
    }
    if (type.getFamily().isNumber() && kind != TypeKind.NULL && kind != type.kind()) {
      return Call.of(Operator.BRANCH_CONVERT, type, branch);
    }
    BoundExpression converted = convert(branch, type);
    return converted instanceof Call call
            && call.operator() == Operator.CONVERT
            && call.operands().equals(List.of(branch))
        ? Call.of(Operator.BRANCH_CONVERT, type, branch)
        : converted;
  }

  /** MySQL converts the chosen branch from its own type, so IF(TRUE, 1, 2.5) has the text 1. */
  static Call mapBranches(Call call, SqlType type, UnaryOperator<BoundExpression> conversion) {
    List<BoundExpression> operands = new ArrayList<>(call.operands());
    for (int index = 0; index < operands.size(); index++) {
      if (Logic.isBranch(call, index)) {
        operands.set(index, conversion.apply(unwrapBranch(operands.get(index))));
      }
    }
    return new Call(Operator.CASE, type, operands);
  }

  /** Returns whether {@code operand} chooses a value, but unlike CASE not the value's text. */
  static boolean isComputedChoice(BoundExpression operand) {
    return operand instanceof Call call
        && switch (call.operator()) {
          case COALESCE, ANY_VALUE, GREATEST, LEAST -> true;
          default -> false;
        };
  }

  /** Matches what {@link CollationResolution#applyConnectionCollation} makes of a CASE. */
  private static boolean isCaseInAnotherCollation(BoundExpression operand) {
    return operand instanceof Call call
        && call.operator() == Operator.CONVERT
        && call.type().getFamily() == TypeFamily.STRING
        && call.operands().getFirst() instanceof Call inner
        && inner.operator() == Operator.CASE
        && inner.type().getFamily() == TypeFamily.STRING;
  }

  /**
   * Returns whether {@code operand} is a string CASE with a branch whose number is not that of its
   * text.
   */
  static boolean hasBranchWithOwnNumber(BoundExpression operand) {
    if (isCaseInAnotherCollation(operand)) {
      return hasBranchWithOwnNumber(operand.getOperands().getFirst());
    }
    return operand instanceof Call call
        && call.operator() == Operator.CASE
        && call.type().getFamily().isStringOrBytes()
        && Logic.getBranches(call).stream()
            .map(Coercions::unwrapBranch)
            .anyMatch(branch ->
                branch.type().getFamily().isTemporal()
                    || EnumSet.of(TypeKind.ENUM, TypeKind.DECIMAL, TypeKind.FLOAT)
                        .contains(branch.type().kind())
                    || isDateArithmeticOnText(branch)
                    || hasBranchWithOwnNumber(branch));
  }

  /** Returns whether {@code operand} adds an interval to a string, in any collation. */
  static boolean isDateArithmeticOnText(BoundExpression operand) {
    return operand instanceof Call call
        && call.type().getFamily() == TypeFamily.STRING
        && (call.operator() == Operator.DATE_ADD
            || (call.operator() == Operator.CONVERT
                && isDateArithmeticOnText(call.operands().getFirst())));
  }

  private static BoundExpression unwrapBranch(BoundExpression branch) {
    return branch instanceof Call call && call.operator() == Operator.BRANCH_CONVERT
        ? call.operands().getFirst()
        : branch;
  }

  /**
   * Returns the operand of a CAST to the numeric type {@code target}. A choice between a DATE and a
   * DATETIME becomes a choice between their numbers, so that the DATE gets no digits of a time.
   */
  static BoundExpression convertDateChoice(BoundExpression operand, SqlType target) {
    // For an integer, COALESCE and ANY_VALUE convert their result to a DATETIME first.
    Set<Operator> choices =
        target.getFamily() == TypeFamily.INTEGER ? Set.of(Operator.CASE) : DATE_CHOICES;
    return hasDateBranch(operand, choices) ? convertDateBranches(operand, choices) : operand;
  }

  private static BoundExpression convertDateBranches(
      BoundExpression operand, Set<Operator> choices) {
    SqlType exact = SqlType.ofDecimal(SqlType.MAX_SECONDS_SCALE);
    if (!(operand instanceof Call call) || !hasDateBranch(call, choices)) {
      return Call.of(Operator.CONVERT, exact, operand);
    }
    UnaryOperator<BoundExpression> conversion = branch -> convertDateBranches(branch, choices);
    return switch (call.operator()) {
      case CASE -> mapBranches(call, exact, conversion);
      case COALESCE, ANY_VALUE ->
          new Call(call.operator(), exact, call.operands().stream().map(conversion).toList());
      default -> conversion.apply(call.operands().getFirst());
    };
  }

  /** Returns whether {@code operand} is a DATETIME whose {@code choices} can select a DATE. */
  private static boolean hasDateBranch(BoundExpression operand, Set<Operator> choices) {
    if (!(operand instanceof Call call) || call.type().kind() != TypeKind.DATETIME) {
      return false;
    }
    return switch (call.operator()) {
      case CONVERT, BRANCH_CONVERT -> call.getOperandType(0).kind() == TypeKind.DATE;
      default ->
          choices.contains(call.operator())
              && call.operands().stream().anyMatch(branch -> hasDateBranch(branch, choices));
    };
  }

  static void checkConvertible(SqlType source, SqlType target) {
    TypeFamily from = source.getFamily();
    TypeFamily to = target.getFamily();
    if ((source.kind() == TypeKind.JSON && !to.isStringOrBytes())
        || (from == TypeFamily.TIME && to == TypeFamily.DATETIME)
        || (from.isTemporal() && source.scale() > 0 && to == TypeFamily.INTEGER)
        || (from.isNumber() && to.isTemporal())) {
      throw SqlError.unsupported("converting " + source.kind() + " to " + target.kind());
    }
  }

  /** MySQL drops the sign of such a parameter when it reads it as a number. */
  static void checkNoTimeParameter(BoundExpression operand) {
    if (isTimeParameter(operand)) {
      throw SqlError.unsupported("a TIME parameter as a number");
    }
  }

  /**
   * Returns the DATE that was sent for a DATETIME parameter of a choice, or else {@code branch}.
   */
  static BoundExpression unwrapDateParameter(BoundExpression branch) {
    return branch instanceof Call call
            && call.operator() == Operator.CONVERT
            && call.operands().getFirst() instanceof ParameterSlot parameter
            && parameter.type().kind() == TypeKind.DATE
        ? parameter
        : branch;
  }

  static boolean isTimeParameter(BoundExpression operand) {
    return operand instanceof ParameterSlot && operand.type().kind() == TypeKind.TIME;
  }

  /** Returns {@code operand} as an operand of arithmetic. */
  BoundExpression toNumber(BoundExpression operand) {
    SqlType type = operand.type();
    if (isHexadecimal(operand)) {
      return Call.of(Operator.CAST, SqlType.UNSIGNED_BIGINT, unwrapHexadecimal(operand));
    }
    if (type.kind() == TypeKind.JSON) {
      // MySQL reads a parameter beside a JSON operand as text, and not as a document.
      return Call.of(
          Operator.CONVERT,
          SqlType.DOUBLE,
          operand instanceof ParameterSlot
              ? Call.of(Operator.CONVERT, SqlType.STRING, operand)
              : operand);
    }
    if (type.getFamily().isTemporal()) {
      return convert(operand, type.scale() == 0 ? SqlType.BIGINT : SqlType.ofDecimal(type.scale()));
    }
    return type.getFamily().isNumber() ? operand : convert(operand, SqlType.DOUBLE);
  }

  /** Returns {@code operand} as a number that is only tested for zero and NULL. */
  BoundExpression convertCondition(BoundExpression operand) {
    if (operand.type().kind() == TypeKind.JSON) {
      throw SqlError.unsupported("a JSON value as a condition; compare it");
    }
    // The truth value does not depend on how many digits of the date MySQL reads.
    return hasDateBranch(operand, DATE_CHOICES) || isDateArithmeticOnText(operand)
        ? Call.of(Operator.CONVERT, SqlType.DOUBLE, operand)
        : toNumber(operand);
  }

  /** Returns {@code operand} as a count or position, whose values are Long. */
  BoundExpression toLong(BoundExpression operand) {
    return convert(prepareIntegerOperand(operand), SqlType.BIGINT);
  }

  /** Returns {@code operand} as the value that is rounded where an integer is needed. */
  BoundExpression prepareIntegerOperand(BoundExpression operand) {
    return isStoredExpression ? operand : truncateUnixTime(operand);
  }

  /** Returns whether {@code value} is a UNIX_TIMESTAMP with a fraction, or a CASE of one. */
  static boolean yieldsUnixTime(BoundExpression value) {
    return value instanceof Call call
        && call.type().kind() == TypeKind.DECIMAL
        && (call.operator() == Operator.UNIX_TIMESTAMP
            || (call.operator() == Operator.CASE
                && Logic.getBranches(call).stream().anyMatch(Coercions::yieldsUnixTime)));
  }

  /** As an integer, UNIX_TIMESTAMP is its whole seconds, also as a branch of CASE. */
  BoundExpression truncateUnixTime(BoundExpression value) {
    if (!yieldsUnixTime(value)) {
      return value;
    }
    return value instanceof Call call && call.operator() == Operator.CASE
        ? mapBranches(
            call, call.type(), branch -> convertBranch(truncateUnixTime(branch), call.type()))
        : Call.of(Operator.FLOOR, SqlType.BIGINT, value, Constant.of(0L));
  }

  BoundExpression toDate(BoundExpression operand) {
    return operand.type().getFamily() == TypeFamily.DATETIME
        ? operand
        : convert(operand, PRECISE_DATETIME);
  }

  BoundExpression toText(BoundExpression operand) {
    return operand.type().getFamily() == TypeFamily.STRING
        ? operand
        : convert(operand, SqlType.STRING);
  }

  /** Converts all {@code operands} to strings of their common collation. */
  List<BoundExpression> toStrings(List<BoundExpression> operands) {
    return convertAll(operands, SqlType.ofString(CollationResolution.resolve(operands)));
  }

  List<BoundExpression> convertAll(List<BoundExpression> operands, SqlType type) {
    return operands.stream().map(operand -> convert(operand, type)).toList();
  }

  /** Returns whether {@code operand} is a literal such as 0x41, which the binder made a string. */
  static boolean isHexadecimal(BoundExpression operand) {
    return operand instanceof Call call
        && call.operator() == Operator.CONVERT
        && call.getOperandType(0).equals(SqlType.HEXADECIMAL)
        && call.type().equals(SqlType.BYTES);
  }

  /** Returns whether {@code operand} is text that could not be read as its parameter's type. */
  static boolean isMalformedParameter(BoundExpression operand) {
    return operand instanceof Call call
        && call.operator() == Operator.CONVERT
        && call.operands().getFirst() instanceof ParameterSlot parameter
        && parameter.type().getFamily().isStringOrBytes();
  }

  static BoundExpression unwrapHexadecimal(BoundExpression operand) {
    return isHexadecimal(operand) ? operand.getOperands().getFirst() : operand;
  }

  private static boolean isUnsignedBigint(SqlType type) {
    return type.kind() == TypeKind.BIGINT && type.unsigned();
  }
}
