package io.cellgate.simulation.runtime;

import org.jspecify.annotations.Nullable;

/** A failed check. It is an Error, so that no handler in the production code can absorb it. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1L;

  public InvariantViolation(String invariant, String detail) {
    this(invariant, detail, null);
  }

  public InvariantViolation(String invariant, String detail, @Nullable Throwable cause) {
    super(invariant + ": " + detail, cause);
  }
}
