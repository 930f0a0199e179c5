package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.catalog.View;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Estimates and limits the memory of a plan that the length of its statement does not account for:
 * views, repeated common tables, and each table with its columns.
 */
final class PlanExpansion {
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final int BYTES_PER_CHARACTER = 64;
  private static final int BYTES_PER_NODE = 128;
  private static final int BYTES_PER_TABLE = 1024;
  private static final int BYTES_PER_COLUMN = 128;

  private final Set<Select> boundDefinitions = Collections.newSetFromMap(new IdentityHashMap<>(0));
  private boolean isInCopy;
  private long byteCount;

  long getBytes() {
    return byteCount;
  }

  BoundQuery bindView(View view, Supplier<BoundQuery> binding) {
    addBytes(BYTES_PER_CHARACTER * view.queryText().length());
    return bindCopy(binding);
  }

  BoundQuery bindCommonTable(Select definition, Supplier<BoundQuery> binding) {
    return boundDefinitions.add(definition) ? binding.get() : bindCopy(binding);
  }

  void countTable(int columnCount) {
    addBytes(BYTES_PER_TABLE + BYTES_PER_COLUMN * columnCount);
  }

  void countNode(Expression node) {
    if (isInCopy) {
      addBytes(
          BYTES_PER_NODE
              + (node instanceof Literal literal
                  ? 2 * (int) Values.getVariableBytes(literal.value())
                  : 0));
    }
  }

  private BoundQuery bindCopy(Supplier<BoundQuery> binding) {
    boolean wasInCopy = isInCopy;
    isInCopy = true;
    BoundQuery query = binding.get();
    isInCopy = wasInCopy;
    return query;
  }

  private void addBytes(int addedBytes) {
    byteCount += addedBytes;
    if (byteCount > MAX_BYTES) {
      throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
          "The plan needs more than %d bytes for the tables and views that the statement names"
              .formatted(MAX_BYTES));
    }
    ValueBudget.chargeBytes(addedBytes);
  }
}
