package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.execution.QueryStages;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code query} on the shards, and returns its rows or partial groups.
 *
 * @param outputSlots where the columns of a row go
 * @param arguments the values of the query's parameters from {@code firstArgument} on
 * @param keySlot the slot in which a {@link LookupJoin} passes lists of further parameters, which
 *     only the route reads; or -1
 * @param rowLimit LIMIT and OFFSET, whose sum is the most rows that are needed; or empty
 * @param stopsEarly whether a later operator probably needs only the first rows
 */
public record Exchange(
    Operation.Query query,
    int[] outputSlots,
    int firstArgument,
    List<BoundExpression> arguments,
    int keySlot,
    List<BoundExpression> rowLimit,
    boolean stopsEarly)
    implements PlanNode {
  private static final int SHORT_PAGE_KEY_COUNT = 256;

  /** The lookup keys in {@link #keySlot}. */
  record LookupKeys(List<@Nullable Object[]> keys) {}

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    if (query.program().rowOutput() instanceof Aggregation) {
      return readRows(
          run,
          partialGroup -> {
            run.slots[outputSlots[0]] = partialGroup;
            return consumer.acceptRow();
          });
    }
    SqlType[] types =
        query.projection().outputs().stream().map(BoundExpression::type).toArray(SqlType[]::new);
    return readRows(
        run,
        row -> {
          ByteReader reader = row.createReader();
          for (int index = 0; index < outputSlots.length; index++) {
            run.setSlot(outputSlots[index], TextRows.readValue(reader, types[index]));
          }
          return consumer.acceptRow();
        });
  }

  private boolean readRows(TreeRun run, Predicate<EncodedRow> consumer) {
    @Nullable Object[] parameters =
        appendValues(run.parameters, firstArgument, run.evaluateAll(arguments));
    List<@Nullable Object[]> keyParameters = new ArrayList<>();
    if (keySlot < 0) {
      keyParameters.add(parameters);
    } else {
      for (@Nullable Object[] key : ((LookupKeys) requireNonNull(run.slots[keySlot])).keys) {
        keyParameters.add(appendValues(parameters, parameters.length, key));
      }
    }
    var options =
        new QueryStages.Options(
            parameters,
            run.worker.findSpans(query.route(), keyParameters),
            Limit.evaluateSum(rowLimit, run),
            stopsEarly ? SHORT_PAGE_KEY_COUNT : Integer.MAX_VALUE,
            true);
    QueryStages stages = new QueryStages(query, options, run.worker.getContext(), run.memory);
    if (run.profile != null) {
      run.profile.recordShards(this, stages.getShards());
    }
    boolean isComplete =
        query.program().locking()
            ? run.worker.readLockedRows(stages, consumer)
            : run.worker.readRows(stages, true, consumer);
    stages.releaseMemory();
    run.clearSlots(outputSlots);
    return isComplete;
  }

  private static @Nullable Object[] appendValues(
      @Nullable Object[] values, int offset, @Nullable Object[] addedValues) {
    @Nullable Object[] result = Arrays.copyOf(values, offset + addedValues.length);
    System.arraycopy(addedValues, 0, result, offset, addedValues.length);
    return result;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public String describe() {
    List<String> parts = new ArrayList<>();
    for (TableScan scan : query.program().scans()) {
      List<String> details = scan.describe();
      details.addFirst(scan.path().index().name() + " " + scan.path().describeAccess());
      parts.add("%s (%s)".formatted(scan.getDefinition().name(), String.join(", ", details)));
    }
    if (query.program().locking()) {
      parts.add("lock");
    }
    if (query.program().rowOutput() instanceof Aggregation) {
      parts.add("partial aggregate");
    } else if (query.projection().sorted() && !query.projection().sortKeys().isEmpty()) {
      parts.add("merge");
    }
    if (!rowLimit.isEmpty()) {
      parts.add("limit");
    }
    return "exchange: " + String.join("; ", parts);
  }
}
