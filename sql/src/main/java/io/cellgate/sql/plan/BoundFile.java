package io.cellgate.sql.plan;

import io.cellgate.sql.ast.LoadedFile;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.ColumnAssignment;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of LOAD DATA. Its expressions read a slot for each of {@code fields}, and after those a
 * slot for each column.
 *
 * @param assignments those of SET, and the defaults
 */
public record BoundFile(
    LoadedFile.Format format,
    ByteBuffer content,
    List<Field> fields,
    List<ColumnAssignment> assignments) {
  /**
   * One field of each line.
   *
   * @param assignment null for a user variable or a generated column
   * @param isBinary whether its slot has bytes instead of text
   * @param substitute if not null, the column's value for NULL or a missing field
   */
  public record Field(
      @Nullable ColumnAssignment assignment,
      boolean isBinary,
      @Nullable BoundExpression substitute) {}
}
