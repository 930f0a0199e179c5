package io.cellgate.sql.schema;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic expression of a CHECK constraint or a generated column. It is stored as text,
 * and bound to its table's columns on first use. Thread-safe.
 */
public final class RowExpression {
  private static final Object[] NO_PARAMETERS = {};

  private final String text;
  private volatile @Nullable Expression syntax;
  private volatile @Nullable Binding lastBinding;

  private record Binding(List<ColumnDefinition> columns, BoundExpression expression) {}

  public RowExpression(String text) {
    this.text = text;
  }

  public String getText() {
    return text;
  }

  public Expression getSyntax() {
    Expression parsed = syntax;
    if (parsed == null) {
      parsed = Parser.parseExpression(text);
      syntax = parsed;
    }
    return parsed;
  }

  /**
   * Binds a value for a column of {@code targetType}, or a condition if that is null. {@code
   * nodeVisitor} sees each node first.
   */
  public BoundExpression bind(
      List<ColumnDefinition> columns,
      @Nullable SqlType targetType,
      Consumer<Expression> nodeVisitor) {
    Binder binder = new Binder(new RowScope(columns, nodeVisitor));
    Expression root = Parser.parseExpression(text);
    return targetType == null
        ? binder.bindCondition(root)
        : binder.bindAssignment(root, targetType);
  }

  /** Binds the expression as a query would, with its own type. */
  public BoundExpression bindValue(
      List<ColumnDefinition> columns, Consumer<Expression> nodeVisitor) {
    return new Binder(new RowScope(columns, nodeVisitor)).bind(Parser.parseExpression(text));
  }

  /** Returns the indexes of the {@code columns} that the text names, in ascending order. */
  public List<Integer> findSourceColumns(List<ColumnDefinition> columns) {
    Set<Integer> sources = new TreeSet<>();
    bindValue(
        columns,
        node -> {
          if (node instanceof Expression.Column column) {
            sources.add(findColumn(columns, column.name()));
          }
        });
    return List.copyOf(sources);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the columns would cost more than evaluating.
  @Nullable Object evaluate(List<ColumnDefinition> columns, @Nullable SqlType targetType, Row row) {
    Binding binding = lastBinding;
    if (binding == null || binding.columns != columns) {
      binding = new Binding(columns, bind(columns, targetType, _ -> {}));
      lastBinding = binding;
    }
    return binding.expression.evaluate(row, NO_PARAMETERS);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowExpression expression && text.equals(expression.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  private static int findColumn(List<ColumnDefinition> columns, String name) {
    return IntStream.range(0, columns.size())
        .filter(column -> columns.get(column).name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            SqlError.UNKNOWN_COLUMN.toException(
                "Unknown column '" + name + "' in 'generated column function'"));
  }

  private record RowScope(List<ColumnDefinition> columns, Consumer<Expression> nodeVisitor)
      implements Scope {
    @Override
    public @Nullable BoundExpression resolve(Expression node) {
      nodeVisitor.accept(node);
      if (!(node instanceof Expression.Column name)) {
        return null;
      }
      int column = findColumn(columns, name.name());
      return new ColumnSlot(column, columns.get(column).type());
    }

    @Override
    public boolean isStoredExpression() {
      return true;
    }

    @Override
    public BoundExpression bindSessionValue(SessionValue value) {
      throw SqlError.unsupported(
          "a CHECK constraint or generated column that depends on the connection");
    }
  }
}
