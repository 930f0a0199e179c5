package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/** The types of computed result columns, with the lengths that MySQL derives for them. */
public final class ResultTypes {
  /** The length of a string whose operands imply no limit. */
  private static final long UNKNOWN_LENGTH = 1 << 24;

  private static final int COMPUTED_DOUBLE_LENGTH = 23;
  private static final int INTEGER_HEX_LENGTH = 16;
  private static final int DATE_TEXT_LENGTH = 29;
  private static final int UUID_LENGTH = 36;

  private ResultTypes() {}

  public static SqlType describeType(BoundExpression value) {
    checkBitResult(value);
    SqlType type = value.type();
    if (value instanceof ParameterSlot && type.getFamily().isStringOrBytes()) {
      return type;
    }
    if (isChoiceOfParameterAndNull(value)) {
      return SqlType.BYTES;
    }
    return switch (type.kind()) {
      case BIGINT, FLOAT, DOUBLE -> withLength(type, type.kind(), getLength(value));
      case DECIMAL ->
          withLength(
              type,
              type.kind(),
              Math.min(IntegerDigits.count(value) + type.scale(), SqlType.MAX_PRECISION));
      case CHAR, VARCHAR, TEXT -> {
        long length = getLength(value);
        yield withLength(
            type, length > SqlType.MAX_VARCHAR_LENGTH ? TypeKind.TEXT : TypeKind.VARCHAR, length);
      }
      case BINARY, VARBINARY, BLOB -> {
        long length = getLength(value);
        yield withLength(
            type, length > SqlType.BYTES.length() ? TypeKind.BLOB : TypeKind.VARBINARY, length);
      }
      default -> type;
    };
  }

  private static boolean isChoiceOfParameterAndNull(BoundExpression value) {
    List<BoundExpression> branches =
        value instanceof Call call && call.operator() == Operator.CASE
            ? Logic.getBranches(call)
            : Coercions.isComputedChoice(value) ? value.getOperands() : List.of();
    return branches.stream().anyMatch(ParameterInference::isDerivedFromNull)
        && branches.stream()
            .allMatch(branch ->
                ParameterInference.isDerivedFromNull(branch)
                    || (branch instanceof Constant constant && constant.value() == null));
  }

  /** MySQL sends these as a digit in a BIT column, or as a raw byte in a DECIMAL column. */
  private static void checkBitResult(BoundExpression value) {
    if (value.type().kind() == TypeKind.BIT && Coercions.isComputedChoice(value)) {
      throw SqlError.unsupported("COALESCE and the like of only BIT values as a result; add + 0");
    }
    if (value instanceof Call call && call.operator() == Operator.CASE) {
      for (BoundExpression branch : Logic.getBranches(call)) {
        checkBitResult(branch);
        if (call.type().kind() == TypeKind.DECIMAL
            && branch instanceof Call conversion
            && conversion.operator() == Operator.BRANCH_CONVERT
            && conversion.getOperandType(0).kind() == TypeKind.BIT) {
          throw SqlError.unsupported("IF or CASE of a BIT and a number as a result; add + 0");
        }
      }
    }
  }

  private static SqlType withLength(SqlType type, TypeKind kind, long length) {
    return new SqlType(
        kind, (int) length, type.scale(), type.unsigned(), type.collation(), List.of());
  }

  /** Returns the most characters of the text of {@code value}, or bytes if it is binary. */
  private static long getLength(BoundExpression value) {
    SqlType type = value.type();
    int fractionLength = type.scale() > 0 ? type.scale() + 1 : 0;
    return switch (type.getFamily()) {
      case NULL -> 0;
      case INTEGER, DECIMAL ->
          type.equals(SqlType.TRUTH_VALUE) && IntegerDigits.count(value) == 1
              ? 1
              : IntegerDigits.count(value) + fractionLength + (type.unsigned() ? 0 : 1);
      case FLOATING_POINT -> COMPUTED_DOUBLE_LENGTH;
      case DATETIME -> (type.kind() == TypeKind.DATE ? 10 : 19) + fractionLength;
      case TIME -> 10 + fractionLength;
      case STRING, BYTES ->
          switch (value) {
            case Constant constant -> getConstantLength(constant);
            case Call call -> Math.clamp(getStringLength(call), 0, UNKNOWN_LENGTH);
            case ColumnSlot _, ParameterSlot _ ->
                type.kind() == TypeKind.ENUM
                    ? type.enumValues().stream().mapToInt(String::length).max().orElse(0)
                    : Math.min(type.length(), UNKNOWN_LENGTH);
          };
    };
  }

  private static long getConstantLength(Constant constant) {
    return switch (constant.value()) {
      case null -> 0;
      case String text -> StringFunctions.countCharacters(text);
      default -> TextFormat.toBytes(constant.value()).length;
    };
  }

  private static long getStringLength(Call call) {
    List<BoundExpression> operands = call.operands();
    if (operands.isEmpty()) {
      return UNKNOWN_LENGTH;
    }
    BoundExpression first = operands.getFirst();
    return switch (call.operator()) {
      case CAST, USER_VARIABLE, CONVERT, BRANCH_CONVERT -> {
        if (call.type().kind() == TypeKind.CHAR || call.type().kind() == TypeKind.BINARY) {
          yield call.type().length();
        }
        boolean isEncoded =
            call.type().collation() == Collation.BINARY
                && first.type().getFamily() == TypeFamily.STRING;
        yield getLength(first) * (isEncoded ? first.type().collation().getMaxCharacterBytes() : 1);
      }
      case COLLATE,
          UPPER,
          LOWER,
          REVERSE,
          TRIM,
          LTRIM,
          RTRIM,
          SUBSTRING_INDEX,
          REGEXP_SUBSTR,
          JSON_UNQUOTE,
          MALFORMED_TEXT,
          PLAIN_TEXT ->
          getLength(first);
      case CASE -> getMaxLength(Logic.getBranches(call));
      case COALESCE, ANY_VALUE, GREATEST, LEAST -> getMaxLength(operands);
      case CONCAT -> operands.stream().mapToLong(ResultTypes::getLength).sum();
      case CONCAT_WS ->
          operands.stream().skip(1).mapToLong(ResultTypes::getLength).sum()
              + getLength(first) * (operands.size() - 2);
      case LEFT, RIGHT -> Math.min(getLength(first), getCount(operands.get(1), UNKNOWN_LENGTH));
      case SUBSTRING -> {
        long start = getCount(operands.get(1), 1);
        long length = getLength(first);
        long remainder = start < 0 ? (-start > length ? 0 : -start) : length - start + 1;
        yield Math.min(
            start == 0 ? 0 : remainder,
            operands.size() > 2 ? getCount(operands.get(2), UNKNOWN_LENGTH) : length);
      }
      case LPAD, RPAD -> getCount(operands.get(1), UNKNOWN_LENGTH);
      case REPEAT -> getLength(first) * getCount(operands.get(1), UNKNOWN_LENGTH);
      case REPLACE -> getLength(first) * Math.max(1, getLength(operands.get(2)));
      case HEX -> first.type().getFamily().isNumber() ? INTEGER_HEX_LENGTH : 2 * getLength(first);
      case UNHEX -> (getLength(first) + 1) / 2;
      case DIGEST -> getDigestLength(String.valueOf(((Constant) first).value()));
      case UUID -> UUID_LENGTH;
      case DATE_ADD -> DATE_TEXT_LENGTH;
      case DATE_FORMAT -> getFormattedLength(operands.get(1));
      default -> UNKNOWN_LENGTH;
    };
  }

  private static long getFormattedLength(BoundExpression format) {
    if (!(format instanceof Constant(String text, SqlType _))) {
      // %r, the longest specifier, gives 11 characters for 2.
      return 6 * getLength(format);
    }
    long length = 0;
    for (int index = 0; index < text.length(); index++) {
      boolean isSpecifier = text.charAt(index) == '%' && index + 1 < text.length();
      length += isSpecifier ? getSpecifierLength(text.charAt(++index)) : 1;
    }
    return length;
  }

  private static int getSpecifierLength(char specifier) {
    return switch (specifier) {
      case 'r' -> 11;
      case 'M', 'W' -> 9;
      case 'T' -> 8;
      case 'H', 'k' -> 7;
      case 'f' -> 6;
      case 'D', 'Y', 'x', 'X' -> 4;
      case 'a', 'b', 'j' -> 3;
      case 'w', '%' -> 1;
      default -> 2;
    };
  }

  private static long getMaxLength(List<BoundExpression> operands) {
    return operands.stream().mapToLong(ResultTypes::getLength).max().orElse(0);
  }

  /** Returns the value of {@code count} if it is a literal integer, else {@code defaultCount}. */
  private static long getCount(BoundExpression count, long defaultCount) {
    if (count instanceof Call call && call.operator() == Operator.NEGATE) {
      long magnitude = getCount(call.operands().getFirst(), 0);
      return magnitude == 0 ? defaultCount : -magnitude;
    }
    return count instanceof Constant(Long value, SqlType _)
        ? Math.clamp(value, -UNKNOWN_LENGTH, UNKNOWN_LENGTH)
        : defaultCount;
  }

  private static int getDigestLength(String algorithm) {
    return switch (algorithm) {
      case "MD5" -> 32;
      case "SHA-1" -> 40;
      default -> Integer.parseInt(algorithm.substring("SHA-".length())) / 4;
    };
  }
}
