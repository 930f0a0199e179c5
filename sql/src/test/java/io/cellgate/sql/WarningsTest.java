package io.cellgate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import org.junit.jupiter.api.Test;

class WarningsTest {
  private static final int ROW_BYTE = 7;

  @Test
  void pageCarriesBoundedWarningsAndTheirFullCount() {
    Warnings warnings = new Warnings();
    byte[] page = runPage(2000, false);

    assertThat(warnings.addFromPage(page)).isEqualTo(1);
    assertThat(page[0]).isEqualTo((byte) ROW_BYTE);
    assertThat(warnings.getCount()).isEqualTo(2001);
    assertThat(warnings.getNoteCount()).isEqualTo(2000);
    assertThat(warnings.getRetained()).hasSize(Warnings.MAX_RETAINED_COUNT);
  }

  @Test
  void strictProgramFailsOnWarningButNotOnNote() {
    assertThatThrownBy(() -> runPage(1, true)).hasMessage("Division by 0");
  }

  @Test
  void strictStatementFailsOnWarningThatItsScanDidNotRetain() {
    byte[] page = runPage(2000, false);
    assertThatThrownBy(() -> new Warnings().setStrict(true).addFromPage(page))
        .hasMessage("Division by 0");
  }

  private static byte[] runPage(int noteCount, boolean isStrict) {
    ShardProgram program =
        (_, _, _, output) -> {
          output.writeByte(ROW_BYTE);
          for (int index = 0; index < noteCount; index++) {
            Warnings.raiseNote(SqlError.DATA_TRUNCATED, "Data truncated");
          }
          Warnings.raiseWarning(SqlError.DIVISION_BY_ZERO, "Division by 0");
          return null;
        };
    ByteWriter output = new ByteWriter();
    Warnings.collectInProgram(program, isStrict).execute(null, new byte[0], null, output);
    return output.toByteArray();
  }
}
