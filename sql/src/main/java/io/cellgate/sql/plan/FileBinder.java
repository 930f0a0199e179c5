package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.LoadedFile;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the fields and the SET clause of one LOAD DATA. */
final class FileBinder {
  private final LoadedFile file;
  private final TableDefinition table;
  private final AssignmentBinder assignments;
  private final List<Expression> targets;
  private final Map<String, BoundExpression> slotsByVariable = new HashMap<>();
  private final BitSet assignedColumns = new BitSet();

  FileBinder(LoadedFile file, TableDefinition table, AssignmentBinder assignments) {
    this.file = file;
    this.table = table;
    this.assignments = assignments;
    this.targets =
        file.targets().isEmpty()
            ? RowIdColumn.getVisibleColumns(table).stream()
                .<Expression>map(
                    column -> new Expression.Column(null, table.columns().get(column).name()))
                .toList()
            : file.targets();
  }

  BoundFile bindFile() {
    List<BoundFile.Field> fields =
        IntStream.range(0, targets.size()).mapToObj(this::bindField).toList();
    List<ColumnAssignment> bound = new ArrayList<>();
    for (Statement.Assignment assignment : file.assignments()) {
      int column = assignments.getColumnIndex(assignment.column());
      if (assignments.isAssignable(column, assignment.value())) {
        bound.add(
            new ColumnAssignment(
                column, assignments.bindValue(column, assignment.value(), this::resolveName)));
        assignedColumns.set(column);
      }
    }
    for (int column = 0; column < table.columns().size(); column++) {
      ColumnDefinition definition = table.columns().get(column);
      if (!assignedColumns.get(column) && definition.hasDefault() && !definition.isGenerated()) {
        bound.add(new ColumnAssignment(column, assignments.bindDefault(column)));
      }
    }
    return new BoundFile(file.format(), requireNonNull(file.content()), fields, bound);
  }

  private BoundFile.Field bindField(int slot) {
    boolean isBinaryFile = file.format().encoding() == LoadedFile.Encoding.BINARY;
    if (targets.get(slot) instanceof Expression.UserVariable(String name)) {
      slotsByVariable.put(name, createSlot(slot, isBinaryFile));
      return new BoundFile.Field(null, isBinaryFile, null);
    }
    int column = assignments.getColumnIndex((Expression.Column) targets.get(slot));
    ColumnDefinition definition = table.columns().get(column);
    if (definition.isGenerated()) {
      return new BoundFile.Field(null, true, null);
    }
    assignedColumns.set(column);
    SqlType type = definition.type();
    boolean isBinary =
        type.getFamily() == TypeFamily.BYTES
            || type.kind() == TypeKind.BIT
            || (isBinaryFile && type.getFamily() == TypeFamily.STRING);
    Placeholders placeholders = new Placeholders(_ -> null);
    return new BoundFile.Field(
        new ColumnAssignment(
            column,
            assignments.bindValue(
                column, placeholders.add(createSlot(slot, isBinary)), placeholders)),
        isBinary,
        type.kind() == TypeKind.TIMESTAMP && !definition.nullable()
            ? assignments.bindCurrentTimestamp(column)
            : null);
  }

  private static BoundExpression createSlot(int slot, boolean isBinary) {
    return new ColumnSlot(slot, isBinary ? SqlType.BYTES : SqlType.STRING);
  }

  private @Nullable BoundExpression resolveName(Expression node) {
    if (node instanceof Expression.UserVariable(String name)) {
      return slotsByVariable.get(name);
    }
    if (!(node instanceof Expression.Column name)) {
      return null;
    }
    int column = assignments.getColumnIndex(name);
    if (!assignedColumns.get(column)) {
      throw SqlError.unsupported(
          "reading the column '" + name.name() + "' in LOAD DATA before it has a value");
    }
    return new ColumnSlot(targets.size() + column, table.getColumnType(column));
  }
}
