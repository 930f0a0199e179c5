package io.cellgate.cli.differential;

/** A statement, and how much of its result SQL defines. */
record GeneratedStatement(String sql, Kind kind) {
  enum Kind {
    WRITE,
    ORDERED_ROWS,
    UNORDERED_ROWS,
    /** Unordered rows of one operation, which every plan evaluates, so its warnings are defined. */
    SINGLE_OPERATION,
    /** Unordered rows, in which any of several strings that compare equal may stand for a group. */
    GROUPS
  }
}
