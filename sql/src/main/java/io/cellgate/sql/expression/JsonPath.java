package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.ValueBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path of member names, array indexes and wildcards, such as {@code $.items[*]."id"}. */
public record JsonPath(List<Step> steps) {
  private static final int MAX_STEP_COUNT = 1024;
  private static final Pattern STEP =
      Pattern.compile(
          "\\G\\s*(?:\\.\\s*(?<member>[\\p{L}_$][\\p{L}\\d_$]*+|\\*|\"(?:[^\"\\\\]++|\\\\.)*+\")"
              + "|\\[\\s*(?:(?<index>\\d{1,9}|\\*)|last(?:\\s*-\\s*(?<offset>\\d{1,9}))?)\\s*])\\s*");

  /**
   * Selects {@code member}, or if that is null the element {@code offset} from the start or end. A
   * wildcard selects all members or elements.
   */
  record Step(@Nullable String member, int offset, boolean isFromEnd, boolean isWildcard) {
    /** MySQL treats any other value as an array that holds only it. */
    int getIndex(JsonNode node) {
      return isFromEnd ? (node.isArray() ? node.size() - 1 : 0) - offset : offset;
    }

    /** Returns true if this selects {@code node} itself, which is not an array. */
    boolean selectsSelf(JsonNode node) {
      return member == null && !node.isArray() && getIndex(node) == 0;
    }

    /** This must not be a wildcard. */
    JsonNode select(JsonNode node) {
      if (member != null) {
        return node.path(member);
      }
      return selectsSelf(node) ? node : node.path(getIndex(node));
    }

    private void addMatches(JsonNode node, List<JsonNode> matches) {
      if (!isWildcard) {
        JsonNode child = select(node);
        if (!child.isMissingNode()) {
          matches.add(child);
        }
      } else if (member == null ? node.isArray() : node.isObject()) {
        node.forEach(matches::add);
      }
    }
  }

  public static JsonPath parse(String text) {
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
      steps.add(createStep(step.group("member"), step.group("index"), step.group("offset")));
    }
    if (end < path.length()) {
      throw createError(path);
    }
    return new JsonPath(steps);
  }

  /** Parses a path for a function that needs at most one value. */
  static JsonPath parseWithoutWildcard(String text) {
    JsonPath path = parse(text);
    if (path.hasWildcard()) {
      throw SqlError.JSON_PATH_WILDCARD.toException(
          "In this situation, path expressions may not contain the * and ** tokens or an array range.");
    }
    return path;
  }

  boolean hasWildcard() {
    return steps.stream().anyMatch(Step::isWildcard);
  }

  /** The members of the objects in {@code document} must be in their normal order. */
  public List<JsonNode> findNodes(JsonNode document) {
    List<JsonNode> nodes = List.of(document);
    for (Step step : steps) {
      ValueBudget.chargeSteps(nodes.size());
      List<JsonNode> matches = new ArrayList<>(1);
      nodes.forEach(node -> step.addMatches(node, matches));
      nodes = matches;
    }
    return nodes;
  }

  @Nullable JsonNode findNode(JsonNode document) {
    List<JsonNode> nodes = findNodes(document);
    return nodes.isEmpty() ? null : nodes.getFirst();
  }

  private static Step createStep(
      @Nullable String member, @Nullable String index, @Nullable String offset) {
    if (member != null) {
      return new Step(
          member.startsWith("\"") ? JsonText.parse(member).textValue() : member,
          0,
          false,
          member.equals("*"));
    }
    if (index == null) {
      return new Step(null, offset == null ? 0 : Integer.parseInt(offset), true, false);
    }
    return new Step(
        null, index.equals("*") ? 0 : Integer.parseInt(index), false, index.equals("*"));
  }

  private static DatabaseException createError(String path) {
    return path.contains("**") || path.contains(" to ")
        ? SqlError.unsupported("** and ranges in JSON paths")
        : SqlError.INVALID_JSON_PATH.toException("Invalid JSON path " + Assignment.quote(path));
  }
}
