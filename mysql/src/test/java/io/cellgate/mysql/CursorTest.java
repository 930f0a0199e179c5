package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CursorTest {
  private static final int ROW_BYTES = 200;
  private static final int MAX_ROW_COUNT = WireClient.CURSOR_BYTES / ROW_BYTES * 9 / 10;

  private final WireClient client = WireClient.connect(0);

  @BeforeEach
  void prepareStatement() {
    client.sendCommand(0x16, "");
    client.readPayload();
  }

  @AfterEach
  void disconnect() {
    client.disconnect();
  }

  @Test
  void rowsReturnFromFileInOrder() {
    openCursor(MAX_ROW_COUNT);
    for (int first = 0; first <= MAX_ROW_COUNT; first += 256) {
      client.sendCommand(0x1C, "01000000 00010000");
      for (int index = first; index < Math.min(first + 256, MAX_ROW_COUNT); index++) {
        assertThat(client.readPayload()).endsWith(createRow(index));
      }
      expectEof(
          first + 256 > MAX_ROW_COUNT ? StatusFlags.LAST_ROW_SENT : StatusFlags.CURSOR_EXISTS);
    }
    client.sendCommand(0x1C, "01000000 00010000");
    assertThat(client.readErrorCode()).isEqualTo(1421);
  }

  @Test
  void storageIsLimitedAndReleased() {
    execute(2 * MAX_ROW_COUNT);
    assertThat(client.readErrorCode()).isEqualTo(1114);
    openCursor(MAX_ROW_COUNT);
    openCursor(MAX_ROW_COUNT);
  }

  private void execute(int rowCount) {
    client.handler.rows = IntStream.range(0, rowCount).mapToObj(CursorTest::createRow).toList();
    client.sendCommand(0x17, "01000000 01 01000000");
  }

  private void openCursor(int rowCount) {
    execute(rowCount);
    assertThat(client.readPayload()).containsExactly(1);
    client.readPayload();
    expectEof(StatusFlags.CURSOR_EXISTS);
    assertThat(client.hasOutput()).isFalse();
  }

  private void expectEof(int statusFlag) {
    assertThat(client.readPayload())
        .containsExactly(0xFE, 0, 0, StatusFlags.AUTOCOMMIT | statusFlag, 0);
  }

  private static byte[] createRow(int index) {
    byte[] row = new byte[ROW_BYTES];
    Arrays.fill(row, (byte) (index % 251));
    row[0] = (byte) (ROW_BYTES - 1);
    return row;
  }
}
