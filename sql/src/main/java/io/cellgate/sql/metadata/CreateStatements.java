package io.cellgate.sql.metadata;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.catalog.Database;
import io.cellgate.sql.catalog.KeyPartColumns;
import io.cellgate.sql.catalog.Names;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.parser.Keywords;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.IndexOptions;
import io.cellgate.sql.schema.RowExpression;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints the statements that recreate a database or table, here or in MySQL. */
final class CreateStatements {

  private CreateStatements() {}

  static String formatDatabase(Database database, boolean ifNotExists) {
    return "CREATE DATABASE %s%s /*!40100 DEFAULT CHARACTER SET %s COLLATE %s */"
        .formatted(
            ifNotExists ? "/*!32312 IF NOT EXISTS*/ " : "",
            quoteIdentifier(database.name()),
            database.collation().getCharacterSet(),
            database.collation().getName());
  }

  static String formatTable(
      TableDefinition table,
      boolean isTemporary,
      long autoIncrementStart,
      SessionTimeZone timeZone) {
    String elements =
        Stream.of(
                RowIdColumn.getVisibleColumns(table).stream()
                    .map(table.columns()::get)
                    .map(column -> formatColumn(column, table.collation(), timeZone)),
                RowIdColumn.getVisibleIndexes(table).stream()
                    .filter(IndexDefinition::isEstablished)
                    .map(index -> formatIndex(table, index)),
                table.constraints().foreignKeys().stream().map(key -> key.toSql(table.database())),
                table.constraints().checks().stream().map(CreateStatements::formatCheck))
            .flatMap(lines -> lines)
            .collect(Collectors.joining(",\n  "));
    StringBuilder text =
        new StringBuilder(
            "CREATE %sTABLE %s (\n  %s\n) ENGINE=%s"
                .formatted(
                    isTemporary ? "TEMPORARY " : "",
                    quoteIdentifier(table.name()),
                    elements,
                    SchemaTables.ENGINE));
    if (autoIncrementStart > 1
        && table.findAutoIncrementColumn() >= RowIdColumn.getFirstVisibleColumn(table)) {
      text.append(" AUTO_INCREMENT=").append(autoIncrementStart);
    }
    text.append(" DEFAULT CHARSET=")
        .append(table.collation().getCharacterSet())
        .append(" COLLATE=")
        .append(table.collation().getName());
    if (!table.comment().isEmpty()) {
      text.append(" COMMENT=").append(quoteString(table.comment()));
    }
    if (table.shardKeyColumn() != table.getPrimaryKey().columns().getFirst()) {
      String clause = "PARTITION BY KEY (" + quoteColumn(table, table.shardKeyColumn()) + ")";
      // MySQL refuses partitioning beside a foreign key, or a unique key without that column.
      text.append('\n').append(formatExtension(clause));
    }
    return text.toString();
  }

  /** Returns the default as SHOW COLUMNS prints it, or null if it is NULL or there is none. */
  static @Nullable String formatDefault(ColumnDefinition column, SessionTimeZone timeZone) {
    if (column.defaultKind() == DefaultKind.CURRENT_TIMESTAMP) {
      return formatCurrentTimestamp(column.type());
    }
    if (column.defaultKind() == DefaultKind.EXPRESSION) {
      return (String) column.defaultValue();
    }
    return switch (column.defaultValue()) {
      case null -> null;
      case RowExpression _ -> null;
      case byte[] bytes ->
          bytes.length == 0 ? "" : "0x" + HexFormat.of().withUpperCase().formatHex(bytes);
      // The shortest digits of the largest FLOAT exceed it when they are read as a DOUBLE.
      case Float number when Math.abs(number) == Float.MAX_VALUE ->
          TextFormat.formatString(SqlType.DOUBLE, number.doubleValue());
      case Object value ->
          column.type().kind() == TypeKind.BIT
              ? "b'" + value + "'"
              : TextFormat.formatString(
                  column.type(), timeZone.localizeValue(column.type(), value));
    };
  }

  static String formatCurrentTimestamp(SqlType type) {
    return "CURRENT_TIMESTAMP" + (type.scale() == 0 ? "" : "(" + type.scale() + ")");
  }

  static boolean isCollated(SqlType type) {
    return type.getFamily() == TypeFamily.STRING && type.kind() != TypeKind.JSON;
  }

  static String quoteColumn(TableDefinition table, int column) {
    return formatKeyPart(table.columns().get(column));
  }

  private static String formatKeyPart(ColumnDefinition column) {
    DdlStatement.KeyPart part = KeyPartColumns.describePart(column);
    return part.isExpression()
        ? "(" + formatExpression(column.getGeneration()) + ")"
        : quoteIdentifier(part.text())
            + (part.prefixLength() == 0 ? "" : "(" + part.prefixLength() + ")");
  }

  static String quoteIdentifier(String name) {
    return Names.quoteIdentifier(name);
  }

  static String formatColumn(
      ColumnDefinition column, Collation tableCollation, SessionTimeZone timeZone) {
    SqlType type = column.type();
    StringBuilder text =
        new StringBuilder(quoteIdentifier(column.name())).append(' ').append(type.toSql());
    if (isCollated(type) && type.collation() != tableCollation) {
      text.append(" CHARACTER SET ")
          .append(type.collation().getCharacterSet())
          .append(" COLLATE ")
          .append(type.collation().getName());
    }
    if (column.isGenerated()) {
      text.append(
          " GENERATED ALWAYS AS (%s) %s"
              .formatted(formatExpression(column.getGeneration()), column.defaultKind()));
    }
    if (!column.nullable()) {
      text.append(" NOT NULL");
    } else if (type.kind() == TypeKind.TIMESTAMP) {
      text.append(" NULL");
    }
    String defaultText = formatDefault(column, timeZone);
    if (defaultText != null) {
      boolean literal =
          column.defaultKind() == DefaultKind.CURRENT_TIMESTAMP
              || column.defaultKind() == DefaultKind.EXPRESSION
              || type.kind() == TypeKind.BIT
              || (type.getFamily() == TypeFamily.BYTES && !defaultText.isEmpty());
      String value = literal ? defaultText : quoteString(defaultText);
      // MySQL accepts a default of these types only as an expression.
      boolean isExpression =
          column.defaultKind() == DefaultKind.EXPRESSION
              || EnumSet.of(TypeKind.TEXT, TypeKind.BLOB, TypeKind.JSON).contains(type.kind());
      text.append(" DEFAULT ").append(isExpression ? "(" + value + ")" : value);
    } else if (column.nullable()
        && column.hasDefault()
        && !column.isGenerated()
        && type.kind() != TypeKind.TEXT
        && type.kind() != TypeKind.BLOB) {
      text.append(" DEFAULT NULL");
    }
    if (column.onUpdateCurrentTimestamp()) {
      text.append(" ON UPDATE ").append(formatCurrentTimestamp(type));
    }
    if (column.autoIncrement()) {
      text.append(" AUTO_INCREMENT");
    }
    if (!column.comment().isEmpty()) {
      text.append(" COMMENT ").append(quoteString(column.comment()));
    }
    return text.toString();
  }

  /** Returns the text as it was written, in the parentheses that MySQL puts around an operator. */
  static String formatExpression(RowExpression expression) {
    Expression root = Parser.parseExpression(expression.getText());
    return root instanceof Expression.Call
            || root instanceof Expression.Cast
            || root instanceof Expression.Column
            || root instanceof Literal
        ? expression.getText()
        : "(" + expression.getText() + ")";
  }

  /** cellgate runs this comment, and MySQL skips it, so a dump loads into both. */
  private static String formatExtension(String clause) {
    return "/*!" + Keywords.EXTENSION_VERSION + " " + clause + " */";
  }

  static String formatCheck(CheckConstraint check) {
    return "CONSTRAINT %s CHECK (%s)%s"
        .formatted(
            quoteIdentifier(check.name()),
            formatExpression(check.condition()),
            check.enforced() ? "" : " /*!80016 NOT ENFORCED */");
  }

  static String formatIndex(TableDefinition table, IndexDefinition index) {
    String prefix =
        index.isDeclaredPrimary()
            ? "PRIMARY KEY"
            : (index.unique() ? "UNIQUE KEY " : "KEY ") + quoteIdentifier(index.name());
    IndexOptions options = index.options();
    return IntStream.range(0, index.columns().size())
            .mapToObj(part ->
                formatKeyPart(table.columns().get(index.columns().get(part)))
                    + (options.isDescending(part) ? " DESC" : ""))
            .collect(Collectors.joining(",", prefix + " (", ")"))
        + (options.namesAlgorithm() ? " USING BTREE" : "")
        + (options.comment().isEmpty() ? "" : " COMMENT " + quoteString(options.comment()))
        + (options.global() ? " " + formatExtension("GLOBAL") : "");
  }

  static String quoteString(String text) {
    return "'"
        + text.replace("\\", "\\\\")
            .replace("'", "''")
            .replace("\0", "\\0")
            .replace("\n", "\\n")
            .replace("\r", "\\r")
        + "'";
  }
}
