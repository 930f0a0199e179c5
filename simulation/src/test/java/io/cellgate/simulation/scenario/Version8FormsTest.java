package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.version.ClusterVersion;
import java.util.HexFormat;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails for an encoder that changes its form without a check of the cluster version, and for a
 * decoder that no longer reads the released form.
 */
final class Version8FormsTest {
  private static final String FORMS =
      "io.cellgate.simulation.scenario.ReleasedForm#listVersion8Forms";

  @ParameterizedTest
  @MethodSource(FORMS)
  @Tag("oldestClusterVersion")
  void formIsWrittenUnchangedAtVersion8(ReleasedForm form) {
    assertThat(ClusterVersion.PROCESS.getActiveVersion()).isEqualTo(ClusterVersion.VERSION_8);

    byte[] bytes = form.encodeValue(form.decodeValue(new ByteReader(form.bytes())));

    assertThat(bytes).asHexString().isEqualToIgnoringCase(HexFormat.of().formatHex(form.bytes()));
  }

  @ParameterizedTest
  @MethodSource(FORMS)
  void formIsReadAtTheNewestVersion(ReleasedForm form) {
    ByteReader reader = new ByteReader(form.bytes());

    assertThat(form.decodeValue(reader).getClass().getSimpleName()).isEqualTo(form.typeName());
    assertThat(reader.getRemaining()).isZero();
  }
}
