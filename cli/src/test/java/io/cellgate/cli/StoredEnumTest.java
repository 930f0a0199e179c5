package io.cellgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.codec.CodedEnum;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The bytes that released data holds. Add a constant with a new code; never change a line's codes.
 */
class StoredEnumTest {
  private enum Reordered implements CodedEnum {
    ADDED(200),
    ORIGINAL(0);

    private final int code;

    Reordered(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          sql.type.TypeKind, NULL=00 TINYINT=01 SMALLINT=02 MEDIUMINT=03 INT=04 BIGINT=05 BIT=06
          sql.type.TypeKind, DECIMAL=07 FLOAT=08 DOUBLE=09 CHAR=0a VARCHAR=0b TEXT=0c BINARY=0d
          sql.type.TypeKind, VARBINARY=0e BLOB=0f JSON=10 ENUM=11 DATE=12 TIME=13 DATETIME=14 TIMESTAMP=15
          sql.type.Collation, BINARY=00 AI_CI_1400=01 GENERAL_CI=02 UNICODE_CI=03 BIN=04 BIN_0900=05
          sql.type.Collation, AI_CI_0900=06 UTF8MB3_GENERAL_CI=07 UTF8MB3_UNICODE_CI=08 UTF8MB3_BIN=09
          sql.type.Collation, ASCII_GENERAL_CI=0a ASCII_BIN=0b
          sql.ast.ReplicationPrivilege, SLAVE=00 CLIENT=01
          sql.schema.DefaultKind, NONE=00 VALUE=01 CURRENT_TIMESTAMP=02 DROPPED=03 EXPRESSION=04 VIRTUAL=05 STORED=06
          sql.schema.ForeignKey$Action, NO_ACTION=00 RESTRICT=01 CASCADE=02 SET_NULL=03
          sql.catalog.StatementJob$State, RUNNING=00 COMPLETED=01 FAILED=02
          sql.catalog.IdCounter$Status, VALID=00 NEEDS_SCAN=01 NEEDS_RESET=02
          replication.ShardConfiguration$MoveKind, COPY=00 SPARE=01 RETURN=02
          transport.protocol.SnapshotKind, EXPORT=00 TRANSACTION=01 SCAN=02 NAMED=03
          """)
  void constantsKeepTheirBytes(String className, String expectedBytes)
      throws ClassNotFoundException {
    Map<String, String> bytesByName = new HashMap<>();
    for (Object constant : Class.forName("io.cellgate." + className).getEnumConstants()) {
      Enum<?> value = (Enum<?>) constant;
      bytesByName.put(
          value.name(), HexFormat.of().formatHex(new ByteWriter().writeEnum(value).toByteArray()));
    }

    assertThat(bytesByName.entrySet()).map(Object::toString).contains(expectedBytes.split(" "));
    assertThat(bytesByName.values()).doesNotHaveDuplicates();
  }

  @Test
  void codesDoNotDependOnTheOrderOfConstants() {
    byte[] bytes =
        new ByteWriter()
            .writeEnum(Reordered.ORIGINAL)
            .writeEnum(Reordered.ADDED)
            .writeByte(1)
            .toByteArray();
    ByteReader reader = new ByteReader(bytes);

    assertThat(bytes).containsExactly(0, 200, 1);
    assertThat(reader.readEnum(Reordered.values())).isEqualTo(Reordered.ORIGINAL);
    assertThat(reader.readEnum(Reordered.values())).isEqualTo(Reordered.ADDED);
    assertThatThrownBy(() -> reader.readEnum(Reordered.values()))
        .hasMessage("Reordered has no code 1");
  }
}
