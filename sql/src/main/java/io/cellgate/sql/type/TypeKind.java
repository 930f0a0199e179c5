package io.cellgate.sql.type;

import io.cellgate.core.codec.CodedEnum;

/** The SQL type names. */
public enum TypeKind implements CodedEnum {
  NULL(0, TypeFamily.NULL),
  TINYINT(1, TypeFamily.INTEGER),
  SMALLINT(2, TypeFamily.INTEGER),
  MEDIUMINT(3, TypeFamily.INTEGER),
  INT(4, TypeFamily.INTEGER),
  BIGINT(5, TypeFamily.INTEGER),
  BIT(6, TypeFamily.INTEGER),
  DECIMAL(7, TypeFamily.DECIMAL),
  FLOAT(8, TypeFamily.FLOATING_POINT),
  DOUBLE(9, TypeFamily.FLOATING_POINT),
  CHAR(10, TypeFamily.STRING),
  VARCHAR(11, TypeFamily.STRING),
  TEXT(12, TypeFamily.STRING),
  BINARY(13, TypeFamily.BYTES),
  VARBINARY(14, TypeFamily.BYTES),
  BLOB(15, TypeFamily.BYTES),
  JSON(16, TypeFamily.STRING),
  ENUM(17, TypeFamily.STRING),
  DATE(18, TypeFamily.DATETIME),
  TIME(19, TypeFamily.TIME),
  DATETIME(20, TypeFamily.DATETIME),
  TIMESTAMP(21, TypeFamily.DATETIME);

  private final int code;
  private final TypeFamily family;

  TypeKind(int code, TypeFamily family) {
    this.code = code;
    this.family = family;
  }

  @Override
  public int getCode() {
    return code;
  }

  public TypeFamily getFamily() {
    return family;
  }
}
