package io.cellgate.sql.schema;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a table.
 *
 * @param defaultValue the default if {@code defaultKind} is VALUE, already of {@code type}; its
 *     text if that is EXPRESSION; the {@link RowExpression} of a generated column
 * @param absentValue what rows that were written before ADD COLUMN hold, prior to all conversions
 * @param storageIndex the position of its value in a {@link RowFormat} row
 * @param conversions the changes of type that gave it a new storage index, oldest first
 */
public record ColumnDefinition(
    String name,
    SqlType type,
    boolean nullable,
    DefaultKind defaultKind,
    @Nullable Object defaultValue,
    boolean autoIncrement,
    boolean onUpdateCurrentTimestamp,
    String comment,
    @Nullable Object absentValue,
    int storageIndex,
    List<ColumnConversion> conversions) {
  public static final String ROW_ID_NAME = "DB_ROW_ID";
  public static final String HIDDEN_PREFIX = "!hidden!";

  public ColumnDefinition {
    conversions = List.copyOf(conversions);
    if ((defaultKind == DefaultKind.VIRTUAL || defaultKind == DefaultKind.STORED)
        && defaultValue instanceof String text) {
      defaultValue = new RowExpression(text);
    }
  }

  /** Creates a column whose table has yet to assign its storage index. */
  public ColumnDefinition(
      String name,
      SqlType type,
      boolean nullable,
      DefaultKind defaultKind,
      @Nullable Object defaultValue,
      boolean autoIncrement,
      boolean onUpdateCurrentTimestamp,
      String comment,
      @Nullable Object absentValue) {
    this(
        name,
        type,
        nullable,
        defaultKind,
        defaultValue,
        autoIncrement,
        onUpdateCurrentTimestamp,
        comment,
        absentValue,
        0,
        List.of());
  }

  /** Returns a column with no default and no other attributes. */
  public static ColumnDefinition of(String name, SqlType type, boolean nullable) {
    return new ColumnDefinition(
        name, type, nullable, DefaultKind.NONE, null, false, false, "", null);
  }

  /** Returns what this column stores when it is assigned {@code value}. */
  public @Nullable Object convertValue(@Nullable Object value) {
    if (value == null && !nullable) {
      Warnings.raiseWarning(SqlError.NULL_NOT_ALLOWED, "Column '" + name + "' cannot be null");
      return Assignment.getImplicitDefault(type, name);
    }
    return Assignment.convert(type, value, name);
  }

  public boolean isGenerated() {
    return defaultValue instanceof RowExpression;
  }

  /** Returns whether this column holds the prefix or expression of a key part. */
  public boolean isHidden() {
    return isGenerated() && name.startsWith(HIDDEN_PREFIX);
  }

  /** Returns whether this is the generated key of a table that declares none. */
  public boolean isRowId() {
    return autoIncrement && name.equals(ROW_ID_NAME);
  }

  public RowExpression getGeneration() {
    return (RowExpression) requireNonNull(defaultValue);
  }

  /** Returns whether INSERT may omit this column. An ENUM defaults to its first member. */
  public boolean hasDefault() {
    return switch (defaultKind) {
      case VALUE, CURRENT_TIMESTAMP, EXPRESSION, VIRTUAL, STORED -> true;
      case NONE -> nullable || autoIncrement || type.kind() == TypeKind.ENUM;
      case DROPPED -> false;
    };
  }

  /** Raises error 1364, or under IGNORE warns and returns what this column stores instead. */
  public @Nullable Object substituteMissingValue() {
    Warnings.raiseWarning(SqlError.NO_DEFAULT, "Field '" + name + "' doesn't have a default value");
    return nullable ? null : Assignment.getImplicitDefault(type, name);
  }

  /** Returns its first storage index, which identifies it across all alterations of its table. */
  public int getId() {
    return conversions.isEmpty() ? storageIndex : conversions.getFirst().sourceIndex();
  }

  /** Returns whether this column can replace {@code source} without a check of any row. */
  public boolean acceptsAllValuesOf(ColumnDefinition source) {
    return (nullable || !source.nullable)
        && (source.autoIncrement || !autoIncrement)
        && ColumnConversion.acceptsAllValues(source.type, type);
  }

  /** Throws unless {@code absentValue} is null, or fits {@code type} after all conversions. */
  public void checkAbsentValue() {
    Object value = applyConversions(absentValue, 0);
    if (value != null) {
      var _ = ColumnConversion.convertValue(type, type, value, name);
    }
  }

  /** Applies the conversions from the index {@code first} on. */
  @Nullable Object applyConversions(@Nullable Object value, int first) {
    Object converted = value;
    for (int next = first; converted != null && next < conversions.size(); next++) {
      ColumnConversion conversion = conversions.get(next);
      converted =
          ColumnConversion.convertValue(
              conversion.sourceType(), conversion.targetType(), converted, name);
    }
    return converted;
  }

  public ColumnDefinition withStorage(int newStorageIndex, List<ColumnConversion> newConversions) {
    return new ColumnDefinition(
        name,
        type,
        nullable,
        defaultKind,
        defaultValue,
        autoIncrement,
        onUpdateCurrentTimestamp,
        comment,
        absentValue,
        newStorageIndex,
        newConversions);
  }

  /** Omits the storage index and the conversions, which {@link TableDefinition} writes. */
  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    type.writeTo(writer);
    writer.writeBoolean(nullable).writeEnum(defaultKind);
    Values.write(writer, isGenerated() ? getGeneration().getText() : defaultValue);
    writer.writeBoolean(autoIncrement).writeBoolean(onUpdateCurrentTimestamp).writeString(comment);
    Values.write(writer, absentValue);
  }

  public static ColumnDefinition readFrom(ByteReader reader) {
    return new ColumnDefinition(
        reader.readString(),
        SqlType.readFrom(reader),
        reader.readBoolean(),
        reader.readEnum(DefaultKind.values()),
        Values.read(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readString(),
        Values.read(reader));
  }
}
