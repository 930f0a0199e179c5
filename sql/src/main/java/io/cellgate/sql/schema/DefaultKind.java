package io.cellgate.sql.schema;

/** The DEFAULT clause of a column. Ordinals are stored in the catalog. */
public enum DefaultKind {
  /** No clause: a nullable column defaults to NULL, and any other needs a value. */
  NONE,
  VALUE,
  CURRENT_TIMESTAMP,
  /** After DROP DEFAULT, a nullable column needs a value too. */
  DROPPED,
  /** An expression in parentheses, which is stored as text and evaluated for each row. */
  EXPRESSION,
  /** A generated column, whose default value is a {@link RowExpression}. */
  VIRTUAL,
  STORED
}
