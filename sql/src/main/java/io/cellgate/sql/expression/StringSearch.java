package io.cellgate.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Arrays;

/**
 * Functions that search a string. LIKE and LOCATE follow the collation; the others match exactly.
 */
final class StringSearch {
  /** Searching is quadratic at worst, and runs on a node's event loop. */
  private static final long MAX_LENGTH_PRODUCT = 1L << 28;

  /** Charging the worst case ends a page of expensive searches early. */
  private static final int COMPARISONS_PER_BUDGET_BYTE = 16;

  private static final int ANY_CHARACTER = -1;
  private static final int ANY_SEQUENCE = -2;

  private StringSearch() {}

  static Object matchLike(Call call, Object[] values) {
    checkCost((String) values[0], (String) values[1]);
    int[] text = ((String) values[0]).codePoints().toArray();
    int[] pattern = parsePattern((String) values[1], (String) values[2]);
    int textIndex = 0;
    int patternIndex = 0;
    // Only the last % needs backtracking: where the pattern resumes, and where it was last tried.
    int resumePatternIndex = -1;
    int resumeTextIndex = 0;
    CollatedMatcher matcher = new CollatedMatcher(call.getOperandType(0).collation());
    while (textIndex < text.length || patternIndex < pattern.length) {
      matcher.addSteps(1);
      boolean hasPattern = patternIndex < pattern.length;
      if (hasPattern && pattern[patternIndex] == ANY_SEQUENCE) {
        resumePatternIndex = ++patternIndex;
        resumeTextIndex = textIndex;
      } else if (hasPattern
          && textIndex < text.length
          && (pattern[patternIndex] == ANY_CHARACTER
              || matcher.areCharactersEqual(text[textIndex], pattern[patternIndex]))) {
        textIndex++;
        patternIndex++;
      } else if (resumePatternIndex >= 0 && resumeTextIndex < text.length) {
        patternIndex = resumePatternIndex;
        textIndex = ++resumeTextIndex;
      } else {
        break;
      }
    }
    matcher.chargeSteps();
    return Values.fromBoolean(textIndex == text.length && patternIndex == pattern.length);
  }

  /** LOCATE(substring, text[, position]). As in MySQL, a match has as many bytes as substring. */
  static Object locate(Call call, Object[] values) {
    String substring = (String) values[0];
    String text = (String) values[1];
    checkCost(substring, text);
    long firstPosition = values.length > 2 ? (Long) values[2] : 1;
    if (substring.isEmpty() && values.length > 2) {
      throw SqlError.unsupported("LOCATE of an empty string from a position");
    }
    if (firstPosition < 1) {
      return 0L;
    }
    CollatedMatcher matcher = new CollatedMatcher(call.getOperandType(0).collation());
    long position = matcher.findSubstring(text, substring, firstPosition);
    matcher.chargeSteps();
    return position;
  }

  /**
   * FIND_IN_SET(element, commaSeparatedList). As in MySQL, a list with fewer bytes has no match.
   */
  static Object findInSet(Call call, Object[] values) {
    String list = (String) values[1];
    checkCost((String) values[0], list);
    if (list.getBytes(UTF_8).length < ((String) values[0]).getBytes(UTF_8).length) {
      return 0L;
    }
    CollatedMatcher matcher = new CollatedMatcher(call.getOperandType(0).collation());
    long position = matcher.findElement(list, (String) values[0]);
    matcher.chargeSteps();
    return position;
  }

  static Object replace(Call call, Object[] values) {
    String text = (String) values[0];
    String target = (String) values[1];
    String replacement = (String) values[2];
    if (target.isEmpty()) {
      return text;
    }
    checkCost(text, target);
    long remainingLength = text.replace(target, "").length();
    long matchCount = (text.length() - remainingLength) / target.length();
    StringFunctions.checkLength(remainingLength + matchCount * replacement.length());
    return text.replace(target, replacement);
  }

  /** SUBSTRING_INDEX(text, delimiter, count); a negative count selects from the end. */
  static Object getSubstringByDelimiter(Call call, Object[] values) {
    String text = (String) values[0];
    String delimiter = (String) values[1];
    long count = (Long) values[2];
    if (delimiter.isEmpty() || count == 0) {
      return "";
    }
    checkCost(text, delimiter);
    int step = delimiter.length();
    boolean selectsPrefix = count > 0;
    if (count < 0 && call.type().collation().getMaxCharacterBytes() > 1) {
      // MySQL searches a multibyte character set only forward, which matters if matches overlap.
      count += (text.length() - text.replace(delimiter, "").length()) / step + 1;
      if (count <= 0) {
        return text;
      }
    }
    int offset = count > 0 ? -step : text.length();
    for (long remaining = count; remaining != 0; remaining -= Long.signum(count)) {
      offset =
          count > 0
              ? text.indexOf(delimiter, offset + step)
              : text.lastIndexOf(delimiter, offset - step);
      if (offset < 0) {
        return text;
      }
    }
    return selectsPrefix ? text.substring(0, offset) : text.substring(offset + step);
  }

  /** Returns the code points of {@code pattern}, with wildcards replaced and escapes removed. */
  private static int[] parsePattern(String pattern, String escape) {
    if (StringFunctions.countCharacters(escape) > 1) {
      throw SqlError.WRONG_ARGUMENTS.toException("Incorrect arguments to ESCAPE");
    }
    int[] codePoints = pattern.codePoints().toArray();
    int length = 0;
    for (int index = 0; index < codePoints.length; index++) {
      int codePoint = codePoints[index];
      if (!escape.isEmpty()
          && codePoint == escape.codePointAt(0)
          && index + 1 < codePoints.length) {
        codePoint = codePoints[++index];
      } else if (codePoint == '%' || codePoint == '_') {
        codePoint = codePoint == '%' ? ANY_SEQUENCE : ANY_CHARACTER;
      }
      codePoints[length++] = codePoint;
    }
    return Arrays.copyOf(codePoints, length);
  }

  private static void checkCost(String first, String second) {
    long lengthProduct = (long) first.length() * second.length();
    if (lengthProduct > MAX_LENGTH_PRODUCT) {
      throw SqlError.unsupported(
          "searching when the product of the two string lengths exceeds " + MAX_LENGTH_PRODUCT);
    }
    ValueBudget.chargeBytes((int) (lengthProduct / COMPARISONS_PER_BUDGET_BYTE));
  }
}
