package io.cellgate.sql.parser;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.BinaryOperator;
import io.cellgate.sql.ast.Expression.UnaryOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Parses operators by precedence climbing. {@link OperandParser} parses what they apply to. */
final class ExpressionParser {
  /** From the loosest binding to the tightest, as in MySQL's grammar. */
  private enum Precedence {
    NONE,
    OR,
    XOR,
    AND,
    NOT,
    COMPARISON,
    PREDICATE,
    BIT_OR,
    BIT_AND,
    SHIFT,
    ADDITION,
    MULTIPLICATION,
    BIT_XOR,
    UNARY
  }

  private record Infix(Precedence precedence, BinaryOperator operator) {}

  private static final Map<String, Infix> BINARY_OPERATORS =
      Map.ofEntries(
          defineOperator("XOR", Precedence.XOR, BinaryOperator.XOR),
          defineOperator("=", Precedence.COMPARISON, BinaryOperator.EQUAL),
          defineOperator("<=>", Precedence.COMPARISON, BinaryOperator.NULL_SAFE_EQUAL),
          defineOperator("<>", Precedence.COMPARISON, BinaryOperator.NOT_EQUAL),
          defineOperator("!=", Precedence.COMPARISON, BinaryOperator.NOT_EQUAL),
          defineOperator("<", Precedence.COMPARISON, BinaryOperator.LESS),
          defineOperator("<=", Precedence.COMPARISON, BinaryOperator.LESS_OR_EQUAL),
          defineOperator(">", Precedence.COMPARISON, BinaryOperator.GREATER),
          defineOperator(">=", Precedence.COMPARISON, BinaryOperator.GREATER_OR_EQUAL),
          defineOperator("|", Precedence.BIT_OR, BinaryOperator.BIT_OR),
          defineOperator("&", Precedence.BIT_AND, BinaryOperator.BIT_AND),
          defineOperator("<<", Precedence.SHIFT, BinaryOperator.SHIFT_LEFT),
          defineOperator(">>", Precedence.SHIFT, BinaryOperator.SHIFT_RIGHT),
          defineOperator("+", Precedence.ADDITION, BinaryOperator.ADD),
          defineOperator("-", Precedence.ADDITION, BinaryOperator.SUBTRACT),
          defineOperator("*", Precedence.MULTIPLICATION, BinaryOperator.MULTIPLY),
          defineOperator("/", Precedence.MULTIPLICATION, BinaryOperator.DIVIDE),
          defineOperator("DIV", Precedence.MULTIPLICATION, BinaryOperator.INTEGER_DIVIDE),
          defineOperator("%", Precedence.MULTIPLICATION, BinaryOperator.MODULO),
          defineOperator("MOD", Precedence.MULTIPLICATION, BinaryOperator.MODULO),
          defineOperator("^", Precedence.BIT_XOR, BinaryOperator.BIT_XOR));

  private final Tokens tokens;
  private final DepthLimit depthLimit;
  private final QueryParser queries;
  private final OperandParser operands;

  ExpressionParser(Tokens tokens, DepthLimit depthLimit, QueryParser queries) {
    this.queries = queries;
    this.tokens = tokens;
    this.depthLimit = depthLimit;
    this.operands = new OperandParser(tokens, this, queries);
  }

  OperandParser getOperandParser() {
    return operands;
  }

  Expression parseExpression() {
    return parseAbove(Precedence.NONE);
  }

  /** Parses an expression, or DEFAULT. */
  Expression parseAssignedValue() {
    return !tokens.isAt("DEFAULT", "(") && tokens.accept("DEFAULT")
        ? new Expression.Default()
        : parseExpression();
  }

  /** Parses an expression with no comparison or logical operator outside parentheses. */
  Expression parseArithmetic() {
    return parseAbove(Precedence.PREDICATE);
  }

  /** Parses an operand and its prefix operators. */
  Expression parseUnary() {
    return parseAbove(Precedence.UNARY);
  }

  /** Parses an expression whose operators all bind tighter than {@code floor}. */
  private Expression parseAbove(Precedence floor) {
    return depthLimit.descend(() -> parseChain(floor));
  }

  private Expression parseChain(Precedence floor) {
    boolean negated = floor.compareTo(Precedence.NOT) <= 0 && tokens.accept("NOT");
    Expression left = negated ? negateCondition(parseAbove(Precedence.NOT)) : parsePrefixed();
    Precedence ceiling = negated ? Precedence.NOT : Precedence.UNARY;
    for (Precedence next = getNextPrecedence();
        next.compareTo(floor) > 0 && next.compareTo(ceiling) <= 0;
        next = getNextPrecedence()) {
      depthLimit.addParent();
      left = parseInfix(left, next);
      ceiling = next == Precedence.PREDICATE ? Precedence.COMPARISON : next;
    }
    return left;
  }

  private Precedence getNextPrecedence() {
    String keyword = tokens.getKeyword(tokens.isAt("NOT") ? 1 : 0);
    Precedence precedence =
        switch (keyword) {
          case "OR", "||" -> Precedence.OR;
          case "AND", "&&" -> Precedence.AND;
          case "IS" -> Precedence.COMPARISON;
          case "IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE" -> Precedence.PREDICATE;
          default -> {
            Infix infix = BINARY_OPERATORS.get(keyword);
            yield infix == null ? Precedence.NONE : infix.precedence();
          }
        };
    return tokens.isAt("NOT") && precedence != Precedence.PREDICATE ? Precedence.NONE : precedence;
  }

  private Expression parseInfix(Expression left, Precedence precedence) {
    if (precedence == Precedence.OR || precedence == Precedence.AND) {
      List<Expression> terms = new ArrayList<>(List.of(left));
      while (getNextPrecedence() == precedence) {
        tokens.advance();
        terms.add(parseAbove(precedence));
      }
      return precedence == Precedence.OR
          ? new Expression.Or(List.copyOf(terms))
          : new Expression.And(List.copyOf(terms));
    }
    if (precedence == Precedence.PREDICATE) {
      return tokens.accept("NOT") ? negateCondition(parsePredicate(left)) : parsePredicate(left);
    }
    if (tokens.accept("IS")) {
      return tokens.accept("NOT") ? negateCondition(parseTruthTest(left)) : parseTruthTest(left);
    }
    BinaryOperator operator = requireNonNull(BINARY_OPERATORS.get(tokens.advance())).operator();
    if (tokens.isAt("ALL", "(") || tokens.isAt("ANY", "(") || tokens.isAt("SOME", "(")) {
      return parseQuantified(operator, left);
    }
    Expression right = parseAbove(precedence);
    if (right instanceof Expression.Interval && precedence == Precedence.ADDITION) {
      return new Expression.Call(
          operator == BinaryOperator.ADD ? "DATE_ADD" : "DATE_SUB", List.of(left, right));
    }
    if (left instanceof Expression.Interval && operator == BinaryOperator.ADD) {
      return new Expression.Call("DATE_ADD", List.of(right, left));
    }
    return new Expression.Binary(operator, left, right);
  }

  private Expression parseQuantified(BinaryOperator operator, Expression operand) {
    BinaryOperator opposite =
        switch (operator) {
          case EQUAL -> BinaryOperator.NOT_EQUAL;
          case NOT_EQUAL -> BinaryOperator.EQUAL;
          case LESS -> BinaryOperator.GREATER_OR_EQUAL;
          case LESS_OR_EQUAL -> BinaryOperator.GREATER;
          case GREATER -> BinaryOperator.LESS_OR_EQUAL;
          case GREATER_OR_EQUAL -> BinaryOperator.LESS;
          default -> throw tokens.createSyntaxError("ALL, ANY and SOME must follow a comparison");
        };
    return tokens.advance().equals("ALL")
        ? negateCondition(new Expression.Quantified(opposite, operand, queries.parseSubquery()))
        : new Expression.Quantified(operator, operand, queries.parseSubquery());
  }

  private Expression parseTruthTest(Expression operand) {
    UnaryOperator operator =
        switch (tokens.expectAny("NULL", "UNKNOWN", "TRUE", "FALSE")) {
          case "TRUE" -> UnaryOperator.IS_TRUE;
          case "FALSE" -> UnaryOperator.IS_FALSE;
          default -> UnaryOperator.IS_NULL;
        };
    return new Expression.Unary(operator, operand);
  }

  private Expression parsePredicate(Expression operand) {
    return switch (tokens.advance()) {
      case "IN" ->
          queries.isAtSubquery()
              ? new Expression.Quantified(BinaryOperator.EQUAL, operand, queries.parseSubquery())
              : new Expression.In(operand, tokens.readParenthesizedList(this::parseExpression));
      case "BETWEEN" -> {
        Expression low = parseArithmetic();
        tokens.expect("AND");
        yield new Expression.Between(operand, low, parseAbove(Precedence.COMPARISON));
      }
      case "LIKE" ->
          new Expression.Like(operand, parseUnary(), tokens.accept("ESCAPE") ? parseUnary() : null);
      default -> new Expression.Call("REGEXP_LIKE", List.of(operand, parseArithmetic()));
    };
  }

  private Expression parsePrefixed() {
    if (tokens.accept("-")) {
      return new Expression.Unary(UnaryOperator.NEGATE, parseUnary());
    }
    if (tokens.accept("+")) {
      return parseUnary();
    }
    if (tokens.accept("~")) {
      return new Expression.Unary(UnaryOperator.BIT_NOT, parseUnary());
    }
    if (tokens.accept("!")) {
      return negateCondition(parseUnary());
    }
    if (tokens.acceptAny("BINARY", "_BINARY")) {
      return new Expression.Cast(parseUnary(), TypeParser.createType("BINARY"));
    }
    Expression operand = operands.parseOperand();
    while (tokens.accept("COLLATE")) {
      depthLimit.addParent();
      operand = new Expression.Collate(operand, tokens.readLowerCaseName());
    }
    return operand;
  }

  private static Expression negateCondition(Expression operand) {
    return new Expression.Unary(UnaryOperator.NOT, operand);
  }

  private static Map.Entry<String, Infix> defineOperator(
      String keyword, Precedence precedence, BinaryOperator operator) {
    return Map.entry(keyword, new Infix(precedence, operator));
  }
}
