package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.ParameterInference;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** Turns SELECT, INSERT, REPLACE, UPDATE, DELETE and EXPLAIN into plans. */
public final class Planner {
  private static final List<ResultColumn> EXPLAIN_COLUMNS =
      Stream.of("table", "index", "access", "shards", "copies", "details")
          .map(name -> new ResultColumn(name, SqlType.STRING, true, null))
          .toList();

  private Planner() {}

  /** Throws a {@link DatabaseException} if {@code statement} is invalid or not supported. */
  public static Plan createPlan(Statement statement, PlanContext context) {
    return createPlan(statement, new StatementBinder(context, null));
  }

  /**
   * Records the parameter types of a prepared statement in {@code inference}; those in {@code
   * context} are unused. The returned plan must not run.
   */
  public static Plan inferParameters(
      Statement statement, PlanContext context, ParameterInference inference) {
    return createPlan(statement, new StatementBinder(context, inference));
  }

  private static Plan createPlan(Statement statement, StatementBinder binder) {
    return switch (statement) {
      case Select select -> new SelectPlanner(select, binder).createPlan();
      case Statement.Insert insert -> new InsertPlanner(insert, binder).createPlan();
      case Statement.Update update -> ModifyPlanner.planUpdate(update, binder);
      case Statement.Delete delete -> ModifyPlanner.planDelete(delete, binder);
      case Statement.Explain explain -> {
        Plan plan = createPlan(explain.statement(), binder);
        yield new Plan(
            EXPLAIN_COLUMNS,
            Plan.Access.ROUTER,
            plan.cacheable(),
            plan.tables(),
            plan.sessionValues(),
            new Operation.Explain(plan));
      }
      case DdlStatement _, ShowStatement _, SessionStatement _ ->
          throw SqlError.unsupported("a query plan for this statement");
    };
  }
}
