package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TreeTraversingParser;
import io.cellgate.core.codec.FloatingPointText;
import io.cellgate.sql.SqlError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * JSON values are strings in MySQL's normal form: sorted unique keys and fixed spacing. Text that
 * is parsed has only integers and DOUBLEs. A DECIMAL that a function has put into a document keeps
 * its digits, and is recognized by not being the text of a DOUBLE.
 */
public final class JsonText {
  private static final int MAX_DEPTH = 100;

  /** A tree takes up to 70 bytes for each token, and a token can be one character. */
  private static final int MAX_TREE_TOKENS = 2_000_000;

  /** The members of the objects that are open at once are in memory, to be sorted. */
  private static final int MAX_OPEN_MEMBERS = 1_000_000;

  private static final int STEPS_PER_TREE_TOKEN = 4;
  private static final ObjectMapper STREAM_MAPPER = createMapper(Long.MAX_VALUE);
  private static final ObjectMapper TREE_MAPPER = createMapper(MAX_TREE_TOKENS);
  private static final Comparator<byte[]> KEY_ORDER =
      Comparator.<byte[]>comparingInt(key -> key.length).thenComparing(Arrays::compareUnsigned);

  /** Reads the value that starts at the parser's current token. */
  @FunctionalInterface
  public interface ValueReader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  /** A JSON value on its way to {@link Assignment#convert}, which then keeps its decimals. */
  public record Document(String text) {}

  private JsonText() {}

  /** Returns the normal form of one document without building its tree, or throws error 3140. */
  public static String normalize(String text) {
    return normalize(text, false);
  }

  /** With {@code keepsDecimals}, {@code text} is made of JSON values, and not written by a user. */
  public static String normalize(String text, boolean keepsDecimals) {
    ValueBudget.chargeReads(text, 1);
    return readDocument(STREAM_MAPPER, text, parser -> formatValue(parser, keepsDecimals));
  }

  /** Parses a JSON value. */
  public static JsonNode parse(String text) {
    return parse(text, true);
  }

  /** Parses one document, or throws error 3140. See {@link #normalize(String, boolean)}. */
  public static JsonNode parse(String text, boolean keepsDecimals) {
    return readDocument(
        TREE_MAPPER,
        text,
        parser -> {
          try {
            return readNode(parser, keepsDecimals);
          } finally {
            checkLimit(
                parser.currentTokenCount(), MAX_TREE_TOKENS, "tokens in a function or comparison");
            ValueBudget.chargeSteps(STEPS_PER_TREE_TOKEN * parser.currentTokenCount());
          }
        });
  }

  /** Passes the tokens of a JSON value of any size to {@code reader}. */
  public static <T> T readTokens(String text, ValueReader<T> reader) {
    return readDocument(STREAM_MAPPER, text, reader);
  }

  public static String format(JsonNode node) {
    try (JsonParser parser = node.traverse()) {
      parser.nextToken();
      return formatValue(parser, true);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ObjectMapper createMapper(long maxTokenCount) {
    return JsonMapper.builder(
            JsonFactory.builder()
                .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
                .streamReadConstraints(
                    StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_DEPTH)
                        .maxTokenCount(maxTokenCount)
                        .build())
                .build())
        .build();
  }

  private static <T> T readDocument(ObjectMapper mapper, String text, ValueReader<T> reader) {
    try (JsonParser parser = mapper.createParser(text)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "the document is empty");
      }
      T value = reader.readValue(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "another value follows the document");
      }
      return value;
    } catch (IOException | NumberFormatException exception) {
      String cause =
          exception instanceof JsonProcessingException syntax
              ? syntax.getOriginalMessage()
              : exception.getMessage();
      throw SqlError.INVALID_JSON.toException("Invalid JSON text: " + cause);
    }
  }

  private static void checkLimit(long count, int maxCount, String unit) {
    if (count > maxCount) {
      throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
          "A JSON document can have at most %d %s".formatted(maxCount, unit));
    }
  }

  /** Reads the value that starts at the current token of {@code parser}. */
  public static JsonNode readNode(JsonParser parser, boolean keepsDecimals) throws IOException {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (parser.currentToken()) {
      case START_ARRAY -> {
        ArrayNode array = nodes.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readNode(parser, keepsDecimals));
        }
        yield array;
      }
      case START_OBJECT -> {
        ObjectNode object = nodes.objectNode();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          object.set(key, readNode(parser, keepsDecimals));
        }
        yield object;
      }
      case VALUE_STRING -> nodes.textNode(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        if (!isDouble(parser)) {
          yield parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? nodes.numberNode(parser.getBigIntegerValue())
              : nodes.numberNode(parser.getLongValue());
        }
        yield keepsDecimals && isDecimal(parser)
            ? DecimalNode.valueOf(parser.getDecimalValue())
            : nodes.numberNode(parser.getDoubleValue());
      }
      case VALUE_NULL -> nodes.nullNode();
      default -> nodes.booleanNode(parser.getBooleanValue());
    };
  }

  private static boolean isDecimal(JsonParser parser) throws IOException {
    if (parser instanceof TreeTraversingParser) {
      return parser.getNumberType() == JsonParser.NumberType.BIG_DECIMAL;
    }
    String text = parser.getText();
    return text.indexOf('e') < 0
        && text.indexOf('E') < 0
        && !text.equals(formatDouble(Double.parseDouble(text)));
  }

  private static String formatValue(JsonParser parser, boolean keepsDecimals) throws IOException {
    return appendValue(new StringBuilder(), parser, 0, keepsDecimals).toString();
  }

  /** {@code openMemberCount} is that of the objects around the value. */
  private static StringBuilder appendValue(
      StringBuilder output, JsonParser parser, int openMemberCount, boolean keepsDecimals)
      throws IOException {
    return switch (parser.currentToken()) {
      case START_ARRAY -> {
        output.append('[');
        for (String separator = ""; parser.nextToken() != JsonToken.END_ARRAY; separator = ", ") {
          appendValue(output.append(separator), parser, openMemberCount, keepsDecimals);
        }
        yield output.append(']');
      }
      case START_OBJECT -> appendObject(output, parser, openMemberCount, keepsDecimals);
      case VALUE_STRING -> output.append(quoteString(parser.getText()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          output.append(
              !isDouble(parser)
                  ? parser.getNumberValue()
                  : keepsDecimals && isDecimal(parser)
                      ? parser.getDecimalValue().toPlainString()
                      : formatDouble(parser.getDoubleValue()));
      default -> output.append(parser.getText());
    };
  }

  private static StringBuilder appendObject(
      StringBuilder output, JsonParser parser, int openMemberCount, boolean keepsDecimals)
      throws IOException {
    Map<byte[], String> members = new TreeMap<>(KEY_ORDER);
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String key = parser.currentName();
      int memberCount = openMemberCount + members.size() + 1;
      checkLimit(memberCount, MAX_OPEN_MEMBERS, "members in an object and the objects around it");
      parser.nextToken();
      StringBuilder member = new StringBuilder(quoteString(key)).append(": ");
      members.put(
          key.getBytes(UTF_8), appendValue(member, parser, memberCount, keepsDecimals).toString());
    }
    return output.append('{').append(String.join(", ", members.values())).append('}');
  }

  /** MySQL keeps the integers that fit 64 bits, and every other number as a DOUBLE. */
  private static boolean isDouble(JsonParser parser) throws IOException {
    return parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT
        || (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            && !Numbers.isAboveSignedRange(new BigDecimal(parser.getBigIntegerValue())));
  }

  private static String formatDouble(double value) {
    if (Double.isInfinite(value)) {
      throw SqlError.INVALID_JSON.toException(
          "Invalid JSON text: a number is too big to be stored in a DOUBLE");
    }
    String text = FloatingPointText.formatExactly(value);
    return text.contains(".") || text.contains("e") ? text : text + ".0";
  }

  private static String quoteString(String text) throws JsonProcessingException {
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw SqlError.INVALID_JSON.toException(
          "Invalid JSON text: an escape is half of a surrogate pair");
    }
    return STREAM_MAPPER.writeValueAsString(text);
  }
}
