package io.cellgate.sql.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.LoadedFile;
import io.cellgate.sql.plan.BoundFile;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.InsertResult;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Row;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of one LOAD DATA, with MySQL's warnings. */
final class FileRows {
  /** Other connections of the event loop run between two batches. */
  private static final int BATCH_ROW_COUNT = 1024;

  private static final Charset LATIN1 = Charset.forName("windows-1252");

  private final Operation.Insert insert;
  private final BoundFile source;
  private final ExecutionContext context;
  private final QueryMemory memory;
  private final List<ColumnDefinition> columns;
  private final List<ColumnAssignment> allAssignments;
  private final FieldSplitter reader;
  private final List<@Nullable Object[]> rows = new ArrayList<>();

  FileRows(Operation.Insert insert, ExecutionContext context, QueryMemory memory) {
    this.insert = insert;
    this.source = requireNonNull(insert.file());
    this.context = context;
    this.memory = memory;
    this.columns = insert.program().table().definition().columns();
    this.allAssignments =
        Stream.concat(
                source.fields().stream().flatMap(field -> Stream.ofNullable(field.assignment())),
                source.assignments().stream())
            .toList();
    this.reader = new FieldSplitter(source.format(), source.content());
  }

  /** Computes a batch of rows. Returns all rows if it was the last batch, else null. */
  @Nullable InsertedRows evaluateBatch() {
    for (int count = 0; count < BATCH_ROW_COUNT; count++) {
      if (!reader.readField()) {
        return new InsertedRows(rows, null);
      }
      Warnings.setRowNumber(rows.size() + 1L);
      @Nullable Object[] values;
      try {
        values = evaluateRow();
      } catch (DatabaseException e) {
        if (rows.isEmpty() || !InsertResult.isRowError(e)) {
          throw e;
        }
        return new InsertedRows(rows, new InsertResult.Failure(rows.size() + 1, e));
      }
      memory.addBytes(SourceRows.computeBytes(values));
      rows.add(values);
    }
    return null;
  }

  private @Nullable Object[] evaluateRow() {
    int fieldCount = source.fields().size();
    @Nullable Object[] slots = new Object[fieldCount + columns.size()];
    for (int slot = 0; slot < fieldCount; slot++) {
      BoundFile.Field field = source.fields().get(slot);
      boolean isPresent = slot == 0 || reader.readField();
      slots[slot] = isPresent ? decodeField(field, reader.getField()) : null;
      if (field.assignment() != null) {
        slots[fieldCount + field.assignment().column()] =
            slots[slot] == null
                ? computeAbsentValue(field, isPresent)
                : evaluateValue(field.assignment(), slots);
      }
    }
    for (ColumnAssignment assignment : source.assignments()) {
      slots[fieldCount + assignment.column()] = evaluateValue(assignment, slots);
    }
    @Nullable Object[] values = Arrays.copyOfRange(slots, fieldCount, slots.length);
    replaceNullFields(values);
    InsertedRows.fillOmittedColumns(columns, allAssignments, values);
    InsertedRows.evaluateRowExpressions(insert, values, true);
    if (reader.finishLine()) {
      Warnings.raiseWarning(
          SqlError.TOO_MANY_FIELDS,
          "Row %d was truncated; it contained more data than there were input columns"
              .formatted(rows.size() + 1));
    }
    return values;
  }

  private @Nullable Object evaluateValue(ColumnAssignment assignment, @Nullable Object[] slots) {
    return InsertedRows.convertValue(
        columns.get(assignment.column()),
        assignment.value().evaluate(Row.of(slots), context.parameters()),
        context.environment().isZeroAutoIncrementKept());
  }

  /** As in MySQL, a missing field is its type's zero, unless the column's default is NULL. */
  private @Nullable Object computeAbsentValue(BoundFile.Field field, boolean isPresent) {
    ColumnDefinition column = columns.get(requireNonNull(field.assignment()).column());
    if (!isPresent) {
      Warnings.raiseWarning(
          SqlError.TOO_FEW_FIELDS,
          "Row %d doesn't contain data for all columns".formatted(rows.size() + 1));
    }
    if (field.substitute() != null) {
      return column.convertValue(field.substitute().evaluate(Row.EMPTY, context.parameters()));
    }
    return isPresent
            || column.autoIncrement()
            || (column.nullable() && column.defaultValue() == null)
        ? null
        : Assignment.getImplicitDefault(column.type(), column.name());
  }

  private void replaceNullFields(@Nullable Object[] values) {
    for (ColumnAssignment assignment : allAssignments) {
      ColumnDefinition column = columns.get(assignment.column());
      if (values[assignment.column()] == null && !column.nullable() && !column.autoIncrement()) {
        Warnings.raiseWarning(
            SqlError.NULL_FIELD_NOT_ALLOWED,
            "Column set to default value; NULL supplied to NOT NULL column '%s'%s"
                .formatted(column.name(), Warnings.describeRow()));
        values[assignment.column()] = Assignment.getImplicitDefault(column.type(), column.name());
      }
    }
  }

  private @Nullable Object decodeField(BoundFile.Field field, byte @Nullable [] bytes) {
    if (bytes == null || field.isBinary()) {
      return bytes;
    }
    if (source.format().encoding() == LoadedFile.Encoding.LATIN1) {
      return decodeLatin1(bytes);
    }
    String text = new String(bytes, UTF_8);
    if (text.indexOf('\uFFFD') >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      throw SqlError.INVALID_CHARACTER_STRING.toException(
          "Invalid utf8mb4 character string: %s%s"
              .formatted(Assignment.quote(text), Warnings.describeRow()));
    }
    return text;
  }

  /** MySQL's latin1 is windows-1252, with control characters for the five undefined bytes. */
  private static String decodeLatin1(byte[] bytes) {
    char[] characters = new String(bytes, LATIN1).toCharArray();
    for (int index = 0; index < bytes.length; index++) {
      if (characters[index] == '\uFFFD') {
        characters[index] = (char) Byte.toUnsignedInt(bytes[index]);
      }
    }
    return new String(characters);
  }
}
