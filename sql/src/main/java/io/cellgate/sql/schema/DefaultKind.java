package io.cellgate.sql.schema;

import io.cellgate.core.codec.CodedEnum;

/** The DEFAULT clause of a column. */
public enum DefaultKind implements CodedEnum {
  /** No clause: a nullable column defaults to NULL, and any other needs a value. */
  NONE(0),
  VALUE(1),
  CURRENT_TIMESTAMP(2),
  /** After DROP DEFAULT, a nullable column needs a value too. */
  DROPPED(3),
  /** An expression in parentheses, which is stored as text and evaluated for each row. */
  EXPRESSION(4),
  /** A generated column, whose default value is a {@link RowExpression}. */
  VIRTUAL(5),
  STORED(6);

  private final int code;

  DefaultKind(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}
