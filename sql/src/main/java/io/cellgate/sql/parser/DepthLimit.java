package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import java.util.function.Supplier;

/** Bounds the height of a syntax tree, so that no recursion over it can overflow a stack. */
final class DepthLimit {
  static final int MAX_DEPTH = 128;

  private int depth;

  /** An upper bound on the depth of any node in the subtree that is being parsed. */
  private int deepest;

  /** Parses a child of the current node. */
  <T> T descend(Supplier<T> parseChild) {
    return parseSibling(() -> {
      depth++;
      addParent();
      T child = parseChild.get();
      depth--;
      return child;
    });
  }

  /** Parses a subtree whose operators have none of the earlier subtrees as an operand. */
  <T> T parseSibling(Supplier<T> parseSubtree) {
    int outerDeepest = deepest;
    deepest = depth;
    T subtree = parseSubtree.get();
    deepest = Math.max(deepest, outerDeepest);
    return subtree;
  }

  /** Records that the subtree parsed so far became the operand of a left-associative operator. */
  void addParent() {
    if (++deepest > MAX_DEPTH) {
      throw SqlError.EXPRESSION_TOO_DEEP.toException(
          "The statement is nested more than " + MAX_DEPTH + " levels deep");
    }
  }
}
