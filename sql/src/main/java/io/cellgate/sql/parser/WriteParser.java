package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.Statement.Assignment;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import java.util.List;
import java.util.Objects;

/** Parses INSERT, REPLACE, UPDATE and DELETE. */
final class WriteParser {
  private final Tokens tokens;
  private final QueryParser queries;
  private final ExpressionParser expressions;

  WriteParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.expressions = queries.getExpressionParser();
  }

  Statement parseStatement() {
    return switch (tokens.getKeyword()) {
      case "UPDATE" -> parseUpdate();
      case "DELETE" -> parseDelete();
      default -> parseInsert();
    };
  }

  private Statement parseInsert() {
    boolean replace = tokens.advance().equals("REPLACE");
    tokens.acceptAny("LOW_PRIORITY", "HIGH_PRIORITY", "DELAYED");
    Statement.Insert.Mode mode =
        replace
            ? Statement.Insert.Mode.REPLACE
            : tokens.accept("IGNORE") ? Statement.Insert.Mode.IGNORE : Statement.Insert.Mode.INSERT;
    tokens.accept("INTO");
    TableName table = tokens.readTableName();
    List<String> columns;
    List<List<Expression>> rows = List.of();
    Select query = null;
    if (tokens.accept("SET")) {
      List<Assignment> assignments = parseAssignments();
      columns =
          assignments.stream()
              .map(assignment -> getColumnName(table, assignment.column()))
              .toList();
      rows = List.of(assignments.stream().map(Assignment::value).toList());
    } else {
      columns =
          tokens.isAt("(") && !queries.isAtQuery()
              ? tokens.readArguments(
                  () -> getColumnName(table, expressions.getOperandParser().parseColumn()))
              : List.of();
      if (queries.isAtQuery() || tokens.isAt("TABLE")) {
        query = queries.parseQuery();
      } else {
        tokens.expectAny("VALUES", "VALUE");
        tokens.refuse("ROW", "VALUES ROW");
        rows = tokens.readList(() -> tokens.readArguments(expressions::parseAssignedValue));
      }
    }
    if (!replace && query == null && tokens.accept("AS")) {
      expressions.getOperandParser().setInsertedRowAlias(tokens.readIdentifier(), columns);
      tokens.refuse("(", "column aliases for the inserted row");
    }
    List<Assignment> onDuplicateKey =
        !replace && tokens.accept("ON", "DUPLICATE", "KEY", "UPDATE")
            ? parseAssignments()
            : List.of();
    return new Statement.Insert(table, mode, columns, rows, query, onDuplicateKey);
  }

  private static String getColumnName(TableName table, Expression.Column column) {
    TableName qualifier = column.table();
    if (qualifier != null && !qualifier.name().equals(table.name())) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '" + qualifier.name() + "." + column.name() + "' in 'field list'");
    }
    return column.name();
  }

  List<Assignment> parseAssignments() {
    return tokens.readList(() -> {
      Expression.Column column = expressions.getOperandParser().parseColumn();
      tokens.expectAny("=", ":=");
      return new Assignment(column, expressions.parseAssignedValue());
    });
  }

  private Statement parseUpdate() {
    tokens.expect("UPDATE");
    tokens.accept("LOW_PRIORITY");
    tokens.refuse("IGNORE", "UPDATE IGNORE");
    TableSource tables = queries.parseTables();
    tokens.expect("SET");
    List<Assignment> assignments = parseAssignments();
    Expression where = queries.parseCondition("WHERE");
    if (!(tables instanceof TableSource.Table) && (tokens.isAt("ORDER") || tokens.isAt("LIMIT"))) {
      throw SqlError.CLAUSE_NOT_ALLOWED.toException(
          "Incorrect usage of UPDATE and " + (tokens.isAt("ORDER") ? "ORDER BY" : "LIMIT"));
    }
    return new Statement.Update(
        tables,
        assignments,
        where,
        queries.parseOrderBy(),
        queries.parseLimit(),
        queries.hasParsedQuery());
  }

  private Statement parseDelete() {
    tokens.expect("DELETE");
    tokens.accept("LOW_PRIORITY");
    tokens.accept("QUICK");
    tokens.refuse("IGNORE", "DELETE IGNORE");
    List<TableName> targets = List.of();
    if (!tokens.accept("FROM")) {
      targets = tokens.readList(this::parseTarget);
      tokens.expect("FROM");
    } else if (hasUsingClause()) {
      targets = tokens.readList(this::parseTarget);
      tokens.expect("USING");
    }
    TableSource tables = queries.parseTables();
    Expression where = queries.parseCondition("WHERE");
    if (!targets.isEmpty()) {
      return new Statement.Delete(
          targets, tables, where, List.of(), null, queries.hasParsedQuery());
    }
    if (!(tables instanceof TableSource.Table table)) {
      throw tokens.createSyntaxError(
          "expected one table, or the tables to delete from before FROM");
    }
    return new Statement.Delete(
        List.of(
            new TableName(null, Objects.requireNonNullElse(table.alias(), table.name().name()))),
        tables,
        where,
        queries.parseOrderBy(),
        queries.parseLimit(),
        queries.hasParsedQuery());
  }

  /** Returns whether a list of names, and then USING, starts here. */
  private boolean hasUsingClause() {
    int distance = 1;
    while (tokens.getKeyword(distance).equals(",") || tokens.getKeyword(distance).equals(".")) {
      distance += 2;
    }
    return tokens.getKeyword(distance).equals("USING");
  }

  private TableName parseTarget() {
    String first = tokens.readIdentifier();
    if (tokens.accept(".", "*") || !tokens.accept(".")) {
      return new TableName(null, first);
    }
    TableName name = new TableName(first, tokens.readIdentifier());
    tokens.accept(".", "*");
    return name;
  }
}
