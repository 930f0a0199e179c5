package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses literals, names, variables, function calls and parenthesized expressions. */
final class OperandParser {
  private static final Set<String> FOREIGN_INTRODUCERS =
      Keywords.split(
          "_LATIN1 _LATIN2 _UCS2 _UTF16 _UTF16LE _UTF32 _CP1250 _CP1251 _GBK _GB18030 _BIG5 _SJIS _UTF8 _UTF8MB3 _UTF8MB4 _ASCII");

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;
  private @Nullable String insertedRowAlias;

  /** The columns of that alias; empty if it has all. */
  private List<String> insertedColumns = List.of();

  OperandParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  /** Makes later columns that are qualified by {@code alias} refer to the inserted row. */
  void setInsertedRowAlias(String alias, List<String> columns) {
    insertedColumns = columns;
    insertedRowAlias = alias;
  }

  Expression parseOperand() {
    boolean string = tokens.getType() == TokenType.STRING;
    Expression value = tokens.acceptValue();
    if (value != null) {
      if (string && tokens.getType() == TokenType.STRING) {
        throw SqlError.unsupported("a comment or an introducer between adjacent strings");
      }
      return value;
    }
    String keyword = tokens.getKeyword();
    return switch (keyword) {
      case "(" -> parseParenthesized();
      case "@@" -> parseSystemVariable();
      case "@" -> {
        Expression variable = new Expression.UserVariable(parseUserVariableName());
        tokens.refuse(":=", "assignment to a variable inside an expression");
        yield variable;
      }
      case "NULL", "TRUE", "FALSE" -> {
        tokens.advance();
        yield keyword.equals("NULL")
            ? Literal.NULL
            : new Literal(Literal.Kind.BOOLEAN, keyword.equals("TRUE") ? 1L : 0L);
      }
      case "CASE" -> parseCase();
      case "INTERVAL" -> {
        tokens.advance();
        yield new Expression.Interval(expressions.parseExpression(), parseUnit());
      }
      case "EXISTS" -> {
        tokens.advance();
        yield new Expression.Exists(queries.parseSubquery());
      }
      case "{" -> throw SqlError.unsupported("ODBC escape sequences");
      default -> parseNamed(keyword);
    };
  }

  Expression.Column parseColumn() {
    String first = tokens.readIdentifier();
    if (!tokens.accept(".")) {
      return new Expression.Column(null, first);
    }
    String second = tokens.readIdentifier();
    return tokens.accept(".")
        ? new Expression.Column(new TableName(first, second), tokens.readIdentifier())
        : new Expression.Column(new TableName(null, first), second);
  }

  Expression.SystemVariable parseSystemVariable() {
    tokens.expect("@@");
    if (tokens.isAt("PERSIST", ".") || tokens.isAt("PERSIST_ONLY", ".")) {
      throw SqlError.unsupported("persisted variables");
    }
    boolean global = tokens.accept("GLOBAL", ".");
    if (!global && !tokens.accept("SESSION", ".")) {
      tokens.accept("LOCAL", ".");
    }
    return new Expression.SystemVariable(tokens.readLowerCaseName(), global);
  }

  String parseUserVariableName() {
    tokens.expect("@");
    if (!tokens.isAdjacent()) {
      throw tokens.createSyntaxError("expected a variable name directly after '@'");
    }
    return tokens.readLowerCaseName();
  }

  private Expression parseParenthesized() {
    if (queries.isAtSubquery()) {
      return new Expression.Subquery(queries.parseSubquery());
    }
    List<Expression> elements = tokens.readParenthesizedList(expressions::parseExpression);
    return elements.size() == 1 ? elements.getFirst() : new Expression.Row(elements);
  }

  private Expression parseCase() {
    tokens.expect("CASE");
    Expression operand = tokens.isAt("WHEN") ? null : expressions.parseExpression();
    List<Expression.When> branches = new ArrayList<>();
    do {
      branches.add(new Expression.When(parseAfter("WHEN"), parseAfter("THEN")));
    } while (tokens.isAt("WHEN"));
    Expression otherwise = tokens.accept("ELSE") ? expressions.parseExpression() : null;
    tokens.expect("END");
    return new Expression.Case(operand, List.copyOf(branches), otherwise);
  }

  private Expression parseNamed(String keyword) {
    boolean word = tokens.getType() == TokenType.WORD;
    if (word && tokens.getKeyword(1).equals("(")) {
      return queries.getWindowParser().parseOver(parseCall(keyword));
    }
    if (Keywords.NILADIC_FUNCTIONS.contains(keyword)) {
      return new Expression.Call(tokens.advance(), List.of());
    }
    if (tokens.getType(1) == TokenType.STRING
        && (keyword.equals("DATE") || keyword.equals("TIME") || keyword.equals("TIMESTAMP"))) {
      return parseTemporalLiteral();
    }
    if (FOREIGN_INTRODUCERS.contains(keyword) && tokens.getType(1).isLiteral()) {
      throw tokens.createUnsupportedError("this literal with the introducer ");
    }
    // The mysql client sends "select $$", and takes anything but a syntax error as support for
    // dollar-quoted strings.
    if (!tokens.isAtIdentifier() || keyword.startsWith("$$")) {
      throw tokens.createError("an expression");
    }
    Expression.Column column = parseColumn();
    tokens.refuse("(", "stored functions");
    if (insertedRowAlias != null
        && !queries.isInSubquery()
        && column.table() == null
        && (insertedColumns.isEmpty()
            || insertedColumns.stream().anyMatch(column.name()::equalsIgnoreCase))) {
      throw SqlError.AMBIGUOUS_COLUMN.toException(
          "Column '%s' in field list is ambiguous; qualify it by the table or by '%s'"
              .formatted(column.name(), insertedRowAlias));
    }
    Expression value =
        insertedRowAlias != null && new TableName(null, insertedRowAlias).equals(column.table())
            ? new Expression.InsertedValue(column.name(), true)
            : column;
    if (!tokens.isAt("->") && !tokens.isAt("->>")) {
      return value;
    }
    boolean unquoted = tokens.advance().equals("->>");
    Expression extracted =
        new Expression.Call("JSON_EXTRACT", List.of(value, expressions.parseUnary()));
    return unquoted ? new Expression.Call("JSON_UNQUOTE", List.of(extracted)) : extracted;
  }

  private Expression parseTemporalLiteral() {
    String keyword = tokens.advance();
    Literal literal = tokens.readConstant(TokenType.STRING);
    String text = literal.getString();
    int dot = text.lastIndexOf('.');
    List<Integer> precision =
        keyword.equals("DATE") || dot < 0
            ? List.of()
            : List.of(Math.min(text.length() - dot - 1, 6));
    return new Expression.Cast(
        literal,
        new TypeName(
            keyword.equals("TIMESTAMP") ? "DATETIME" : keyword,
            precision,
            List.of(),
            false,
            null,
            null),
        true);
  }

  private Expression parseCall(String name) {
    return switch (name) {
      case "COUNT",
          "SUM",
          "AVG",
          "MIN",
          "MAX",
          "BIT_XOR",
          "VARIANCE",
          "VAR_POP",
          "VAR_SAMP",
          "STD",
          "STDDEV",
          "STDDEV_POP",
          "STDDEV_SAMP",
          "GROUP_CONCAT",
          "JSON_ARRAYAGG",
          "JSON_OBJECTAGG",
          "CAST",
          "CONVERT",
          "VALUES",
          "POSITION",
          "CHAR",
          "TRIM",
          "SUBSTRING",
          "SUBSTR",
          "MID",
          "EXTRACT",
          "TIMESTAMPADD",
          "TIMESTAMPDIFF" -> {
        tokens.expect(name, "(");
        Expression call = parseSpecialArguments(name);
        tokens.expect(")");
        yield call;
      }
      case "DEFAULT", "WEIGHT_STRING", "JSON_TABLE" ->
          throw tokens.createUnsupportedError("the function ");
      case "ROW" -> {
        tokens.advance();
        yield new Expression.Row(tokens.readParenthesizedList(expressions::parseExpression));
      }
      default -> {
        if (!tokens.isAtIdentifier()
            && !Keywords.RESERVED_FUNCTIONS.contains(name)
            && !Keywords.NILADIC_FUNCTIONS.contains(name)) {
          throw tokens.createError("an expression");
        }
        yield new Expression.Call(
            tokens.advance(), tokens.readArguments(expressions::parseExpression));
      }
    };
  }

  private Expression parseSpecialArguments(String name) {
    return switch (name) {
      case "CAST", "CONVERT" -> parseCast(name.equals("CAST") ? "AS" : ",");
      case "VALUES" -> new Expression.InsertedValue(parseColumn().name(), false);
      case "POSITION" ->
          new Expression.Call("LOCATE", List.of(expressions.parseArithmetic(), parseAfter("IN")));
      case "CHAR" -> {
        Expression bytes = new Expression.Call(name, tokens.readList(expressions::parseExpression));
        yield tokens.accept("USING") ? parseConversionTarget(bytes) : bytes;
      }
      case "TRIM" -> parseTrim();
      case "SUBSTRING", "SUBSTR", "MID" -> parseSubstring();
      case "EXTRACT" ->
          new Expression.Call(name, List.of(Literal.ofString(parseUnit()), parseAfter("FROM")));
      case "TIMESTAMPADD", "TIMESTAMPDIFF" ->
          new Expression.Call(
              name, List.of(Literal.ofString(parseUnit()), parseAfter(","), parseAfter(",")));
      case "GROUP_CONCAT" -> parseGroupConcat();
      case "JSON_ARRAYAGG", "JSON_OBJECTAGG" -> {
        List<Expression> arguments = new ArrayList<>(List.of(expressions.parseExpression()));
        if (name.equals("JSON_OBJECTAGG")) {
          arguments.add(parseAfter(","));
        }
        yield new Expression.ListAggregate(
            AggregateFunction.valueOf(name), false, arguments, List.of(), "");
      }
      case "VARIANCE" -> parseAggregate(AggregateFunction.VAR_POP);
      case "STD", "STDDEV" -> parseAggregate(AggregateFunction.STDDEV_POP);
      default -> parseAggregate(AggregateFunction.valueOf(name));
    };
  }

  private Expression parseAggregate(AggregateFunction function) {
    boolean distinct =
        !tokens.accept("ALL")
            && !function.isStatistical()
            && function != AggregateFunction.BIT_XOR
            && tokens.accept("DISTINCT");
    if (function == AggregateFunction.COUNT && !distinct && tokens.accept("*")) {
      return new Expression.Aggregate(function, false, null);
    }
    Expression argument = expressions.parseExpression();
    if (function == AggregateFunction.COUNT && distinct && tokens.accept(",")) {
      List<Expression> arguments = new ArrayList<>(List.of(argument));
      arguments.addAll(tokens.readList(expressions::parseExpression));
      return new Expression.ListAggregate(function, true, arguments, List.of(), "");
    }
    return new Expression.Aggregate(function, distinct, argument);
  }

  private Expression parseGroupConcat() {
    return new Expression.ListAggregate(
        AggregateFunction.GROUP_CONCAT,
        tokens.accept("DISTINCT"),
        tokens.readList(expressions::parseExpression),
        queries.parseOrderBy(),
        tokens.accept("SEPARATOR") ? tokens.readString() : ",");
  }

  private Expression parseCast(String separator) {
    Expression operand = expressions.parseExpression();
    if (tokens.expectAny(separator, separator.equals(",") ? "USING" : separator).equals("USING")) {
      return parseConversionTarget(operand);
    }
    return new Expression.Cast(operand, new TypeParser(tokens).parseCastType());
  }

  /** Reads the character set after USING. */
  private Expression parseConversionTarget(Expression operand) {
    return new Expression.Cast(
        operand,
        new TypeName("CHAR", List.of(), List.of(), false, tokens.readLowerCaseName(), null));
  }

  private Expression parseTrim() {
    String function = tokens.isAt("LEADING") ? "LTRIM" : tokens.isAt("TRAILING") ? "RTRIM" : "TRIM";
    boolean hasSide = tokens.acceptAny("LEADING", "TRAILING", "BOTH");
    if (hasSide && tokens.isAt("FROM")) {
      return new Expression.Call(function, List.of(parseAfter("FROM")));
    }
    Expression first = expressions.parseExpression();
    return new Expression.Call(
        function,
        hasSide || tokens.isAt("FROM") ? List.of(parseAfter("FROM"), first) : List.of(first));
  }

  private Expression parseSubstring() {
    Expression string = expressions.parseExpression();
    boolean standardSyntax = tokens.isAt("FROM");
    Expression position = parseAfter(standardSyntax ? "FROM" : ",");
    return new Expression.Call(
        "SUBSTRING",
        tokens.accept(standardSyntax ? "FOR" : ",")
            ? List.of(string, position, expressions.parseExpression())
            : List.of(string, position));
  }

  private Expression parseAfter(String keyword) {
    tokens.expect(keyword);
    return expressions.parseExpression();
  }

  private String parseUnit() {
    if (!Keywords.INTERVAL_UNITS.contains(tokens.getKeyword())) {
      throw tokens.createError("a time unit");
    }
    return tokens.advance();
  }
}
