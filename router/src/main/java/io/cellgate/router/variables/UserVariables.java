package io.cellgate.router.variables;

import io.cellgate.mysql.ConnectionBudget;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.type.TextFormat;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The user variables of one session, charged to the router's memory budget. */
public final class UserVariables {
  private static final int MAX_BYTES = 1 << 20;
  private static final int VARIABLE_OVERHEAD_BYTES = 128;

  private final ConnectionBudget memoryBudget;
  private Map<String, Constant> values = Collections.emptyMap();
  private long reservedBytes;

  public UserVariables(ConnectionBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
  }

  public @Nullable Object getValue(String name) {
    return getConstant(name).value();
  }

  /** Returns the value for an expression, in which its collation is as strong as a column's. */
  public BoundExpression bindValue(String name) {
    Constant constant = getConstant(name);
    return constant.type().getFamily().isStringOrBytes()
        ? Call.of(Operator.USER_VARIABLE, constant.type(), constant)
        : constant;
  }

  private Constant getConstant(String name) {
    return values.getOrDefault(name, Constant.of(null));
  }

  /** Assigns all of {@code newValues}, or none if they exceed a limit. */
  void assignValues(Map<String, Constant> newValues) {
    if (newValues.isEmpty()) {
      return;
    }
    Map<String, Constant> merged = new HashMap<>(values);
    merged.putAll(newValues);
    long byteCount = 0;
    for (Map.Entry<String, Constant> entry : merged.entrySet()) {
      Object value = entry.getValue().value();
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
