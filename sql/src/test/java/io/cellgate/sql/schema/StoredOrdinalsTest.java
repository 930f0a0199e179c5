package io.cellgate.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.TypeKind;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The catalog stores these enums by ordinal, so a new constant must go last. */
class StoredOrdinalsTest {
  @Test
  void releasedConstantsKeepTheirOrdinals() {
    assertStartsWith(
        TypeKind.values(),
        "NULL TINYINT SMALLINT MEDIUMINT INT BIGINT BIT DECIMAL FLOAT DOUBLE CHAR VARCHAR TEXT BINARY VARBINARY BLOB JSON ENUM DATE TIME DATETIME TIMESTAMP");
    assertStartsWith(
        Collation.values(),
        "BINARY AI_CI_1400 GENERAL_CI UNICODE_CI BIN BIN_0900 AI_CI_0900 UTF8MB3_GENERAL_CI"
            + " UTF8MB3_UNICODE_CI UTF8MB3_BIN ASCII_GENERAL_CI ASCII_BIN");
    assertStartsWith(DefaultKind.values(), "NONE VALUE CURRENT_TIMESTAMP DROPPED EXPRESSION");
  }

  private static void assertStartsWith(Enum<?>[] constants, String expectedNames) {
    assertThat(Arrays.stream(constants).map(Enum::name)).startsWith(expectedNames.split(" "));
  }
}
