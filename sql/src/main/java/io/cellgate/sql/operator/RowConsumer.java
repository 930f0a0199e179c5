package io.cellgate.sql.operator;

/** Receives the rows of an operator, in the slots of the {@link TreeRun}. */
@FunctionalInterface
public interface RowConsumer {
  /** Returns false if no further row is needed. */
  boolean acceptRow();
}
