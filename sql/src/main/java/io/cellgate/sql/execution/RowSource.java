package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import org.jspecify.annotations.Nullable;

/** A stage of a query in the router. The last stage pulls rows through those before it. */
public interface RowSource {
  /**
   * Returns the next row, valid until the next call. Returns null if there is none, or none until
   * more pages arrive.
   */
  @Nullable EncodedRow pollRow();

  /** After {@link #pollRow} has returned null, returns whether that was the end. */
  boolean isFinished();
}
