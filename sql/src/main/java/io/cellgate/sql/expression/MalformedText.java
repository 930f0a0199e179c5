package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Strings with four-byte characters from a utf8mb3 connection. They are not text in its character
 * set, so they are valid only as bytes, such as those of a BLOB.
 */
public final class MalformedText {
  private static final Collation UTF8MB3 = Collation.UTF8MB3_GENERAL_CI;

  private MalformedText() {}

  /** Returns the utf8mb3 form of {@code collation}, in which the binder marks literals. */
  public static Collation toMarkingCollation(Collation collation) {
    return switch (collation) {
      case BIN -> Collation.UTF8MB3_BIN;
      case UNICODE_CI -> Collation.UTF8MB3_UNICODE_CI;
      default -> UTF8MB3;
    };
  }

  static boolean isMarkedIn(Collation connectionCollation) {
    return connectionCollation.getCharacterSet().equals(UTF8MB3.getCharacterSet());
  }

  public static DatabaseException createError() {
    return SqlError.unsupported(
        "four-byte characters as text from a utf8mb3 connection; use SET NAMES utf8mb4");
  }

  /** Returns {@code parameters}, with those marked whose element of {@code values} is malformed. */
  public static List<BoundExpression> markParameters(
      List<BoundExpression> parameters, @Nullable Object[] values) {
    return IntStream.range(0, parameters.size())
        .mapToObj(index -> markIfMalformed(parameters.get(index), values[index]))
        .toList();
  }

  static BoundExpression markIfMalformed(BoundExpression operand, @Nullable Object value) {
    return operand.type().getFamily() == TypeFamily.STRING
            && value instanceof String text
            && !UTF8MB3.hasCharacters(text)
        ? Call.of(Operator.MALFORMED_TEXT, SqlType.ofString(UTF8MB3), operand)
        : operand;
  }

  static boolean isMalformed(BoundExpression operand) {
    return operand instanceof Call call && call.operator() == Operator.MALFORMED_TEXT;
  }

  static Object requireValidText(Call call, Object[] values) {
    if (!UTF8MB3.hasCharacters((String) values[0])) {
      throw createError();
    }
    return values[0];
  }
}
