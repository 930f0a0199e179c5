package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Default;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds the values that INSERT and UPDATE give to the columns of one table. */
final class AssignmentBinder {
  private static final String CLAUSE = "field list";

  private final NameScope scope;
  private final TableDefinition table;
  private final StatementBinder binder;

  /** {@code scope} has one table. */
  AssignmentBinder(NameScope scope, StatementBinder binder) {
    this.scope = scope;
    this.table = scope.tables().getFirst().getDefinition();
    this.binder = binder;
  }

  int getColumnIndex(Expression.Column name) {
    return scope.getColumn(name, CLAUSE).column();
  }

  /** {@code resolver} takes precedence over the table's columns. */
  RowUpdate bindUpdate(List<Statement.Assignment> assignments, NameResolver resolver) {
    NameResolver columnResolver = scope.createResolver(CLAUSE);
    NameResolver combined =
        node -> {
          BoundExpression resolved = resolver.resolve(node);
          return resolved == null ? columnResolver.resolve(node) : resolved;
        };
    List<ColumnAssignment> explicit = new ArrayList<>();
    for (Statement.Assignment assignment : assignments) {
      int column = getColumnIndex(assignment.column());
      if (isAssignable(column, assignment.value())) {
        explicit.add(new ColumnAssignment(column, bindValue(column, assignment.value(), combined)));
      }
    }
    List<ColumnAssignment> timestamps =
        IntStream.range(0, table.columns().size())
            .filter(column -> table.columns().get(column).onUpdateCurrentTimestamp())
            .filter(
                column -> explicit.stream().noneMatch(assignment -> assignment.column() == column))
            .mapToObj(column -> new ColumnAssignment(column, bindCurrentTimestamp(column)))
            .toList();
    List<ColumnAssignment> derived = new ArrayList<>(timestamps);
    for (int column = 0; column < table.columns().size(); column++) {
      ColumnDefinition definition = table.columns().get(column);
      if (definition.isGenerated()
          && new RowUpdate(explicit, derived)
              .assignsAny(definition.getGeneration().findSourceColumns(table.columns()))) {
        derived.add(new ColumnAssignment(column, bindDefault(column)));
      }
    }
    return new RowUpdate(explicit, derived);
  }

  /**
   * Returns false for a generated column, or throws error 3105 unless its {@code value} is DEFAULT.
   */
  boolean isAssignable(int column, Expression value) {
    ColumnDefinition definition = table.columns().get(column);
    if (definition.isGenerated() && !(value instanceof Default)) {
      throw SqlError.GENERATED_COLUMN_ASSIGNED.toException(
          "The value specified for generated column '%s' in table '%s' is not allowed."
              .formatted(definition.name(), table.name()));
    }
    return !definition.isGenerated();
  }

  BoundExpression bindValue(int column, Expression node, NameResolver resolver) {
    return node instanceof Default
        ? bindDefault(column)
        : binder.createBinder(resolver).bindAssignment(node, table.getColumnType(column));
  }

  BoundExpression bindDefault(int column) {
    ColumnDefinition definition = table.columns().get(column);
    return switch (definition.defaultKind()) {
      case VALUE -> new Constant(definition.defaultValue(), definition.type());
      case CURRENT_TIMESTAMP -> bindCurrentTimestamp(column);
      case EXPRESSION ->
          binder
              .createDefaultBinder()
              .bindAssignment(
                  Parser.parseExpression((String) requireNonNull(definition.defaultValue())),
                  definition.type());
      case VIRTUAL, STORED ->
          definition.getGeneration().bind(table.columns(), definition.type(), _ -> {});
      case NONE, DROPPED -> {
        if (!definition.hasDefault()) {
          yield Call.of(
              Operator.MISSING_VALUE,
              definition.type(),
              Constant.of(definition.name()),
              Constant.of(Values.fromBoolean(definition.nullable())));
        }
        yield definition.nullable() || definition.autoIncrement()
            ? new Constant(null, SqlType.NULL)
            : new Constant(definition.type().enumValues().getFirst(), definition.type());
      }
    };
  }

  BoundExpression bindCurrentTimestamp(int column) {
    Literal scale = Literal.ofLong(table.getColumnType(column).scale());
    return binder
        .createBinder(_ -> null)
        .bindAssignment(new Expression.Call("NOW", List.of(scale)), table.getColumnType(column));
  }
}
