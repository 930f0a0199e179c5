package io.cellgate.sql.type;

/** Reads the weights of a string in order, and charges their lookups to the {@link ValueBudget}. */
final class WeightCursor {
  private static final int STEPS_PER_CHARGE = 1 << 16;
  private static final int[] NO_WEIGHTS = {};

  private final Collation collation;
  private final String text;
  private int offset;

  /** The weights of the character that ends at {@code offset}. */
  private int[] weights = NO_WEIGHTS;

  private int weightIndex;
  private int unchargedStepCount;

  WeightCursor(Collation collation, String text) {
    this.collation = collation;
    this.text = text;
  }

  boolean isAtEnd() {
    return weightIndex == weights.length && offset == text.length();
  }

  /** Advances both cursors past identical characters, whose weights need no lookup. */
  void skipCommonCharacters(WeightCursor other) {
    if (weightIndex < weights.length || other.weightIndex < other.weights.length) {
      return;
    }
    while (offset < text.length() && other.offset < other.text.length()) {
      int codePoint = text.codePointAt(offset);
      if (codePoint != other.text.codePointAt(other.offset)) {
        return;
      }
      offset += Character.charCount(codePoint);
      other.offset += Character.charCount(codePoint);
    }
  }

  /** Returns the next weight, or {@code endWeight} if none remains. */
  int readWeight(int endWeight) {
    while (weightIndex == weights.length) {
      if (offset == text.length()) {
        return endWeight;
      }
      int codePoint = text.codePointAt(offset);
      offset += Character.charCount(codePoint);
      weights = collation.getWeights(codePoint);
      weightIndex = 0;
      unchargedStepCount += collation.getLookupSteps(codePoint);
      if (unchargedStepCount >= STEPS_PER_CHARGE) {
        chargeSteps();
      }
    }
    return weights[weightIndex++];
  }

  /** Must be called after the last read. */
  void chargeSteps() {
    ValueBudget.chargeSteps(unchargedStepCount);
    unchargedStepCount = 0;
  }
}
