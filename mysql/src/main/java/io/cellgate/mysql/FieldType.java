package io.cellgate.mysql;

import org.jspecify.annotations.Nullable;

/** The protocol's types of columns and parameters. */
public enum FieldType {
  OLD_DECIMAL(0),
  TINY(1),
  SHORT(2),
  LONG(3),
  FLOAT(4),
  DOUBLE(5),
  NULL(6),
  TIMESTAMP(7),
  LONGLONG(8),
  INT24(9),
  DATE(10),
  TIME(11),
  DATETIME(12),
  YEAR(13),
  VARCHAR(15),
  BIT(16),
  JSON(245),
  DECIMAL(246),
  ENUM(247),
  SET(248),
  TINY_BLOB(249),
  MEDIUM_BLOB(250),
  LONG_BLOB(251),
  BLOB(252),
  VAR_STRING(253),
  STRING(254);

  private static final @Nullable FieldType[] BY_CODE = new FieldType[256];

  static {
    for (FieldType type : values()) {
      BY_CODE[type.code] = type;
    }
  }

  private final int code;

  FieldType(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static FieldType getByCode(int code) {
    FieldType type = BY_CODE[code];
    if (type == null) {
      throw PayloadReader.createError("parameter type " + code + " is unknown");
    }
    return type;
  }

  /** Returns the byte count of an integer of this type in the binary protocol, or else 0. */
  public int getIntegerLength() {
    return switch (this) {
      case TINY -> 1;
      case SHORT, YEAR -> 2;
      case LONG, INT24 -> 4;
      case LONGLONG -> 8;
      default -> 0;
    };
  }
}
