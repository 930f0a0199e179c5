package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code time_zone} of a session. A value of type TIMESTAMP is always in UTC, so rows, keys and
 * sorts do not depend on the session. It becomes a local DATETIME where it is an operand or a
 * result.
 */
public record SessionTimeZone(int offsetSeconds) {
  public static final SessionTimeZone UTC = new SessionTimeZone(0);

  private static final Pattern TEXT_WITH_OFFSET = Pattern.compile("\\d[+-]\\d\\d:\\d\\d\\s*+$");
  private static final Set<Operator> COMPARISONS =
      EnumSet.of(
          Operator.EQUAL,
          Operator.NOT_EQUAL,
          Operator.NULL_SAFE_EQUAL,
          Operator.LESS,
          Operator.LESS_OR_EQUAL,
          Operator.GREATER,
          Operator.GREATER_OR_EQUAL,
          Operator.IN,
          Operator.IS_NULL);
  private static final Set<Operator> CONVERSIONS =
      EnumSet.of(
          Operator.CONVERT, Operator.CAST, Operator.BRANCH_CONVERT, Operator.COMPARISON_CONVERT);

  /** Throws error 1298 for an unknown zone, and 1235 for one whose offset varies. */
  public static SessionTimeZone parse(String name) {
    ZoneId zone = TimeZones.findZone(name);
    if (zone == null) {
      throw SqlError.UNKNOWN_TIME_ZONE.toException(
          "Unknown or incorrect time zone: " + Assignment.quote(name));
    }
    if (!zone.getRules().isFixedOffset()) {
      throw SqlError.unsupported(
          "the session time zone '" + name + "'; use an offset such as '+01:00', or CONVERT_TZ");
    }
    return new SessionTimeZone(zone.getRules().getOffset(Instant.EPOCH).getTotalSeconds());
  }

  /**
   * Returns whether {@code expression}, which is bound in UTC, means something else in another
   * zone.
   */
  public static boolean dependsOnZone(BoundExpression expression) {
    return isTimestamp(expression)
        || (expression instanceof Call call
            && (call.operator() == Operator.FROM_UNIXTIME
                || call.operator() == Operator.UNIX_TIMESTAMP
                || (parsesLastOperand(call) && canHaveOffset(call.operands().getLast()))))
        || expression.getOperands().stream().anyMatch(SessionTimeZone::dependsOnZone);
  }

  /**
   * Like {@link #dependsOnZone(BoundExpression)}, for the value of a column of {@code columnType}.
   */
  public static boolean dependsOnZone(BoundExpression value, SqlType columnType) {
    return dependsOnZone(value)
        || columnType.kind() == TypeKind.TIMESTAMP
        || (columnType.getFamily().isTemporal() && canHaveOffset(value));
  }

  /** Returns whether {@code text} ends with a time zone offset. */
  public static boolean hasOffset(Object text) {
    return TEXT_WITH_OFFSET.matcher(TextFormat.toText(text)).find();
  }

  private static boolean canHaveOffset(BoundExpression value) {
    return value.type().getFamily().isStringOrBytes()
        && (!(value instanceof Constant constant)
            || hasOffset(Objects.requireNonNullElse(constant.value(), "")));
  }

  private static boolean parsesLastOperand(Call call) {
    return call.operator() == Operator.DATE_ADD
        || (CONVERSIONS.contains(call.operator()) && call.type().getFamily().isTemporal());
  }

  /** Returns the stored {@code value} of {@code type} as the session shows it. */
  public Object localizeValue(SqlType type, Object value) {
    return type.kind() == TypeKind.TIMESTAMP
        ? ((LocalDateTime) value).plusSeconds(offsetSeconds)
        : value;
  }

  public boolean isUtc() {
    return offsetSeconds == 0;
  }

  /** Returns {@code value} in local time if it is a TIMESTAMP of a row. */
  public BoundExpression localizeTimestamp(BoundExpression value) {
    return isTimestamp(value) ? convertFromUtc(value) : value;
  }

  /**
   * Throws error 1235 for a conversion that no expression makes, and that would therefore use UTC.
   */
  public void checkImplicitConversion(SqlType source, SqlType target) {
    if (!isUtc()
        && source.kind() != TypeKind.NULL
        && (source.kind() == TypeKind.TIMESTAMP) != (target.kind() == TypeKind.TIMESTAMP)) {
      throw SqlError.unsupported(
          "mixing TIMESTAMP with another type here while time_zone is not UTC; add CAST(... AS DATETIME)");
    }
  }

  /**
   * Corrects those of {@code values} that were parsed from {@code arguments} with an offset, which
   * gave UTC.
   */
  public void localizeParameters(@Nullable Object[] arguments, @Nullable Object[] values) {
    for (int index = 0; !isUtc() && index < arguments.length; index++) {
      SqlType type = SqlType.ofValue(values[index]);
      if (arguments[index] instanceof String text
          && type.getFamily().isTemporal()
          && hasOffset(text)) {
        values[index] = Temporals.convert(type, localizeText(text, offsetSeconds));
      }
    }
  }

  /** Replaces each Instant among the {@code parameters} of a client by its local time. */
  public void localizeInstants(@Nullable Object[] parameters) {
    for (int index = 0; index < parameters.length; index++) {
      if (parameters[index] instanceof Instant instant) {
        LocalDateTime local =
            LocalDateTime.ofInstant(instant, ZoneOffset.ofTotalSeconds(offsetSeconds));
        if (!Temporals.isInRange(local)) {
          throw SqlError.DATETIME_OVERFLOW.toException(
              "Parameter %s is out of range in this time zone".formatted(instant));
        }
        parameters[index] = local;
      }
    }
  }

  BoundExpression convertFromUtc(BoundExpression dateTime) {
    return createShift(dateTime, offsetSeconds);
  }

  BoundExpression convertToUtc(BoundExpression dateTime) {
    return createShift(localizeText(dateTime), -offsetSeconds);
  }

  /** Returns the local {@code value} as a column of {@code columnType} must get it. */
  BoundExpression convertAssigned(BoundExpression value, SqlType columnType) {
    if (columnType.kind() == TypeKind.TIMESTAMP) {
      return convertToUtc(value);
    }
    return columnType.getFamily().isTemporal() ? localizeText(value) : value;
  }

  /**
   * Moves each comparison of a TIMESTAMP to UTC, so that an index can serve it, and makes text with
   * an offset of its own local before it is parsed. It is idempotent.
   */
  BoundExpression adjustCalls(BoundExpression expression) {
    if (isUtc() || !(expression instanceof Call call)) {
      return expression;
    }
    List<BoundExpression> operands = new ArrayList<>(call.operands());
    operands.replaceAll(this::adjustCalls);
    if (COMPARISONS.contains(call.operator())
        && operands.stream().anyMatch(SessionTimeZone::isLocalTimestamp)
        && operands.stream()
            .allMatch(operand -> operand.type().getFamily() == TypeFamily.DATETIME)) {
      operands.replaceAll(operand ->
          isLocalTimestamp(operand) ? operand.getOperands().getFirst() : convertToUtc(operand));
    } else if (parsesLastOperand(call)) {
      operands.add(localizeText(operands.removeLast()));
    }
    return operands.equals(call.operands())
        ? call
        : new Call(call.operator(), call.type(), operands);
  }

  /**
   * A value that is invalid, or would leave the range of dates, is no TIMESTAMP and stays as it is.
   */
  static Object shiftValue(Call call, Object[] values) {
    LocalDateTime dateTime = Temporals.toDateTime(values[0]);
    if (dateTime == null) {
      return values[0];
    }
    LocalDateTime shifted = dateTime.plusSeconds((Long) values[1]);
    return Temporals.isInRange(shifted) ? shifted : dateTime;
  }

  static Object localizeText(Object text, long offsetSeconds) {
    LocalDateTime utc = hasOffset(text) ? Temporals.toDateTime(text) : null;
    return utc == null ? text : TextFormat.toText(utc.plusSeconds(offsetSeconds));
  }

  private BoundExpression localizeText(BoundExpression value) {
    boolean isLocal =
        isUtc()
            || !value.type().getFamily().isStringOrBytes()
            || (value instanceof Call call && call.operator() == Operator.LOCAL_TEXT);
    return isLocal
        ? value
        : Call.of(Operator.LOCAL_TEXT, value.type(), value, Constant.of((long) offsetSeconds));
  }

  private static BoundExpression createShift(BoundExpression value, long seconds) {
    int scale =
        value.type().getFamily().isTemporal() ? value.type().scale() : SqlType.MAX_SECONDS_SCALE;
    return seconds == 0
        ? value
        : Call.of(Operator.SHIFT_ZONE, SqlType.ofDateTime(scale), value, Constant.of(seconds));
  }

  private static boolean isTimestamp(BoundExpression value) {
    return value instanceof ColumnSlot && value.type().kind() == TypeKind.TIMESTAMP;
  }

  private static boolean isLocalTimestamp(BoundExpression value) {
    return value instanceof Call call
        && call.operator() == Operator.SHIFT_ZONE
        && isTimestamp(call.operands().getFirst());
  }
}
