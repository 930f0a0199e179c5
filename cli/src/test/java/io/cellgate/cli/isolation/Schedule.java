package io.cellgate.cli.isolation;

import java.util.List;
import java.util.Set;

/**
 * Transactions on the table {@code t (id, v)}, and the order in which their statements are issued.
 *
 * @param setUp the statement that fills the empty table
 * @param order a transaction index for each statement
 */
record Schedule(
    String name, boolean isIndexed, String setUp, List<Program> programs, List<Integer> order) {
  enum Level {
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE;

    String getSql() {
      return name().replace('_', ' ');
    }
  }

  /** {@code keys} are the primary keys, present or not, that the statement can read or write. */
  record Step(String sql, Set<Integer> keys) {
    static final Step COMMIT = new Step("COMMIT", Set.of());
    static final Step ROLLBACK = new Step("ROLLBACK", Set.of());

    boolean isPlainRead() {
      return sql.startsWith("SELECT") && !sql.contains(" FOR ");
    }

    boolean isWrite() {
      return !sql.startsWith("SELECT") && !keys.isEmpty();
    }

    @Override
    public String toString() {
      return sql;
    }
  }

  /** One transaction. Its last step is COMMIT or ROLLBACK. */
  record Program(Level level, List<Step> steps) {}
}
