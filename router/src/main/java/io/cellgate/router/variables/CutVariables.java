package io.cellgate.router.variables;

import io.cellgate.transport.protocol.CutDirectory;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of {@code read_cut} and {@code read_shards}. */
final class CutVariables {
  private static final Pattern SHARD_RANGE =
      Pattern.compile("\\s*(\\d{1,5})\\s*(?:-\\s*(\\d{1,5})\\s*)?");

  private CutVariables() {}

  static String convertName(String name, @Nullable Object value) {
    String text = VariableValues.convertText(name, value);
    if (value == null || !(text.isEmpty() || CutDirectory.isValidName(text))) {
      throw VariableValues.createError(name, text, "'', or " + CutDirectory.NAME_RULE);
    }
    return text;
  }

  static String convertShards(String name, @Nullable Object value) {
    String text = VariableValues.convertText(name, value);
    var _ = parseShards(text);
    return text;
  }

  /** Returns no shards for ''. */
  static BitSet parseShards(String text) {
    BitSet shards = new BitSet(0);
    for (String part : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      Matcher range = SHARD_RANGE.matcher(part);
      int first = range.matches() ? Integer.parseInt(range.group(1)) : -1;
      int last = first < 0 || range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first < 0 || last < first) {
        throw VariableValues.createError(
            SystemVariables.READ_SHARDS, text, "'', or shard numbers and ranges such as '0-31,40'");
      }
      shards.set(first, last + 1);
    }
    return shards;
  }
}
