package io.cellgate.sql.expression;

import static io.cellgate.sql.expression.Evaluator.createArithmetic;
import static io.cellgate.sql.expression.Evaluator.evaluateAllOperands;
import static io.cellgate.sql.expression.Evaluator.propagateNull;
import static io.cellgate.sql.expression.StringFunctions.acceptBytes;

import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.type.GtidSet;
import io.cellgate.sql.type.JsonOrder;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.Values;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Every operation of a bound expression, with its implementation. Names go over the wire. */
@SuppressWarnings("ImmutableEnumChecker") // Evaluators are stateless.
public enum Operator {
  AND(Logic.createConnective(false)),
  OR(Logic.createConnective(true)),
  XOR(
      propagateNull(
          (_, values) -> Values.fromBoolean(Values.isTrue(values[0]) != Values.isTrue(values[1])))),
  NOT(propagateNull((_, values) -> Values.fromBoolean(!Values.isTrue(values[0])))),
  IS_NULL(Logic.createTest(Objects::isNull)),
  IS_TRUE(Logic.createTest(Values::isTrue)),
  IS_FALSE(Logic.createTest(value -> value != null && !Values.isTrue(value))),
  EQUAL(Logic.createComparison(order -> order == 0)),
  NOT_EQUAL(Logic.createComparison(order -> order != 0)),
  LESS(Logic.createComparison(order -> order < 0)),
  LESS_OR_EQUAL(Logic.createComparison(order -> order <= 0)),
  GREATER(Logic.createComparison(order -> order > 0)),
  GREATER_OR_EQUAL(Logic.createComparison(order -> order >= 0)),
  NULL_SAFE_EQUAL(Logic::evaluateNullSafeEqual),
  /** Tests the first operand against the others. */
  IN(Logic::evaluateIn),
  /** IN over ascending constants, with NULLs first. Only {@link ConstantFolding} creates it. */
  IN_SORTED(Logic::evaluateSortedIn),
  /** Pairs of a condition and its result, then the result if no condition is true. */
  CASE(Logic::evaluateCase),
  /**
   * The compared values of a long OR or CASE, then its {@link CandidateIndex}. Never sent to a
   * node.
   */
  OR_INDEXED(CandidateIndex::evaluateOr),
  CASE_INDEXED(CandidateIndex::evaluateCase),
  COALESCE(Logic::evaluateCoalesce),
  /** Its operand, which ONLY_FULL_GROUP_BY then accepts. */
  ANY_VALUE(Logic::evaluateCoalesce),
  GREATEST(propagateNull((call, values) -> Logic.findExtreme(call, values, 1))),
  LEAST(propagateNull((call, values) -> Logic.findExtreme(call, values, -1))),

  /** An implicit conversion, which loses nothing that the result type can hold. */
  CONVERT(propagateNull(Conversions::convert)),
  /** An explicit CAST, which also fits the value to the length and range of the type. */
  CAST(propagateNull(Casts::cast)),
  /** The string in a user variable, which MySQL does not treat as a constant. */
  USER_VARIABLE(propagateNull(Casts::cast)),
  COLLATE(propagateNull(Conversions::convert)),
  /** CONVERT of a branch of CASE to the common type, which a further conversion replaces. */
  BRANCH_CONVERT(propagateNull(Conversions::convert)),
  /** The text of a DECIMAL with the digits of its value, not of its type. */
  PLAIN_TEXT(propagateNull((_, values) -> TextFormat.toText(values[0]))),
  /**
   * Text or a floating-point number as the exact number that an integer column is compared with.
   */
  INTEGER_COMPARAND(propagateNull(Conversions::convertToIntegerComparand)),
  /** CONVERT to a date or time that refuses a malformed value. */
  COMPARISON_CONVERT(propagateNull(Conversions::convertForComparison)),

  /** The 64 bits of text in a bit operation. */
  TEXT_TO_BITS(propagateNull(Conversions::convertTextToBits)),
  /** A string that is refused as text. See {@link MalformedText}. */
  MALFORMED_TEXT(propagateNull(MalformedText::requireValidText)),
  /** DEFAULT for a column without one. The operands are its name and whether it is nullable. */
  MISSING_VALUE(
      propagateNull((call, values) ->
          ColumnDefinition.of((String) values[0], call.type(), Values.isTrue(values[1]))
              .substituteMissingValue())),
  /** Its operand, which is refused unless it is an integer. */
  REQUIRE_INTEGER(propagateNull(Conversions::requireInteger)),
  /** A negative number, 0 or a positive number, by the order of JSON values. */
  JSON_COMPARE(propagateNull(JsonComparison::compare)),

  /** Pairs of a value and whether it is descending, as bytes in that order. */
  SORT_KEY(Concatenation::evaluateSortKey),
  /** The text of a number in a temporary table's string column. */
  STORED_TEXT(propagateNull(UnionTypes::formatStoredNumber)),
  ROUND_TO_SCALE(propagateNull(Conversions::roundToScale)),

  ADD(createArithmetic(Arithmetic::add)),
  SUBTRACT(createArithmetic(Arithmetic::subtract)),
  MULTIPLY(createArithmetic(Arithmetic::multiply)),
  DIVIDE(createArithmetic(Arithmetic::divide)),
  INTEGER_DIVIDE(propagateNull(Arithmetic::divideToInteger)),
  MODULO(createArithmetic(Arithmetic::getRemainder)),
  NEGATE(propagateNull(Arithmetic::negate)),
  ABS(propagateNull(Arithmetic::getAbsoluteValue)),
  SIGN(propagateNull((_, values) -> (long) Numbers.toDecimal(values[0]).signum())),
  ROUND(
      evaluateAllOperands((call, values) -> Arithmetic.round(call, values, RoundingMode.HALF_UP))),
  TRUNCATE(
      evaluateAllOperands((call, values) -> Arithmetic.round(call, values, RoundingMode.DOWN))),
  FLOOR(propagateNull((call, values) -> Arithmetic.round(call, values, RoundingMode.FLOOR))),
  CEILING(propagateNull((call, values) -> Arithmetic.round(call, values, RoundingMode.CEILING))),
  POWER(evaluateAllOperands(Arithmetic::raiseToPower)),
  SQRT(propagateNull(Arithmetic::getSquareRoot)),
  EXP(propagateNull(Arithmetic::getExponential)),
  LN(MathFunctions.createLogarithm(StrictMath::log)),
  LOG2(MathFunctions.createLogarithm(MathFunctions::getBinaryLogarithm)),
  LOG10(MathFunctions.createLogarithm(StrictMath::log10)),
  LOG_WITH_BASE(MathFunctions::evaluateLogarithmWithBase),
  SIN(MathFunctions.createFunction(StrictMath::sin)),
  COS(MathFunctions.createFunction(StrictMath::cos)),
  TAN(MathFunctions.createFunction(StrictMath::tan)),
  COT(MathFunctions.createFunction(angle -> 1 / StrictMath.tan(angle))),
  ASIN(MathFunctions.createFunction(StrictMath::asin)),
  ACOS(MathFunctions.createFunction(StrictMath::acos)),
  ATAN(MathFunctions.createFunction(StrictMath::atan)),
  ATAN2(propagateNull(MathFunctions::getAngle)),
  DEGREES(MathFunctions.createFunction(angle -> angle * (180 / Math.PI) + 0.0)),
  RADIANS(MathFunctions.createFunction(angle -> angle * (Math.PI / 180) + 0.0)),
  BIT_AND(Arithmetic.createBitOperator((left, right) -> left & right)),
  BIT_OR(Arithmetic.createBitOperator((left, right) -> left | right)),
  BIT_XOR(Arithmetic.createBitOperator((left, right) -> left ^ right)),
  SHIFT_LEFT(Arithmetic.createBitOperator((bits, count) -> count >>> 6 == 0 ? bits << count : 0)),
  SHIFT_RIGHT(Arithmetic.createBitOperator((bits, count) -> count >>> 6 == 0 ? bits >>> count : 0)),

  /** The text, the pattern and the escape character. */
  LIKE(acceptBytes(StringSearch::matchLike)),
  LOCATE(acceptBytes(StringSearch::locate)),
  FIND_IN_SET(acceptBytes(StringSearch::findInSet)),
  REPLACE(acceptBytes(StringSearch::replace)),
  SUBSTRING_INDEX(acceptBytes(StringSearch::getSubstringByDelimiter, 0, 2, 1)),
  CONCAT(acceptBytes(StringFunctions::concatenate)),
  CONCAT_WS(StringFunctions::evaluateConcatWithSeparator),
  CHAR_LENGTH(
      acceptBytes((_, values) -> (long) StringFunctions.countCharacters((String) values[0]))),
  UPPER(acceptBytes(CaseMapping::mapCase)),
  LOWER(acceptBytes(CaseMapping::mapCase)),
  SUBSTRING(acceptBytes(StringFunctions::getSubstring)),
  LEFT(acceptBytes((_, values) -> StringFunctions.getPrefix((String) values[0], (Long) values[1]))),
  RIGHT(
      acceptBytes((_, values) -> StringFunctions.getSuffix((String) values[0], (Long) values[1]))),
  TRIM(acceptBytes((_, values) -> StringFunctions.trim(values, true, true))),
  LTRIM(acceptBytes((_, values) -> StringFunctions.trim(values, true, false))),
  RTRIM(acceptBytes((_, values) -> StringFunctions.trim(values, false, true))),
  LPAD(acceptBytes((_, values) -> StringFunctions.pad(values, true), 0, 2, 1)),
  RPAD(acceptBytes((_, values) -> StringFunctions.pad(values, false), 0, 2, 1)),
  REPEAT(
      acceptBytes(
          (_, values) -> StringFunctions.repeat((String) values[0], (Long) values[1]), 1, 0)),
  REVERSE(acceptBytes((_, values) -> new StringBuilder((String) values[0]).reverse().toString())),
  STRCMP(propagateNull(StringFunctions::compare)),
  ASCII(propagateNull(StringFunctions::getFirstByte)),
  ORD(propagateNull(StringFunctions::getFirstCharacterCode)),
  CHAR(StringFunctions::evaluateCharacterCodes),
  /** The name of a MessageDigest algorithm, then the bytes. */
  DIGEST(propagateNull(StringFunctions::computeDigest)),
  HEX(propagateNull(StringFunctions::formatHex)),
  CRC32(propagateNull(StringFunctions::computeChecksum)),
  UNHEX(propagateNull(StringFunctions::parseHex)),

  /** The name of a {@link DateField}, then the date or time. */
  EXTRACT(propagateNull((_, values) -> DateField.valueOf((String) values[0]).getValue(values[1]))),
  /** EXTRACT of a time field from a TIME. Unlike HOUR() and the others, it keeps the sign. */
  EXTRACT_SIGNED(propagateNull(DateFunctions::getSignedField)),
  MAKEDATE(evaluateAllOperands(DateFunctions::createDate)),
  /** The name of an {@link IntervalUnit}, the amount and the date. */
  DATE_ADD(DateFunctions::evaluateAddition),
  TIMESTAMPDIFF(propagateNull(DateFunctions::getDifference)),
  /** Has the operands of TIMESTAMPDIFF. */
  DATEDIFF(evaluateAllOperands(DateFunctions::getDifference)),
  TIMEDIFF(propagateNull(DateFunctions::getTimeDifference)),
  TRUNCATE_TIME(propagateNull(DateFunctions::truncateTime)),
  WEEK(propagateNull(DateFunctions::getWeek)),
  YEARWEEK(propagateNull(DateFunctions::getWeek)),
  STR_TO_DATE(propagateNull(DateParser::parseDate)),
  TIME_TO_SEC(
      propagateNull((_, values) -> Temporals.toMicros(values[0]) / Temporals.MICROS_PER_SECOND)),
  LAST_DAY(propagateNull(DateFunctions::getLastDay)),
  DATE_FORMAT(propagateNull(DateFunctions::formatDate)),
  UNIX_TIMESTAMP(propagateNull(DateFunctions::toUnixTime)),
  FROM_UNIXTIME(propagateNull(DateFunctions::fromUnixTime)),

  CONVERT_TZ(propagateNull(TimeZones::convert)),
  /** A date and time, and the seconds to add to it. */
  SHIFT_ZONE(propagateNull(SessionTimeZone::shiftValue)),
  /** The text of a date and time, and the offset in seconds of the {@link SessionTimeZone}. */
  LOCAL_TEXT(
      propagateNull((_, values) -> SessionTimeZone.localizeText(values[0], (Long) values[1]))),
  TO_JSON(propagateNull(JsonConstruction::convertValue)),
  TO_JSON_BOOLEAN(propagateNull((_, values) -> String.valueOf(Values.isTrue(values[0])))),
  JSON_ARRAY(JsonConstruction::createArray),
  JSON_OBJECT(JsonConstruction::createObject),
  JSON_SET(JsonConstruction.createAssignment(true, true)),
  JSON_INSERT(JsonConstruction.createAssignment(true, false)),
  JSON_REPLACE(JsonConstruction.createAssignment(false, true)),
  JSON_REMOVE(propagateNull(JsonConstruction::removeValues)),
  JSON_EXTRACT(propagateNull(JsonFunctions::extract)),
  JSON_UNQUOTE(propagateNull(JsonFunctions::unquote)),
  JSON_LENGTH(propagateNull(JsonFunctions::getLength)),
  JSON_VALID(propagateNull(JsonFunctions::isValid)),
  JSON_CONTAINS(propagateNull(JsonFunctions::contains)),
  JSON_CONTAINS_PATH(propagateNull(JsonFunctions::containsPath)),
  JSON_SORT_KEY(propagateNull((_, values) -> JsonOrder.createSortKey((String) values[0]))),
  /**
   * With a third operand, which nodes of cluster version 7 ignore, an index in the path selects
   * only in an array.
   */
  JSON_KEYS(propagateNull(JsonFunctions::listKeys)),
  /** Its operand as the value of an assignment to a JSON column. */
  JSON_DOCUMENT(propagateNull((_, values) -> new JsonText.Document((String) values[0]))),

  GTID_SUBTRACT(
      propagateNull((_, values) ->
          GtidSet.parse(TextFormat.toText(values[0]))
              .removeAll(GtidSet.parse(TextFormat.toText(values[1])))
              .toString())),

  REGEXP_LIKE(propagateNull(RegularExpressions::matchPattern)),
  REGEXP_SUBSTR(propagateNull(RegularExpressions::getSubstring)),
  REGEXP_REPLACE(propagateNull(RegularExpressions::replaceMatches)),

  RAND((call, _, _) ->
      VolatileValues.getNextValue(call, () -> ThreadLocalRandom.current().nextDouble())),
  UUID((call, _, _) -> VolatileValues.getNextValue(call, VolatileFunctions::generateUuid)),
  /** Its first operand. The others only tell the planner which tables it must read before. */
  FIRST_OPERAND((call, row, parameters) -> call.evaluateOperand(0, row, parameters)),

  /** The integer that an index lookup seeks. See {@link IntegerKeys#convertParameter}. */
  INTEGER_KEY(propagateNull(IntegerKeys::computeKey));

  private final Evaluator evaluator;

  Operator(Evaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Returns whether {@code functionName} is one of the {@link VolatileFunctions}. */
  public static boolean isVolatile(String functionName) {
    return functionName.equals(RAND.name()) || functionName.equals(UUID.name());
  }

  boolean isVolatile() {
    return this == RAND || this == UUID;
  }

  @Nullable Object evaluate(Call call, Row row, @Nullable Object[] parameters) {
    return evaluator.evaluate(call, row, parameters);
  }
}
