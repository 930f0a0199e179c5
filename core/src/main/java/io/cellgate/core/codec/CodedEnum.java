package io.cellgate.core.codec;

/**
 * An enum that is stored. Its codes, from 0 to 255, do not depend on the order of its constants,
 * and are never changed or reused.
 */
public interface CodedEnum {
  int getCode();

  /** Returns the byte that encodes {@code value}: its explicit code, or else its ordinal. */
  static int getCodeOf(Enum<?> value) {
    return value instanceof CodedEnum coded ? coded.getCode() : value.ordinal();
  }
}
