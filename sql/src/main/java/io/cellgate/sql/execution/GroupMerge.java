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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges partial groups, and returns the result rows of those that satisfy HAVING. */
final class GroupMerge implements RowSource {
  /** Makes a merge pause after 4,096 partial groups, which take a few milliseconds. */
  private static final long STEPS_PER_PARTIAL_GROUP = ValueBudget.PAGE_STEPS / 4096;

  private final RowSource input;
  private final Aggregation aggregation;
  private final Operation.Query query;
  private final @Nullable Object[] parameters;
  private final GroupAggregator groups;
  private final ByteWriter scratch = new ByteWriter();
  private final Consumer<EncodedRow> onPartialGroup;
  private final long stepsPerGroup;
  private final QueryMemory scratchMemory;

  /** The {@link ValueBudget} steps since the event loop last ran other tasks. */
  private long stepCount;

  private boolean isInputFinished;

  GroupMerge(
      RowSource input,
      Aggregation aggregation,
      Operation.Query query,
      @Nullable Object[] parameters,
      QueryMemory memory,
      Consumer<EncodedRow> onPartialGroup) {
    this.onPartialGroup = onPartialGroup;
    this.input = input;
    this.aggregation = aggregation;
    this.query = query;
    this.parameters = parameters;
    groups = new GroupAggregator(aggregation, memory);
    scratchMemory = memory.createScope();
    stepsPerGroup = query.countRouterNodes();
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    while (!isPaused()) {
      GroupTable.Group group = pollGroup();
      if (group == null) {
        break;
      }
      @Nullable Object[] values =
          new Object[aggregation.firstAggregateSlot() + aggregation.aggregates().size()];
      group.copyValues(aggregation, index -> aggregation.firstAggregateSlot() + index, values);
      EncodedRow row =
          ValueBudget.<@Nullable EncodedRow>callLimited(() -> {
            EncodedRow projected = projectGroup(Row.of(values));
            stepCount += stepsPerGroup + ValueBudget.getStepCount();
            return projected;
          });
      if (row != null) {
        scratchMemory.setBytes(scratch.getBuffer().length);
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
    return isInputFinished && !isPaused();
  }

  /** Returns whether no row follows until the event loop has run its other tasks. */
  boolean isPaused() {
    return stepCount >= ValueBudget.PAGE_STEPS;
  }

  void resume() {
    stepCount = 0;
  }

  /** Reads input until a group is complete, and returns null if none is. */
  private GroupTable.@Nullable Group pollGroup() {
    GroupTable.Group group = groups.pollGroup();
    while (group == null && !isInputFinished && !isPaused()) {
      EncodedRow partialGroup = input.pollRow();
      if (partialGroup != null) {
        groups.addPartialGroup(partialGroup);
        onPartialGroup.accept(partialGroup);
        stepCount += STEPS_PER_PARTIAL_GROUP;
      } else if (input.isFinished()) {
        isInputFinished = true;
        groups.finishInput();
      } else {
        return null;
      }
      group = groups.pollGroup();
    }
    return group;
  }
}
