package io.cellgate.sql.catalog;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * DDL computes times in UTC, so it refuses the clauses whose result would depend on the session.
 */
public final class DdlTimeZone {
  private DdlTimeZone() {}

  /**
   * Checks a table that {@code statement} creates, for a session whose {@code time_zone} is not
   * UTC.
   */
  public static void checkCreation(DdlStatement statement) {
    if (statement instanceof DdlStatement.Temporary temporary) {
      checkCreation(temporary.statement());
    } else if (statement instanceof DdlStatement.CreateTableSelect select) {
      checkCreation(select.definition());
    } else if (statement instanceof DdlStatement.CreateTable create) {
      create.columns().forEach(column -> checkDefault(column, false));
    }
  }

  /** {@code table} is the definition that the statement's transaction has locked. */
  static void checkAlteration(DdlStatement.AlterTable alter, TableDefinition table) {
    alter.alterations().forEach(clause -> checkClause(clause, table));
    checkExpressions(alter, table);
  }

  /**
   * Refuses a check or generated column that {@code alter} could evaluate for existing rows in the
   * wrong zone.
   */
  private static void checkExpressions(DdlStatement.AlterTable alter, TableDefinition table) {
    List<String> expressions = new ArrayList<>();
    List<String> zonedNames = new ArrayList<>(List.of("UNIX_TIMESTAMP", "FROM_UNIXTIME"));
    List<DdlStatement.ColumnSpec> columns = new ArrayList<>();
    alter
        .getClauses(DdlStatement.ChangeColumn.class)
        .forEach(change -> columns.add(change.column()));
    table.columns().stream()
        .filter(column -> column.type().kind() == TypeKind.TIMESTAMP)
        .forEach(column -> zonedNames.add(column.name()));
    if (!columns.isEmpty() || !alter.getClauses(DdlStatement.SetCheckEnforced.class).isEmpty()) {
      table.columns().stream()
          .filter(ColumnDefinition::isGenerated)
          .forEach(column -> expressions.add(column.getGeneration().getText()));
      table.constraints().checks().forEach(check -> expressions.add(check.condition().getText()));
    }
    alter.getClauses(DdlStatement.AddColumn.class).forEach(add -> columns.add(add.column()));
    alter.getClauses(DdlStatement.AddCheck.class).forEach(check -> expressions.add(check.text()));
    alter.getClauses(DdlStatement.AddKey.class).stream()
        .flatMap(add -> add.key().parts().stream())
        .filter(DdlStatement.KeyPart::isExpression)
        .forEach(part -> expressions.add(part.text()));
    for (DdlStatement.ColumnSpec column : columns) {
      if (isTimestamp(column)) {
        zonedNames.add(column.name());
      }
      DdlStatement.Generation generation = column.generation();
      if (generation != null) {
        expressions.add(column.name() + " AS " + generation.text());
      }
    }
    // The new columns are not resolved yet, so the expressions are searched and not bound.
    Pattern zonedName =
        Pattern.compile(
            zonedNames.stream()
                .map(Pattern::quote)
                .collect(Collectors.joining("|", "(?<!\\w)(", ")(?!\\w)")),
            Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
    for (String expression : expressions) {
      if (zonedName.matcher(expression).find()) {
        throw createError("evaluating " + expression);
      }
    }
  }

  private static void checkClause(DdlStatement.Alteration clause, TableDefinition table) {
    switch (clause) {
      case DdlStatement.AddColumn add -> checkDefault(add.column(), true);
      case DdlStatement.SetColumnDefault set ->
          checkDefault(
              mayBeTimestamp(table, set.name(), true),
              !isText(table, set.name(), false),
              set.defaultValue(),
              false);
      case DdlStatement.ChangeColumn change -> {
        boolean isTimestamp = isTimestamp(change.column());
        checkDefault(change.column(), false);
        if (mayBeTimestamp(table, change.name(), !isTimestamp) != isTimestamp) {
          throw createError("changing a column to or from TIMESTAMP");
        }
        if (isTemporal(change.column()) && isText(table, change.name(), true)) {
          throw createError("converting text, which can have an offset, to a date or time");
        }
      }
      default -> {}
    }
  }

  private static void checkDefault(DdlStatement.ColumnSpec column, boolean fillsRows) {
    checkDefault(isTimestamp(column), isTemporal(column), column.defaultValue(), fillsRows);
  }

  private static void checkDefault(
      boolean isTimestamp,
      boolean parsesText,
      DdlStatement.@Nullable ColumnDefault clause,
      boolean fillsRows) {
    if (clause == null || clause.value().equals(Literal.NULL)) {
      return;
    }
    boolean isCurrentTime =
        clause.expressionText() == null && clause.value() instanceof Expression.Call;
    boolean dependsOnZone =
        clause.expressionText() != null
            ? fillsRows
            : isCurrentTime ? (fillsRows && !isTimestamp) : isTimestamp;
    boolean hasOffset =
        clause.value() instanceof Literal literal
            && Literals.toValue(literal) instanceof String text
            && SessionTimeZone.hasOffset(text);
    if (dependsOnZone || (parsesText && hasOffset)) {
      throw createError("this DEFAULT");
    }
  }

  private static boolean isTimestamp(DdlStatement.ColumnSpec column) {
    return column.type().name().equalsIgnoreCase(TypeKind.TIMESTAMP.name());
  }

  private static boolean isTemporal(DdlStatement.ColumnSpec column) {
    return Set.of("DATE", "DATETIME", "TIME")
        .contains(column.type().name().toUpperCase(Locale.ROOT));
  }

  /** Returns {@code ifUnknown} for a column that {@code table} lacks. */
  private static boolean isText(TableDefinition table, String columnName, boolean ifUnknown) {
    int column = table.findColumn(columnName);
    return column < 0 ? ifUnknown : table.getColumnType(column).getFamily().isStringOrBytes();
  }

  /** Returns {@code ifUnknown} for a column that {@code table} lacks. */
  private static boolean mayBeTimestamp(
      TableDefinition table, String columnName, boolean ifUnknown) {
    int column = table.findColumn(columnName);
    return column < 0 ? ifUnknown : table.getColumnType(column).kind() == TypeKind.TIMESTAMP;
  }

  private static DatabaseException createError(String feature) {
    return SqlError.unsupported(
        feature + " while time_zone is not UTC; SET time_zone = '+00:00' for this statement");
  }
}
