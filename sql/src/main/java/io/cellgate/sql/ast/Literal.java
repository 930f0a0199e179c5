package io.cellgate.sql.ast;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A constant, in the syntax tree or as the value of an {@link Expression.Parameter}. */
public record Literal(Kind kind, @Nullable Object value) implements Expression {
  public static final Literal NULL = new Literal(Kind.NULL, null);

  /** The lexical type, which determines the class of {@code value}. */
  public enum Kind {
    NULL,
    /** A Long. */
    INTEGER,
    /** A Long that holds the bits of an integer from 2^63 to 2^64 - 1. */
    UNSIGNED,
    /** A BigDecimal. */
    DECIMAL,
    /** A Double. */
    DOUBLE,
    /** A byte[] with escapes resolved. It is not validated as UTF-8: drivers send BLOBs so. */
    STRING,
    /** A byte[] from {@code _binary'...'}. */
    BINARY,
    /** A byte[] from a hexadecimal or bit literal, which is a number in a numeric context. */
    HEXADECIMAL,
    /** TRUE or FALSE, as the Long 1 or 0. Unlike an integer, it is no position in ORDER BY. */
    BOOLEAN
  }

  public static Literal ofLong(long value) {
    return new Literal(Kind.INTEGER, value);
  }

  public static Literal ofString(String value) {
    return new Literal(Kind.STRING, value.getBytes(UTF_8));
  }

  public boolean isTruthKeyword() {
    return kind == Kind.BOOLEAN;
  }

  public long getLong() {
    return (Long) requireNonNull(value);
  }

  public byte[] getBytes() {
    return (byte[]) requireNonNull(value);
  }

  public String getString() {
    return new String(getBytes(), UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Literal literal
        && kind == literal.kind
        && Objects.deepEquals(value, literal.value);
  }

  @Override
  public int hashCode() {
    return value instanceof byte[] bytes ? Arrays.hashCode(bytes) : Objects.hashCode(value);
  }

  @Override
  public String toString() {
    return value instanceof byte[] ? kind + " '" + getString() + "'" : kind + " " + value;
  }
}
