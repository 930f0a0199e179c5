package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.GroupTable;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Merges partial groups, and returns the result rows of those that satisfy HAVING. If the input is
 * sorted, a group is complete when the next one starts, so only two are in memory.
 */
final class GroupMerge implements RowSource {
  private final RowSource input;
  private final Aggregation aggregation;
  private final Operation.Query query;
  private final @Nullable Object[] parameters;
  private final QueryMemory memory;
  private final GroupTable groups;
  private final ByteWriter scratch = new ByteWriter();
  private final long stepsPerGroup;
  private long countedBytes;

  /** The {@link ValueBudget} steps since the event loop last ran other tasks. */
  private long stepCount;

  private boolean inputFinished;
  private byte @Nullable [] lowestScanKey;

  GroupMerge(
      RowSource input,
      Aggregation aggregation,
      Operation.Query query,
      @Nullable Object[] parameters,
      QueryMemory memory) {
    this.input = input;
    this.aggregation = aggregation;
    this.query = query;
    this.parameters = parameters;
    this.memory = memory;
    groups = new GroupTable(aggregation);
    stepsPerGroup = query.countRouterNodes();
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    while (!isPaused() && completeFirstGroup()) {
      Row group = groups.removeFirstGroup();
      countMemory();
      EncodedRow row =
          ValueBudget.<@Nullable EncodedRow>callLimited(() -> {
            EncodedRow projected = projectGroup(group);
            stepCount += stepsPerGroup + ValueBudget.getStepCount();
            return projected;
          });
      if (row != null) {
        countMemory();
        return row;
      }
    }
    return null;
  }

  /** Returns null if {@code group} does not satisfy HAVING. */
  private @Nullable EncodedRow projectGroup(Row group) {
    BoundExpression having = query.having();
    if (having != null && !Values.isTrue(having.evaluate(group, parameters))) {
      return null;
    }
    Projection projection = query.projection();
    byte[] sortKey = projection.encodeSortKey(group, parameters, scratch);
    return projection.encodeRow(sortKey, group, parameters, scratch);
  }

  @Override
  public boolean isFinished() {
    return inputFinished && !isPaused();
  }

  /** Returns the sort key of the row that decides a locking MIN or MAX, if there is one. */
  byte @Nullable [] getLowestScanKey() {
    return lowestScanKey;
  }

  /** Returns whether no row follows until the event loop has run its other tasks. */
  boolean isPaused() {
    return stepCount >= ValueBudget.PAGE_STEPS;
  }

  void resume() {
    stepCount = 0;
  }

  /** Reads input until the first group is complete, and returns whether there is such a group. */
  private boolean completeFirstGroup() {
    while (!inputFinished && !(aggregation.sorted() && groups.getGroupCount() > 1)) {
      EncodedRow partialGroup = input.pollRow();
      if (partialGroup != null) {
        groups.mergePartialGroup(partialGroup);
        if (query.program().mergesByKey()
            && (lowestScanKey == null
                || Arrays.compareUnsigned(partialGroup.distinctKey(), lowestScanKey) < 0)) {
          lowestScanKey = partialGroup.distinctKey();
        }
        countMemory();
      } else if (!input.isFinished()) {
        return false;
      } else {
        inputFinished = true;
        if (aggregation.groupKeys().isEmpty() && groups.getGroupCount() == 0) {
          groups.addEmptyGroup();
        }
      }
    }
    return groups.getGroupCount() > 0;
  }

  private void countMemory() {
    long retainedBytes = groups.getRetainedBytes() + scratch.getBuffer().length;
    memory.addBytes(retainedBytes - countedBytes);
    countedBytes = retainedBytes;
  }
}
