package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.ValueBudget;
import java.util.Arrays;

/**
 * The comparisons of one search by a collation, in which trailing spaces are significant. Each ends
 * at the first difference, and its steps count towards the {@link ValueBudget}.
 */
final class CollatedMatcher {
  private static final int STEPS_PER_CHARGE = 1 << 16;

  private final Collation collation;
  private int unchargedStepCount;

  CollatedMatcher(Collation collation) {
    this.collation = collation;
  }

  boolean areCharactersEqual(int leftCodePoint, int rightCodePoint) {
    addSteps(collation.getLookupSteps(Math.max(leftCodePoint, rightCodePoint)) - 1);
    return collation.areCharactersEqual(leftCodePoint, rightCodePoint);
  }

  /**
   * Returns the position, from {@code firstPosition} on, of the first part of {@code text} that
   * equals {@code substring} and has as many UTF-8 bytes, or 0. The part can end inside a
   * character.
   */
  long findSubstring(String text, String substring, long firstPosition) {
    if (!substring.isEmpty()
        && substring.codePoints().allMatch(codePoint -> getWeights(codePoint).length == 0)) {
      // MySQL finds it inside any longer character.
      throw SqlError.unsupported("searching for characters that the collation ignores");
    }
    int missingByteCount = substring.codePoints().map(CollatedMatcher::countBytes).sum();
    // A char has at most three bytes. The weights of a long substring take seconds to compute.
    if (missingByteCount > 3L * text.length()) {
      return 0;
    }
    int[] weights = getWeights(substring);
    int end = 0;
    for (int start = 0, position = 1; ; position++) {
      while (missingByteCount > 0 && end < text.length()) {
        int codePoint = text.codePointAt(end);
        missingByteCount -= countBytes(codePoint);
        end += Character.charCount(codePoint);
      }
      if (missingByteCount > 0) {
        return 0;
      }
      boolean isComplete = missingByteCount == 0;
      if (position >= firstPosition
          && (isComplete || collation.ignoresIncompleteCharacter())
          && hasWeights(
              text, start, isComplete ? end : text.offsetByCodePoints(end, -1), weights)) {
        return position;
      }
      if (start == text.length()) {
        return 0;
      }
      int codePoint = text.codePointAt(start);
      missingByteCount += countBytes(codePoint);
      start += Character.charCount(codePoint);
    }
  }

  /** Returns the position of {@code element} in the comma-separated {@code list}, or 0. */
  long findElement(String list, String element) {
    int[] weights = getWeights(element);
    for (int start = 0, position = 1; start <= list.length() && !list.isEmpty(); position++) {
      int comma = list.indexOf(',', start);
      int end = comma < 0 ? list.length() : comma;
      if (hasWeights(list, start, end, weights)) {
        return position;
      }
      start = end + 1;
    }
    return 0;
  }

  void addSteps(int stepCount) {
    unchargedStepCount += stepCount;
    if (unchargedStepCount >= STEPS_PER_CHARGE) {
      chargeSteps();
    }
  }

  /** Must be called when the search ends. */
  void chargeSteps() {
    ValueBudget.chargeSteps(unchargedStepCount);
    unchargedStepCount = 0;
  }

  private int[] getWeights(String text) {
    return text.codePoints().flatMap(codePoint -> Arrays.stream(getWeights(codePoint))).toArray();
  }

  private int[] getWeights(int codePoint) {
    addSteps(collation.getLookupSteps(codePoint));
    return collation.getWeights(codePoint);
  }

  private boolean hasWeights(String text, int start, int end, int[] expectedWeights) {
    int weightCount = 0;
    for (int offset = start; offset < end; ) {
      int codePoint = text.codePointAt(offset);
      offset += Character.charCount(codePoint);
      for (int weight : getWeights(codePoint)) {
        if (weightCount == expectedWeights.length || weight != expectedWeights[weightCount++]) {
          return false;
        }
      }
    }
    return weightCount == expectedWeights.length;
  }

  private static int countBytes(int codePoint) {
    return codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
  }
}
