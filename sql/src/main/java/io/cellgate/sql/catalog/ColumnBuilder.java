package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ColumnSpec;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.RowExpression;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column definition while it is validated or changed. */
final class ColumnBuilder {
  private static final int NANOSECOND_DIGITS = 9;
  private SqlType type;
  private boolean nullable;
  private final boolean autoIncrement;
  private final boolean onUpdateCurrentTimestamp;
  private final String comment;
  private String name;
  private DefaultKind defaultKind = DefaultKind.NONE;
  private @Nullable Object defaultValue;
  private @Nullable Object absentValue;
  private int storageIndex;
  private List<ColumnConversion> conversions = List.of();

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
    storageIndex = column.storageIndex();
    conversions = column.conversions();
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
    DdlStatement.Generation generation = spec.generation();
    if (generation == null) {
      setDefault(spec.defaultValue());
    } else if (autoIncrement || onUpdateCurrentTimestamp || spec.defaultValue() != null) {
      throw createGeneratedUsageError(
          autoIncrement ? "AUTO_INCREMENT" : onUpdateCurrentTimestamp ? "ON UPDATE" : "DEFAULT");
    } else {
      defaultKind = generation.stored() ? DefaultKind.STORED : DefaultKind.VIRTUAL;
      defaultValue = new RowExpression(generation.text());
    }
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
    requireNotGenerated();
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

  /** Applies the implicit NOT NULL of a new primary key. */
  ColumnBuilder setNotNull() {
    nullable = false;
    if (defaultKind == DefaultKind.DROPPED
        || (defaultKind == DefaultKind.VALUE && defaultValue == null)) {
      defaultKind = DefaultKind.NONE;
    }
    return this;
  }

  ColumnBuilder dropDefault() {
    requireNotGenerated();
    defaultValue = null;
    // MySQL lets an INSERT omit any ENUM.
    defaultKind = nullable && type.kind() != TypeKind.ENUM ? DefaultKind.DROPPED : DefaultKind.NONE;
    return this;
  }

  /** Fixes the value that existing rows read for this new column, as MySQL would fill them. */
  ColumnBuilder fillExistingRows(LocalDateTime statementTime) {

    if (PendingDefinition.lacksInitialValue(build())) {
      return this;
    }
    Object value =
        switch (defaultKind) {
          case VALUE -> defaultValue;
          case CURRENT_TIMESTAMP -> truncateToScale(statementTime);
          case EXPRESSION ->
              DefaultExpressions.evaluateOnce(
                  (String) requireNonNull(defaultValue), type, statementTime);
          case NONE, DROPPED -> nullable ? null : getImplicitDefault();
          case VIRTUAL, STORED -> null;
        };
    absentValue =
        defaultKind == DefaultKind.VALUE || defaultValue instanceof RowExpression
            ? value
            : build().convertValue(value);
    return this;
  }

  ColumnBuilder setStorageIndex(int newStorageIndex) {
    storageIndex = newStorageIndex;
    return this;
  }

  /**
   * Applies CONVERT TO CHARACTER SET, which keeps the number of characters that a TEXT can hold.
   */
  ColumnBuilder convertTo(Collation collation, boolean keepsCapacity) {
    if (type.getFamily() != TypeFamily.STRING || type.kind() == TypeKind.JSON) {
      return this;
    }
    if (collation == Collation.BINARY) {
      throw SqlError.unsupported("CONVERT TO CHARACTER SET binary; use MODIFY with a binary type");
    }
    long length = type.length();
    long neededLength =
        length / type.collation().getMaxCharacterBytes() * collation.getMaxCharacterBytes();
    if (keepsCapacity && type.kind() == TypeKind.TEXT && neededLength > length) {
      length = Math.min(Integer.MAX_VALUE, (length << Byte.SIZE) | 0xFF);
    }
    type =
        type.kind() == TypeKind.ENUM
            ? TypeNames.resolveEnum(type.enumValues(), collation)
            : SqlType.ofString(type.kind(), (int) length, collation);
    if (defaultKind == DefaultKind.VALUE) {
      setLiteralDefault(defaultValue);
    }
    return this;
  }

  /** Takes over the values of {@code previous}, under a new storage index if their form changes. */
  ColumnBuilder replaceColumn(ColumnDefinition previous, IntSupplier allocateStorageIndex) {
    if (!ColumnConversion.isSupported(previous.type(), type)) {
      throw SqlError.unsupported(
          "changing column '%s' from %s to %s; add a column and fill it with UPDATE"
              .formatted(previous.name(), previous.type().toSql(), type.toSql()));
    }
    absentValue = previous.absentValue();
    storageIndex = previous.storageIndex();
    conversions = previous.conversions();
    SqlType sourceType = previous.type();
    if (ColumnConversion.needsTextStep(sourceType, type)) {
      appendConversion(sourceType, ColumnConversion.INTEGER_TEXT, allocateStorageIndex);
      sourceType = ColumnConversion.INTEGER_TEXT;
    }
    if (!ColumnConversion.keepsStoredForm(sourceType, type)) {
      appendConversion(sourceType, type, allocateStorageIndex);
    }
    return this;
  }

  /**
   * Undoes the restrictions that {@code older} lacks and that only a schema job checks. If neither
   * type holds all values of the other, reads check each value instead.
   */
  ColumnBuilder admitValuesOf(ColumnDefinition older, IntSupplier allocateStorageIndex) {
    nullable |= older.nullable();
    SqlType olderType =
        storageIndex == older.storageIndex() ? older.type() : conversions.getLast().targetType();
    if (ColumnConversion.acceptsAllValues(olderType, type)) {
      return this;
    }
    if (ColumnConversion.acceptsAllValues(type, olderType)
        && type.collation() == olderType.collation()) {
      type = olderType;
    } else {
      // Only a DECIMAL can be parsed from both signed and unsigned integers.
      appendConversion(
          isInteger(type) ? SqlType.ofDecimal(0) : olderType, type, allocateStorageIndex);
    }
    return this;
  }

  /**
   * Like {@link #admitValuesOf}, for rows that precede the column and so read its absent value. If
   * that does not fit, a job has proved that only such rows read it, so NULL can replace it.
   */
  ColumnBuilder admitAbsentValue() {
    try {
      build().checkAbsentValue();
    } catch (DatabaseException _) {
      absentValue = null;
    }
    nullable |= absentValue == null;
    return this;
  }

  private void appendConversion(SqlType source, SqlType target, IntSupplier allocateStorageIndex) {
    ColumnConversion conversion = new ColumnConversion(storageIndex, source, target);
    storageIndex = allocateStorageIndex.getAsInt();
    conversions = Stream.concat(conversions.stream(), Stream.of(conversion)).toList();
  }

  ColumnDefinition build() {
    if (name.equalsIgnoreCase(RowIdColumn.DEFINITION.name())
        || name.startsWith(ColumnDefinition.HIDDEN_PREFIX)) {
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
        absentValue,
        storageIndex,
        conversions);
  }

  /** Truncates to the column's precision, as NOW() does. */
  private LocalDateTime truncateToScale(LocalDateTime now) {
    return now.minusNanos(
        now.get(ChronoField.NANO_OF_SECOND) % Math.powExact(10, NANOSECOND_DIGITS - type.scale()));
  }

  private Object getImplicitDefault() {
    if (type.kind() == TypeKind.JSON) {
      return "null";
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

  private void requireNotGenerated() {
    if (defaultValue instanceof RowExpression) {
      throw createGeneratedUsageError("DEFAULT");
    }
  }

  private static DatabaseException createGeneratedUsageError(String attribute) {
    return SqlError.CLAUSE_NOT_ALLOWED.toException(
        "Incorrect usage of " + attribute + " and generated column");
  }

  private static boolean isInteger(SqlType type) {
    return type.getFamily() == TypeFamily.INTEGER && type.kind() != TypeKind.BIT;
  }

  private DatabaseException createInvalidDefaultError(String reason) {
    return SqlError.INVALID_DEFAULT.toException(
        "Invalid default value for '" + name + "': " + reason);
  }
}
