package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.spill.RowStore;
import io.cellgate.sql.type.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the results of a {@link Subquery} when they are read, and caches them. */
final class SubqueryEvaluator {
  private static final int RESULT_OVERHEAD_BYTES = 160;

  /** A run for one row sends all conditions to the shards, which is cheaper while there are few. */
  private static final int MAX_SINGLE_RUNS = 4;

  private final Subquery subquery;
  private final TreeRun run;

  /** By the encoded values of the outer slots. */
  private final Map<ByteBuffer, Result> results = new HashMap<>();

  private long resultBytes;
  private int singleRunCount;

  /** The rows of an uncorrelated subquery that is compared with values of the outer query. */
  private @Nullable SubqueryRows storedRows;

  private @Nullable MembershipTable members;

  private final class Result {
    @Nullable Object value = subquery.kind() == Subquery.Kind.SCALAR ? null : (Object) 0L;
    int rowCount;
    boolean isDecided;

    /** Takes the current row, and returns false if no further one can change the result. */
    boolean addRow() {
      switch (subquery.kind()) {
        case EXISTS -> {
          value = 1L;
          isDecided = true;
        }
        case SCALAR -> {
          isDecided = ++rowCount > 1;
          value = isDecided ? null : run.evaluate(subquery.value());
          countBytes(Values.getVariableBytes(value));
        }
        case ANY -> {
          Object comparison = run.evaluate(subquery.value());
          isDecided = Values.isTrue(comparison);
          value = isDecided || comparison == null ? comparison : value;
        }
      }
      return !isDecided;
    }

    /** Raises the error only now, since a prefetched result need not be read. */
    @Nullable Object getValue() {
      if (rowCount > 1) {
        throw SqlError.SUBQUERY_WITH_SEVERAL_ROWS.toException("Subquery returns more than 1 row");
      }
      if (subquery.kind() == Subquery.Kind.SCALAR && rowCount == 0) {
        run.setSlots(subquery.outputSlots(), new Object[subquery.outputSlots().length]);
        return run.evaluate(subquery.value());
      }
      return value;
    }
  }

  SubqueryEvaluator(Subquery subquery, TreeRun run) {
    this.subquery = subquery;
    this.run = run;
  }

  @Nullable Object evaluate() {
    boolean readsStoredRows = !subquery.isCorrelated() && subquery.outerSlots().length > 0;
    if (readsStoredRows && subquery.membership() != null) {
      if (members == null) {
        members = new MembershipTable(subquery, subquery.membership(), run);
      }
      return members.testMembership();
    }
    if (readsStoredRows && storedRows == null) {
      storedRows = new SubqueryRows(subquery, run);
    }

    ByteBuffer key = encodeOuterValues();
    Result result = results.get(key);
    if (result == null) {
      // Results that were prefetched for the rest of a batch must stay.
      evictIfLarge(4);
      result = addResult(key);
      singleRunCount++;
      if (storedRows == null) {
        run.produceRows(subquery, result::addRow);
      } else {
        storedRows.replayRows(result::addRow);
      }
    }
    return result.getValue();
  }

  /** Returns whether the result for the current row is cached. */
  boolean hasResult() {
    return results.containsKey(encodeOuterValues());
  }

  /**
   * Computes the results for {@code rows} of the outer query in one run of the plan. Unless {@code
   * guards} is empty, a row must reach one of them.
   */
  void prefetchResults(RowStore rows, int[] slots, List<SubqueryGuard> guards) {
    if (rows.getRowCount() + singleRunCount <= MAX_SINGLE_RUNS) {
      return;
    }
    evictIfLarge(1);
    Bindings bindings = new Bindings();
    run.replayRows(
        rows,
        slots,
        () -> {
          ByteBuffer key = encodeOuterValues();
          if (!results.containsKey(key)
              && (guards.isEmpty() || guards.stream().anyMatch(guard -> guard.isReached(run)))) {
            bindings.addCurrentRow(key);
          }
          return resultBytes < 2 * run.memory.getShareBytes();
        });
    bindings.computeResults();
  }

  /** Distinct values of the outer slots, whose results are yet to be computed. */
  private final class Bindings {
    private final BufferedRows node = requireNonNull(subquery.batchPlan()).bindings();
    private final int indexSlot = node.slots()[node.slots().length - 1];
    private final RowStore rows = new RowStore(run.memory);
    private final List<Result> pendingResults = new ArrayList<>();
    private int decidedCount;

    void addCurrentRow(ByteBuffer key) {
      run.slots[indexSlot] = (long) pendingResults.size();
      rows.addRow(writer -> run.writeSlots(node.slots(), writer));
      pendingResults.add(addResult(key));
    }

    void computeResults() {
      if (!pendingResults.isEmpty()) {
        run.slots[node.storeSlot()] = rows;
        run.produceRows(requireNonNull(subquery.batchPlan()).plan(), this::addRow);
        rows.releaseMemory();
      }
    }

    private boolean addRow() {
      Result result = pendingResults.get(((Long) requireNonNull(run.slots[indexSlot])).intValue());
      return result.isDecided || result.addRow() || ++decidedCount < pendingResults.size();
    }
  }

  private ByteBuffer encodeOuterValues() {
    return ByteBuffer.wrap(run.writeSlots(subquery.outerSlots(), new ByteWriter(16)).toByteArray());
  }

  private Result addResult(ByteBuffer key) {
    Result result = new Result();
    results.put(key, result);
    countBytes((long) RESULT_OVERHEAD_BYTES + key.capacity());
    return result;
  }

  private void countBytes(long byteCount) {
    resultBytes += byteCount;
    run.memory.addBytes(byteCount);
  }

  private void evictIfLarge(int shareCount) {
    if (resultBytes > shareCount * run.memory.getShareBytes()) {
      results.clear();
      countBytes(-resultBytes);
    }
  }
}
