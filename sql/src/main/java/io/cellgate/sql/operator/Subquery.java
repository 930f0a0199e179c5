package io.cellgate.sql.operator;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A subquery in an expression, whose result is read from {@code slot}.
 *
 * @param value what {@code kind} derives from each row of {@code plan}
 * @param outputSlots the columns of {@code plan}
 * @param outerSlots the slots of enclosing queries on which the result depends
 * @param batchPlan null if the subquery cannot run for many values of {@code outerSlots} at once
 * @param membership if not null, {@code value} is a conjunction of equalities with an uncorrelated
 *     subquery
 * @param inequality if not null, {@code value} is this inequality, whose last operand is from an
 *     uncorrelated subquery
 */
public record Subquery(
    int slot,
    Kind kind,
    PlanNode plan,
    BoundExpression value,
    int[] outputSlots,
    int[] outerSlots,
    @Nullable BatchPlan batchPlan,
    @Nullable Membership membership,
    @Nullable Call inequality,
    boolean isCorrelated)
    implements PlanNode {
  public enum Kind {
    /** The value for the only row, or for a row of NULLs. */
    SCALAR,
    /** Whether there is a row. */
    EXISTS,
    /** The disjunction of the values of all rows. */
    ANY
  }

  /**
   * {@code plan} starts with {@code bindings}, whose slots are the outer ones and the row's index.
   */
  public record BatchPlan(BufferedRows bindings, PlanNode plan) {}

  /** The two sides of an IN. */
  public record Membership(JoinKeys outerKeys, JoinKeys innerKeys) {}

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    return run.produceRows(plan, consumer);
  }

  @Override
  public List<PlanNode> getInputs() {
    return batchPlan == null ? List.of(plan) : List.of(plan, batchPlan.plan);
  }

  @Override
  public String describe() {
    String mode = batchPlan != null ? "per row or in batches" : isCorrelated ? "per row" : "once";
    return "%s subquery, %s".formatted(kind.name().toLowerCase(Locale.ROOT), mode);
  }
}
