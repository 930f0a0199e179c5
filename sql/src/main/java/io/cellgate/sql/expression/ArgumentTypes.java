package io.cellgate.sql.expression;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The types that MySQL gives to parameters that are arguments of functions. */
final class ArgumentTypes {
  private static final SqlType DECIMAL = SqlType.ofDecimal(SqlType.MAX_SCALE);
  private static final SqlType DATETIME = Coercions.PRECISE_DATETIME;

  private ArgumentTypes() {}

  static SqlType getDefault(Expression.Call call, int index) {
    if (MathFunctions.takesDoubles(call.name())) {
      return SqlType.DOUBLE;
    }
    return switch (call.name()) {
      case "CHAR", "MAKEDATE" -> SqlType.BIGINT;
      case "IF", "SPACE" -> index == 0 ? SqlType.BIGINT : SqlType.STRING;
      case "ABS", "SIGN", "MOD", "FLOOR", "CEIL", "CEILING" -> SqlType.DOUBLE;
      case "ROUND", "TRUNCATE" -> index == 0 ? DECIMAL : SqlType.BIGINT;
      case "SUBSTRING", "SUBSTR", "MID" -> index > 0 ? SqlType.BIGINT : SqlType.STRING;
      case "LEFT", "RIGHT", "REPEAT", "LPAD", "RPAD", "SHA2" ->
          index == 1 ? SqlType.BIGINT : SqlType.STRING;
      case "LOCATE", "SUBSTRING_INDEX" -> index == 2 ? SqlType.BIGINT : SqlType.STRING;
      case "WEEK", "YEARWEEK" -> index == 0 ? DATETIME : SqlType.BIGINT;
      case "FROM_UNIXTIME" -> index == 0 ? DECIMAL : SqlType.STRING;
      case "DATE_FORMAT", "CONVERT_TZ" -> index == 0 ? DATETIME : SqlType.STRING;
      case "DATE",
          "DAYOFMONTH",
          "MONTHNAME",
          "DAYNAME",
          "EXTRACT",
          "TIMESTAMPDIFF",
          "DATEDIFF",
          "LAST_DAY",
          "UNIX_TIMESTAMP" ->
          DATETIME;
      case "TIME", "TIMEDIFF" -> Coercions.PRECISE_TIME;
      case "DATE_ADD", "DATE_SUB", "ADDDATE", "SUBDATE" ->
          getIntervalType(
              call.arguments().getLast() instanceof Expression.Interval interval
                  ? interval.unit()
                  : "DAY",
              index == 0);
      case "TIMESTAMPADD" ->
          getIntervalType(
              call.arguments().getFirst() instanceof Literal unit
                  ? String.valueOf(Literals.toValue(unit))
                  : "DAY",
              index == 2);
      default -> getFieldType(DateField.find(call.name()));
    };
  }

  /** Returns whether the function's result depends on the characters that a string's bytes form. */
  static boolean countsCharacters(String functionName) {
    return functionName.matches(
        "LEFT|RIGHT|SUBSTR(ING)?|MID|[LR]PAD|REVERSE|CHAR(ACTER)?_LENGTH|LOCATE|INSTR|ORD|UPPER|LOWER|[UL]CASE");
  }

  /** Returns whether a parameter of the function can be a time, a date or the text of either. */
  static boolean acceptsAnyTime(String functionName) {
    DateField field = DateField.find(functionName);
    return functionName.equals("TIMEDIFF") || (field != null && field.isTimeField());
  }

  private static SqlType getFieldType(@Nullable DateField field) {
    return field == null || field.isTimeField() ? SqlType.STRING : DATETIME;
  }

  private static SqlType getIntervalType(String unitName, boolean isDate) {
    IntervalUnit unit = IntervalUnit.forName(unitName);
    if (isDate) {
      return unit.isDateUnit() ? SqlType.DATE : DATETIME;
    }
    return unit == IntervalUnit.SECOND ? DECIMAL : SqlType.BIGINT;
  }
}
