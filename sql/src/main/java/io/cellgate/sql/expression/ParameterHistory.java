package io.cellgate.sql.expression;

import org.jspecify.annotations.Nullable;

/**
 * The parameter types of one client's prepared statement. As in MySQL, the types that an execution
 * takes from its values replace the derived ones in later executions.
 */
public final class ParameterHistory {
  private record Replacement(ParameterSignature derived, ParameterSignature current) {}

  private @Nullable Replacement replacement;

  /** {@code derived} is the statement's signature in the current catalog. */
  public ParameterSignature.Binding bindValues(
      ParameterSignature derived, @Nullable Object[] parameters) {
    // MySQL also starts anew whenever it prepares the statement again.
    if (replacement != null && replacement.current().roundsExactValue(derived, parameters)) {
      replacement = null;
    }
    ParameterSignature current =
        replacement != null && replacement.derived().hasTypesOf(derived)
            ? replacement.current()
            : derived;
    ParameterSignature.Binding binding = current.bindValues(parameters);
    if (!binding.usesDerivedTypes()) {
      replacement = new Replacement(derived, derived.withTypesOf(binding));
    }
    return binding;
  }
}
