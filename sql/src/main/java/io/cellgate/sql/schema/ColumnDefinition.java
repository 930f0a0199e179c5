package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.Values;
import org.jspecify.annotations.Nullable;

/**
 * One column of a table.
 *
 * @param defaultValue the default if {@code defaultKind} is VALUE, already of {@code type}; its
 *     text if that is EXPRESSION
 * @param absentValue what rows that were written before ADD COLUMN read as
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
    @Nullable Object absentValue) {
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

  /** Returns whether INSERT may omit this column. An ENUM defaults to its first member. */
  public boolean hasDefault() {
    return switch (defaultKind) {
      case VALUE, CURRENT_TIMESTAMP, EXPRESSION -> true;
      case NONE -> nullable || autoIncrement || type.kind() == TypeKind.ENUM;
      case DROPPED -> false;
    };
  }

  /** Raises error 1364, or under IGNORE warns and returns what this column stores instead. */
  public @Nullable Object substituteMissingValue() {
    Warnings.raiseWarning(SqlError.NO_DEFAULT, "Field '" + name + "' doesn't have a default value");
    return nullable ? null : Assignment.getImplicitDefault(type, name);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    type.writeTo(writer);
    writer.writeBoolean(nullable).writeEnum(defaultKind);
    Values.write(writer, defaultValue);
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
