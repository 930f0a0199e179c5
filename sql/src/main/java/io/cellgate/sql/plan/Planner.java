package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.ParameterInference;
import io.cellgate.sql.operator.TreeProfile;
import io.cellgate.sql.type.SqlType;
import java.util.List;

/** Turns SELECT, INSERT, REPLACE, UPDATE, DELETE and EXPLAIN into plans. */
public final class Planner {
  private static final List<String> EXPLAIN_COLUMNS =
      List.of("table", "index", "access", "shards", "copies", "details");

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

  /** Returns what the names in {@code query} refer to, for comparison between two catalogs. */
  public static List<String> describeResolutions(Select query, PlanContext context) {
    StatementBinder binder = new StatementBinder(context, null);
    List<String> resolutions = binder.collectResolutions();
    QueryBinder.bindQuery(query, QueryContext.ofStatement(binder, null));
    return resolutions;
  }

  private static List<ResultColumn> describeTextColumns(List<String> names) {
    return names.stream().map(name -> new ResultColumn(name, SqlType.STRING, true, null)).toList();
  }

  private static Plan createPlan(Statement statement, StatementBinder binder) {
    return switch (statement) {
      case Select select -> new SelectPlanner(select, binder).createPlan();
      case Statement.Insert insert -> new InsertPlanner(insert, binder).createPlan();
      case Statement.Update update -> ModifyPlanner.planUpdate(update, binder);
      case Statement.Delete delete -> ModifyPlanner.planDelete(delete, binder);
      case Statement.Explain(Select select, boolean analyzes) when analyzes -> {
        Plan plan = new SelectPlanner(select, binder).createTreePlan();
        yield binder.createPlan(
            describeTextColumns(TreeProfile.COLUMN_NAMES),
            plan.access(),
            new Operation.ExplainAnalyze((Operation.Tree) plan.operation()));
      }
      case Statement.Explain explain -> {
        Plan plan = createPlan(explain.statement(), binder);
        yield binder.createPlan(
            describeTextColumns(EXPLAIN_COLUMNS), Plan.Access.ROUTER, new Operation.Explain(plan));
      }
      case DdlStatement _, ShowStatement _, SessionStatement _ ->
          throw SqlError.unsupported("a query plan for this statement");
    };
  }
}
