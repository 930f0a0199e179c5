package io.cellgate.router.variables;

import io.cellgate.mysql.MemoryBudget;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.TextFormat;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The user variables of one session, charged to the router's memory budget. */
public final class UserVariables {
  private static final int MAX_BYTES = 1 << 20;
  private static final int VARIABLE_OVERHEAD_BYTES = 128;

  private final MemoryBudget memoryBudget;
  private Map<String, @Nullable Object> values = Collections.emptyMap();
  private long reservedBytes;

  public UserVariables(MemoryBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
  }

  public @Nullable Object getValue(String name) {
    return values.get(name);
  }

  /** Assigns all of {@code newValues}, or none if they exceed a limit. */
  void assignValues(Map<String, @Nullable Object> newValues) {
    if (newValues.isEmpty()) {
      return;
    }
    Map<String, @Nullable Object> merged = new HashMap<>(values);
    merged.putAll(newValues);
    long byteCount = 0;
    for (Map.Entry<String, @Nullable Object> entry : merged.entrySet()) {
      Object value = entry.getValue();
      byteCount += VARIABLE_OVERHEAD_BYTES + entry.getKey().length();
      byteCount += value == null ? 0 : TextFormat.toBytes(value).length;
    }
    if (byteCount > MAX_BYTES) {
      throw SqlError.LIMIT_REACHED.toException(
          "User variables of a connection are limited to " + MAX_BYTES + " bytes");
    }
    memoryBudget.reserve(byteCount - reservedBytes);
    reservedBytes = byteCount;
    values = merged;
  }

  public void clear() {
    memoryBudget.release(reservedBytes);
    reservedBytes = 0;
    values = Collections.emptyMap();
  }
}
