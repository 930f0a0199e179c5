package io.cellgate.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.catalog.RestorePrograms.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreWriterTest {
  private static final ShardState UNUSED = new ShardState(false, false, true, null);
  private static final ShardState LOADING = new ShardState(true, false, true, null);
  private static final ShardState PUBLISHED = new ShardState(true, false, false, new byte[1]);

  @Test
  void shardThatHasLostThePublicationLeavesOnlyTheEndOfARestore() {
    for (ShardState recovered : List.of(UNUSED, LOADING)) {
      for (List<ShardState> states :
          List.of(List.of(PUBLISHED, recovered), List.of(recovered, PUBLISHED))) {
        assertThat(RestoreWriter.findBeginError(states, /* onlyEnds= */ false))
            .hasMessageContaining("forced recovery");
        assertThat(RestoreWriter.findBeginError(states, /* onlyEnds= */ true)).isNull();
      }
    }
  }

  @Test
  void onlyAnInterruptedRestoreCanEnd() {
    assertThat(RestoreWriter.findBeginError(List.of(UNUSED, UNUSED), /* onlyEnds= */ true))
        .hasMessageContaining("no interrupted restore");
  }
}
