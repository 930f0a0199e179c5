package io.cellgate.sql.expression;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.Set;

/**
 * The {@code character_set_connection} of a session. MySQL's {@code CAST(... AS CHAR)} converts to
 * it, whereas every string here is UTF-8. That shows where the bytes of the result are read.
 */
public enum ConnectionEncoding {
  UTF8MB4(Collation.DEFAULT),
  UTF8MB3(Collation.UTF8MB3_GENERAL_CI),
  SINGLE_BYTE(Collation.ASCII_GENERAL_CI);

  private static final Set<String> BYTE_FUNCTIONS =
      Set.of(
          "HEX", "LENGTH", "OCTET_LENGTH", "ASCII", "ORD", "MD5", "SHA", "SHA1", "SHA2", "CRC32");

  /** Has the characters whose bytes are those of UTF-8. */
  private final Collation commonCharacters;

  ConnectionEncoding(Collation commonCharacters) {
    this.commonCharacters = commonCharacters;
  }

  public static ConnectionEncoding forCharacterSet(String characterSet) {
    return switch (characterSet) {
      case "utf8mb4", "binary" -> UTF8MB4;
      case "utf8mb3" -> UTF8MB3;
      default -> SINGLE_BYTE;
    };
  }

  static boolean readsBytes(Expression node) {
    return (node instanceof Expression.Call call && BYTE_FUNCTIONS.contains(call.name()))
        || (node instanceof Expression.Cast cast && cast.type().name().equals("BINARY"));
  }

  /** Returns {@code operand} as a value that raises error 1235 if its text has other bytes here. */
  BoundExpression requireSameBytes(BoundExpression operand, Coercions coercions) {
    return this == UTF8MB4
        ? operand
        : coercions.convert(operand, SqlType.ofString(commonCharacters));
  }
}
