package io.cellgate.sql.type;

import org.jspecify.annotations.Nullable;

/** The values that an expression reads, by slot. */
@FunctionalInterface
public interface Row {
  Row EMPTY = of(new Object[0]);

  @Nullable Object getValue(int slot);

  static Row of(@Nullable Object[] values) {
    return slot -> values[slot];
  }
}
