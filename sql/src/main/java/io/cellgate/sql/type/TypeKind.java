package io.cellgate.sql.type;

/** The SQL type names. Ordinals are stored in the catalog, so new constants go last. */
public enum TypeKind {
  NULL(TypeFamily.NULL),
  TINYINT(TypeFamily.INTEGER),
  SMALLINT(TypeFamily.INTEGER),
  MEDIUMINT(TypeFamily.INTEGER),
  INT(TypeFamily.INTEGER),
  BIGINT(TypeFamily.INTEGER),
  BIT(TypeFamily.INTEGER),
  DECIMAL(TypeFamily.DECIMAL),
  FLOAT(TypeFamily.FLOATING_POINT),
  DOUBLE(TypeFamily.FLOATING_POINT),
  CHAR(TypeFamily.STRING),
  VARCHAR(TypeFamily.STRING),
  TEXT(TypeFamily.STRING),
  BINARY(TypeFamily.BYTES),
  VARBINARY(TypeFamily.BYTES),
  BLOB(TypeFamily.BYTES),
  JSON(TypeFamily.STRING),
  ENUM(TypeFamily.STRING),
  DATE(TypeFamily.DATETIME),
  TIME(TypeFamily.TIME),
  DATETIME(TypeFamily.DATETIME),
  TIMESTAMP(TypeFamily.DATETIME);

  private final TypeFamily family;

  TypeKind(TypeFamily family) {
    this.family = family;
  }

  public TypeFamily getFamily() {
    return family;
  }
}
