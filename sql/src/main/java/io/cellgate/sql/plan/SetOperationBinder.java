package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.UnionTypes;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds UNION, INTERSECT and EXCEPT. As in MySQL, each level of a nested one has the types of the
 * whole.
 */
final class SetOperationBinder {
  private SetOperationBinder() {}

  static BoundQuery bindSetOperation(TableSource.SetOperation operation, QueryContext context) {
    List<BoundQuery> operands =
        operation.operands().stream()
            .map(operand -> QueryBinder.bindQuery(operand, context))
            .toList();
    BoundQuery first = operands.getFirst();
    operands.forEach(operand -> QueryBinder.checkColumnCount(operand, first));
    operands.forEach(operand -> context.binder().recordColumnOrder(operand.columns()));
    List<BoundQuery> leaves = operands.stream().flatMap(SetOperationBinder::getLeaves).toList();
    List<SqlType> types =
        IntStream.range(0, first.outputs().size())
            .mapToObj(index -> resolveType(leaves, index))
            .toList();
    if (comparesRows(operation.operator(), operation.all())) {
      context.binder().recordResolution(() -> "compared columns: " + types.size());
    }
    leaves.forEach(leaf -> checkSortedLevel(leaf, types));
    return createOperation(operation.operator(), operation.all(), operands, types, context.slots());
  }

  private static boolean comparesRows(TableSource.SetOperator operator, boolean all) {
    return !all || operator != TableSource.SetOperator.UNION;
  }

  private static Stream<BoundQuery> getLeaves(BoundQuery query) {
    return query instanceof BoundQuery.SetOperation operation
        ? operation.operands().stream().flatMap(SetOperationBinder::getLeaves)
        : Stream.of(query);
  }

  private static SqlType resolveType(List<BoundQuery> leaves, int index) {
    List<SqlType> types =
        leaves.stream()
            .map(leaf -> leaf.columns().get(index).type())
            .filter(type -> type.kind() != TypeKind.NULL)
            .toList();
    // An ENUM stays one only beside NULL.
    return types.size() == 1
        ? types.getFirst()
        : UnionTypes.resolve(
            leaves.stream().map(leaf -> leaf.outputs().get(index)).toList(), types);
  }

  /**
   * A nested level with ORDER BY or LIMIT keeps its own types, so they must act as {@code types}
   * do.
   */
  private static void checkSortedLevel(BoundQuery leaf, List<SqlType> types) {
    if (!(leaf instanceof QueryBlock block)
        || !(block.group.members.getFirst() instanceof JoinGroup.Derived derived)
        || !derived.table().alias().isEmpty()) {
      return;
    }
    for (int index = 0; index < types.size(); index++) {
      if (!comparesAlike(block.columns().get(index).type(), types.get(index))) {
        throw SqlError.unsupported(
            "ORDER BY or LIMIT on a nested set operation whose column %d has another type or collation than the whole; use a derived table"
                .formatted(index + 1));
      }
    }
  }

  private static boolean comparesAlike(SqlType nested, SqlType whole) {
    return nested.kind() == TypeKind.NULL
        || (nested.getFamily().isExactNumber()
            && whole.getFamily().isExactNumber()
            && (nested.scale() == 0 || nested.scale() == whole.scale()))
        || (nested.getFamily() == whole.getFamily()
            && !nested.getFamily().isExactNumber()
            && nested.collation() == whole.collation()
            && (nested.kind() == TypeKind.ENUM) == (whole.kind() == TypeKind.ENUM));
  }

  private static BoundQuery createOperation(
      TableSource.SetOperator operator,
      boolean all,
      List<BoundQuery> boundOperands,
      List<SqlType> types,
      SlotTable slots) {

    List<BoundQuery> operands =
        boundOperands.stream()
            .map(operand ->
                operand instanceof BoundQuery.SetOperation nested
                        && !nested.columns().stream().map(ResultColumn::type).toList().equals(types)
                    ? createOperation(
                        nested.operator(), nested.all(), nested.operands(), types, slots)
                    : operand)
            .toList();
    List<ResultColumn> columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> describeColumn(operator, operands, index, types.get(index)))
            .toList();
    return new BoundQuery.SetOperation(
        operator,
        all,
        operands,
        operands.stream().map(operand -> QueryBinder.convertOutputs(operand, columns)).toList(),
        QueryBinder.allocateOutputs(columns, operands, slots),
        columns,
        SlotSets.unite(operands.stream().map(BoundQuery::outerSlots).toArray(BitSet[]::new)));
  }

  private static ResultColumn describeColumn(
      TableSource.SetOperator operator, List<BoundQuery> operands, int index, SqlType type) {
    List<ResultColumn> columns =
        operands.stream().map(operand -> operand.columns().get(index)).toList();
    boolean nullable =
        switch (operator) {
          case UNION -> columns.stream().anyMatch(ResultColumn::nullable);
          case INTERSECT -> columns.stream().allMatch(ResultColumn::nullable);
          case EXCEPT -> columns.getFirst().nullable();
        };
    return new ResultColumn(columns.getFirst().name(), type, nullable, null);
  }
}
