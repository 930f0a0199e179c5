package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.GroupTable;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.spill.GroupAggregator;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Merges partial groups, and returns the result rows of those that satisfy HAVING. */
final class GroupMerge implements RowSource {
  private final RowSource input;
  private final Aggregation aggregation;
  private final Operation.Query query;
  private final @Nullable Object[] parameters;
  private final GroupAggregator groups;
  private final ByteWriter scratch = new ByteWriter();
<<<<<<< HEAD
  private final long stepsPerGroup;
  private long countedBytes;

  /** The {@link ValueBudget} steps since the event loop last ran other tasks. */
  private long stepCount;

  private boolean inputFinished;
  private byte @Nullable [] lowestScanKey;
||||||| 8202c94b
  private long countedBytes;
  private boolean inputFinished;
=======
  private boolean isInputFinished;
>>>>>>> patch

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
<<<<<<< HEAD
    this.memory = memory;
    groups = new GroupTable(aggregation);
    stepsPerGroup = query.countRouterNodes();
||||||| 8202c94b
    this.memory = memory;
    groups = new GroupTable(aggregation);
=======
    groups = new GroupAggregator(aggregation, memory);
>>>>>>> patch
  }

  @Override
  public @Nullable EncodedRow pollRow() {
<<<<<<< HEAD
    while (!isPaused() && completeFirstGroup()) {
      Row group = groups.removeFirstGroup();
      countMemory();
      EncodedRow row =
          ValueBudget.<@Nullable EncodedRow>callLimited(() -> {
            EncodedRow projected = projectGroup(group);
            stepCount += stepsPerGroup + ValueBudget.getStepCount();
            return projected;
          });
||||||| 8202c94b
    while (completeFirstGroup()) {
      Row group = groups.removeFirstGroup();
      countMemory();
      EncodedRow row = ValueBudget.<@Nullable EncodedRow>callLimited(() -> projectGroup(group));
=======
    for (GroupTable.Group group = pollGroup(); group != null; group = pollGroup()) {
      @Nullable Object[] values =
          new Object[aggregation.firstAggregateSlot() + aggregation.aggregates().size()];
      group.copyValues(aggregation, index -> aggregation.firstAggregateSlot() + index, values);
      EncodedRow row =
          ValueBudget.<@Nullable EncodedRow>callLimited(() -> projectGroup(Row.of(values)));
>>>>>>> patch
      if (row != null) {
        countMemory();
        return row;
      }
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return isInputFinished;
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

<<<<<<< HEAD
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
||||||| 8202c94b
  @Override
  public boolean isFinished() {
    return inputFinished;
  }

  /** Reads input until the first group is complete, and returns whether there is such a group. */
  private boolean completeFirstGroup() {
    while (!inputFinished && !(aggregation.sorted() && groups.getGroupCount() > 1)) {
=======
  /** Reads input until a group is complete, and returns null if none is. */
  private GroupTable.@Nullable Group pollGroup() {
    GroupTable.Group group = groups.pollGroup();
    while (group == null && !isInputFinished) {
>>>>>>> patch
      EncodedRow partialGroup = input.pollRow();
      if (partialGroup != null) {
<<<<<<< HEAD
        groups.mergePartialGroup(partialGroup);
        if (query.program().mergesByKey()
            && (lowestScanKey == null
                || Arrays.compareUnsigned(partialGroup.distinctKey(), lowestScanKey) < 0)) {
          lowestScanKey = partialGroup.distinctKey();
        }
        countMemory();
      } else if (!input.isFinished()) {
        return false;
||||||| 8202c94b
        groups.mergePartialGroup(partialGroup);
        countMemory();
      } else if (!input.isFinished()) {
        return false;
=======
        groups.addPartialGroup(partialGroup);
      } else if (input.isFinished()) {
        isInputFinished = true;
        groups.finishInput();
>>>>>>> patch
      } else {
        return null;
      }
      group = groups.pollGroup();
    }
<<<<<<< HEAD
    return groups.getGroupCount() > 0;
  }

  private void countMemory() {
    long retainedBytes = groups.getRetainedBytes() + scratch.getBuffer().length;
    memory.addBytes(retainedBytes - countedBytes);
    countedBytes = retainedBytes;
||||||| 8202c94b
    return groups.getGroupCount() > 0;
  }

  private void countMemory() {
    memory.addBytes(groups.getRetainedBytes() - countedBytes);
    countedBytes = groups.getRetainedBytes();
=======
    return group;
>>>>>>> patch
  }
}
