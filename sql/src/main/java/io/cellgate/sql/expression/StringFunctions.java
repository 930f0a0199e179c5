package io.cellgate.sql.expression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Functions that build strings. Positions count characters from 1, or bytes in binary strings. */
final class StringFunctions {
  static final int MAX_RESULT_LENGTH = 16 << 20;

  private StringFunctions() {}

  /** Runs {@code body} on binary strings too, by presenting each byte as one character. */
  static Evaluator acceptBytes(Evaluator.Body body, int... operandOrder) {
    return Evaluator.propagateNull(
        (call, values) -> {
          Arrays.setAll(values, index -> decodeBytes(values[index]));
          Object result = body.apply(call, values);
          return result instanceof String text ? encodeResult(call, text) : result;
        },
        operandOrder);
  }

  static Object concatenate(Call call, Object[] values) {
    return joinParts("", Arrays.stream(values).map(String.class::cast).toList());
  }

  static @Nullable Object evaluateConcatWithSeparator(
      Call call, Row row, @Nullable Object[] parameters) {
    Object separator = call.evaluateOperand(0, row, parameters);
    if (separator == null) {
      return null;
    }
    List<String> parts = new ArrayList<>();
    for (int index = 1; index < call.operands().size(); index++) {
      Object value = call.evaluateOperand(index, row, parameters);
      if (value != null) {
        parts.add((String) decodeBytes(value));
      }
    }
    return encodeResult(call, joinParts((String) decodeBytes(separator), parts));
  }

  static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  static Object getSubstring(Call call, Object[] values) {
    String text = (String) values[0];
    long position = (Long) values[1];
    int length = countCharacters(text);
    if (position == 0 || position < -length) {
      return "";
    }
    String suffix = getSuffix(text, position < 0 ? -position : length - position + 1);
    return values.length > 2 ? getPrefix(suffix, (Long) values[2]) : suffix;
  }

  static String getPrefix(String text, long characterCount) {
    int count = Math.clamp(characterCount, 0, countCharacters(text));
    return text.substring(0, text.offsetByCodePoints(0, count));
  }

  static String getSuffix(String text, long characterCount) {
    int count = Math.clamp(characterCount, 0, countCharacters(text));
    return text.substring(text.offsetByCodePoints(text.length(), -count));
  }

  /** Removes repetitions of the second value, or of a space, from the ends of the first. */
  static Object trim(Object[] values, boolean leading, boolean trailing) {
    String text = (String) values[0];
    String removed = values.length > 1 ? (String) values[1] : " ";
    int step = removed.length();
    int start = 0;
    int end = text.length();
    while (leading && step > 0 && text.startsWith(removed, start)) {
      start += step;
    }
    while (trailing && step > 0 && end - step >= start && text.startsWith(removed, end - step)) {
      end -= step;
    }
    return text.substring(start, end);
  }

  static @Nullable Object pad(Object[] values, boolean left) {
    String text = (String) values[0];
    long length = (Long) values[1];
    String padding = (String) values[2];
    long missingCount = Math.max(0, length) - countCharacters(text);
    if (length < 0) {
      return null;
    }
    if (missingCount > 0 && padding.isEmpty()) {
      return "";
    }
    if (missingCount <= 0) {
      return getPrefix(text, length);
    }
    String filler =
        getPrefix(
            repeat(padding, Math.ceilDiv(missingCount, countCharacters(padding))), missingCount);
    return left ? filler + text : text + filler;
  }

  static String repeat(String text, long count) {
    int boundedCount = Math.clamp(count, 0, Integer.MAX_VALUE);
    checkLength((long) text.length() * boundedCount);
    return text.repeat(boundedCount);
  }

  static Object compare(Call call, Object[] values) {
    return (long)
        Integer.signum(Values.compareOperands(call.getOperandType(0), values[0], values[1]));
  }

  static Object getFirstByte(Call call, Object[] values) {
    byte[] bytes = (byte[]) values[0];
    return bytes.length == 0 ? 0L : Byte.toUnsignedLong(bytes[0]);
  }

  /** ORD of text: the UTF-8 bytes of its first character, as one big-endian number. */
  static Object getFirstCharacterCode(Call call, Object[] values) {
    return new BigInteger(1, getPrefix((String) values[0], 1).getBytes(StandardCharsets.UTF_8))
        .longValue();
  }

  /** CHAR: the low 32 bits of each operand that is not NULL, without leading zero bytes. */
  static Object evaluateCharacterCodes(Call call, Row row, @Nullable Object[] parameters) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int index = 0; index < call.operands().size(); index++) {
      if (call.evaluateOperand(index, row, parameters) instanceof Number number) {
        int code = number.intValue();
        for (int shift = 24; shift >= 0; shift -= Byte.SIZE) {
          if (shift == 0 || code >>> shift != 0) {
            bytes.write(code >>> shift);
          }
        }
      }
    }
    return bytes.toByteArray();
  }

  static Object computeDigest(Call call, Object[] values) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance((String) values[0]).digest((byte[]) values[1]));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks the digest " + values[0], e);
    }
  }

  static Object formatHex(Call call, Object[] values) {
    if (values[0] instanceof byte[] bytes) {
      checkLength(2L * bytes.length);
      return HexFormat.of().withUpperCase().formatHex(bytes);
    }
    return Long.toHexString(Conversions.toBits(values[0], true)).toUpperCase(Locale.ROOT);
  }

  static @Nullable Object parseHex(Call call, Object[] values) {
    String digits = (String) decodeBytes(values[0]);
    if (!digits.chars().allMatch(HexFormat::isHexDigit)) {
      Warnings.raiseWarning(
          SqlError.INCORRECT_FUNCTION_ARGUMENT,
          "Incorrect string value: " + Assignment.quote(values[0]) + " for function unhex");
      return null;
    }
    return HexFormat.of().parseHex(digits.length() % 2 == 0 ? digits : "0" + digits);
  }

  static void checkLength(long length) {
    if (length > MAX_RESULT_LENGTH) {
      throw SqlError.RESULT_TOO_LONG.toException(
          "The result of a string function is longer than " + MAX_RESULT_LENGTH + " characters");
    }
    ValueBudget.reserveBytes(length);
  }

  private static String joinParts(String separator, List<String> parts) {
    checkLength(parts.stream().mapToLong(part -> (long) part.length() + separator.length()).sum());
    return String.join(separator, parts);
  }

  private static Object decodeBytes(Object value) {
    return value instanceof byte[] bytes ? new String(bytes, ISO_8859_1) : value;
  }

  private static Object encodeResult(Call call, String text) {
    return call.type().getFamily() == TypeFamily.BYTES ? text.getBytes(ISO_8859_1) : text;
  }

  static Object computeChecksum(Call call, Object[] values) {
    CRC32 checksum = new CRC32();
    checksum.update((byte[]) values[0]);
    return checksum.getValue();
  }
}
