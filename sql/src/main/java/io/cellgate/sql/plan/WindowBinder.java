package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.WindowSpec;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ResultTypes;
import io.cellgate.sql.expression.UnionTypes;
import io.cellgate.sql.operator.WindowFunction;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Binds the window functions of one query block to slots. */
final class WindowBinder {
  private static final SqlType RANK_TYPE = SqlType.UNSIGNED_BIGINT;
  private static final WindowSpec.Frame DEFAULT_FRAME =
      new WindowSpec.Frame(
          false,
          new WindowSpec.Bound(WindowSpec.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowSpec.Bound(WindowSpec.BoundKind.CURRENT_ROW, null));

  private final Map<String, WindowSpec> namedWindows;
  private final QueryContext context;
  private final StatementBinder binder;
  private final List<BoundWindow> windows = new ArrayList<>();

  record BoundWindow(
      List<SortKey> partitionKeys, List<SortKey> orderKeys, WindowFunction function, int slot) {
    /**
     * {@code isStored} is false if the query has a single group, whose value MySQL then takes as
     * its average.
     */
    BoundWindow adjustAggregate(boolean isStored) {
      Aggregate aggregate = function.aggregate();
      return aggregate == null
          ? this
          : new BoundWindow(
              partitionKeys,
              orderKeys,
              new WindowFunction(
                  function.kind(),
                  function.type(),
                  function.arguments(),
                  isStored ? aggregate.withRoundedArgument() : aggregate.forSingleRow(),
                  function.start(),
                  function.end()),
              slot);
    }

    BoundWindow mapKeys(UnaryOperator<BoundExpression> mapping) {
      return new BoundWindow(
          partitionKeys.stream().map(key -> key.mapExpression(mapping)).toList(),
          orderKeys.stream().map(key -> key.mapExpression(mapping)).toList(),
          function,
          slot);
    }

    List<SortKey> getSortKeys() {
      return Stream.concat(partitionKeys.stream(), orderKeys.stream()).toList();
    }

    Stream<BoundExpression> getExpressions() {
      return Stream.concat(
          getSortKeys().stream().map(SortKey::expression), function.getExpressions());
    }
  }

  WindowBinder(Map<String, WindowSpec> namedWindows, QueryContext context) {
    this.namedWindows = namedWindows;
    this.context = context;
    binder = context.binder();
  }

  /** The list grows as later clauses are bound. */
  List<BoundWindow> getWindows() {
    return windows;
  }

  boolean readsWindow(BoundExpression expression) {
    BitSet slots = context.slots().findSlots(expression);
    return windows.stream().anyMatch(window -> slots.get(window.slot));
  }

  /** {@code resolver} binds the arguments and keys. */
  BoundExpression bindWindow(Expression.Window node, NameResolver resolver) {
    WindowSpec spec =
        node.isNamed()
            ? resolveName(requireNonNull(node.spec().baseName()), 0)
            : resolveBase(node.spec(), 0);
    List<SortKey> partitionKeys =
        spec.partitionBy().stream().map(key -> bindKey(key, false, resolver)).toList();
    List<SortKey> orderKeys =
        spec.orderBy().stream()
            .map(item -> bindKey(item.expression(), item.descending(), resolver))
            .toList();
    WindowSpec.Frame frame = spec.frame() == null ? DEFAULT_FRAME : spec.frame();
    checkFrame(frame);
    WindowFunction function =
        bindFunction(
            node.function(),
            bindBound(frame, frame.start(), orderKeys, resolver),
            bindBound(frame, frame.end(), orderKeys, resolver),
            resolver);
    BoundWindow window =
        windows.stream()
            .filter(other ->
                other.equals(new BoundWindow(partitionKeys, orderKeys, function, other.slot)))
            .findFirst()
            .orElse(null);
    if (window == null) {
      window = new BoundWindow(partitionKeys, orderKeys, function, context.slots().allocateSlot());
      windows.add(window);
      SelectList.checkItemCount(windows.size());
    }
    Aggregate aggregate = function.aggregate();
    return ColumnSlot.ofValues(
            window.slot,
            function.type(),
            aggregate == null ? function.arguments() : List.of(aggregate.argument()))
        .toComputedValue();
  }

  private WindowSpec resolveName(String name, int depth) {
    WindowSpec spec = namedWindows.get(name);
    if (spec == null) {
      throw SqlError.UNKNOWN_WINDOW.toException("Window name '" + name + "' is not defined.");
    }
    if (depth > namedWindows.size()) {
      throw SqlError.CIRCULAR_WINDOW.toException(
          "There is a circularity in the window dependency graph.");
    }
    return resolveBase(spec, depth + 1);
  }

  private WindowSpec resolveBase(WindowSpec spec, int depth) {
    if (spec.baseName() == null) {
      return spec;
    }
    WindowSpec base = resolveName(spec.baseName(), depth);
    if (!spec.partitionBy().isEmpty()) {
      throw SqlError.WINDOW_REDEFINES_PARTITION.toException(
          "A window which depends on another cannot define partitioning.");
    }
    if (base.frame() != null) {
      throw SqlError.WINDOW_INHERITS_FRAME.toException(
          "Window '%s' has a frame definition, so cannot be referenced by another window."
              .formatted(spec.baseName()));
    }
    if (!base.orderBy().isEmpty() && !spec.orderBy().isEmpty()) {
      throw SqlError.WINDOW_REDEFINES_ORDER.toException(
          "A window cannot inherit '%s' since both contain an ORDER BY clause."
              .formatted(spec.baseName()));
    }
    return new WindowSpec(
        null,
        base.partitionBy(),
        spec.orderBy().isEmpty() ? base.orderBy() : spec.orderBy(),
        spec.frame());
  }

  private SortKey bindKey(Expression node, boolean descending, NameResolver resolver) {
    if (node instanceof Literal literal && literal.kind() == Literal.Kind.INTEGER) {
      throw SqlError.WINDOW_KEY_POSITION.toException(
          "A window's ORDER BY or PARTITION BY uses a position, which is not supported; use an expression.");
    }
    BoundExpression key = binder.bind(node, resolver);
    if (key.type().kind() == TypeKind.JSON) {
      throw SqlError.unsupported("a JSON value as a key of a window; use ->>");
    }
    return new SortKey(key, descending);
  }

  private static void checkFrame(WindowSpec.Frame frame) {
    if (frame.start().kind() == WindowSpec.BoundKind.UNBOUNDED_FOLLOWING) {
      throw SqlError.WINDOW_FRAME_START.toException("A frame start cannot be UNBOUNDED FOLLOWING.");
    }
    if (frame.end().kind() == WindowSpec.BoundKind.UNBOUNDED_PRECEDING) {
      throw SqlError.WINDOW_FRAME_END.toException("A frame end cannot be UNBOUNDED PRECEDING.");
    }
    if (frame.start().kind().compareTo(frame.end().kind()) > 0) {
      throw createFrameError();
    }
  }

  private static DatabaseException createFrameError() {
    return SqlError.WINDOW_FRAME_INVALID.toException(
        "A frame start or end is negative, NULL, of non-integral type or after the end");
  }

  private WindowFunction.Bound bindBound(
      WindowSpec.Frame frame,
      WindowSpec.Bound bound,
      List<SortKey> orderKeys,
      NameResolver resolver) {
    Expression distance = bound.distance();
    boolean isPreceding = bound.kind() == WindowSpec.BoundKind.PRECEDING;
    if (distance == null) {
      return bound.kind() != WindowSpec.BoundKind.CURRENT_ROW
          ? new WindowFunction.Unbounded()
          : frame.countsRows()
              ? new WindowFunction.RowOffset(Constant.of(0L), false)
              : new WindowFunction.Peers();
    }
    if (!frame.countsRows()) {
      return bindValueOffset(distance, isPreceding, orderKeys, resolver);
    }
    if (distance instanceof Expression.Interval) {
      throw SqlError.WINDOW_ROWS_INTERVAL.toException(
          "INTERVAL can only be used with RANGE frames.");
    }
    BoundExpression rowCount = requireNonNull(binder.bindRowCount(distance));
    // PREPARE plans with NULL for each parameter. An execution checks the value.
    boolean isNullParameter =
        rowCount.type().kind() == TypeKind.NULL && !(distance instanceof Literal);
    if (rowCount.type().getFamily() != TypeFamily.INTEGER && !isNullParameter) {
      throw createFrameError();
    }
    return new WindowFunction.RowOffset(rowCount, isPreceding);
  }

  private WindowFunction.Bound bindValueOffset(
      Expression distance, boolean isPreceding, List<SortKey> orderKeys, NameResolver resolver) {
    TypeFamily family =
        orderKeys.size() == 1
            ? orderKeys.getFirst().expression().type().getFamily()
            : TypeFamily.NULL;
    if (!family.isNumber() && !family.isTemporal()) {
      throw SqlError.WINDOW_RANGE_ORDER.toException(
          "A window with a RANGE N PRECEDING/FOLLOWING frame requires exactly one ORDER BY expression, of numeric or temporal type");
    }
    if (family.isTemporal() != distance instanceof Expression.Interval) {
      throw (family.isTemporal()
              ? SqlError.WINDOW_RANGE_NEEDS_INTERVAL
              : SqlError.WINDOW_RANGE_NEEDS_NUMBER)
          .toException(
              "A RANGE frame has an INTERVAL exactly if its ORDER BY expression is a date or time.");
    }
    // The limit is in local time, so the key that it is compared with must be too.
    SortKey key =
        orderKeys
            .getFirst()
            .mapExpression(UnionTypes::roundQuotient)
            .mapExpression(binder.getOptions().timeZone()::localizeTimestamp);
    boolean subtracts = isPreceding != key.descending();
    Placeholders placeholders = new Placeholders(resolver);
    if (distance instanceof Expression.Interval interval) {
      var limit =
          new Expression.Call(
              subtracts ? "DATE_SUB" : "DATE_ADD",
              List.of(placeholders.add(key.expression()), interval));
      return new WindowFunction.ValueOffset(
          key, binder.bind(limit, placeholders), binder.bind(interval.amount(), resolver));
    }
    // As in MySQL, a limit beyond the range of the key is error 1690.
    var operator = subtracts ? Expression.BinaryOperator.SUBTRACT : Expression.BinaryOperator.ADD;
    BoundExpression limit =
        binder.bind(
            new Expression.Binary(operator, placeholders.add(key.expression()), distance),
            placeholders);
    return new WindowFunction.ValueOffset(key, limit, binder.bind(distance, resolver));
  }

  private WindowFunction bindFunction(
      Expression node,
      WindowFunction.Bound start,
      WindowFunction.Bound end,
      NameResolver resolver) {
    if (!(node instanceof Expression.Call call)) {
      Aggregate aggregate = AggregateBinder.bindCall(node, resolver, List.of(), context);
      if (aggregate.distinct()
          || aggregate.function() == Expression.AggregateFunction.GROUP_CONCAT) {
        throw SqlError.unsupported(
            "DISTINCT and GROUP_CONCAT in window functions, as MySQL does not");
      }
      return new WindowFunction(
          WindowFunction.Kind.AGGREGATE, aggregate.getType(), List.of(), aggregate, start, end);
    }
    WindowFunction.Kind kind =
        Arrays.stream(WindowFunction.Kind.values())
            .filter(candidate ->
                candidate.name().equals(call.name()) && candidate != WindowFunction.Kind.AGGREGATE)
            .findFirst()
            .orElseThrow(() -> SqlError.unsupported("the window function " + call.name()));
    List<BoundExpression> arguments = bindArguments(kind, call.arguments(), resolver);
    SqlType type =
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK, NTILE -> RANK_TYPE;
          case PERCENT_RANK, CUME_DIST -> SqlType.DOUBLE;
          default -> arguments.getLast().type();
        };
    return new WindowFunction(kind, type, arguments, null, start, end);
  }

  private List<BoundExpression> bindArguments(
      WindowFunction.Kind kind, List<Expression> arguments, NameResolver resolver) {
    int count = arguments.size();
    boolean hasValidCount =
        switch (kind) {
          case NTILE, FIRST_VALUE, LAST_VALUE -> count == 1;
          case LAG, LEAD -> count >= 1 && count <= 3;
          case NTH_VALUE -> count == 2;
          default -> count == 0;
        };
    if (!hasValidCount) {
      throw SqlError.SYNTAX.toException(
          "Incorrect number of arguments for the window function " + kind);
    }
    if (count == 0 || kind == WindowFunction.Kind.NTILE) {
      return arguments.stream().map(this::bindCount).toList();
    }
    List<BoundExpression> values =
        List.of(
            binder.bind(arguments.getFirst(), resolver),
            binder.bind(count == 3 ? arguments.getLast() : Literal.NULL, resolver));
    SqlType type =
        UnionTypes.resolve(values, values.stream().map(ResultTypes::describeType).toList());
    values.forEach(
        value -> binder.getOptions().timeZone().checkImplicitConversion(value.type(), type));
    return List.of(
        UnionTypes.convert(UnionTypes.roundQuotient(values.getFirst()), type),
        count > 1 ? bindCount(arguments.get(1)) : Constant.of(1L),
        UnionTypes.convert(UnionTypes.roundQuotient(values.getLast()), type),
        new Constant(null, type));
  }

  private BoundExpression bindCount(Expression node) {
    return requireNonNull(binder.bindRowCount(node));
  }
}
