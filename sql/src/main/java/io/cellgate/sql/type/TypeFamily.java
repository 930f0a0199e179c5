package io.cellgate.sql.type;

/** Groups of types whose values have the same Java classes. SQL NULL is always Java null. */
public enum TypeFamily {
  NULL,
  /** Long, or BigDecimal for BIGINT UNSIGNED values of 2^63 and above. */
  INTEGER,
  /** BigDecimal. */
  DECIMAL,
  /** Float or Double, always finite. */
  FLOATING_POINT,
  /** String. */
  STRING,
  /** byte[]. */
  BYTES,
  /** LocalDate or LocalDateTime, in UTC. */
  DATETIME,
  /** Duration. */
  TIME;

  public boolean isExactNumber() {
    return this == INTEGER || this == DECIMAL;
  }

  public boolean isNumber() {
    return isExactNumber() || this == FLOATING_POINT;
  }

  public boolean isTemporal() {
    return this == DATETIME || this == TIME;
  }

  public boolean isStringOrBytes() {
    return this == STRING || this == BYTES;
  }
}
