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
import org.jspecify.annotations.Nullable;

/** Merges partial groups, and returns the result rows of those that satisfy HAVING. */
final class GroupMerge implements RowSource {
  private final RowSource input;
  private final Aggregation aggregation;
  private final Operation.Query query;
  private final @Nullable Object[] parameters;
  private final GroupAggregator groups;
  private final ByteWriter scratch = new ByteWriter();
  private boolean isInputFinished;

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
    groups = new GroupAggregator(aggregation, memory);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    for (GroupTable.Group group = pollGroup(); group != null; group = pollGroup()) {
      @Nullable Object[] values =
          new Object[aggregation.firstAggregateSlot() + aggregation.aggregates().size()];
      group.copyValues(aggregation, index -> aggregation.firstAggregateSlot() + index, values);
      EncodedRow row =
          ValueBudget.<@Nullable EncodedRow>callLimited(() -> projectGroup(Row.of(values)));
      if (row != null) {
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

  /** Reads input until a group is complete, and returns null if none is. */
  private GroupTable.@Nullable Group pollGroup() {
    GroupTable.Group group = groups.pollGroup();
    while (group == null && !isInputFinished) {
      EncodedRow partialGroup = input.pollRow();
      if (partialGroup != null) {
        groups.addPartialGroup(partialGroup);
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
