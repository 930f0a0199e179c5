package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The optimizer hints of one statement that have an effect. Others are ignored, as in MySQL. */
record Hints(@Nullable String positionToken, boolean hasTokenPlaceholder, long maxExecutionMillis) {
  static final Hints NONE = new Hints(null, false, 0);

  /** Returns these hints plus those in the comment body from {@code start} to {@code end}. */
  Hints addFromComment(byte[] text, int start, int end) {
    String token = positionToken;
    boolean isPlaceholder = hasTokenPlaceholder;
    long millis = maxExecutionMillis;
    Lexer lexer = new Lexer(text, start, end);
    for (TokenType type = lexer.advance(); type != TokenType.END; type = lexer.advance()) {
      if (isAt(lexer, text, "POSITION_TOKEN")) {
        if (token != null) {
          throw lexer.createSyntaxError(lexer.getStart(), "duplicate POSITION_TOKEN hint");
        }
        isPlaceholder = isBeforePlaceholder(text, lexer.getEnd(), end);
        // Outside a prepared statement, the placeholder is an invalid token.
        token = isPlaceholder ? "?" : readArgument(lexer, text, TokenType.STRING).getString();
      } else if (isAt(lexer, text, "MAX_EXECUTION_TIME")) {
        millis =
            readArgument(lexer, text, TokenType.INTEGER).value() instanceof Long value && value > 0
                ? value
                : 0;
      } else if (isAt(lexer, text, "SET_VAR")) {
        throw SqlError.unsupported("the SET_VAR hint");
      }
    }
    return new Hints(token, isPlaceholder, millis);
  }

  private static boolean isBeforePlaceholder(byte[] text, int start, int end) {
    Lexer lexer = new Lexer(text, start, end);
    for (String expected : List.of("(", "?", ")")) {
      lexer.advance();
      if (!isAt(lexer, text, expected)) {
        return false;
      }
    }
    return true;
  }

  /** A malformed hint is an error: ignoring a token would silently permit an older read. */
  private static Literal readArgument(Lexer lexer, byte[] text, TokenType expectedType) {
    int hintStart = lexer.getStart();
    lexer.advance();
    if (isAt(lexer, text, "(") && lexer.advance() == expectedType) {
      Literal argument = Literals.decode(expectedType, text, lexer.getStart(), lexer.getEnd());
      lexer.advance();
      if (isAt(lexer, text, ")")) {
        return argument;
      }
    }
    throw lexer.createSyntaxError(
        hintStart, "expected one " + expectedType + " argument in the hint");
  }

  private static boolean isAt(Lexer lexer, byte[] text, String token) {
    return Lexer.matches(text, lexer.getStart(), lexer.getEnd(), token);
  }
}
