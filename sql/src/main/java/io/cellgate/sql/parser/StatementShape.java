package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A statement's text without comments and with a type tag in place of each extracted literal.
 * Statements with equal shapes parse to equal syntax trees.
 */
public final class StatementShape {
  private final byte[] bytes;
  private final int hashCode;

  StatementShape(byte[] bytes) {
    this.bytes = bytes;
    this.hashCode = Arrays.hashCode(bytes);
  }

  public int getLength() {
    return bytes.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StatementShape shape && Arrays.equals(bytes, shape.bytes);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8).replace('\0', '?');
  }
}
