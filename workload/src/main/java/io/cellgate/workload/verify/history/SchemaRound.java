package io.cellgate.workload.verify.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One scenario of schema changes on a table of its own, and what its clients observed.
 *
 * @param error what ended the round early, if anything. The observations before it still count
 */
public record SchemaRound(
    String scenario,
    String table,
    long startNanos,
    long endNanos,
    List<Observation> observations,
    Operation.@Nullable Failure error)
    implements Event {
  public enum Subject {
    /** The result of a statement whose token covers a schema change. */
    CATALOG,
    /** The entries of an index, against the rows of its table at the same cut. */
    INDEX,
    /** The rows of a table, or a statement's outcome, against the acknowledged statements. */
    ROWS
  }

  /** {@code actual} must be one of {@code acceptable}. */
  public record Observation(
      Subject subject, String description, List<String> acceptable, String actual) {}
}
