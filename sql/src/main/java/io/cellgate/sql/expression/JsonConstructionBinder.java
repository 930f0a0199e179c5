package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Predicates;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Binds the functions of {@link JsonConstruction}, for which the syntax of a value decides its JSON
 * type.
 */
final class JsonConstructionBinder {
  private static final Set<String> FUNCTIONS =
      Set.of("JSON_ARRAY", "JSON_OBJECT", "JSON_SET", "JSON_INSERT", "JSON_REPLACE", "JSON_REMOVE");

  private final Binder binder;
  private final Coercions coercions;

  JsonConstructionBinder(Binder binder, Coercions coercions) {
    this.binder = binder;
    this.coercions = coercions;
  }

  static boolean isConstruction(String functionName) {
    return FUNCTIONS.contains(functionName);
  }

  Call bindCall(Expression.Call call) {
    Operator operator = Operator.valueOf(call.name());
    List<Expression> arguments = call.arguments();
    int count = arguments.size();
    boolean hasValidCount =
        switch (operator) {
          case JSON_ARRAY -> true;
          case JSON_OBJECT -> count % 2 == 0;
          case JSON_REMOVE -> count >= 2;
          default -> count >= 3 && count % 2 == 1;
        };
    if (!hasValidCount) {
      throw Arguments.createCountError(call.name());
    }
    List<BoundExpression> operands = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Expression argument = arguments.get(index);
      operands.add(
          switch (operator) {
            case JSON_ARRAY -> bindValue(argument);
            case JSON_OBJECT -> index % 2 == 1 ? bindValue(argument) : bindMemberName(argument);
            default ->
                index > 0 && index % 2 == 0 && operator != Operator.JSON_REMOVE
                    ? bindValue(argument)
                    : bindText(argument);
          });
    }
    return new Call(operator, SqlType.JSON, operands);
  }

  /** Returns {@code value}, which is not a condition, as a JSON value. */
  static BoundExpression convertToJson(BoundExpression value) {
    SqlType type = value.type();
    if (type.kind() == TypeKind.JSON || type.kind() == TypeKind.NULL) {
      return value;
    }
    // MySQL stores bytes in an opaque form. A condition from a derived table can be a boolean or a
    // number.
    if (type.getFamily() == TypeFamily.BYTES
        || type.kind() == TypeKind.BIT
        || (type.equals(SqlType.TRUTH_VALUE) && value instanceof ColumnSlot)) {
      throw SqlError.unsupported("this " + type.kind() + " value in a JSON document; add a CAST");
    }
    return Call.of(Operator.TO_JSON, SqlType.JSON, value);
  }

  private BoundExpression bindValue(Expression node) {
    return convertToJson(node, binder.bindWithActualType(node, SqlType.STRING));
  }

  /** Returns {@code value}, which {@code node} is bound to, as a JSON value. */
  static BoundExpression convertToJson(Expression node, BoundExpression value) {
    if (!Predicates.isPredicate(node)) {
      return convertToJson(value);
    }
    return Call.of(Operator.TO_JSON_BOOLEAN, SqlType.JSON, value);
  }

  private BoundExpression bindMemberName(Expression node) {
    BoundExpression name = binder.bindOperand(node);
    if (name.type().getFamily() == TypeFamily.BYTES) {
      throw SqlError.BINARY_JSON.toException(
          "Cannot create a JSON value from a string with CHARACTER SET 'binary'.");
    }
    return coercions.toText(name);
  }

  private BoundExpression bindText(Expression node) {
    BoundExpression text = binder.bindOperand(node);
    TypeFamily family = text.type().getFamily();
    if (text.type().kind() == TypeKind.ENUM
        || (family != TypeFamily.STRING && family != TypeFamily.NULL)) {
      throw SqlError.unsupported("a JSON document or path that is not text");
    }
    return text;
  }
}
