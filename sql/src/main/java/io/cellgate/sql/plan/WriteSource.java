package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.ast.Select;

/**
 * The query whose rows a write reads. Each operation is an {@link Operation.Query} or a {@link
 * Operation.Tree}.
 *
 * @param atReadCommitted replaces {@code operation} at that level, at which InnoDB locks less
 */
public record WriteSource(Operation operation, Operation atReadCommitted) {
  static WriteSource of(Operation operation) {
    return new WriteSource(operation, operation);
  }

  /**
   * As in InnoDB, the tables that {@code select} does not lock itself are read with shared locks.
   */
  static WriteSource plan(Select select, StatementBinder binder, boolean locksAtReadCommitted) {
    Operation locking = new SelectPlanner(select, binder, Locking.SHARED).createTree();
    return locksAtReadCommitted
        ? of(locking)
        : new WriteSource(locking, new SelectPlanner(select, binder).createTree());
  }
}
