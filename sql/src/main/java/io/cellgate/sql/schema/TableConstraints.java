package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Row;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions on a table's rows beyond those of its columns and indexes, in name order.
 *
 * @param implicitIndexes the names of the indexes that were created for foreign keys. As in MySQL,
 *     a later index that starts with the same columns replaces one
 */
public record TableConstraints(
    List<CheckConstraint> checks, List<ForeignKey> foreignKeys, List<String> implicitIndexes) {
  public static final TableConstraints NONE = new TableConstraints(List.of(), List.of(), List.of());

  public TableConstraints {
    checks =
        checks.stream()
            .sorted(Comparator.comparing(CheckConstraint::name, String.CASE_INSENSITIVE_ORDER))
            .toList();
    foreignKeys =
        foreignKeys.stream()
            .sorted(Comparator.comparing(ForeignKey::name, String.CASE_INSENSITIVE_ORDER))
            .toList();
    implicitIndexes = List.copyOf(implicitIndexes);
  }

  /**
   * Returns error 3819 for the first CHECK constraint of {@code table} that {@code row} violates,
   * or null.
   */
  public static @Nullable DatabaseException findCheckViolation(TableDefinition table, Row row) {
    for (CheckConstraint check : table.constraints().checks) {
      if (check.isViolatedBy(table, row)) {
        return SqlError.CHECK_VIOLATED.toException(
            "Check constraint '" + check.name() + "' is violated.");
      }
    }
    return null;
  }

  public static void requireChecks(TableDefinition table, Row row) {
    DatabaseException violation = findCheckViolation(table, row);
    if (violation != null) {
      throw violation;
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(checks, CheckConstraint::writeTo).writeList(foreignKeys, ForeignKey::writeTo);
    writer.writeList(implicitIndexes, (name, output) -> output.writeString(name));
  }

  static TableConstraints readFrom(ByteReader reader) {
    return new TableConstraints(
        reader.readList(CheckConstraint::readFrom),
        reader.readList(ForeignKey::readFrom),
        reader.readList(ByteReader::readString));
  }
}
