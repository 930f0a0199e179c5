package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cellgate.sql.SqlError;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Collectors;

/** JSON values are strings in MySQL's normal form: sorted unique keys and fixed spacing. */
public final class JsonText {
  private static final int MAX_DEPTH = 100;

  /** Numbers stay decimal, so that a document never loses digits. */
  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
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
          .map(member -> new TextNode(member.getKey()) + ": " + format(member.getValue()))
          .collect(Collectors.joining(", ", "{", "}"));
    }
    return node.toString();
  }
}
