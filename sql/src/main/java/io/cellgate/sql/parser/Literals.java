package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** Decodes the text of literal tokens. */
final class Literals {
  /** Bounds the quadratic cost of BigDecimal parsing. A DOUBLE has at most 309 integer digits. */
  private static final int MAX_NUMBER_LENGTH = 1024;

  private static final int MAX_SAFE_LONG_DIGITS = 18;
  private static final List<String> INTRODUCERS =
      List.of("_BINARY", "_UTF8MB4", "_UTF8MB3", "_UTF8", "_ASCII");

  private Literals() {}

  static boolean isIntroducer(byte[] text, int start, int end) {
    return INTRODUCERS.stream().anyMatch(name -> Lexer.matches(text, start, end, name));
  }

  static Literal decode(TokenType type, byte[] text, int start, int end) {
    return switch (type) {
      case INTEGER ->
          end - start <= MAX_SAFE_LONG_DIGITS
              ? Literal.ofLong(parseDigits(text, start, end))
              : ofInteger(new BigInteger(getNumberText(text, start, end)));
      case DECIMAL ->
          new Literal(Literal.Kind.DECIMAL, new BigDecimal(getNumberText(text, start, end)));
      case DOUBLE -> decodeDouble(getNumberText(text, start, end));
      case STRING -> decodeString(text, start, end);
      case HEXADECIMAL -> decodeRadix(text, start, end, 4);
      case BITS -> decodeRadix(text, start, end, 1);
      case WORD, IDENTIFIER, SYMBOL, SEMICOLON, END ->
          throw new IllegalArgumentException(type + " is not a literal type");
    };
  }

  static long parseDigits(byte[] text, int start, int end) {
    long value = 0;
    for (int offset = start; offset < end; offset++) {
      value = 10 * value + (text[offset] - '0');
    }
    return value;
  }

  /** Returns the content of adjacent quotations. Backticks take no backslash escapes. */
  static byte[] unquote(byte[] text, int start, int end) {
    byte[] content = new byte[end - start - 2];
    int length = 0;
    byte quote = 0;
    for (int offset = start; offset < end; offset++) {
      byte next = text[offset];
      if (quote == 0) {
        quote = next == '`' || Lexer.isStringQuote(next) ? next : 0;
      } else if (next == '\\' && quote != '`') {
        byte escaped = text[++offset];
        if (escaped == '%' || escaped == '_') {
          content[length++] = '\\';
        }
        content[length++] = unescapeCharacter(escaped);
      } else if (next != quote) {
        content[length++] = next;
      } else if (offset + 1 < end && text[offset + 1] == quote) {
        content[length++] = text[++offset];
      } else {
        quote = 0;
      }
    }
    return length == content.length ? content : Arrays.copyOf(content, length);
  }

  private static byte unescapeCharacter(byte escaped) {
    return switch (escaped) {
      case '0' -> 0;
      case 'b' -> '\b';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'Z' -> 26;
      default -> escaped;
    };
  }

  private static Literal decodeString(byte[] text, int start, int end) {
    boolean binary = text[start] == '_' && (text[start + 1] | 0x20) == 'b';
    return new Literal(
        binary ? Literal.Kind.BINARY : Literal.Kind.STRING, unquote(text, start, end));
  }

  private static Literal ofInteger(BigInteger value) {
    if (value.bitLength() > Long.SIZE) {
      return new Literal(Literal.Kind.DECIMAL, new BigDecimal(value));
    }
    return new Literal(
        value.bitLength() == Long.SIZE ? Literal.Kind.UNSIGNED : Literal.Kind.INTEGER,
        value.longValue());
  }

  private static Literal decodeDouble(String number) {
    double value = Double.parseDouble(number);
    if (Double.isInfinite(value)) {
      throw SqlError.ILLEGAL_VALUE.toException(
          "Illegal double '" + number + "' value found during parsing");
    }
    return new Literal(Literal.Kind.DOUBLE, value);
  }

  /** Decodes {@code 0x1F}, {@code x'1F'} and their binary equivalents, padding on the left. */
  private static Literal decodeRadix(byte[] text, int start, int end, int bitsPerDigit) {
    boolean quoted = text[start + 1] == '\'';
    int digitsEnd = quoted ? end - 1 : end;
    int digitCount = digitsEnd - start - 2;
    byte[] bytes = new byte[Math.ceilDiv(digitCount, Byte.SIZE / bitsPerDigit)];
    for (int index = 0; index < digitCount; index++) {
      int digit = Character.digit(text[digitsEnd - 1 - index], 1 << bitsPerDigit);
      if (digit < 0 || (quoted && bitsPerDigit == 4 && digitCount % 2 != 0)) {
        throw new Lexer(text, start, end)
            .createSyntaxError(start, "malformed hexadecimal or bit literal");
      }
      int bit = index * bitsPerDigit;
      bytes[bytes.length - 1 - bit / Byte.SIZE] |= (byte) (digit << (bit % Byte.SIZE));
    }
    return new Literal(Literal.Kind.HEXADECIMAL, bytes);
  }

  private static String getNumberText(byte[] text, int start, int end) {
    if (end - start > MAX_NUMBER_LENGTH) {
      throw SqlError.unsupported("a number longer than " + MAX_NUMBER_LENGTH + " characters");
    }
    return new String(text, start, end - start, UTF_8);
  }
}
