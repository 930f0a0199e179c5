package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Assignment;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A path of member names and array indexes, such as {@code $.items[0]."id"}. */
record JsonPath(List<Step> steps) {
  private static final int MAX_STEP_COUNT = 1024;
  private static final Pattern STEP =
      Pattern.compile(
          "\\G\\s*(?:\\.\\s*([\\p{L}_$][\\p{L}\\d_$]*+)|\\.\"([^\"\\\\]*+)\"|\\[\\s*(?:(\\d{1,9})|last(?:\\s*-\\s*(\\d{1,9}))?)\\s*])\\s*");

  /**
   * Selects {@code member}, or if that is null the element {@code offset} from the start or end.
   */
  record Step(@Nullable String member, int offset, boolean isFromEnd) {
    /** MySQL treats any other value as an array that holds only it. */
    int getIndex(JsonNode node) {
      return isFromEnd ? (node.isArray() ? node.size() - 1 : 0) - offset : offset;
    }

    /** Returns true if this selects {@code node} itself, which is not an array. */
    boolean selectsSelf(JsonNode node) {
      return member == null && !node.isArray() && getIndex(node) == 0;
    }

    JsonNode select(JsonNode node) {
      if (member != null) {
        return node.path(member);
      }
      return selectsSelf(node) ? node : node.path(getIndex(node));
    }
  }

  static JsonPath parse(String text) {
    String path = text.strip();
    if (!path.startsWith("$")) {
      throw createError(path);
    }
    List<Step> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path).region(1, path.length());
    int end = 1;
    while (step.find()) {
      if (steps.size() == MAX_STEP_COUNT) {
        throw SqlError.unsupported("a JSON path of more than " + MAX_STEP_COUNT + " steps");
      }
      end = step.end();
      String offset = step.group(3) != null ? step.group(3) : step.group(4);
      steps.add(
          new Step(
              step.group(1) != null ? step.group(1) : step.group(2),
              offset == null ? 0 : Integer.parseInt(offset),
              step.group(3) == null));
    }
    if (end < path.length()) {
      throw createError(path);
    }
    return new JsonPath(steps);
  }

  @Nullable JsonNode findNode(JsonNode document) {
    JsonNode node = document;
    for (Step step : steps) {
      node = step.select(node);
    }
    return node.isMissingNode() ? null : node;
  }

  private static DatabaseException createError(String path) {
    return Stream.of("*", " to ", "\\").anyMatch(path::contains)
        ? SqlError.unsupported("wildcards, ranges and escapes in JSON paths")
        : SqlError.INVALID_JSON_PATH.toException("Invalid JSON path " + Assignment.quote(path));
  }
}
