package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.util.List;
import java.util.function.Predicate;

/** Binds the date and time functions. */
final class DateFunctionBinder {
  /** This instance marks a call of DAYNAME. */
  private static final Constant DAY_NAME_FORMAT = Constant.of("%W");

  private final Scope scope;
  private final Coercions coercions;
  private final Predicate<BoundExpression> containsVariable;

  DateFunctionBinder(
      Scope scope, Coercions coercions, Predicate<BoundExpression> containsVariable) {
    this.scope = scope;
    this.coercions = coercions;
    this.containsVariable = containsVariable;
  }

  static boolean acceptsInterval(String functionName) {
    return List.of("DATE_ADD", "DATE_SUB", "ADDDATE", "SUBDATE").contains(functionName);
  }

  BoundExpression bindCall(Arguments arguments) {
    String name = arguments.functionName();
    return switch (name) {
      case "NOW", "CURRENT_TIMESTAMP", "LOCALTIME", "LOCALTIMESTAMP", "UTC_TIMESTAMP" ->
          bindNow(arguments.requireCount(0, 1));
      case "CURDATE", "CURRENT_DATE", "UTC_DATE" ->
          coercions.convert(bindNow(arguments.requireCount(0)), SqlType.DATE);
      case "CURTIME", "CURRENT_TIME", "UTC_TIME" -> bindTime(bindNow(arguments.requireCount(0, 1)));
      case "DATE" -> bindConversion(arguments.getOnly(), SqlType.DATE);
      case "TIME" -> bindTime(arguments.getOnly());
      case "DAYOFMONTH" -> bindField("DAY", arguments.getOnly());
      case "WEEK" ->
          arguments.values().size() == 1
              ? bindField(name, arguments.getOnly())
              : bindWeek(arguments);
      case "YEARWEEK" -> bindWeek(arguments);
      case "STR_TO_DATE" -> bindParsing(arguments.requireCount(2).get(0), arguments.get(1));
      case "TIME_TO_SEC" ->
          Call.of(
              Operator.TIME_TO_SEC,
              SqlType.BIGINT,
              coercions.convert(arguments.getOnly(), Coercions.PRECISE_TIME));
      case "MONTHNAME" -> bindFormat(arguments.getOnly(), Constant.of("%M"));
      case "DAYNAME" ->
          bindFormat(
              arguments.getOnly(),
              scope.isStoredExpression() ? Constant.of("%W") : DAY_NAME_FORMAT);
      case "EXTRACT" -> bindExtract(arguments.requireCount(2));
      case "DATE_ADD", "ADDDATE" ->
          bindAddition(
              arguments.requireCount(2, 3).getOrDefault(2, "DAY"),
              arguments.get(1),
              arguments.get(0),
              1);
      case "DATE_SUB", "SUBDATE" ->
          bindAddition(
              arguments.requireCount(2, 3).getOrDefault(2, "DAY"),
              arguments.get(1),
              arguments.get(0),
              -1);
      case "TIMESTAMPADD" ->
          bindAddition(arguments.requireCount(3).get(0), arguments.get(1), arguments.get(2), 1);
      case "TIMESTAMPDIFF" ->
          Call.of(
              Operator.TIMESTAMPDIFF,
              SqlType.BIGINT,
              Constant.of(
                  IntervalUnit.forName(getUnitName(arguments.requireCount(3).get(0))).name()),
              coercions.toDate(arguments.get(1)),
              coercions.toDate(arguments.get(2)));
      case "DATEDIFF" ->
          Call.of(
              Operator.DATEDIFF,
              SqlType.BIGINT,
              Constant.of(IntervalUnit.DAY.name()),
              coercions.convert(arguments.requireCount(2).get(1), SqlType.DATE),
              coercions.convert(arguments.get(0), SqlType.DATE));
      case "TIMEDIFF" -> bindTimeDifference(arguments.requireCount(2).get(0), arguments.get(1));
      case "MAKEDATE" ->
          Call.of(
              Operator.MAKEDATE,
              SqlType.DATE,
              coercions.toLong(arguments.requireCount(2).get(0)),
              coercions.toLong(arguments.get(1)));
      case "LAST_DAY" ->
          Call.of(
              Operator.LAST_DAY,
              SqlType.DATE,
              coercions.convert(arguments.getOnly(), SqlType.DATE));
      case "DATE_FORMAT" -> bindFormat(arguments.requireCount(2).get(0), arguments.get(1));
      case "CONVERT_TZ" -> bindZoneConversion(arguments.requireCount(3));
      case "UNIX_TIMESTAMP" ->
          bindUnixTime(arguments.values().isEmpty() ? bindNow(arguments) : arguments.getOnly());
      case "FROM_UNIXTIME" -> bindFromUnixTime(arguments.requireCount(1, 2));
      default -> {
        if (DateField.find(name) == null) {
          throw SqlError.unsupported("the function " + name);
        }
        Call field = bindField(name, arguments.getOnly());
        yield name.equals("YEAR")
            ? new Call(field.operator(), SqlType.YEAR, field.operands())
            : field;
      }
    };
  }

  private Call bindWeek(Arguments arguments) {
    BoundExpression mode = coercions.toLong(arguments.requireCount(1, 2).getOrDefault(1, 0L));
    return Call.of(
        Operator.valueOf(arguments.functionName()),
        SqlType.BIGINT,
        coercions.convert(arguments.get(0), SqlType.DATE),
        Call.of(Operator.COALESCE, SqlType.BIGINT, mode, Constant.of(0L)));
  }

  private Call bindParsing(BoundExpression text, BoundExpression format) {
    SqlType type = Coercions.PRECISE_DATETIME;
    if (format.isConstant() && !containsVariable.test(format)) {
      Object value =
          ArithmeticBinder.isLiteral(format) ? ArithmeticBinder.evaluateConstant(format) : null;
      if (value == null) {
        throw SqlError.unsupported(
            "STR_TO_DATE with a constant format other than a string literal");
      }
      type = DateParser.getResultType(TextFormat.toText(value));
    }
    return Call.of(Operator.STR_TO_DATE, type, coercions.toText(text), coercions.toText(format));
  }

  private BoundExpression bindNow(Arguments arguments) {
    int scale =
        Math.clamp(
            ArithmeticBinder.evaluateLiteral(arguments.getOrDefault(0, 0L)), 0, Integer.MAX_VALUE);
    SqlType type =
        TypeNames.resolve("DATETIME", List.of(scale), false, List.of(), Collation.BINARY);
    Call now = Call.of(Operator.TRUNCATE_TIME, type, scope.bindSessionValue(SessionValue.NOW));
    return arguments.functionName().startsWith("UTC_")
        ? now
        : scope.getTimeZone().convertFromUtc(now);
  }

  private BoundExpression bindTime(BoundExpression value) {
    if (value.type().getFamily().isStringOrBytes()) {
      throw SqlError.unsupported("TIME() of a string; use CAST(... AS TIME)");
    }
    boolean isPrecise = value instanceof ParameterSlot && value.type().kind() != TypeKind.DATE;
    return bindConversion(
        value, isPrecise ? Coercions.PRECISE_TIME : SqlType.ofTime(getSecondsScale(value)));
  }

  /** Is a call even if it changes nothing, so that the result is not described as a column. */
  private static Call bindConversion(BoundExpression value, SqlType type) {
    Coercions.checkConvertible(value.type(), type);
    return Call.of(Operator.CAST, type, value);
  }

  /** On a TIME, or text that may be one, EXTRACT has other rules than HOUR() and the others. */
  private Call bindExtract(Arguments arguments) {
    BoundExpression value = arguments.get(1);
    String unitName = getUnitName(arguments.get(0));
    boolean isTime =
        value.type().getFamily() == TypeFamily.TIME && ArgumentTypes.acceptsAnyTime(unitName);
    if (!isTime && value.type().getFamily() != TypeFamily.DATETIME) {
      throw SqlError.unsupported(
          "EXTRACT from " + value.type().kind() + "; add CAST(... AS DATETIME)");
    }
    if (Coercions.isMalformedParameter(value) && ArgumentTypes.acceptsAnyTime(unitName)) {
      // MySQL reads text that is no date as a time.
      throw SqlError.unsupported(
          "EXTRACT from a string parameter that is not a date; use " + unitName + "()");
    }
    Call field = bindField(unitName, value);
    return new Call(
        isTime ? Operator.EXTRACT_SIGNED : field.operator(),
        unitName.equals("MICROSECOND")
            ? IntegerDigits.createType(SqlType.MAX_SECONDS_SCALE)
            : field.type(),
        field.operands());
  }

  private Call bindField(String fieldName, BoundExpression value) {
    DateField field = DateField.find(fieldName);
    if (field == null) {
      throw SqlError.unsupported("EXTRACT of " + fieldName);
    }
    SqlType type = field.isTimeField() ? Coercions.PRECISE_TIME : SqlType.DATE;
    return Call.of(
        Operator.EXTRACT, SqlType.BIGINT, Constant.of(fieldName), coercions.convert(value, type));
  }

  private Call bindAddition(
      BoundExpression unitName, BoundExpression amount, BoundExpression date, long sign) {
    IntervalUnit unit = IntervalUnit.forName(getUnitName(unitName));
    for (SqlType operandType : List.of(date.type(), amount.type())) {
      if (operandType.getFamily() == TypeFamily.BYTES || operandType.kind() == TypeKind.JSON) {
        throw SqlError.unsupported("date arithmetic on " + operandType.kind());
      }
    }
    BoundExpression number =
        unit == IntervalUnit.SECOND ? toSeconds(amount) : coercions.toLong(amount);
    BoundExpression signedAmount =
        sign > 0
            ? number
            : Call.of(Operator.NEGATE, SqlType.ofDecimal(number.type().scale()), number);
    BoundExpression start =
        date.type().getFamily() == TypeFamily.STRING || date.type().kind() == TypeKind.NULL
            ? coercions.toText(date)
            : coercions.toDate(date);
    int amountScale =
        unit == IntervalUnit.MICROSECOND ? SqlType.MAX_SECONDS_SCALE : getSecondsScale(number);
    SqlType type;
    if (start.type().getFamily() == TypeFamily.STRING) {
      type = SqlType.STRING;
    } else if (start.type().kind() == TypeKind.DATE && unit.isDateUnit()) {
      type = SqlType.DATE;
    } else {
      type = SqlType.ofDateTime(Math.max(start.type().scale(), amountScale));
    }
    return Call.of(Operator.DATE_ADD, type, Constant.of(unit.name()), signedAmount, start);
  }

  /** MySQL reads text as a DECIMAL here, and so warns about empty text. */
  private BoundExpression toSeconds(BoundExpression amount) {
    return amount.type().getFamily() == TypeFamily.STRING
        ? coercions.convert(
            coercions.convert(amount, SqlType.ofDecimal(SqlType.MAX_SCALE)), SqlType.DOUBLE)
        : coercions.toNumber(amount);
  }

  private static Call bindTimeDifference(BoundExpression left, BoundExpression right) {
    TypeFamily family = left.type().getFamily();
    if (!family.isTemporal()
        || family != right.type().getFamily()
        || (left.type().kind() == TypeKind.DATE) != (right.type().kind() == TypeKind.DATE)) {
      throw SqlError.unsupported("TIMEDIFF of values that are not of one date or time type");
    }
    return Call.of(
        Operator.TIMEDIFF,
        SqlType.ofTime(Math.max(left.type().scale(), right.type().scale())),
        left,
        right);
  }

  private Call bindZoneConversion(Arguments arguments) {
    BoundExpression value = arguments.get(0);
    int scale =
        value.type().getFamily() == TypeFamily.DATETIME
            ? value.type().scale()
            : getTextScale(value);
    return Call.of(
        Operator.CONVERT_TZ,
        SqlType.ofDateTime(scale),
        coercions.convert(value, Coercions.PRECISE_DATETIME),
        coercions.toText(arguments.get(1)),
        coercions.toText(arguments.get(2)));
  }

  /**
   * Throws error 1235 if {@code operand} is a DAYNAME, which MySQL reads as the weekday's number in
   * most contexts.
   */
  @SuppressWarnings("ReferenceEquality") // DATE_FORMAT can have an equal format.
  static void checkNoDayName(BoundExpression operand) {
    if (!(operand instanceof Call call)) {
      return;
    }
    switch (call.operator()) {
      case CONVERT, BRANCH_CONVERT -> checkNoDayName(call.operands().getFirst());
      case CASE -> Logic.getBranches(call).forEach(DateFunctionBinder::checkNoDayName);
      default -> {
        if (call.operator() == Operator.DATE_FORMAT
            && call.operands().getLast() == DAY_NAME_FORMAT) {
          throw SqlError.unsupported("DAYNAME as a number; use WEEKDAY");
        }
      }
    }
  }

  private Call bindFormat(BoundExpression date, BoundExpression format) {
    return Call.of(
        Operator.DATE_FORMAT, SqlType.STRING, coercions.toDate(date), coercions.toText(format));
  }

  private Call bindUnixTime(BoundExpression value) {
    if (value.type().getFamily() == TypeFamily.BYTES) {
      throw SqlError.unsupported("UNIX_TIMESTAMP of a binary string");
    }
    Coercions.checkConvertible(value.type(), Coercions.PRECISE_DATETIME);
    int scale =
        value.type().getFamily() == TypeFamily.DATETIME
            ? value.type().scale()
            : getTextScale(value);
    return Call.of(
        Operator.UNIX_TIMESTAMP,
        scale == 0 ? SqlType.BIGINT : SqlType.ofDecimal(scale),
        scope
            .getTimeZone()
            .convertToUtc(
                Coercions.isMalformedParameter(value) ? value.getOperands().getFirst() : value));
  }

  /** A literal has the fractional digits that it is written with, and other text can have six. */
  private int getTextScale(BoundExpression text) {
    if (!ArithmeticBinder.isLiteral(text) || containsVariable.test(text)) {
      return SqlType.MAX_SECONDS_SCALE;
    }
    Object value = ArithmeticBinder.evaluateConstant(text);
    return value == null ? 0 : Temporals.countFractionDigits(TextFormat.toText(value));
  }

  private BoundExpression bindFromUnixTime(Arguments arguments) {
    BoundExpression seconds = coercions.toNumber(arguments.get(0));
    BoundExpression dateTime =
        scope
            .getTimeZone()
            .convertFromUtc(
                Call.of(
                    Operator.FROM_UNIXTIME, SqlType.ofDateTime(getSecondsScale(seconds)), seconds));
    return arguments.values().size() == 1 ? dateTime : bindFormat(dateTime, arguments.get(1));
  }

  private static int getSecondsScale(BoundExpression value) {
    return value.type().getFamily() == TypeFamily.FLOATING_POINT
        ? SqlType.MAX_SECONDS_SCALE
        : Math.min(value.type().scale(), SqlType.MAX_SECONDS_SCALE);
  }

  private static String getUnitName(BoundExpression argument) {
    if (argument instanceof Constant constant && constant.value() instanceof String name) {
      return name;
    }
    throw SqlError.SYNTAX.toException("Expected an interval unit, such as DAY");
  }
}
