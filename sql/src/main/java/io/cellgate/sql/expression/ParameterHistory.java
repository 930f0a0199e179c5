package io.cellgate.sql.expression;

import io.cellgate.sql.catalog.TableGuard;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameter types of one client's prepared statement. As in MySQL, the types that an execution
 * takes from its values replace the derived ones in later executions.
 */
public final class ParameterHistory {
  private record Replacement(
      ParameterSignature derived, List<TableGuard> guards, ParameterSignature current) {
    boolean hasTableVersions(List<TableGuard> otherGuards) {
      return guards.size() == otherGuards.size()
          && IntStream.range(0, guards.size())
              .allMatch(index -> guards.get(index).isSameVersion(otherGuards.get(index)));
    }
  }

  private @Nullable Replacement replacement;

  /** Like {@link #bindValues}, but only for {@link ParameterSignature#bindUnchangedValues}. */
  public ParameterSignature.@Nullable Binding bindUnchangedValues(
      ParameterSignature derived, @Nullable Object[] parameters) {
    return replacement == null ? derived.bindUnchangedValues(parameters) : null;
  }

  /**
   * {@code derived} and {@code guards} are those of the statement in the current catalog. One
   * execution can bind its {@code parameters} several times, so this may modify them.
   */
  public ParameterSignature.Binding bindValues(
      ParameterSignature derived, List<TableGuard> guards, @Nullable Object[] parameters) {
    // MySQL also starts anew whenever it prepares the statement again.
    if (replacement != null
        && (!replacement.hasTableVersions(guards)
            || replacement.current().roundsExactValue(derived, parameters))) {
      replacement = null;
    }
    ParameterSignature current =
        replacement != null && replacement.derived().hasTypesOf(derived)
            ? replacement.current()
            : derived;
    ParameterSignature.Binding binding = current.bindValues(parameters);
    if (!binding.usesDerivedTypes()) {
      replacement = new Replacement(derived, guards, derived.withTypesOf(binding));
      ParameterSignature.storeSaturatedValues(binding, parameters);
    }
    return binding;
  }
}
