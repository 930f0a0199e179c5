package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ColumnSpec;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column definition while it is validated or changed. */
final class ColumnBuilder {
  private static final int NANOSECOND_DIGITS = 9;
  private final SqlType type;
  private final boolean nullable;
  private final boolean autoIncrement;
  private final boolean onUpdateCurrentTimestamp;
  private final String comment;
  private String name;
  private DefaultKind defaultKind = DefaultKind.NONE;
  private @Nullable Object defaultValue;
  private @Nullable Object absentValue;

  ColumnBuilder(ColumnDefinition column) {
    name = column.name();
    type = column.type();
    nullable = column.nullable();
    autoIncrement = column.autoIncrement();
    onUpdateCurrentTimestamp = column.onUpdateCurrentTimestamp();
    comment = column.comment();
    defaultKind = column.defaultKind();
    defaultValue = column.defaultValue();
    absentValue = column.absentValue();
  }

  ColumnBuilder(ColumnSpec spec, Collation tableCollation, boolean inPrimaryKey) {
    TypeName typeName = spec.type();
    name = spec.name();
    type =
        TypeNames.resolve(
            typeName.name(),
            typeName.arguments(),
            typeName.unsigned(),
            typeName.members(),
            resolveCollation(typeName.characterSet(), typeName.collation(), tableCollation));
    DdlWarnings.checkColumnType(name, typeName);
    if (inPrimaryKey && Boolean.TRUE.equals(spec.nullable())) {
      throw SqlError.NULLABLE_PRIMARY_KEY.toException(
          "Column '" + name + "' is part of the PRIMARY KEY and must be NOT NULL");
    }
    autoIncrement = spec.autoIncrement();
    nullable = !inPrimaryKey && !autoIncrement && !Boolean.FALSE.equals(spec.nullable());
    List<Expression> onUpdateArguments = spec.onUpdateArguments();
    onUpdateCurrentTimestamp = onUpdateArguments != null;
    comment = Names.checkComment(spec.comment());
    if (autoIncrement && !isInteger(type)) {
      throw SqlError.INVALID_COLUMN_SPECIFIER.toException(
          "AUTO_INCREMENT column '" + name + "' must have an integer type");
    }
    if (onUpdateArguments != null && !acceptsCurrentTimestamp(onUpdateArguments)) {
      throw SqlError.INVALID_ON_UPDATE.toException(
          "Invalid ON UPDATE clause for '" + name + "' column");
    }
    setDefault(spec.defaultValue());
  }

  static Collation resolveCollation(DdlStatement.Options options, Collation inherited) {
    DdlWarnings.checkCharacterSet(options.characterSet(), options.collation());
    return resolveCollation(options.characterSet(), options.collation(), inherited);
  }

  private static Collation resolveCollation(
      @Nullable String characterSet, @Nullable String collation, Collation inherited) {
    Collation implied =
        characterSet == null
            ? inherited
            : Collation.forCharacterSet(
                characterSet.equals(TypeName.NATIONAL) ? "utf8mb3" : characterSet);
    if (TypeName.BINARY_ATTRIBUTE.equals(collation)) {
      return implied == Collation.BINARY
          ? implied
          : Collation.forName(implied.getCharacterSet() + "_bin");
    }
    return collation == null ? implied : Collation.forName(collation);
  }

  ColumnBuilder setName(String newName) {
    name = newName;
    return this;
  }

  ColumnBuilder setDefault(DdlStatement.@Nullable ColumnDefault clause) {
    defaultValue = null;
    if (clause == null) {
      defaultKind = DefaultKind.NONE;
    } else if (autoIncrement) {
      throw createInvalidDefaultError("an AUTO_INCREMENT column has none");
    } else if (clause.expressionText() != null) {
      DefaultExpressions.bindExpression(clause.expressionText(), type);
      defaultValue = clause.expressionText();
      defaultKind = DefaultKind.EXPRESSION;
    } else if (clause.value() instanceof Expression.Call call
        && call.name().equals("CURRENT_TIMESTAMP")) {
      if (!acceptsCurrentTimestamp(call.arguments())) {
        throw createInvalidDefaultError(
            "CURRENT_TIMESTAMP needs a DATETIME or TIMESTAMP of the same precision");
      }
      defaultKind = DefaultKind.CURRENT_TIMESTAMP;
    } else {
      setLiteralDefault(DefaultExpressions.evaluateLiteral(clause.value(), type));
    }
    return this;
  }

  private void setLiteralDefault(@Nullable Object value) {
    // Unlike in MySQL, TEXT and BLOB columns accept one, as the dumps of release 8202c94 need.
    try {
      defaultValue = build().convertValue(value);
    } catch (DatabaseException error) {
      throw createInvalidDefaultError(error.getMessage());
    }
    defaultKind = DefaultKind.VALUE;
  }

  ColumnBuilder dropDefault() {
    defaultValue = null;
    // MySQL lets an INSERT omit any ENUM.
    defaultKind = nullable && type.kind() != TypeKind.ENUM ? DefaultKind.DROPPED : DefaultKind.NONE;
    return this;
  }

  /** Fixes the value that existing rows read for this new column, as MySQL would fill them. */
  ColumnBuilder fillExistingRows(LocalDateTime statementTime) {
    if (autoIncrement) {
      throw SqlError.unsupported("adding an AUTO_INCREMENT column to a table");
    }
    Object value =
        switch (defaultKind) {
          case VALUE -> defaultValue;
          case CURRENT_TIMESTAMP -> truncateToScale(statementTime);
          case EXPRESSION ->
              DefaultExpressions.evaluateOnce(
                  (String) requireNonNull(defaultValue), type, statementTime);
          case NONE, DROPPED -> nullable ? null : getImplicitDefault();
        };
    absentValue = defaultKind == DefaultKind.VALUE ? value : build().convertValue(value);
    return this;
  }

  /** Takes over the rows of {@code previous}, which is possible if none must be read or written. */
  ColumnBuilder replaceColumn(ColumnDefinition previous) {
    if (!isWideningOf(previous.type())
        || (previous.nullable() && !nullable)
        || (autoIncrement && !previous.autoIncrement())) {
      throw SqlError.unsupported(
          "this change of column '%s', which would check or rewrite every row"
              .formatted(previous.name()));
    }
    absentValue = previous.absentValue();
    return this;
  }

  ColumnDefinition build() {
    if (name.equalsIgnoreCase(RowIdColumn.DEFINITION.name())) {
      throw SqlError.INVALID_COLUMN_NAME.toException("The column name '" + name + "' is reserved");
    }
    return new ColumnDefinition(
        Names.checkName(name, SqlError.INVALID_COLUMN_NAME, "column"),
        type,
        nullable,
        defaultKind,
        defaultValue,
        autoIncrement,
        onUpdateCurrentTimestamp,
        comment,
        absentValue);
  }

  private boolean isWideningOf(SqlType previous) {
    if (isInteger(type) && isInteger(previous)) {
      return type.unsigned() == previous.unsigned()
          ? type.getBitCount() >= previous.getBitCount()
          : previous.unsigned() && type.getBitCount() > previous.getBitCount();
    }
    boolean sameEncoding =
        type.kind() == previous.kind()
            && type.scale() == previous.scale()
            && type.unsigned() == previous.unsigned()
            && type.collation().includes(previous.collation());
    // BINARY values are padded to the column's length, and an ENUM key is the member's index.
    return sameEncoding
        && (type.kind() == TypeKind.BINARY
            ? type.length() == previous.length()
            : type.length() >= previous.length())
        && Collections.indexOfSubList(type.enumValues(), previous.enumValues()) == 0;
  }

  /** Truncates to the column's precision, as NOW() does. */
  private LocalDateTime truncateToScale(LocalDateTime now) {
    return now.minusNanos(
        now.get(ChronoField.NANO_OF_SECOND) % Math.powExact(10, NANOSECOND_DIGITS - type.scale()));
  }

  private Object getImplicitDefault() {
    if (type.kind() == TypeKind.JSON || type.getFamily() == TypeFamily.DATETIME) {
      throw SqlError.unsupported(
          "adding the NOT NULL " + type.toSql() + " column '" + name + "' without a DEFAULT");
    }
    return type.kind() == TypeKind.ENUM
        ? type.enumValues().getFirst()
        : type.getFamily().isStringOrBytes() ? "" : (Object) 0L;
  }

  /** The precision in {@code arguments}, by default 0, must be the column's. */
  private boolean acceptsCurrentTimestamp(List<Expression> arguments) {
    return (type.kind() == TypeKind.DATETIME || type.kind() == TypeKind.TIMESTAMP)
        && (arguments.isEmpty()
            ? type.scale() == 0
            : arguments.equals(List.of(Literal.ofLong(type.scale()))));
  }

  private static boolean isInteger(SqlType type) {
    return type.getFamily() == TypeFamily.INTEGER && type.kind() != TypeKind.BIT;
  }

  private DatabaseException createInvalidDefaultError(String reason) {
    return SqlError.INVALID_DEFAULT.toException(
        "Invalid default value for '" + name + "': " + reason);
  }
}
