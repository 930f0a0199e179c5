package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.RowExpression;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * The hidden generated columns on which prefix and expression indexes are built. They follow all
 * declared columns, and exist as long as an index has them. See journal/key-parts.md.
 */
public final class KeyPartColumns {
  private static final String PREFIX_NAME = ColumnDefinition.HIDDEN_PREFIX + "prefix!";
  private static final String EXPRESSION_NAME = ColumnDefinition.HIDDEN_PREFIX + "expression!";

  private final List<ColumnDefinition> columns;
  private final IntSupplier allocateStorageIndex;

  /** Hidden columns are appended to {@code columns}. */
  KeyPartColumns(List<ColumnDefinition> columns, IntSupplier allocateStorageIndex) {
    this.columns = columns;
    this.allocateStorageIndex = allocateStorageIndex;
  }

  /** Returns how an index on {@code column} was declared. */
  public static DdlStatement.KeyPart describePart(ColumnDefinition column) {
    if (!column.isHidden()) {
      return DdlStatement.KeyPart.ofColumn(column.name());
    }
    String text = column.getGeneration().getText();
    if (!isPrefix(column)) {
      return new DdlStatement.KeyPart(text, 0, true);
    }
    Expression source =
        ((Expression.Call) column.getGeneration().getSyntax()).arguments().getFirst();
    return new DdlStatement.KeyPart(
        ((Expression.Column) source).name(), column.type().length(), false);
  }

  /** Returns the column of which {@code column} is a prefix, or else {@code column}. */
  public static int getDeclaredColumn(TableDefinition table, int column) {
    ColumnDefinition definition = table.columns().get(column);
    return isPrefix(definition) ? table.findColumn(describePart(definition).text()) : column;
  }

  public static boolean isPrefix(ColumnDefinition column) {
    return column.isHidden() && column.name().startsWith(PREFIX_NAME);
  }

  public static boolean isExpression(ColumnDefinition column) {
    return column.isHidden() && !isPrefix(column);
  }

  /** Returns the column of each part of {@code key}, a key of {@code table}. */
  List<Integer> resolveKey(DdlStatement.KeySpec key, TableDefinition table) {
    boolean isPrimary = key.kind() == DdlStatement.KeyKind.PRIMARY;
    Set<Integer> namedColumns = new HashSet<>();
    List<Integer> keyColumns = new ArrayList<>();
    for (DdlStatement.KeyPart part : key.parts()) {
      if (part.isExpression()) {
        if (isPrimary) {
          throw SqlError.KEY_EXPRESSION_IN_PRIMARY_KEY.toException(
              "The primary key cannot be a functional index");
        }
        keyColumns.add(addExpression(part.text()));
        continue;
      }
      int column = table.findColumn(part.text());
      if (column < (isPrimary ? 0 : RowIdColumn.getFirstVisibleColumn(table))
          || columns.get(column).isHidden()) {
        throw SqlError.UNKNOWN_KEY_COLUMN.toException(
            "Key column '" + part.text() + "' doesn't exist in table");
      }
      if (!namedColumns.add(column)) {
        throw TableRules.createDuplicateColumnError(part.text());
      }
      keyColumns.add(part.prefixLength() == 0 ? column : addPrefix(column, part.prefixLength()));
    }
    return keyColumns;
  }

  /**
   * Returns the column that has the first {@code length} characters or bytes of column {@code
   * source}.
   */
  private int addPrefix(int source, int length) {
    SqlType type = columns.get(source).type();
    if (hasPrefix(type, length)) {
      return addColumn(PREFIX_NAME, definePrefix(columns.get(source), length));
    }
    // The check of the table refuses a key on a JSON column.
    if (type.kind() != TypeKind.JSON && !hasPrefix(type, length - 1)) {
      throw SqlError.INVALID_KEY_PREFIX.toException(
          "Incorrect prefix key; column '%s' is not a string, or is shorter than %d"
              .formatted(columns.get(source).name(), length));
    }
    return source;
  }

  /** Returns the column that has the value of the expression {@code text}. */
  private int addExpression(String text) {
    return addColumn(EXPRESSION_NAME, defineExpression(new RowExpression(text)));
  }

  /**
   * Carries the {@code hidden} column of {@code original} over to the altered columns. It gets a
   * new id if its values can change.
   */
  void retainColumn(
      TableDefinition original, ColumnSuccessors successors, ColumnDefinition hidden) {
    List<ColumnDefinition> sources =
        hidden.getGeneration().findSourceColumns(original.columns()).stream()
            .map(original.columns()::get)
            .toList();
    boolean keepsValues = true;
    ColumnDefinition successor = null;
    for (ColumnDefinition source : sources) {
      successor =
          isPrefix(hidden)
              ? successors.findSuccessorInIndex(source)
              : successors.findSuccessor(source);
      if (isExpression(hidden)
          && (successor == null || !successor.name().equalsIgnoreCase(source.name()))) {
        throw SqlError.COLUMN_USED_BY_KEY_EXPRESSION.toException(
            "Column '%s' has a functional index dependency and cannot be dropped or renamed."
                .formatted(source.name()));
      }
      if (successor == null
          || (isPrefix(hidden) && !hasPrefix(successor.type(), hidden.type().length()))) {
        return;
      }
      keepsValues &=
          successor.storageIndex() == source.storageIndex()
              && (isPrefix(hidden) || successor.type().equals(source.type()));
    }
    Value value =
        isPrefix(hidden)
            ? definePrefix(requireNonNull(successor), hidden.type().length())
            : defineExpression(new RowExpression(hidden.getGeneration().getText()));
    columns.add(
        value.createColumn(
            hidden.name(),
            keepsValues && value.type.equals(hidden.type())
                ? hidden.storageIndex()
                : allocateStorageIndex.getAsInt()));
  }

  /** Makes each prefix of {@code table} nullable if its source has become so. */
  void followNullability(TableDefinition table) {
    for (int index = 0; index < columns.size(); index++) {
      ColumnDefinition column = columns.get(index);
      boolean isNullable = columns.get(getDeclaredColumn(table, index)).nullable();
      if (isNullable != column.nullable()) {
        columns.set(
            index,
            new Value(column.getGeneration(), column.type(), isNullable)
                .createColumn(column.name(), column.storageIndex()));
      }
    }
  }

  private record Value(RowExpression expression, SqlType type, boolean nullable) {
    ColumnDefinition createColumn(String name, int storageIndex) {
      return new ColumnDefinition(
          name,
          type,
          nullable,
          DefaultKind.VIRTUAL,
          expression,
          false,
          false,
          "",
          null,
          storageIndex,
          List.of());
    }
  }

  private int addColumn(String namePrefix, Value value) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().startsWith(namePrefix)
          && value.expression.equals(columns.get(index).defaultValue())) {
        return index;
      }
    }
    // A copy of a table has the same names, but new storage indexes.
    String name =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> namePrefix + number)
            .filter(
                candidate -> columns.stream().noneMatch(column -> column.name().equals(candidate)))
            .findFirst()
            .orElseThrow();
    columns.add(value.createColumn(name, allocateStorageIndex.getAsInt()));
    TableRules.checkColumnCount(columns.size());
    return columns.size() - 1;
  }

  private static boolean hasPrefix(SqlType type, int length) {
    return switch (type.kind()) {
      case CHAR, VARCHAR, BINARY, VARBINARY -> length < type.length();
      case TEXT, BLOB -> true;
      default -> false;
    };
  }

  private static Value definePrefix(ColumnDefinition source, int length) {
    // The check of the key refuses this length too, and a larger one could overflow there.
    SqlType type =
        createStringType(source.type(), Math.min(length, TableSizeLimits.MAX_KEY_BYTES + 1));
    return new Value(
        new RowExpression("LEFT(%s, %d)".formatted(Names.quoteIdentifier(source.name()), length)),
        type,
        source.nullable());
  }

  private Value defineExpression(RowExpression expression) {
    SqlType type = ExpressionRules.bindKeyExpression(expression, columns).type();
    if (type.getFamily().isStringOrBytes()) {
      // The binder derives no lengths, so this is the most that MySQL would index.
      type =
          createStringType(
              type, TableSizeLimits.MAX_KEY_BYTES / type.collation().getMaxCharacterBytes());
    }
    return new Value(expression, type, true);
  }

  private static SqlType createStringType(SqlType source, int length) {
    return SqlType.ofString(
        source.getFamily() == TypeFamily.BYTES ? TypeKind.VARBINARY : TypeKind.VARCHAR,
        length,
        source.collation());
  }
}
