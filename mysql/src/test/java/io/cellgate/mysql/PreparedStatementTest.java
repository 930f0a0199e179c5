package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedStatementTest {
  private static final int PREPARE = 0x16;
  private static final int EXECUTE = 0x17;
  private static final int LONG_DATA = 0x18;
  private static final int CLOSE = 0x19;
  private static final int RESET = 0x1A;
  private static final String FIRST_ID = "01000000";
  private static final String EXECUTE_FIRST = FIRST_ID + "00 01000000";

  private final WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);

  @AfterEach
  void disconnect() {
    client.disconnect();
  }

  @Test
  void parametersOfEachTypeAreDecoded() {
    prepareStatement(8);
    String types = "0100 0880 0500 f600 0c00 0b00 fd00 0300";
    String values =
        "ff ffffffffffffffff 000000000000f83f 04312e3530"
            + "0be80702 1d173b3a 01000000 08 01 02000000 030405 02c3a9";
    assertThat(executeStatement("80 01" + types + values))
        .containsExactly(
            -1L,
            new BigInteger("18446744073709551615"),
            1.5,
            new BigDecimal("1.50"),
            LocalDateTime.of(2024, 2, 29, 23, 59, 58, 1000),
            Duration.parse("-PT51H4M5S"),
            "é",
            null);
  }

  @Test
  void timeZoneOffsetOfDateTimeIsApplied() {
    prepareStatement(1);
    String local = "0d ee070102 0a0000 00000000";
    assertThat(executeStatement("00 01 0c00" + local + "4a01"))
        .containsExactly(Instant.parse("2030-01-02T04:30:00Z"));
    assertThat(executeStatement("00 01 0700" + local + "c4ff"))
        .containsExactly(Instant.parse("2030-01-02T11:00:00Z"));
    assertThat(executeStatement("00 01 0c00" + local + "0000"))
        .containsExactly(Instant.parse("2030-01-02T10:00:00Z"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0c00 0d ee070102 0a0000 00000000 4903",
        "0c00 0d ee07021e 0a0000 00000000 3c00",
        "0c00 0d 0f270c1f 170000 00000000 c4ff",
        "0c00 0e ee070102 0a0000 00000000 3c0000",
        "0a00 0d ee070102 000000 00000000 3c00",
        "0b00 0e 00 00000000 0a0000 00000000 3c00"
      })
  void temporalValueWithInvalidOffsetOrSurplusBytesIsRefused(String typeAndValue) {
    prepareStatement(1);
    client.sendCommand(EXECUTE, EXECUTE_FIRST + "00 01" + typeAndValue);
    assertThat(client.readErrorCode()).isEqualTo(1210);
  }

  @Test
  void typesAreRememberedBetweenExecutions() {
    prepareStatement(1);
    executeStatement("00 01 0200 0100");
    assertThat(executeStatement("00 00 feff")).containsExactly(-2L);
  }

  @Test
  void stringThatIsNotUtf8StaysBytes() {
    prepareStatement(1);
    assertThat((byte[]) executeStatement("00 01 fe00 02ff00")[0]).containsExactly(0xFF, 0);
  }

  @Test
  void longDataIsJoinedAndUsedOnce() {
    prepareStatement(1);
    client.sendCommand(LONG_DATA, FIRST_ID + "0000 61");
    client.sendCommand(LONG_DATA, FIRST_ID + "0000 62");
    assertThat(client.hasOutput()).isFalse();
    assertThat(executeStatement("00 01 fd00")).containsExactly("ab");
    assertThat(executeStatement("00 00 0163")).containsExactly("c");
  }

  @Test
  void resetDiscardsLongData() {
    prepareStatement(1);
    client.sendCommand(LONG_DATA, FIRST_ID + "0000 61");
    client.sendCommand(RESET, FIRST_ID);
    assertThat(client.readPayload()).startsWith(0);
    assertThat(executeStatement("00 01 fd00 0162")).containsExactly("b");
  }

  @Test
  void longDataErrorIsReportedByNextExecution() {
    prepareStatement(1);
    client.sendCommand(LONG_DATA, FIRST_ID + "0500 61");
    client.sendCommand(EXECUTE, EXECUTE_FIRST + "01 00");
    assertThat(client.readErrorCode()).isEqualTo(1210);
  }

  @Test
  void statementCountIsLimitedUntilOneIsClosed() {
    for (int index = 0; index < WireClient.MAX_STATEMENTS; index++) {
      prepareStatement(0);
    }
    client.sendCommand(PREPARE, "");
    assertThat(client.readErrorCode()).isEqualTo(1461);
    client.sendCommand(CLOSE, FIRST_ID);
    prepareStatement(0);
    client.sendCommand(EXECUTE, EXECUTE_FIRST);
    assertThat(client.readErrorCode()).isEqualTo(1243);
  }

  @Test
  void truncatedExecutionClosesConnection() {
    prepareStatement(1);
    client.sendCommand(EXECUTE, EXECUTE_FIRST + "00 01 0800 0102");
    assertThat(client.readErrorCode()).isEqualTo(1835);
    assertThat(client.channel.isOpen()).isFalse();
  }

  private void prepareStatement(int parameterCount) {
    client.sendCommand(PREPARE, new byte[parameterCount]);
    assertThat(client.readPayload()).startsWith(0);
    for (int index = 0; index < parameterCount; index++) {
      client.readPayload();
    }
  }

  private Object[] executeStatement(String parameterBlock) {
    client.sendCommand(EXECUTE, EXECUTE_FIRST + parameterBlock);
    assertThat(client.readPayload()).startsWith(0);
    return client.handler.lastParameters;
  }
}
