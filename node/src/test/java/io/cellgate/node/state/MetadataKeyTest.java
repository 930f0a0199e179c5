package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.storage.Checkpoint;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

final class MetadataKeyTest {
  @Test
  void tagsAreDistinct() {
    assertThat(MetadataKey.values())
        .extracting(key -> HexFormat.of().formatHex(key.getKey()))
        .doesNotHaveDuplicates();
  }

  @Test
  void checkpointEndKeepsItsReleasedTag() {
    assertThat(MetadataKey.CHECKPOINT_END.getKey())
        .containsExactly(0xFF, 'C')
        .isEqualTo(Checkpoint.getEndMarkerKey());
  }
}
