package io.cellgate.sql.schema;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The generated values of one row that does not store them. Each is computed once, since columns
 * that read their predecessor several times would otherwise take exponential time.
 */
final class ComputedValues {
  private final IdentityHashMap<ColumnDefinition, Optional<Object>> valuesByColumn =
      new IdentityHashMap<>(4);

  /** {@code computation} can ask for the values of other columns. */
  @Nullable Object getValue(ColumnDefinition column, Supplier<@Nullable Object> computation) {
    if (!valuesByColumn.containsKey(column)) {
      valuesByColumn.put(column, Optional.ofNullable(computation.get()));
    }
    return requireNonNull(valuesByColumn.get(column)).orElse(null);
  }
}
