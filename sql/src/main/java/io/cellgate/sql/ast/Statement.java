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
   * INSERT with VALUES or SET.
   *
   * @param columns empty if the statement names none
   * @param rows a value can be {@link Expression.Default}; {@code VALUES ()} is an empty row
   * @param onDuplicateKey empty without that clause. A row alias reference, {@code new.c}, arrives
   *     as {@link Expression.InsertedValue}.
   */
  record Insert(
      TableName table,
      Mode mode,
      List<String> columns,
      List<List<Expression>> rows,
      List<Assignment> onDuplicateKey)
      implements Statement {
    /** Plain INSERT, INSERT IGNORE or REPLACE. */
    public enum Mode {
      INSERT,
      IGNORE,
      REPLACE
    }
  }

  /** A single-table UPDATE. */
  record Update(
      TableSource.Table table,
      List<Assignment> assignments,
      @Nullable Expression where,
      List<Select.OrderItem> orderBy,
      @Nullable Expression limit)
      implements Statement {}

  /** A single-table DELETE. */
  record Delete(
      TableSource.Table table,
      @Nullable Expression where,
      List<Select.OrderItem> orderBy,
      @Nullable Expression limit)
      implements Statement {}

  /** EXPLAIN of a SELECT, INSERT, UPDATE or DELETE. */
  record Explain(Statement statement) implements Statement {}

  /** {@code value} can be {@link Expression.Default}. */
  record Assignment(Expression.Column column, Expression value) {}
}
