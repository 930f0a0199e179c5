package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cellgate.core.codec.FloatingPointText;
import io.cellgate.sql.SqlError;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Collectors;

/** JSON values are strings in MySQL's normal form: sorted unique keys and fixed spacing. */
public final class JsonText {
  private static final int MAX_DEPTH = 100;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final Comparator<byte[]> KEY_ORDER =
      Comparator.<byte[]>comparingInt(key -> key.length).thenComparing(Arrays::compareUnsigned);

  private JsonText() {}

  public static String normalize(String text) {
    String normalized = format(parse(text));
    if (!UTF_8.newEncoder().canEncode(normalized)) {
      throw SqlError.INVALID_JSON.toException(
          "Invalid JSON text: an escape is half of a surrogate pair");
    }
    return normalized;
  }

  /** Parses one document, or throws error 3140. */
  public static JsonNode parse(String text) {
    try {
      return requireNonNull(MAPPER.readValue(text, JsonNode.class));
    } catch (JsonProcessingException | NumberFormatException exception) {
      String cause =
          exception instanceof JsonProcessingException syntax
              ? syntax.getOriginalMessage()
              : exception.getMessage();
      throw SqlError.INVALID_JSON.toException("Invalid JSON text: " + cause);
    }
  }

  public static String format(JsonNode node) {
    if (node.isArray()) {
      return node.valueStream().map(JsonText::format).collect(Collectors.joining(", ", "[", "]"));
    }
    if (node.isObject()) {
      return node.propertyStream()
          .sorted(Comparator.comparing(member -> member.getKey().getBytes(UTF_8), KEY_ORDER))
          .map(member -> quoteString(member.getKey()) + ": " + format(member.getValue()))
          .collect(Collectors.joining(", ", "{", "}"));
    }
    if (node.isTextual()) {
      return quoteString(node.textValue());
    }
    return isDouble(node) ? formatDouble(node.doubleValue()) : node.toString();
  }

  /** MySQL keeps the integers that fit 64 bits, and every other number as a DOUBLE. */
  private static boolean isDouble(JsonNode node) {
    return node.isFloatingPointNumber()
        || (node.isBigInteger() && !Numbers.isAboveSignedRange(node.decimalValue()));
  }

  private static String formatDouble(double value) {
    if (Double.isInfinite(value)) {
      throw SqlError.INVALID_JSON.toException(
          "Invalid JSON text: a number is too big to be stored in a DOUBLE");
    }
    String text = FloatingPointText.formatExactly(value);
    return text.contains(".") || text.contains("e") ? text : text + ".0";
  }

  private static String quoteString(String text) {
    try {
      return MAPPER.writeValueAsString(text);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
