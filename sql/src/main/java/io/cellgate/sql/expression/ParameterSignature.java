package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The derived parameter types of a prepared statement, and MySQL's rule for the values of one
 * execution. A string is read as its derived type if it can be. If every value then fits its
 * derived type, those types hold; otherwise every parameter takes the type of its value.
 */
public final class ParameterSignature {
  private static final SqlType DECIMAL = SqlType.ofDecimal(SqlType.MAX_SCALE);

  /** A DOUBLE keeps every decimal number of this many digits. */
  private static final int DOUBLE_DIGITS = 15;

  /** MySQL reads text with more integer digits as {@link #MAX_DECIMAL}. */
  private static final int MAX_PARSED_INTEGER_DIGITS = 81;

  private static final BigDecimal MAX_DECIMAL = new BigDecimal("9".repeat(SqlType.MAX_PRECISION));

  private final List<BoundExpression> slots;
  private final List<SqlType> describedTypes;
  private final List<Mode> modes;

  /** By index, the parameters of the same operator, if it has no other source of a type. */
  private final Map<Integer, List<Integer>> siblings;

  /** The parameters that a CASE, COALESCE or the like can return. */
  private final Set<Integer> branchIndexes;

  /** How a parameter gets its type. */
  enum Mode {
    DERIVED,
    /** The operand of CAST: a string is read as the derived type, and then any type fits. */
    INHERITED,
    /** INHERITED, in a function whose parameters are all strings, so that only text fits. */
    INHERITED_TEXT,
    /** DERIVED from a number or time beside MIN or MAX, inside which MySQL keeps it a string. */
    AGGREGATED,
    /** DERIVED from YEAR(), for which MySQL reads text only when it is used, and checks no sign. */
    YEAR,
    /** DERIVED, inside a function that MySQL applies to the bytes of a binary value. */
    CHARACTERS,
    /** DERIVED inside TIME(), where a DATE fits too. */
    TIME_PART,
    /** DERIVED from a column, whose collation it then has with the column's coercibility. */
    COLUMN_COLLATION,
    /** DERIVED, as the operand of a negation, whose result is signed. */
    NEGATED,
    /** An assigned value or a row count, which is used as it was sent. */
    ACTUAL
  }

  /**
   * The parameters of one execution.
   *
   * @param expressions what each placeholder stands for in a plan that runs with {@code values}
   */
  public record Binding(
      @Nullable Object[] values, List<BoundExpression> expressions, boolean usesDerivedTypes) {}

  ParameterSignature(
      List<BoundExpression> slots,
      List<SqlType> describedTypes,
      List<Mode> modes,
      Map<Integer, List<Integer>> siblings,
      Set<Integer> branchIndexes) {
    this.slots = slots;
    this.describedTypes = describedTypes;
    this.modes = modes;
    this.siblings = siblings;
    this.branchIndexes = branchIndexes;
  }

  /** Returns the types that PREPARE reports, from which drivers choose how to send each value. */
  public List<SqlType> getDescribedTypes() {
    return describedTypes;
  }

  /** Returns a value that a client sent as a value of an expression. */
  public static @Nullable Object toValue(@Nullable Object parameter) {
    return parameter instanceof BigInteger unsigned
        ? Numbers.fromUnsignedBits(unsigned.longValue())
        : parameter;
  }

  /**
   * Returns the result of {@link #bindValues} if each parameter is an integer or a string that its
   * derived type holds as it is, and otherwise null. It raises no warning.
   */
  public @Nullable Binding bindUnchangedValues(@Nullable Object[] parameters) {
    for (int index = 0; index < parameters.length; index++) {
      SqlType type = slots.get(index).type();
      boolean isUnchanged =
          parameters[index] instanceof Long
              ? type.getFamily() == TypeFamily.INTEGER && !type.unsigned()
              : parameters[index] instanceof String
                  && type.getFamily() == TypeFamily.STRING
                  && type.kind() != TypeKind.JSON;
      if (!isUnchanged || modes.get(index) != Mode.DERIVED) {
        return null;
      }
    }
    return new Binding(parameters, slots, true);
  }

  /** {@code parameters} are values, with BigInteger for the integers that were sent as unsigned. */
  public Binding bindValues(@Nullable Object[] parameters) {
    @Nullable Object[] values = parameters.clone();
    boolean usesDerivedTypes = true;
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      SqlType type = slots.get(index).type();
      Mode mode = modes.get(index);
      if (value != null && mode == Mode.INHERITED_TEXT) {
        usesDerivedTypes &= isText(value);
        mode = Mode.INHERITED;
      }
      if (value != null && mode == Mode.AGGREGATED) {
        usesDerivedTypes &= isText(value);
      } else if (value != null && mode == Mode.YEAR) {
        usesDerivedTypes &= acceptsYear(value);
      } else if (value != null && (mode != Mode.ACTUAL || isParsedBeforeAssignment(type, value))) {
        value = isText(value) ? parseText(type, value) : value;
        // MySQL reads no further text after a value that does not fit.
        if (usesDerivedTypes
            && isText(value)
            && type.getFamily().isExactNumber()
            && mode != Mode.INHERITED) {
          value = saturateOverflowingText(type, value);
        }
        if (value instanceof Number && type.getFamily().isTemporal() && mode != Mode.INHERITED) {
          Object number = requireNonNull(toValue(value));
          boolean isDate =
              type.getFamily() == TypeFamily.DATETIME
                  && Temporals.isDateWithoutTime(TextFormat.toText(number));
          value =
              convertToTemporal(
                  isDate
                      ? SqlType.DATE
                      : type.kind() == TypeKind.DATE ? Coercions.PRECISE_DATETIME : type,
                  number);
        }
        values[index] = value;
        usesDerivedTypes &=
            mode == Mode.INHERITED
                || mode == Mode.ACTUAL
                || acceptsValue(type, value)
                || (mode == Mode.TIME_PART && value instanceof LocalDate);
      }
    }
    // Most executions keep every slot, and then find their plan by the identity of the list.
    List<BoundExpression> changedSlots = null;
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      if (isAssignedToString(index)) {
        value = truncateToSeconds(value);
      } else if (value != null && usesDerivedTypes && modes.get(index) == Mode.AGGREGATED) {
        value = parseAggregatedText(slots.get(index).type(), value);
      }
      BoundExpression expression =
          value == null ? slots.get(index) : bindValue(index, value, usesDerivedTypes);
      if (value == null && modes.get(index) == Mode.ACTUAL) {
        expression = new ParameterSlot(index, SqlType.NULL);
      } else if (value == null && !usesDerivedTypes) {
        expression = bindNullBySiblings(index, parameters);
      }
      if (!expression.equals(slots.get(index))) {
        changedSlots = changedSlots == null ? new ArrayList<>(slots) : changedSlots;
        changedSlots.set(index, expression);
      }
      values[index] = value == null ? null : convertValue(expression, toValue(value));
    }
    return new Binding(values, changedSlots == null ? slots : changedSlots, usesDerivedTypes);
  }

  /** Returns whether a DOUBLE type that {@code derived} lacks would round an exact parameter. */
  boolean roundsExactValue(ParameterSignature derived, @Nullable Object[] parameters) {
    return IntStream.range(0, parameters.length)
        .anyMatch(index ->
            slots.get(index).type().getFamily() == TypeFamily.FLOATING_POINT
                && derived.slots.get(index).type().getFamily().isExactNumber()
                && exceedsDoublePrecision(toValue(parameters[index])));
  }

  private static boolean exceedsDoublePrecision(@Nullable Object value) {
    boolean isExactNumber =
        value instanceof Long
            || value instanceof BigDecimal
            || (value != null && isText(value) && Numbers.isNumber(TextFormat.toText(value)));
    return isExactNumber && Numbers.toDecimal(requireNonNull(value)).precision() > DOUBLE_DIGITS;
  }

  boolean hasTypesOf(ParameterSignature other) {
    return slots.equals(other.slots);
  }

  /** Returns the signature in which each value of {@code binding} but NULL has kept its type. */
  ParameterSignature withTypesOf(Binding binding) {
    List<BoundExpression> newSlots = new ArrayList<>(slots);
    List<Mode> newModes = new ArrayList<>(modes);
    for (int index = 0; index < slots.size(); index++) {
      Mode mode = modes.get(index);
      if (binding.values()[index] != null && mode != Mode.ACTUAL) {
        newSlots.set(index, binding.expressions().get(index));
        newModes.set(
            index,
            switch (mode) {
              case YEAR, AGGREGATED -> Mode.DERIVED;
              case INHERITED_TEXT -> Mode.INHERITED;
              default -> mode;
            });
      }
    }
    return new ParameterSignature(newSlots, describedTypes, newModes, siblings, branchIndexes);
  }

  /**
   * Returns whether the type that YEAR() derives holds {@code value}, and refuses what MySQL
   * misreads.
   */
  private static boolean acceptsYear(Object value) {
    boolean isInteger = value instanceof Long || value instanceof BigInteger;
    if ((isInteger || isText(value))
        && !TextFormat.toText(requireNonNull(toValue(value))).matches("\\d{1,18}")) {
      throw SqlError.unsupported(
          "the parameter "
              + Assignment.quote(requireNonNull(toValue(value)))
              + " beside YEAR(); add a CAST");
    }
    return isInteger || isText(value);
  }

  /** MySQL cuts such text to its integer part, whatever the type is. */
  private static Long parseAggregatedText(SqlType type, Object value) {
    String text = TextFormat.toText(value);
    if (!type.getFamily().isNumber()
        || !text.matches((type.unsigned() ? "" : "-?") + "\\d{1,18}")) {
      throw SqlError.unsupported(
          "the string parameter %s in MIN or MAX as a %s; add a CAST"
              .formatted(Assignment.quote(value), type.kind()));
    }
    return Long.valueOf(text);
  }

  /** MySQL wraps the digits of such text around, so that -1 equals 2^64 - 1. */
  private static void checkMalformedInteger(SqlType type, Object text) {
    BigDecimal prefix = Numbers.toDecimal(Conversions.truncateText(text));
    if (prefix.compareTo(Numbers.MAX_SIGNED) > 0 || (type.unsigned() && prefix.signum() < 0)) {
      throw SqlError.unsupported(
          "the malformed parameter %s as a %s; add a CAST"
              .formatted(Assignment.quote(text), type.toSql()));
    }
  }

  /** MySQL reads these strings before it assigns them, which changes their errors and notes. */
  private static boolean isParsedBeforeAssignment(SqlType type, Object value) {
    return value instanceof String text
        && (type.unsigned()
            ? text.startsWith("-")
            : type.kind() == TypeKind.TIME && Temporals.hasDatePart(text));
  }

  /** When the other parameters take the types of their values, NULL derives its type from them. */
  private BoundExpression bindNullBySiblings(int index, @Nullable Object[] parameters) {
    for (int sibling : siblings.getOrDefault(index, List.of())) {
      Object value = parameters[sibling];
      if (value != null) {
        return isText(value) ? slots.get(index) : new ParameterSlot(index, getActualType(value));
      }
    }
    return slots.get(index);
  }

  private boolean isAssignedToString(int index) {
    return modes.get(index) == Mode.ACTUAL && slots.get(index).type().getFamily().isStringOrBytes();
  }

  /** MySQL formats an assigned time with the fractional digits of the derived type. */
  private static @Nullable Object truncateToSeconds(@Nullable Object value) {
    return switch (value) {
      case LocalDateTime dateTime -> dateTime.truncatedTo(ChronoUnit.SECONDS);
      case Duration time -> time.truncatedTo(ChronoUnit.SECONDS);
      case null, default -> value;
    };
  }

  private BoundExpression bindValue(int index, Object value, boolean usesDerivedTypes) {
    SqlType derived = slots.get(index).type();
    Mode mode = modes.get(index);
    if (mode == Mode.ACTUAL) {
      return new ParameterSlot(index, SqlType.ofValue(toValue(value)));
    }
    if (mode == Mode.NEGATED && value instanceof BigInteger unsigned) {
      if (usesDerivedTypes ? derived.unsigned() : unsigned.bitLength() == Long.SIZE) {
        // MySQL reports an overflow.
        throw SqlError.unsupported("negating the unsigned parameter " + value + "; add a CAST");
      }
      return usesDerivedTypes ? slots.get(index) : new ParameterSlot(index, SqlType.BIGINT);
    }
    if (mode == Mode.COLUMN_COLLATION
        && !usesDerivedTypes
        && derived.getFamily() == TypeFamily.STRING
        && isText(value)) {
      // MySQL then keeps the column's collation, but with the coercibility of a literal.
      throw SqlError.unsupported(
          "NULLIF or FIELD of a parameter and a string column while another parameter has an unexpected"
              + " type; add a CAST");
    }
    if (mode == Mode.COLUMN_COLLATION
        && usesDerivedTypes
        && derived.kind() == TypeKind.TIME
        && value instanceof LocalDateTime) {
      // MySQL returns the date too.
      throw SqlError.unsupported("NULLIF of a parameter with a date and a TIME column; add a CAST");
    }
    if (mode == Mode.INHERITED
        && usesDerivedTypes
        && derived.getFamily().isStringOrBytes()
        && (value instanceof Duration || value instanceof LocalDateTime)
        && value.equals(truncateToSeconds(value))) {
      // MySQL's text then has no fractional digits.
      return new ParameterSlot(
          index, value instanceof Duration ? SqlType.ofTime(0) : SqlType.ofDateTime(0));
    }
    if (mode == Mode.INHERITED || mode == Mode.INHERITED_TEXT || !usesDerivedTypes) {
      return new ParameterSlot(index, getActualType(value));
    }
    if (value instanceof LocalDate
        && derived.kind() == TypeKind.DATETIME
        && branchIndexes.contains(index)) {
      // MySQL keeps it a DATE, which has no digits of a time as a number or in NULLIF.
      return Call.of(Operator.CONVERT, derived, new ParameterSlot(index, SqlType.DATE));
    }
    if (!isText(value)) {
      return slots.get(index);
    }
    if (derived.getFamily() == TypeFamily.INTEGER) {
      checkMalformedInteger(derived, value);
    }
    if (!derived.getFamily().isStringOrBytes()) {
      // Malformed text is converted where it is used, so that it raises its warning there.
      return Call.of(Operator.CONVERT, derived, new ParameterSlot(index, getActualType(value)));
    }
    if (derived.kind() == TypeKind.JSON && value instanceof byte[]) {
      throw SqlError.unsupported("a binary parameter beside a JSON value; send a string");
    }
    boolean isBytes =
        value instanceof byte[] bytes && Literals.decodeString(bytes) instanceof byte[];
    if (mode == Mode.CHARACTERS
        && !isBytes
        && derived.getFamily() == TypeFamily.STRING
        && value instanceof byte[] bytes
        && TextFormat.toText(bytes).length() != bytes.length) {
      throw SqlError.unsupported(
          "a binary parameter with non-ASCII text in this function; send a string");
    }
    if (mode == Mode.COLUMN_COLLATION && !isBytes && derived.kind() == TypeKind.VARCHAR) {
      return Call.of(Operator.CAST, derived, new ParameterSlot(index, getActualType(value)));
    }
    return isBytes ? new ParameterSlot(index, SqlType.BYTES) : slots.get(index);
  }

  private static @Nullable Object convertValue(BoundExpression expression, @Nullable Object value) {
    SqlType type = expression.type();
    if (value == null || expression instanceof Call) {
      return value != null && type.getFamily() == TypeFamily.DECIMAL ? limitPrefix(value) : value;
    }
    return switch (type.getFamily()) {
      case NULL, INTEGER -> value;
      case DECIMAL -> Numbers.toDecimal(value);
      case FLOATING_POINT -> Numbers.toDouble(value);
      case STRING -> TextFormat.toText(value);
      case BYTES -> TextFormat.toBytes(value);
      case DATETIME, TIME -> convertToTemporal(type, value);
    };
  }

  private static Object convertToTemporal(SqlType type, Object value) {
    Object temporal = Temporals.convert(type, value);
    if (temporal == null) {
      throw SqlError.unsupported(
          "the parameter " + Assignment.quote(value) + " as a " + type.kind());
    }
    return temporal;
  }

  private static boolean isText(Object value) {
    return value instanceof String || value instanceof byte[];
  }

  /** Returns {@code value} itself if it is not a number, date or time, as {@code type} needs. */
  private static Object parseText(SqlType type, Object value) {
    TypeFamily family = type.getFamily();
    if (family.isStringOrBytes()) {
      return value;
    }
    String text = TextFormat.toText(value);
    if (family == TypeFamily.TIME && Temporals.hasIsoSeparator(text)) {
      return value;
    }
    if (family.isTemporal()) {
      SqlType parsedType =
          family == TypeFamily.TIME && !Temporals.hasDatePart(text)
              ? type
              : Temporals.isDateWithoutTime(text) ? SqlType.DATE : Coercions.PRECISE_DATETIME;
      return Objects.requireNonNullElse(Temporals.convert(parsedType, text), value);
    }
    if (!Numbers.isNumber(text)) {
      return value;
    }
    BigDecimal number = Numbers.toDecimal(text);
    if (family == TypeFamily.INTEGER
        && number.signum() >= 0
        && text.equals(Conversions.truncateText(text))
        && Numbers.isInRange(type, number)) {
      return type.unsigned() ? number.toBigInteger() : (Object) number.longValue();
    }
    if (family.isExactNumber() && number.precision() - number.scale() <= SqlType.MAX_PRECISION) {
      return number.setScale(
          Math.clamp(number.scale(), 0, SqlType.MAX_PRECISION), RoundingMode.DOWN);
    }
    return Double.isFinite(number.doubleValue()) ? (Object) number.doubleValue() : value;
  }

  /**
   * Replaces the overflowing text in {@code parameters} by the number that it is in {@code
   * binding}. Otherwise the DECIMAL type that this number leaves would make a second binding reject
   * the text.
   */
  static void storeSaturatedValues(Binding binding, @Nullable Object[] parameters) {
    for (int index = 0; index < parameters.length; index++) {
      if (binding.values()[index] instanceof BigDecimal number
          && number.abs().compareTo(MAX_DECIMAL) == 0) {
        parameters[index] = number;
      }
    }
  }

  /**
   * After an overflow, as in the UUID 550e8400-e29b-..., MySQL ignores the rest of {@code text} if
   * {@code type} is an integer. For a DECIMAL, the text stays malformed, and its use raises 1292.
   */
  private static Object saturateOverflowingText(SqlType type, Object text) {
    return type.getFamily() == TypeFamily.INTEGER || Numbers.isNumber(TextFormat.toText(text))
        ? saturatePrefix(text)
        : text;
  }

  /** Returns malformed {@code text} with a numeric prefix that a DECIMAL can hold. */
  private static Object limitPrefix(Object text) {
    BigDecimal prefix = Numbers.toDecimal(text);
    if (prefix.scale() - prefix.precision() >= MAX_PARSED_INTEGER_DIGITS) {
      return "0...";
    }
    return saturatePrefix(text) instanceof BigDecimal saturated ? saturated + "..." : text;
  }

  private static Object saturatePrefix(Object text) {
    BigDecimal prefix = Numbers.toDecimal(text);
    return prefix.signum() != 0 && prefix.precision() - prefix.scale() > MAX_PARSED_INTEGER_DIGITS
        ? MAX_DECIMAL.multiply(BigDecimal.valueOf(prefix.signum()))
        : text;
  }

  private static boolean acceptsValue(SqlType type, Object value) {
    return isText(value)
        || switch (type.getFamily()) {
          case INTEGER -> type.unsigned() ? value instanceof BigInteger : value instanceof Long;
          case DECIMAL -> value instanceof Number && !(value instanceof Double);
          case FLOATING_POINT -> value instanceof Number;
          case DATETIME ->
              !(value instanceof Duration)
                  && !(type.kind() == TypeKind.DATE && value instanceof LocalDateTime);
          case TIME -> !(value instanceof LocalDate);
          case NULL, STRING, BYTES -> false;
        };
  }

  private static SqlType getActualType(Object value) {
    return switch (value) {
      case BigInteger _ -> SqlType.UNSIGNED_BIGINT;
      case BigDecimal _ -> DECIMAL;
      case LocalDateTime _ -> Coercions.PRECISE_DATETIME;
      case Duration _ -> Coercions.PRECISE_TIME;
      default -> SqlType.ofValue(value);
    };
  }
}
