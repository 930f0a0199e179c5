package io.cellgate.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.server.CommandException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one JSON object. Each error names the field's path. */
final class FieldReader {
  private final JsonNode object;
  private final String path;
  private final Set<String> knownNames = new LinkedHashSet<>();

  FieldReader(JsonNode object, String path) {
    if (!object.isObject()) {
      throw new CommandException((path.isEmpty() ? "the file" : path) + " must be a JSON object");
    }
    this.object = object;
    this.path = path.isEmpty() ? "" : path + ".";
  }

  /**
   * Returns the field {@code name}, or {@code defaultValue} if it is absent or null.
   *
   * @param defaultValue null if the field is required
   * @param parser converts the field's text, and throws IllegalArgumentException for a bad one
   */
  <T> T readValue(String name, @Nullable T defaultValue, Function<String, T> parser) {
    knownNames.add(name);
    JsonNode value = object.path(name);
    if (value.isMissingNode() || value.isNull()) {
      if (defaultValue == null) {
        throw createError(name, "is missing");
      }
      return defaultValue;
    }
    if (!value.isValueNode()) {
      throw createError(name, "must be a single value");
    }
    try {
      return parser.apply(value.asText().strip());
    } catch (IllegalArgumentException e) {
      throw createError(name, "is invalid: " + e.getMessage());
    }
  }

  int readInteger(String name, @Nullable Integer defaultValue, int minimum, int maximum) {
    return readValue(
        name,
        defaultValue,
        text -> {
          int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
          if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                "'" + text + "' is not an integer from " + minimum + " to " + maximum);
          }
          return value;
        });
  }

  boolean readBoolean(String name, boolean defaultValue) {
    return readValue(
        name,
        defaultValue,
        text ->
            switch (text.toLowerCase(Locale.ROOT)) {
              case "true" -> true;
              case "false" -> false;
              default -> throw new IllegalArgumentException("'" + text + "' is not true or false");
            });
  }

  <T> List<T> readObjects(String name, Function<FieldReader, T> readElement) {
    knownNames.add(name);
    JsonNode array = object.path(name);
    if (!array.isArray() || array.isEmpty()) {
      throw createError(name, "must be an array with at least one element");
    }
    List<T> elements = new ArrayList<>();
    for (JsonNode element : array) {
      FieldReader fields = new FieldReader(element, path + name + "[" + elements.size() + "]");
      elements.add(readElement.apply(fields));
      fields.rejectUnknownFields();
    }
    return elements;
  }

  void rejectUnknownFields() {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!knownNames.contains(field.getKey())) {
        throw createError(
            field.getKey(),
            "is not a known field; expected one of " + String.join(", ", knownNames));
      }
    }
  }

  private CommandException createError(String name, String problem) {
    return new CommandException(path + name + " " + problem);
  }

  /** Like {@link #readObjects}, but the array may be absent. */
  <T> List<T> readOptionalObjects(String name, Function<FieldReader, T> readElement) {
    knownNames.add(name);
    return object.has(name) ? readObjects(name, readElement) : List.of();
  }
}
