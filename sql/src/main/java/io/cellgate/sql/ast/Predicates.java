package io.cellgate.sql.ast;

import java.util.Set;

/** Recognizes the expressions that MySQL types as boolean, in a CHECK constraint and in JSON. */
public final class Predicates {
  private static final Set<String> BOOLEAN_FUNCTIONS =
      Set.of(
          "EXISTS",
          "ISNULL",
          "IS_UUID",
          "JSON_CONTAINS",
          "JSON_CONTAINS_PATH",
          "JSON_OVERLAPS",
          "JSON_VALID",
          "REGEXP_LIKE",
          "STRCMP");

  private Predicates() {}

  public static boolean isPredicate(Expression node) {
    return switch (node) {
      case Literal literal -> literal.isTruthKeyword();
      case Expression.Unary unary ->
          unary.operator() != Expression.UnaryOperator.NEGATE
              && unary.operator() != Expression.UnaryOperator.BIT_NOT;
      case Expression.Binary binary ->
          switch (binary.operator()) {
            case EQUAL,
                NULL_SAFE_EQUAL,
                NOT_EQUAL,
                LESS,
                LESS_OR_EQUAL,
                GREATER,
                GREATER_OR_EQUAL,
                XOR ->
                true;
            default -> false;
          };
      case Expression.And _,
          Expression.Or _,
          Expression.In _,
          Expression.Between _,
          Expression.Like _,
          Expression.Exists _,
          Expression.Quantified _ ->
          true;
      case Expression.Call call -> BOOLEAN_FUNCTIONS.contains(call.name());
      default -> false;
    };
  }
}
