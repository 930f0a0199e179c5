package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Parameter;
import io.cellgate.sql.ast.Expression.SystemVariable;
import io.cellgate.sql.ast.Expression.UserVariable;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ParameterInference;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one statement, and records the values that they need at run time. */
final class StatementBinder {
  private final PlanContext context;
  private final @Nullable ParameterInference inference;
  private final List<SessionValue> sessionValues = new ArrayList<>();
  private final List<GuardedTable> tables = new ArrayList<>();
  private boolean cacheable = true;
  private int variableCount;

  /** {@code inference} is null unless the binding only derives the types of parameters. */
  StatementBinder(PlanContext context, @Nullable ParameterInference inference) {
    this.context = context;
    this.inference = inference;
  }

  boolean requiresFullGroupBy() {
    return context.requiresFullGroupBy();
  }

  GuardedTable getTable(TableName name) {
    TableDefinition table = context.catalog().getTable(name, context.database());
    GuardedTable guarded = new GuardedTable(table, context.catalog().getGuard(table));
    tables.add(guarded);
    return guarded;
  }

  BoundExpression bind(Expression node, NameResolver resolver) {
    return createBinder(resolver).bind(node);
  }

  BoundExpression bindCondition(Expression node, NameResolver resolver) {
    return createBinder(resolver).bindCondition(node);
  }

  /** Binds LIMIT or OFFSET. */
  @Nullable BoundExpression bindRowCount(@Nullable Expression node) {
    return node == null
        ? null
        : createBinder(_ -> null).bindWithActualType(node, SqlType.UNSIGNED_BIGINT);
  }

  Plan createPlan(List<ResultColumn> columns, Plan.Access access, Operation operation) {
    return new Plan(
        columns, access, cacheable, List.copyOf(tables), List.copyOf(sessionValues), operation);
  }

  Binder createBinder(NameResolver resolver) {
    return new Binder(
        new Scope() {
          @Override
          public @Nullable BoundExpression resolve(Expression node) {
            BoundExpression resolved = resolver.resolve(node);
            return resolved == null ? resolveInAnyClause(node) : resolved;
          }

          @Override
          public BoundExpression bindSessionValue(SessionValue value) {
            return allocateSlot(value);
          }

          @Override
          public int getVariableCount() {
            return variableCount;
          }

          @Override
          public Collation getConnectionCollation() {
            return context.connectionCollation();
          }

          @Override
          public @Nullable ParameterInference getParameterInference() {
            return inference;
          }
        });
  }

  private BoundExpression allocateSlot(SessionValue value) {
    variableCount++;
    if (!sessionValues.contains(value)) {
      sessionValues.add(value);
    }
    int slot = context.parameters().size() + sessionValues.indexOf(value);
    return new ParameterSlot(slot, value.getType());
  }

  private @Nullable BoundExpression resolveInAnyClause(Expression node) {
    return switch (node) {
      case Parameter(int index) -> {
        variableCount += context.hasPlaceholders() ? 1 : 0;
        yield inference == null ? context.parameters().get(index) : inference.getSlot(index);
      }
      case SystemVariable(String name, boolean _) when name.equals("position_token") ->
          allocateSlot(SessionValue.POSITION_TOKEN);
      case SystemVariable _, UserVariable _ -> {
        cacheable = false;
        variableCount++;
        yield context.variables().bindVariable(node);
      }
      default -> null;
    };
  }
}
