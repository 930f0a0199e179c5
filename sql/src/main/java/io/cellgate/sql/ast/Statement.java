package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed statement. The syntax tree is immutable, and its names are not resolved. */
public sealed interface Statement
    permits Select,
        Statement.Insert,
        Statement.Update,
        Statement.Delete,
        Statement.Explain,
        DdlStatement,
        ShowStatement,
        SessionStatement {

  /**
   * INSERT with VALUES, SET or a query, or LOAD DATA if {@code file} is not null.
   *
   * @param columns empty if the statement names none
   * @param rows a value can be {@link Expression.Default}; {@code VALUES ()} is an empty row
   * @param query if not null, it gives the rows
   * @param onDuplicateKey empty without that clause. A row alias reference, {@code new.c}, arrives
   *     as {@link Expression.InsertedValue}.
   */
  record Insert(
      TableName table,
      Mode mode,
      List<String> columns,
      List<List<Expression>> rows,
      @Nullable Select query,
      List<Assignment> onDuplicateKey,
      @Nullable LoadedFile file)
      implements Statement {
    public Insert(
        TableName table,
        Mode mode,
        List<String> columns,
        List<List<Expression>> rows,
        @Nullable Select query,
        List<Assignment> onDuplicateKey) {
      this(table, mode, columns, rows, query, onDuplicateKey, null);
    }

    /** Returns LOAD DATA. */
    public static Insert ofFile(TableName table, Mode mode, LoadedFile file) {
      return new Insert(table, mode, List.of(), List.of(), null, List.of(), file);
    }

    /** Plain INSERT, INSERT IGNORE or REPLACE. */
    public enum Mode {
      INSERT,
      IGNORE,
      REPLACE
    }
  }

  /** {@code hasSubquery} is whether any clause has a SELECT, as in {@link Delete}. */
  record Update(
      TableSource tables,
      List<Assignment> assignments,
      @Nullable Expression where,
      List<Select.OrderItem> orderBy,
      @Nullable Expression limit,
      boolean hasSubquery)
      implements Statement {}

  /** {@code targets} name those of {@code tables} whose rows are deleted. */
  record Delete(
      List<TableName> targets,
      TableSource tables,
      @Nullable Expression where,
      List<Select.OrderItem> orderBy,
      @Nullable Expression limit,
      boolean hasSubquery)
      implements Statement {}

  /** EXPLAIN of a SELECT, INSERT, UPDATE or DELETE. Only a SELECT can be analyzed. */
  record Explain(Statement statement, boolean analyzes) implements Statement {}

  /** {@code value} can be {@link Expression.Default}. */
  record Assignment(Expression.Column column, Expression value) {}
}
