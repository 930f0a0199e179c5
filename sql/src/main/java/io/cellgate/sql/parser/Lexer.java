package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;

/**
 * Splits UTF-8 text into tokens without allocating. It skips comments, reads the body of a
 * versioned comment as ordinary text, and collects optimizer hints.
 */
final class Lexer {
  /** The highest version whose comments run. Six-digit versions are MariaDB's and are higher. */
  private static final int MAX_COMMENT_VERSION = 80402;

  private static final int MAX_ERROR_CONTEXT_BYTES = 80;
  private static final boolean[] WORD_BYTES = new boolean[256];

  static {
    for (int code = 0; code < WORD_BYTES.length; code++) {
      WORD_BYTES[code] =
          code >= 0x80 || code == '_' || code == '$' || Character.isLetterOrDigit(code);
    }
  }

  private final byte[] text;
  private final int textStart;
  private final int textEnd;
  private int start;
  private int end;
  private TokenType type = TokenType.END;
  private boolean afterComment;
  private boolean inVersionedComment;
  private Hints hints = Hints.NONE;

  Lexer(byte[] text, int textStart, int textEnd) {
    this.text = text;
    this.textStart = textStart;
    this.textEnd = textEnd;
    this.end = textStart;
  }

  /** Moves to the next token and returns its type. */
  TokenType advance() {
    int previousEnd = end;
    boolean afterDot = type == TokenType.SYMBOL && text[start] == '.';
    boolean afterName = type == TokenType.WORD || type == TokenType.IDENTIFIER;
    start = skipGap(end);
    type = scanToken(afterDot, afterName && start == previousEnd);
    if (inVersionedComment && type.isTerminator()) {
      throw createSyntaxError(start, "unterminated comment");
    }
    return type;
  }

  /** Returns whether the token is {@code word}, and no comment has left state behind it. */
  boolean isAtPlainWord(String word) {
    return type == TokenType.WORD
        && matches(text, start, end, word)
        && !inVersionedComment
        && hints.equals(Hints.NONE);
  }

  /** Continues as an earlier lexer did that had the same text through {@link #isAtPlainWord}. */
  void skipThroughWord(int wordStart, int wordEnd) {
    start = wordStart;
    end = wordEnd;
    type = TokenType.WORD;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  /** Returns whether a comment lies between the previous token and this one. */
  boolean isAfterComment() {
    return afterComment;
  }

  Hints getHints() {
    return hints;
  }

  /**
   * Returns whether the bytes from {@code start} to {@code end} are {@code upperCase} in any case.
   */
  static boolean matches(byte[] text, int start, int end, String upperCase) {
    if (end - start != upperCase.length()) {
      return false;
    }
    for (int offset = start; offset < end; offset++) {
      int code = text[offset];
      if ((code >= 'a' && code <= 'z' ? code - ('a' - 'A') : code)
          != upperCase.charAt(offset - start)) {
        return false;
      }
    }
    return true;
  }

  /** Returns error 1064, with the text at {@code offset} and its line and column. */
  DatabaseException createSyntaxError(int offset, String reason) {
    int line = 1;
    int column = 1;
    for (int index = textStart; index < offset; index++) {
      if (text[index] == '\n') {
        line++;
        column = 1;
      } else if ((text[index] & 0xC0) != 0x80) {
        column++;
      }
    }
    String context =
        new String(text, offset, Math.min(textEnd - offset, MAX_ERROR_CONTEXT_BYTES), UTF_8);
    return SqlError.SYNTAX.toException(
        "You have an error in your SQL syntax: %s near '%s' at line %d, column %d"
            .formatted(reason, context, line, column));
  }

  private TokenType scanToken(boolean afterDot, boolean adjacentToName) {
    if (start == textEnd) {
      end = start;
      return TokenType.END;
    }
    int first = peekByte(start);
    if (WORD_BYTES[first]) {
      if (afterDot) {
        end = skipWord(start);
        return TokenType.IDENTIFIER;
      }
      return isDigit(first) ? scanNumber() : scanWord();
    }
    end = start + 1;
    switch (first) {
      case '\'', '"' -> {
        end = skipStrings(start);
        return TokenType.STRING;
      }
      case '`' -> {
        end = skipQuoted(start);
        return TokenType.IDENTIFIER;
      }
      case ';' -> {
        return TokenType.SEMICOLON;
      }
      case '.' -> {
        if (!adjacentToName && isDigit(peekByte(end))) {
          return scanNumber();
        }
      }
      case '<' -> {
        if (acceptCharacter('=')) {
          acceptCharacter('>');
        } else if (!acceptCharacter('>')) {
          acceptCharacter('<');
        }
      }
      case '>' -> {
        if (!acceptCharacter('=')) {
          acceptCharacter('>');
        }
      }
      case '-' -> {
        if (acceptCharacter('>')) {
          acceptCharacter('>');
        }
      }
      case '!', ':' -> acceptCharacter('=');
      case '|', '&', '@' -> acceptCharacter(first);
      case '(', ')', ',', '=', '*', '+', '/', '%', '^', '~', '?', '{', '}' -> {}
      default -> throw createSyntaxError(start, "unexpected character");
    }
    return TokenType.SYMBOL;
  }

  private TokenType scanWord() {
    end = skipWord(start);
    int prefix = text[start] | 0x20;
    if (end - start == 1
        && peekByte(end) == '\''
        && (prefix == 'x' || prefix == 'b' || prefix == 'n')) {
      end = prefix == 'n' ? skipStrings(end) : skipQuoted(end);
      return prefix == 'n'
          ? TokenType.STRING
          : prefix == 'x' ? TokenType.HEXADECIMAL : TokenType.BITS;
    }
    if (text[start] == '_' && Literals.isIntroducer(text, start, end)) {
      int next = skipWhitespace(end);
      if (isStringQuote(peekByte(next))) {
        end = skipStrings(next);
        return TokenType.STRING;
      }
    }
    return TokenType.WORD;
  }

  private TokenType scanNumber() {
    end = skipDigits(start);
    TokenType numberType = TokenType.INTEGER;
    if (acceptCharacter('.')) {
      end = skipDigits(end);
      numberType = TokenType.DECIMAL;
    }
    if ((peekByte(end) | 0x20) == 'e') {
      int exponent = peekByte(end + 1) == '+' || peekByte(end + 1) == '-' ? end + 2 : end + 1;
      if (isDigit(peekByte(exponent))) {
        end = skipDigits(exponent);
        return TokenType.DOUBLE;
      }
    }
    if (numberType == TokenType.DECIMAL || !WORD_BYTES[peekByte(end)]) {
      return numberType;
    }
    end = skipWord(end);
    if (hasRadixPrefix('x', 16)) {
      return TokenType.HEXADECIMAL;
    }
    return hasRadixPrefix('b', 2) ? TokenType.BITS : TokenType.WORD;
  }

  private boolean hasRadixPrefix(char letter, int radix) {
    boolean valid = end - start > 2 && text[start] == '0' && text[start + 1] == letter;
    for (int offset = start + 2; valid && offset < end; offset++) {
      valid = Character.digit(text[offset], radix) >= 0;
    }
    return valid;
  }

  private int skipStrings(int quoteOffset) {
    int stringEnd = skipQuoted(quoteOffset);
    for (int next = skipWhitespace(stringEnd);
        isStringQuote(peekByte(next));
        next = skipWhitespace(stringEnd)) {
      stringEnd = skipQuoted(next);
    }
    return stringEnd;
  }

  private int skipQuoted(int quoteOffset) {
    byte quote = text[quoteOffset];
    for (int offset = quoteOffset + 1; offset < textEnd; offset++) {
      if (text[offset] == quote) {
        if (peekByte(++offset) != quote) {
          return offset;
        }
      } else if (text[offset] == '\\' && quote != '`') {
        offset++;
      }
    }
    throw createSyntaxError(quoteOffset, "unterminated quotation");
  }

  /** Returns the offset of the first byte that is neither whitespace nor in a comment. */
  private int skipGap(int gapStart) {
    afterComment = false;
    int offset = skipWhitespace(gapStart);
    for (int next = skipComment(offset); next != offset; next = skipComment(offset)) {
      afterComment = true;
      offset = skipWhitespace(next);
    }
    return offset;
  }

  private int skipComment(int offset) {
    int first = peekByte(offset);
    if (first > '/') {
      return offset;
    }
    if (first == '#'
        || (first == '-' && peekByte(offset + 1) == '-' && peekByte(offset + 2) <= ' ')) {
      int lineEnd = offset;
      while (lineEnd < textEnd && text[lineEnd] != '\n') {
        lineEnd++;
      }
      return lineEnd;
    }
    if (inVersionedComment && first == '*' && peekByte(offset + 1) == '/') {
      inVersionedComment = false;
      return offset + 2;
    }
    return first == '/' && peekByte(offset + 1) == '*' ? skipBlockComment(offset) : offset;
  }

  private int skipBlockComment(int offset) {
    int body = offset + 3;
    if (peekByte(offset + 2) == '!') {
      int digitCount = skipDigits(body) - body;
      if (digitCount == 6
          && Literals.parseDigits(text, body, body + 6) == Keywords.EXTENSION_VERSION) {
        inVersionedComment = true;
        return body + 6;
      }
      if (digitCount < 5
          || (digitCount == 5
              && Literals.parseDigits(text, body, body + 5) <= MAX_COMMENT_VERSION)) {
        inVersionedComment = true;
        return digitCount == 5 ? body + 5 : body;
      }
    }
    for (int close = offset + 2; close + 1 < textEnd; close++) {
      if (text[close] == '*' && text[close + 1] == '/') {
        if (text[offset + 2] == '+') {
          hints = hints.addFromComment(text, body, close);
        }
        return close + 2;
      }
    }
    throw createSyntaxError(offset, "unterminated comment");
  }

  private int skipWhitespace(int from) {
    int offset = from;
    while (offset < textEnd
        && (text[offset] == ' ' || (text[offset] >= '\t' && text[offset] <= '\r'))) {
      offset++;
    }
    return offset;
  }

  private int skipWord(int from) {
    int offset = from;
    while (offset < textEnd && WORD_BYTES[text[offset] & 0xFF]) {
      offset++;
    }
    return offset;
  }

  private int skipDigits(int from) {
    int offset = from;
    while (isDigit(peekByte(offset))) {
      offset++;
    }
    return offset;
  }

  private boolean acceptCharacter(int expected) {
    boolean found = peekByte(end) == expected;
    if (found) {
      end++;
    }
    return found;
  }

  /** Returns the unsigned byte at {@code offset}, or 0 past the end. */
  private int peekByte(int offset) {
    return offset < textEnd ? text[offset] & 0xFF : 0;
  }

  private static boolean isDigit(int code) {
    return code >= '0' && code <= '9';
  }

  static boolean isStringQuote(int code) {
    return code == '\'' || code == '"';
  }
}
