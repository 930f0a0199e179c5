package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.codec.CodedEnum;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.Names;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A foreign key, as its child table stores it. As in MySQL it refers to its parent by name, so the
 * parent can be absent while {@code foreign_key_checks} is 0.
 */
public record ForeignKey(
    String name,
    List<String> columns,
    String parentDatabase,
    String parentTable,
    List<String> parentColumns,
    Action onDelete,
    Action onUpdate) {
  /** What a change of a parent row does to its children. */
  public enum Action implements CodedEnum {
    NO_ACTION(0),
    RESTRICT(1),
    CASCADE(2),
    SET_NULL(3);

    private final int code;

    Action(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }

    public boolean changesChildren() {
      return this == CASCADE || this == SET_NULL;
    }

    public String toSql() {
      return name().replace('_', ' ');
    }
  }

  public boolean refersTo(TableDefinition table) {
    return parentTable.equals(table.name()) && parentDatabase.equals(table.database());
  }

  /** Returns whether an action can assign the child's columns. */
  public boolean assignsColumns() {
    return onDelete == Action.SET_NULL || onUpdate.changesChildren();
  }

  public ForeignKey withChild(String newName, List<String> newColumns) {
    return new ForeignKey(
        newName, newColumns, parentDatabase, parentTable, parentColumns, onDelete, onUpdate);
  }

  public ForeignKey withParent(String database, String table, List<String> newParentColumns) {
    return new ForeignKey(name, columns, database, table, newParentColumns, onDelete, onUpdate);
  }

  /** Returns the definition as SHOW CREATE TABLE and error messages print it. */
  public String toSql(String childDatabase) {
    return "CONSTRAINT %s FOREIGN KEY %s REFERENCES %s%s %s%s%s"
        .formatted(
            Names.quoteIdentifier(name),
            formatColumns(columns),
            parentDatabase.equals(childDatabase) ? "" : Names.quoteIdentifier(parentDatabase) + ".",
            Names.quoteIdentifier(parentTable),
            formatColumns(parentColumns),
            onDelete == Action.NO_ACTION ? "" : " ON DELETE " + onDelete.toSql(),
            onUpdate == Action.NO_ACTION ? "" : " ON UPDATE " + onUpdate.toSql());
  }

  public DatabaseException createMissingParentError(TableDefinition child) {
    return SqlError.NO_REFERENCED_ROW.toException(
        "Cannot add or update a child row" + describeFailure(child));
  }

  public DatabaseException createReferencedRowError(TableDefinition child) {
    return SqlError.ROW_IS_REFERENCED.toException(
        "Cannot delete or update a parent row" + describeFailure(child));
  }

  private String describeFailure(TableDefinition child) {
    return ": a foreign key constraint fails (%.192s)"
        .formatted(
            "%s.%s, %s"
                .formatted(
                    Names.quoteIdentifier(child.database()),
                    Names.quoteIdentifier(child.name()),
                    toSql(child.database())));
  }

  private static String formatColumns(List<String> names) {
    return names.stream().map(Names::quoteIdentifier).collect(Collectors.joining(", ", "(", ")"));
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(name).writeList(columns, (column, output) -> output.writeString(column));
    writer.writeString(parentDatabase).writeString(parentTable);
    writer.writeList(parentColumns, (column, output) -> output.writeString(column));
    writer.writeEnum(onDelete).writeEnum(onUpdate);
  }

  static ForeignKey readFrom(ByteReader reader) {
    return new ForeignKey(
        reader.readString(),
        reader.readList(ByteReader::readString),
        reader.readString(),
        reader.readString(),
        reader.readList(ByteReader::readString),
        reader.readEnum(Action.values()),
        reader.readEnum(Action.values()));
  }
}
