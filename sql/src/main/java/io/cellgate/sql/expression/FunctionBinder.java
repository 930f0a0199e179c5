package io.cellgate.sql.expression;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds function calls by name. {@link DateFunctionBinder} has the date and time functions. */
final class FunctionBinder {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final Scope scope;
  private final Coercions coercions;
  private final ComparisonBinder comparisons;
  private final ArithmeticBinder arithmetic;

  FunctionBinder(
      Scope scope, Coercions coercions, ComparisonBinder comparisons, ArithmeticBinder arithmetic) {
    this.scope = scope;
    this.coercions = coercions;
    this.comparisons = comparisons;
    this.arithmetic = arithmetic;
  }

  BoundExpression bindCall(String name, List<BoundExpression> values) {
    Arguments arguments = new Arguments(name, values);
    return switch (name) {
      case "IF" -> bindCase(List.of(arguments.requireCount(3).get(0)), values.subList(1, 3));
      case "IFNULL" -> bindChoice(Operator.COALESCE, arguments.requireCount(2));
      case "COALESCE" -> bindChoice(Operator.COALESCE, arguments.requireCount(1, UNLIMITED));
      case "ANY_VALUE" -> bindChoice(Operator.ANY_VALUE, arguments.requireCount(1));
      case "NULLIF" -> bindNullIf(arguments.requireCount(2));
      case "ISNULL" -> Call.of(Operator.IS_NULL, SqlType.TRUTH_VALUE, arguments.getOnly());
      case "GREATEST", "LEAST" -> bindExtreme(arguments.requireCount(2, UNLIMITED));

      case "ABS" -> arithmetic.bindAbsoluteValue(arguments.getOnly());
      case "SIGN" ->
          Call.of(Operator.SIGN, SqlType.BIGINT, coercions.toNumber(arguments.getOnly()));
      case "MOD" ->
          arithmetic.bindArithmetic(
              Operator.MODULO, arguments.requireCount(2).get(0), arguments.get(1));
      case "ROUND" -> bindRounding(Operator.ROUND, arguments.requireCount(1, 2));
      case "TRUNCATE" -> bindRounding(Operator.TRUNCATE, arguments.requireCount(2));
      case "FLOOR" -> bindRounding(Operator.FLOOR, arguments.requireCount(1));
      case "CEIL", "CEILING" -> bindRounding(Operator.CEILING, arguments.requireCount(1));
      case "POW", "POWER" -> bindOnDoubles(Operator.POWER, arguments.requireCount(2));
      case "SQRT",
          "EXP",
          "LN",
          "LOG2",
          "LOG10",
          "SIN",
          "COS",
          "TAN",
          "COT",
          "ASIN",
          "ACOS",
          "DEGREES",
          "RADIANS" ->
          bindOnDoubles(Operator.valueOf(name), arguments.requireCount(1));
      case "LOG" ->
          bindOnDoubles(
              values.size() == 1 ? Operator.LN : Operator.LOG_WITH_BASE,
              arguments.requireCount(1, 2));
      case "ATAN", "ATAN2" ->
          bindOnDoubles(
              values.size() == 1 ? Operator.ATAN : Operator.ATAN2, arguments.requireCount(1, 2));
      case "PI" -> {
        arguments.requireCount(0);
        yield MathFunctions.PI;
      }

      case "CONCAT" -> bindOnStrings(Operator.CONCAT, arguments.requireCount(1, UNLIMITED));
      case "CONCAT_WS" -> bindOnStrings(Operator.CONCAT_WS, arguments.requireCount(2, UNLIMITED));
      case "UPPER", "UCASE" -> bindOnStrings(Operator.UPPER, arguments.requireCount(1));
      case "LOWER", "LCASE" -> bindOnStrings(Operator.LOWER, arguments.requireCount(1));
      case "REVERSE" -> bindOnStrings(Operator.REVERSE, arguments.requireCount(1));
      case "TRIM", "LTRIM", "RTRIM" ->
          bindOnStrings(Operator.valueOf(name), arguments.requireCount(1, 2));
      case "REPLACE" -> bindOnStrings(Operator.REPLACE, arguments.requireCount(3));
      case "SUBSTRING", "SUBSTR", "MID" ->
          bindOnStrings(Operator.SUBSTRING, arguments.requireCount(2, 3), 1, 2);
      case "LEFT", "RIGHT", "REPEAT" ->
          bindOnStrings(Operator.valueOf(name), arguments.requireCount(2), 1);
      case "LPAD", "RPAD" -> bindOnStrings(Operator.valueOf(name), arguments.requireCount(3), 1);
      case "SUBSTRING_INDEX" ->
          bindOnStrings(Operator.SUBSTRING_INDEX, arguments.requireCount(3), 2);
      case "LOCATE" ->
          withIntegerResult(bindOnStrings(Operator.LOCATE, arguments.requireCount(2, 3), 2));
      case "FIND_IN_SET" ->
          withIntegerResult(bindOnStrings(Operator.FIND_IN_SET, arguments.requireCount(2)));
      case "INSTR" -> bindCall("LOCATE", arguments.requireCount(2).values().reversed());
      case "CHAR_LENGTH", "CHARACTER_LENGTH" ->
          withIntegerResult(bindOnStrings(Operator.CHAR_LENGTH, arguments.requireCount(1)));
      case "LENGTH", "OCTET_LENGTH" ->
          Call.of(Operator.CHAR_LENGTH, SqlType.BIGINT, toBytes(arguments.getOnly()));
      case "SPACE" -> bindCall("REPEAT", List.of(Constant.of(" "), arguments.getOnly()));
      case "STRCMP" -> bindStringComparison(arguments.requireCount(2));
      case "ASCII" -> Call.of(Operator.ASCII, SqlType.BIGINT, toBytes(arguments.getOnly()));
      case "ORD" -> bindCharacterCode(arguments.getOnly());
      case "CHAR" ->
          new Call(
              Operator.CHAR,
              SqlType.BYTES,
              arguments.requireCount(1, UNLIMITED).values().stream()
                  .map(this::toCharacterCode)
                  .toList());
      case "FIELD" -> bindField(arguments.requireCount(2, UNLIMITED).values());
      case "MD5" -> bindDigest("MD5", arguments.getOnly());
      case "SHA", "SHA1" -> bindDigest("SHA-1", arguments.getOnly());
      case "SHA2" -> bindSha2(arguments.requireCount(2));
      case "CRC32" ->
          Call.of(Operator.CRC32, SqlType.UNSIGNED_BIGINT, toBytes(arguments.getOnly()));
      case "REGEXP_LIKE" -> bindRegularExpression(arguments.requireCount(2, 3), 2);
      case "REGEXP_SUBSTR" -> bindRegularExpression(arguments.requireCount(2, 5), 2);
      case "REGEXP_REPLACE" -> bindRegularExpression(arguments.requireCount(3, 6), 3);
      case "GTID_SUBTRACT" -> {
        if (!ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
          throw SqlError.unsupported("GTID functions before 'cellgate cluster finalize-upgrade'");
        }
        yield new Call(Operator.GTID_SUBTRACT, SqlType.STRING, arguments.requireCount(2).values());
      }
      case "GTID_SUBSET" ->
          Call.of(
              Operator.NOT,
              SqlType.TRUTH_VALUE,
              bindCall(
                  "LENGTH",
                  List.of(bindCall("GTID_SUBTRACT", arguments.requireCount(2).values()))));
      case "RAND" -> bindVolatile(SqlType.DOUBLE, arguments.requireCount(0, 1));
      case "UUID" -> bindVolatile(SqlType.STRING, arguments.requireCount(0));
      case "HEX" -> bindHex(arguments.getOnly());
      case "UNHEX" -> Call.of(Operator.UNHEX, SqlType.BYTES, toBytes(arguments.getOnly()));

      case "JSON_EXTRACT" -> bindJson(SqlType.JSON, arguments.requireCount(2, UNLIMITED));
      case "JSON_LENGTH" -> bindJson(SqlType.BIGINT, arguments.requireCount(1, 2));
      case "JSON_CONTAINS" -> bindJson(SqlType.BIGINT, arguments.requireCount(2, 3));
      case "JSON_CONTAINS_PATH" -> bindJson(SqlType.BIGINT, arguments.requireCount(3, UNLIMITED));
      case "JSON_KEYS" -> bindKeys(arguments.requireCount(1, 2));
      case "JSON_VALID" -> bindJson(SqlType.TRUTH_VALUE, arguments.requireCount(1));
      case "JSON_UNQUOTE" -> bindJson(SqlType.ofString(Collation.BIN), arguments.requireCount(1));

      case "DATABASE", "SCHEMA" -> bindSessionValue(SessionValue.DATABASE, arguments);
      case "USER", "CURRENT_USER", "SESSION_USER", "SYSTEM_USER" ->
          bindSessionValue(SessionValue.USER, arguments);
      case "LAST_INSERT_ID", "ROW_COUNT", "FOUND_ROWS", "VERSION", "CONNECTION_ID" ->
          bindSessionValue(SessionValue.valueOf(name), arguments);
      default ->
          new DateFunctionBinder(scope, coercions, comparisons::containsVariable)
              .bindCall(arguments);
    };
  }

  /** {@code results} has one more element than {@code conditions}: that of ELSE. */
  Call bindCase(List<BoundExpression> conditions, List<BoundExpression> results) {
    SqlType type = CommonType.resolve(results);
    List<BoundExpression> operands = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      if (index < conditions.size()) {
        operands.add(coercions.convertCondition(conditions.get(index)));
      }
      operands.add(coercions.convertBranch(results.get(index), type));
    }
    return new Call(Operator.CASE, type, operands);
  }

  private Call bindChoice(Operator operator, Arguments arguments) {
    SqlType type = CommonType.resolve(arguments.values());
    return new Call(operator, type, coercions.convertAll(arguments.values(), type));
  }

  private Call bindNullIf(Arguments arguments) {
    BoundExpression value = comparisons.countRepetition(arguments.get(0));
    if (value.isConstant()
        && arguments.get(1) instanceof ColumnSlot column
        && (value.type().getFamily().isStringOrBytes()
            || value.type().getFamily() == TypeFamily.FLOATING_POINT
            || (value.type().unsigned() && !column.type().unsigned()))
        && (column.type().kind() == TypeKind.BIGINT || column.type().kind() == TypeKind.TIME)) {
      // MySQL can return the constant converted to the type of the column.
      throw SqlError.unsupported(
          "NULLIF of a string, floating-point or unsigned constant and a BIGINT or TIME column; add a CAST");
    }
    // MySQL makes a date or time a string here.
    boolean isText = value.type().getFamily().isTemporal() || value.type().equals(SqlType.YEAR);
    return bindCase(
        List.of(comparisons.bindComparison(Operator.EQUAL, value, arguments.get(1))),
        List.of(
            new Constant(null, isText ? SqlType.STRING : SqlType.NULL),
            Coercions.unwrapDateParameter(value)));
  }

  /** MySQL's rules for GREATEST of mixed types differ between versions, so they are refused. */
  private Call bindExtreme(Arguments arguments) {
    Call call = bindChoice(Operator.valueOf(arguments.functionName()), arguments);
    for (BoundExpression argument : arguments.values()) {
      TypeFamily family = argument.type().getFamily();
      if (argument.type().kind() == TypeKind.JSON
          || (call.type().kind() == TypeKind.FLOAT && family == TypeFamily.INTEGER)
          || (call.type().getFamily().isStringOrBytes()
              && family != TypeFamily.NULL
              && !family.isStringOrBytes())) {
        throw SqlError.unsupported(
            arguments.functionName() + " of JSON or mixed types; add a CAST");
      }
    }
    return call;
  }

  /** Returns the 1-based index of the first operand among the others, or 0. */
  private Call bindField(List<BoundExpression> operands) {
    if (ComparisonBinder.hasMixedTypes(operands.stream())
        || operands.stream().anyMatch(operand -> operand.type().getFamily().isTemporal())) {
      throw SqlError.unsupported("FIELD of dates, times or mixed types; add a CAST");
    }
    if (operands.stream().anyMatch(operand -> operand.type().equals(SqlType.UNSIGNED_BIGINT))
        && operands.stream()
            .allMatch(operand -> operand.type().getFamily() == TypeFamily.INTEGER)) {
      // MySQL compares the 64 bits, so -1 equals 2^64 - 1.
      return bindField(
          operands.stream()
              .<BoundExpression>map(operand -> Call.of(Operator.CAST, SqlType.BIGINT, operand))
              .toList());
    }
    SqlType first = operands.getFirst().type();
    List<BoundExpression> compared =
        first.getFamily().isStringOrBytes()
            ? coercions.convertAll(operands, SqlType.ofString(first.collation()))
            : operands;
    Call position =
        bindCase(
            comparisons.bindEqualities(compared).stream()
                .map(comparisons::countRepetition)
                .toList(),
            IntStream.rangeClosed(1, operands.size())
                .<BoundExpression>mapToObj(index -> Constant.of((long) index % operands.size()))
                .toList());
    return new Call(position.operator(), IntegerDigits.createType(2), position.operands());
  }

  private Call bindStringComparison(Arguments arguments) {
    if (arguments.values().stream()
        .map(value -> value.type().getFamily())
        .anyMatch(family -> family.isTemporal() || family.isNumber())) {
      throw SqlError.unsupported("STRCMP of numbers, dates and times; add a CAST");
    }
    return withIntegerResult(bindOnStrings(Operator.STRCMP, arguments));
  }

  private Call bindCharacterCode(BoundExpression argument) {
    return argument.type().getFamily() == TypeFamily.BYTES
        ? Call.of(Operator.ASCII, SqlType.BIGINT, toBytes(argument))
        : Call.of(Operator.ORD, SqlType.BIGINT, coercions.toText(argument));
  }

  /** Unlike other integer arguments, an unsigned one keeps its low bits. */
  private BoundExpression toCharacterCode(BoundExpression argument) {
    return argument.type().getFamily() == TypeFamily.INTEGER
        ? argument
        : coercions.toLong(argument);
  }

  private Call bindSha2(Arguments arguments) {
    long bitCount = ArithmeticBinder.evaluateLiteral(arguments.get(1));
    if (!List.of(224L, 256L, 384L, 512L).contains(bitCount)) {
      throw SqlError.unsupported("SHA2 with a length other than 224, 256, 384 or 512");
    }
    return bindDigest("SHA-" + bitCount, arguments.get(0));
  }

  private Call bindDigest(String algorithm, BoundExpression argument) {
    return Call.of(Operator.DIGEST, SqlType.STRING, Constant.of(algorithm), toBytes(argument));
  }

  private Call bindRounding(Operator operator, Arguments arguments) {
    return arithmetic.bindRounding(operator, arguments.get(0), arguments.getOrDefault(1, 0L));
  }

  private Call bindOnDoubles(Operator operator, Arguments arguments) {
    return new Call(
        operator, SqlType.DOUBLE, coercions.convertAll(arguments.values(), SqlType.DOUBLE));
  }

  /**
   * The arguments are strings of one collation, as is the result, except at {@code integerIndexes}.
   */
  private Call bindOnStrings(Operator operator, Arguments arguments, Integer... integerIndexes) {
    List<Integer> integers = List.of(integerIndexes);
    List<Integer> indexes = IntStream.range(0, arguments.values().size()).boxed().toList();
    SqlType type =
        SqlType.ofString(
            CollationResolution.resolve(
                indexes.stream()
                    .filter(index -> !integers.contains(index))
                    .filter(index -> CollationResolution.decidesCollation(operator, index))
                    .map(arguments::get)
                    .toList()));
    return new Call(
        operator,
        type,
        indexes.stream()
            .map(index ->
                integers.contains(index)
                    ? coercions.toLong(arguments.get(index))
                    : coercions.convert(arguments.get(index), type))
            .toList());
  }

  private static Call withIntegerResult(Call call) {
    return new Call(call.operator(), SqlType.BIGINT, call.operands());
  }

  private BoundExpression toBytes(BoundExpression argument) {
    return coercions.convert(argument, SqlType.BYTES);
  }

  private Call bindHex(BoundExpression argument) {
    TypeFamily family = argument.type().getFamily();
    if (family.isNumber() && family != TypeFamily.INTEGER) {
      throw SqlError.unsupported("HEX of " + argument.type().kind());
    }
    return Call.of(Operator.HEX, SqlType.STRING, family.isNumber() ? argument : toBytes(argument));
  }

  private static Call bindVolatile(SqlType type, Arguments arguments) {
    if (!arguments.values().isEmpty()) {
      throw SqlError.unsupported(
          "RAND with a seed, whose values depend on the order of a scan; use CRC32(CONCAT(seed, id))");
    }
    return VolatileFunctions.createCall(Operator.valueOf(arguments.functionName()), type);
  }

  private Call bindRegularExpression(Arguments arguments, int stringCount) {
    Operator operator = Operator.valueOf(arguments.functionName());
    List<BoundExpression> strings = arguments.values().subList(0, stringCount);
    if (strings.stream().anyMatch(value -> value.type().getFamily() == TypeFamily.BYTES)
        || (operator != Operator.REGEXP_LIKE && arguments.values().size() > stringCount)) {
      throw SqlError.unsupported(operator + " of a binary string, or with a position");
    }
    SqlType type = SqlType.ofString(CollationResolution.resolve(strings.subList(0, 2)));
    List<BoundExpression> operands = new ArrayList<>(coercions.convertAll(strings, type));
    operands.add(2, coercions.toText(arguments.getOrDefault(stringCount, "")));
    return new Call(
        operator, operator == Operator.REGEXP_LIKE ? SqlType.TRUTH_VALUE : type, operands);
  }

  private Call bindKeys(Arguments arguments) {
    Call call = bindJson(SqlType.JSON, arguments);
    return call.operands().size() == 1 || scope.isStoredExpression()
        ? call
        : Call.of(
            call.operator(),
            call.type(),
            call.operands().getFirst(),
            call.operands().getLast(),
            Constant.of(1L));
  }

  private Call bindJson(SqlType type, Arguments arguments) {
    int documentCount = arguments.functionName().equals("JSON_CONTAINS") ? 2 : 1;
    for (BoundExpression document : arguments.values().subList(0, documentCount)) {
      TypeFamily family = document.type().getFamily();
      if (document.type().kind() == TypeKind.ENUM
          || (family != TypeFamily.STRING && family != TypeFamily.NULL)) {
        throw SqlError.unsupported(arguments.functionName() + " on a value that is not text");
      }
    }
    return new Call(
        Operator.valueOf(arguments.functionName()),
        type,
        arguments.values().stream().map(coercions::toText).toList());
  }

  private BoundExpression bindSessionValue(SessionValue value, Arguments arguments) {
    if (value == SessionValue.LAST_INSERT_ID && arguments.values().size() == 1) {
      throw SqlError.unsupported("LAST_INSERT_ID with an argument");
    }
    arguments.requireCount(0);
    return scope.bindSessionValue(value);
  }
}
