package io.cellgate.sql.catalog;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Predicates;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.RowExpression;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What MySQL allows in CHECK constraints and generated columns. */
final class ExpressionRules {
  private static final Set<String> NONDETERMINISTIC_FUNCTIONS =
      Set.of(
          """
          CONNECTION_ID CURDATE CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER CURTIME DATABASE
          FOUND_ROWS GET_LOCK IS_FREE_LOCK IS_USED_LOCK LAST_INSERT_ID LOCALTIME LOCALTIMESTAMP NOW RAND
          RANDOM_BYTES RELEASE_ALL_LOCKS RELEASE_LOCK ROW_COUNT SCHEMA SESSION_USER SLEEP SYSDATE
          SYSTEM_USER USER UTC_DATE UTC_TIME UTC_TIMESTAMP UUID UUID_SHORT VERSION
          """
              .split("\\s+"));

  private ExpressionRules() {}

  /** {@code ownColumn} is the column whose definition has {@code check}, if any. */
  static void checkNewConstraint(
      TableDefinition table, CheckConstraint check, @Nullable String ownColumn) {
    String subject = "An expression of a check constraint '" + check.name() + "' ";
    check
        .condition()
        .bind(
            table.columns(),
            null,
            node -> {
              if (node instanceof Expression.Column column) {
                requireUnqualified(column);
                if (ownColumn != null && !ownColumn.equalsIgnoreCase(column.name())) {
                  throw SqlError.CHECK_READS_OTHER_COLUMN.toException(
                      "Column check constraint '" + check.name() + "' references other column.");
                }
                if (table.findColumn(column.name()) < RowIdColumn.getFirstVisibleColumn(table)) {
                  throw SqlError.CHECK_READS_UNKNOWN_COLUMN.toException(
                      "Check constraint '%s' refers to non-existing column '%s'."
                          .formatted(check.name(), column.name()));
                }
              } else if (node instanceof Expression.Call call && isNondeterministic(call)) {
                throw SqlError.CHECK_CALLS_FUNCTION.toException(
                    subject
                        + "contains disallowed function: "
                        + call.name().toLowerCase(Locale.ROOT)
                        + ".");
              } else if (isVariable(node)) {
                throw SqlError.CHECK_READS_VARIABLE.toException(
                    subject + "cannot refer to a user or system variable.");
              } else if (isSubquery(node)) {
                throw SqlError.CHECK_HAS_SUBQUERY.toException(
                    subject + "contains disallowed function.");
              }
            });
    if (!Predicates.isPredicate(Parser.parseExpression(check.condition().getText()))) {
      throw SqlError.CHECK_NOT_BOOLEAN.toException(
          "An expression of non-boolean type specified to a check constraint '"
              + check.name()
              + "'.");
    }
  }

  /** Checks and binds the expression of a key part. */
  static BoundExpression bindKeyExpression(
      RowExpression expression, List<ColumnDefinition> columns) {
    BoundExpression value =
        expression.bindValue(
            columns,
            node -> {
              if (node instanceof Expression.Column source) {
                requireUnqualified(source);
              } else if ((node instanceof Expression.Call call && isNondeterministic(call))
                  || isVariable(node)
                  || isSubquery(node)) {
                throw SqlError.KEY_EXPRESSION_CALLS_FUNCTION.toException(
                    "Expression %s of a functional index contains a disallowed function."
                        .formatted(expression.getText()));
              }
            });
    if (Parser.parseExpression(expression.getText()) instanceof Expression.Column) {
      throw SqlError.KEY_EXPRESSION_IS_COLUMN.toException(
          "Functional index on a column is not allowed. Consider using a regular index instead.");
    }
    if (value.type().kind() == TypeKind.JSON) {
      throw SqlError.KEY_EXPRESSION_IS_JSON.toException(
          "Cannot create a functional index on a function that returns a JSON or GEOMETRY value.");
    }
    if (TableSizeLimits.isLargeObject(value.type())) {
      throw SqlError.KEY_EXPRESSION_IS_LARGE_OBJECT.toException(
          "Cannot create a functional index on an expression that returns a BLOB or TEXT. Please consider using CAST.");
    }
    if (expression.findSourceColumns(columns).stream()
        .anyMatch(source -> columns.get(source).autoIncrement())) {
      throw SqlError.KEY_EXPRESSION_READS_AUTO_INCREMENT.toException(
          "Expression %s of a functional index cannot refer to an auto-increment column."
              .formatted(expression.getText()));
    }
    return value;
  }

  /** Checks what any alteration of {@code table} can invalidate. */
  static void checkTable(TableDefinition table) {
    for (CheckConstraint check : table.constraints().checks()) {
      Names.checkLength(check.name());
      for (int source : check.condition().findSourceColumns(table.columns())) {
        ColumnDefinition column = table.columns().get(source);
        if (column.autoIncrement()) {
          throw SqlError.CHECK_READS_AUTO_INCREMENT.toException(
              "Check constraint '" + check.name() + "' cannot refer to an auto-increment column.");
        }
        ForeignKey key = findAssigningKey(table, column);
        if (key != null) {
          throw SqlError.CHECK_READS_ASSIGNED_COLUMN.toException(
              "Column '%s' cannot be used in a check constraint '%s': needed in a foreign key constraint '%s' referential action."
                  .formatted(column.name(), check.name(), key.name()));
        }
      }
    }
    for (int column = 0; column < table.columns().size(); column++) {
      if (table.columns().get(column).isGenerated()) {
        checkGeneratedColumn(table, column);
      }
    }
  }

  private static void checkGeneratedColumn(TableDefinition table, int index) {
    ColumnDefinition column = table.columns().get(index);
    String message =
        "Expression of generated column '" + column.name() + "' contains a disallowed function";
    column
        .getGeneration()
        .bind(
            table.columns(),
            column.type(),
            node -> {
              if (node instanceof Expression.Column source) {
                requireUnqualified(source);
              } else if (node instanceof Expression.Call call && isNondeterministic(call)) {
                throw SqlError.GENERATED_CALLS_FUNCTION.toException(
                    message + ": " + call.name().toLowerCase(Locale.ROOT) + ".");
              } else if (isVariable(node)) {
                throw SqlError.GENERATED_READS_VARIABLE.toException(
                    "Default value expression of column '"
                        + column.name()
                        + "' cannot refer user or system variables.");
              } else if (isSubquery(node)) {
                throw SqlError.GENERATED_HAS_SUBQUERY.toException(message + ".");
              }
            });
    boolean isStored = column.defaultKind() == DefaultKind.STORED;
    if (!isStored && !column.isHidden() && table.getPrimaryKey().columns().contains(index)) {
      throw createUnsupportedActionError("Defining a virtual generated column as primary key");
    }
    for (int sourceIndex : column.getGeneration().findSourceColumns(table.columns())) {
      ColumnDefinition source = table.columns().get(sourceIndex);
      if (source.isGenerated() && sourceIndex >= index) {
        throw SqlError.GENERATED_READS_LATER_COLUMN.toException(
            "Generated column can refer only to generated columns defined prior to it.");
      }
      if (source.autoIncrement()) {
        throw SqlError.GENERATED_READS_AUTO_INCREMENT.toException(
            "Generated column '" + column.name() + "' cannot refer to auto-increment column.");
      }
      if (isStored && findAssigningKey(table, source) != null) {
        throw SqlError.INVALID_FOREIGN_KEY.toException("Cannot add foreign key constraint");
      }
    }
  }

  static DatabaseException createUnsupportedActionError(String action) {
    return SqlError.GENERATED_UNSUPPORTED_ACTION.toException(
        "'" + action + "' is not supported for generated columns.");
  }

  private static @Nullable ForeignKey findAssigningKey(
      TableDefinition table, ColumnDefinition column) {
    return table.constraints().foreignKeys().stream()
        .filter(key -> key.assignsColumns() && key.columns().contains(column.name()))
        .findFirst()
        .orElse(null);
  }

  /** The text is stored as written, so a table name in it would not follow RENAME TABLE. */
  private static void requireUnqualified(Expression.Column column) {
    if (column.table() != null) {
      throw SqlError.unsupported(
          "a table name in a CHECK constraint or generated column; write only '"
              + column.name()
              + "'");
    }
  }

  private static boolean isNondeterministic(Expression.Call call) {
    return NONDETERMINISTIC_FUNCTIONS.contains(call.name())
        || (call.name().equals("UNIX_TIMESTAMP") && call.arguments().isEmpty());
  }

  private static boolean isVariable(Expression node) {
    return node instanceof Expression.UserVariable
        || node instanceof Expression.SystemVariable
        || node instanceof Expression.Parameter;
  }

  private static boolean isSubquery(Expression node) {
    return node instanceof Expression.Subquery
        || node instanceof Expression.Exists
        || node instanceof Expression.Quantified;
  }
}
