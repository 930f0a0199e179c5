package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.KeyPartColumns;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.TypeFamily;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives conditions on the hidden column of a prefix or expression index. They serve only to seek.
 */
final class KeyPartConditions {
  private final ColumnSlot hiddenColumn;

  /** The column whose prefix is indexed, or the indexed expression. */
  private final BoundExpression source;

  /** The value of a string expression is a prefix too, in rows that cluster version 7 wrote. */
  private final boolean isPrefix;

  private KeyPartConditions(BoundTable table, int column) {
    TableDefinition definition = table.getDefinition();
    ColumnDefinition hidden = definition.columns().get(column);
    hiddenColumn = new ColumnSlot(table.firstSlot() + column, hidden.type());
    isPrefix = hidden.type().getFamily().isStringOrBytes();
    source =
        KeyPartColumns.isPrefix(hidden)
            ? new BoundColumn(table, KeyPartColumns.getDeclaredColumn(definition, column))
                .toExpression()
            : hidden
                .getGeneration()
                .bindValue(definition.columns(), _ -> {})
                .mapColumns(slot -> slot.withSlot(table.firstSlot() + slot.slot()));
  }

  /** Returns what {@code conjuncts} imply for the hidden columns of {@code index}. */
  static List<BoundExpression> deriveConditions(
      BoundTable table, IndexDefinition index, List<BoundExpression> conjuncts) {
    return index.columns().stream()
        .filter(column -> table.getDefinition().columns().get(column).isHidden())
        .map(column -> new KeyPartConditions(table, column))
        .filter(KeyPartConditions::isStoredExactly)
        .flatMap(part ->
            conjuncts.stream()
                .flatMap(conjunct -> Stream.ofNullable(part.convertCondition(conjunct))))
        .toList();
  }

  /** A computed fraction can have more digits than its column keeps. */
  private boolean isStoredExactly() {
    return source.type().getFamily() != TypeFamily.FLOATING_POINT
        && (source.type().getFamily() != TypeFamily.DECIMAL
            || Expressions.findAll(source, Call.class).stream()
                .noneMatch(call -> call.operator() == Operator.DIVIDE));
  }

  private @Nullable BoundExpression convertCondition(BoundExpression condition) {
    if (!(condition instanceof Call call) || !call.operands().contains(source)) {
      return null;
    }
    Operator operator =
        switch (call.operator()) {
          case EQUAL, IN, IS_NULL, LIKE, LESS_OR_EQUAL, GREATER_OR_EQUAL -> call.operator();
          case LESS -> isPrefix ? Operator.LESS_OR_EQUAL : Operator.LESS;
          case GREATER -> isPrefix ? Operator.GREATER_OR_EQUAL : Operator.GREATER;
          default -> null;
        };
    return operator == null
        ? null
        : new Call(
            operator, call.type(), call.operands().stream().map(this::convertOperand).toList());
  }

  private BoundExpression convertOperand(BoundExpression operand) {
    if (operand.equals(source)) {
      return hiddenColumn;
    }
    return isPrefix && operand.type().getFamily().isStringOrBytes()
        ? Call.of(
            Operator.LEFT,
            operand.type(),
            operand,
            Constant.of((long) hiddenColumn.type().length()))
        : operand;
  }
}
