package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Parameter;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the type of each parameter of a prepared statement from its context, as MySQL 8 does: a
 * parameter takes the type of the first other operand that has one, or else a default of its
 * operator. An operator that has only such operands takes a type from its own context.
 */
public final class ParameterInference {
  private static final SqlType DECIMAL = SqlType.ofDecimal(SqlType.MAX_SCALE);
  private static final Set<String> CHOICE_FUNCTIONS =
      Set.of("IF", "COALESCE", "IFNULL", "NULLIF", "ANY_VALUE");

  /**
   * Derived from a NULL literal. It is the only CHAR parameter, and MySQL describes it as bytes.
   */
  private static final SqlType STRING_BESIDE_NULL =
      SqlType.ofString(TypeKind.CHAR, SqlType.MAX_VARCHAR_LENGTH, Collation.DEFAULT);

  private final @Nullable SqlType[] types;
  private final SqlType[] describedTypes;
  private final ParameterSignature.Mode[] modes;
  private final Map<Integer, List<Integer>> siblings = new HashMap<>();
  private final Set<Integer> branchIndexes = new HashSet<>();

  public ParameterInference(int parameterCount) {
    types = new SqlType[parameterCount];
    describedTypes = new SqlType[parameterCount];
    Arrays.fill(describedTypes, SqlType.STRING);
    modes = new ParameterSignature.Mode[parameterCount];
    Arrays.fill(modes, ParameterSignature.Mode.DERIVED);
  }

  public ParameterSlot getSlot(int index) {
    return new ParameterSlot(index, Objects.requireNonNullElse(types[index], SqlType.STRING));
  }

  public ParameterSignature createSignature() {
    return new ParameterSignature(
        IntStream.range(0, types.length).<BoundExpression>mapToObj(this::getSlot).toList(),
        List.of(describedTypes),
        List.of(modes),
        Map.copyOf(siblings),
        Set.copyOf(branchIndexes));
  }

  static boolean isDerivedFromNull(BoundExpression operand) {
    return operand instanceof ParameterSlot && operand.type().kind() == STRING_BESIDE_NULL.kind();
  }

  void keepActualType(Parameter parameter) {
    modes[parameter.index()] = ParameterSignature.Mode.ACTUAL;
  }

  public void inheritType(Parameter parameter) {
    modes[parameter.index()] = ParameterSignature.Mode.INHERITED;
  }

  /** Gives {@code type} to the parameters that decide the type of {@code node}, if it has none. */
  void assignType(Expression node, SqlType type) {
    if (!isUntyped(node)) {
      return;
    }
    if (node instanceof Parameter(int index)) {
      types[index] = widenType(type);
      describedTypes[index] = getDescribedType(type);
      if (type.equals(SqlType.YEAR)) {
        modes[index] = ParameterSignature.Mode.YEAR;
      }
    } else {
      if (node instanceof Expression.Binary binary
          && binary.operator() == Expression.BinaryOperator.DIVIDE
          && type.getFamily() == TypeFamily.INTEGER) {
        // MySQL drops the fraction of this quotient.
        throw SqlError.unsupported("? / ? in the context of an integer; add a CAST");
      }
      boolean isNumeric = !getDefaultType(node).equals(SqlType.STRING);
      SqlType operandType =
          isNumeric && type.getFamily().isTemporal() ? getDefaultType(node) : type;
      List<Expression> operands = getTypeOperands(node);
      operands.forEach(operand -> assignType(operand, operandType));
      List<Integer> indexes =
          operands.stream()
              .filter(Parameter.class::isInstance)
              .map(operand -> ((Parameter) operand).index())
              .toList();
      indexes.forEach(index -> siblings.put(index, indexes));
      if (node instanceof Expression.Aggregate) {
        describeAsStrings(node);
      }
    }
  }

  /** MySQL describes the parameters of MIN and MAX as strings, whatever their context is. */
  private void describeAsStrings(Expression node) {
    if (node instanceof Parameter(int index)) {
      describedTypes[index] = SqlType.STRING;
      if (!getSlot(index).type().getFamily().isStringOrBytes()) {
        modes[index] = ParameterSignature.Mode.AGGREGATED;
      }
    }
    getTypeOperands(node).forEach(this::describeAsStrings);
  }

  /** Types the operands of {@code node}. {@code getType} binds an operand that has a type. */
  void inferOperands(Expression node, Function<Expression, SqlType> getType) {
    assignType(node, getDefaultType(node));
    shareType(getTypeOperands(node), getType, node instanceof Expression.Binary);
    recordBranches(node);
    switch (node) {
      case Expression.Unary(Expression.UnaryOperator operator, Parameter(int index))
          when operator == Expression.UnaryOperator.NEGATE -> {
        if (modes[index] == ParameterSignature.Mode.YEAR) {
          // MySQL makes the negation unsigned.
          throw SqlError.unsupported("a negated parameter beside YEAR(); add a CAST");
        }
        modes[index] = ParameterSignature.Mode.NEGATED;
      }
      case Expression.Unary unary when unary.operator() == Expression.UnaryOperator.BIT_NOT ->
          assignType(unary.operand(), SqlType.BYTES);
      case Expression.Unary unary when unary.operator() == Expression.UnaryOperator.IS_NULL ->
          assignType(unary.operand(), SqlType.STRING);
      case Expression.Aggregate(Expression.AggregateFunction function, _, Expression argument)
          when argument != null
              && function != Expression.AggregateFunction.SUM
              && function != Expression.AggregateFunction.AVG ->
          assignType(argument, SqlType.STRING);
      case Expression.Like like -> {
        assignType(like.operand(), SqlType.STRING);
        assignType(like.pattern(), SqlType.STRING);
      }
      case Expression.Binary binary -> inferBinary(binary, getType);
      case Expression.In in ->
          shareRowTypes(
              Stream.concat(Stream.of(in.operand()), in.candidates().stream()).toList(), getType);
      case Expression.Between(Expression value, Expression low, Expression high) ->
          shareRowTypes(List.of(value, low, high), getType);
      case Expression.Case caseNode -> {
        Stream<Expression> conditions =
            caseNode.branches().stream().map(Expression.When::condition);
        if (caseNode.operand() == null) {
          shareType(conditions.toList(), getType, false);
        } else {
          shareRowTypes(Stream.concat(conditions, Stream.of(caseNode.operand())).toList(), getType);
        }
      }
      case Expression.Call call -> inferArguments(call, getType);
      default -> {}
    }
  }

  private void recordBranches(Expression node) {
    if (node instanceof Expression.Case
        || (node instanceof Expression.Call call && CHOICE_FUNCTIONS.contains(call.name()))) {
      for (Expression branch : getTypeOperands(node)) {
        if (branch instanceof Parameter(int index)) {
          branchIndexes.add(index);
        }
      }
    }
  }

  private void inferBinary(Expression.Binary binary, Function<Expression, SqlType> getType) {
    List<Expression> operands = List.of(binary.left(), binary.right());
    switch (binary.operator()) {
      case EQUAL, NULL_SAFE_EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          shareRowTypes(operands, getType);
      case INTEGER_DIVIDE -> {
        if (operands.stream().allMatch(this::isUntyped)) {
          assignType(binary.left(), SqlType.BIGINT);
        }
        shareType(operands, getType, true);
      }
      case BIT_AND, BIT_OR, BIT_XOR -> {
        if (operands.stream().allMatch(this::isUntyped)) {
          operands.forEach(operand -> assignType(operand, SqlType.BYTES));
        }
        shareType(operands, getType, true);
      }
      case SHIFT_LEFT, SHIFT_RIGHT -> {
        assignType(binary.left(), SqlType.BYTES);
        assignType(binary.right(), SqlType.BIGINT);
      }
      default -> operands.forEach(operand -> assignType(operand, SqlType.BIGINT));
    }
  }

  private void inferArguments(Expression.Call call, Function<Expression, SqlType> getType) {
    List<Expression> arguments = call.arguments();
    if (call.name().equals("FIELD")) {
      shareType(arguments, getType, false);
      // FIELD compares by its first argument's collation, which a parameter takes from a column.
      if (!arguments.isEmpty()
          && arguments.getFirst() instanceof Parameter(int index)
          && arguments.stream()
              .anyMatch(
                  argument -> !(argument instanceof Parameter || argument instanceof Literal))) {
        modes[index] = ParameterSignature.Mode.COLUMN_COLLATION;
      }
    }
    if (call.name().equals("NULLIF")
        && arguments.size() == 2
        && arguments.getFirst() instanceof Parameter(int index)
        && arguments.getLast() instanceof Expression.Column) {
      modes[index] = ParameterSignature.Mode.COLUMN_COLLATION;
    }
    boolean expectsText =
        call.name().equals("TIMEDIFF") && arguments.stream().allMatch(Parameter.class::isInstance);
    for (int index = 0; index < arguments.size(); index++) {
      Expression argument = arguments.get(index);
      if (call.name().equals("TIME") && isUntyped(argument)) {
        markOperands(argument, ParameterSignature.Mode.TIME_PART);
      }
      assignType(
          argument instanceof Expression.Interval interval ? interval.amount() : argument,
          ArgumentTypes.getDefault(call, index));
      if (argument instanceof Parameter parameter && ArgumentTypes.acceptsAnyTime(call.name())) {
        modes[parameter.index()] =
            expectsText
                ? ParameterSignature.Mode.INHERITED_TEXT
                : ParameterSignature.Mode.INHERITED;
      } else if (ArgumentTypes.countsCharacters(call.name())) {
        markOperands(argument, ParameterSignature.Mode.CHARACTERS);
      }
    }
  }

  private void markOperands(Expression node, ParameterSignature.Mode mode) {
    // TIME() overrides the mode of a string function around it, since its parameter is no string.
    if (node instanceof Parameter(int index)
        && (modes[index] == ParameterSignature.Mode.DERIVED
            || modes[index] == ParameterSignature.Mode.CHARACTERS)) {
      modes[index] = mode;
    }
    (node instanceof Expression.Call call ? call.arguments() : getTypeOperands(node))
        .forEach(operand -> markOperands(operand, mode));
  }

  /** Compared operands share a type, and compared rows do so for each element. */
  private void shareRowTypes(List<Expression> operands, Function<Expression, SqlType> getType) {
    if (!(operands.getFirst() instanceof Expression.Row(List<Expression> first))) {
      shareType(operands, getType, false);
      return;
    }
    for (int index = 0; index < first.size(); index++) {
      List<Expression> column = new ArrayList<>();
      for (Expression operand : operands) {
        if (operand instanceof Expression.Row(List<Expression> elements)
            && index < elements.size()) {
          column.add(elements.get(index));
        }
      }
      shareType(column, getType, false);
    }
  }

  private void shareType(
      List<Expression> operands, Function<Expression, SqlType> getType, boolean isArithmetic) {
    if (operands.stream().noneMatch(this::isUntyped)) {
      return;
    }
    if (operands.stream().allMatch(this::isUntyped)) {
      assignType(operands.getFirst(), SqlType.STRING);
    }
    SqlType type =
        getType.apply(
            operands.stream().filter(operand -> !isUntyped(operand)).findFirst().orElseThrow());
    SqlType shared = isArithmetic && type.getFamily().isTemporal() ? DECIMAL : type;
    operands.forEach(operand -> assignType(operand, shared));
  }

  boolean isUntyped(Expression node) {
    if (node instanceof Parameter(int index)) {
      return types[index] == null;
    }
    List<Expression> operands = getTypeOperands(node);
    return !operands.isEmpty() && operands.stream().allMatch(this::isUntyped);
  }

  /** Returns the operands from whose types {@code node} derives its own. */
  private static List<Expression> getTypeOperands(Expression node) {
    return switch (node) {
      case Expression.Unary unary when unary.operator() == Expression.UnaryOperator.NEGATE ->
          List.of(unary.operand());
      case Expression.Binary binary ->
          switch (binary.operator()) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO -> List.of(binary.left(), binary.right());
            default -> List.of();
          };
      case Expression.Case caseNode ->
          Stream.concat(
                  caseNode.branches().stream().map(Expression.When::result),
                  Stream.ofNullable(caseNode.otherwise()))
              .toList();
      case Expression.Aggregate(Expression.AggregateFunction function, _, Expression argument)
          when argument != null
              && getDefaultType(argument).equals(SqlType.STRING)
              && (function == Expression.AggregateFunction.MIN
                  || function == Expression.AggregateFunction.MAX) ->
          List.of(argument);
      case Expression.Call(String name, List<Expression> arguments) ->
          switch (name) {
            case "IF" -> arguments.stream().skip(1).toList();
            case "COALESCE",
                "ANY_VALUE",
                "IFNULL",
                "NULLIF",
                "GREATEST",
                "LEAST",
                "MOD",
                "ABS",
                "FLOOR",
                "CEIL",
                "CEILING" ->
                arguments;
            default -> List.of();
          };
      default -> List.of();
    };
  }

  /** Returns the type of {@code node} if neither its operands nor its context give it one. */
  private static SqlType getDefaultType(Expression node) {
    return switch (node) {
      case Expression.Unary _, Expression.Binary _ -> SqlType.DOUBLE;
      case Expression.Call call -> ArgumentTypes.getDefault(call, call.arguments().size() - 1);
      default -> SqlType.STRING;
    };
  }

  /** MySQL keeps these kinds, whose values are those of the widest type, when it describes one. */
  private static SqlType getDescribedType(SqlType type) {
    return switch (type.kind()) {
      case NULL -> SqlType.BYTES;
      case BIT -> SqlType.ofInteger(TypeKind.BIT, true);
      case TEXT, BLOB -> SqlType.ofString(type.kind(), Integer.MAX_VALUE, type.collation());
      default -> type.equals(SqlType.YEAR) ? type : widenType(type);
    };
  }

  /** A parameter has the widest type of its kind. */
  private static SqlType widenType(SqlType type) {
    return switch (type.getFamily()) {
      case INTEGER -> SqlType.ofInteger(TypeKind.BIGINT, type.unsigned());
      case DECIMAL -> DECIMAL;
      case FLOATING_POINT -> SqlType.DOUBLE;
      case NULL -> STRING_BESIDE_NULL;
      case STRING ->
          type.kind() == TypeKind.JSON ? type : SqlType.ofString(type.collation().getSuperset());
      case BYTES -> SqlType.BYTES;
      case DATETIME -> type.kind() == TypeKind.DATE ? SqlType.DATE : Coercions.PRECISE_DATETIME;
      case TIME -> Coercions.PRECISE_TIME;
    };
  }
}
