package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrimarySiteTest {
  @TempDir Path directory;

  @Test
  void laterChoiceWinsInAnyOrderOfMerges() {
    PlacementMap first = PlacementMap.EMPTY.createPrimarySiteUpdate("c");
    PlacementMap cleared = first.createPrimarySiteUpdate("");

    assertThat(first.merge(cleared)).isEqualTo(cleared.merge(first)).isEqualTo(cleared);
    assertThat(cleared.subtract(first)).isEqualTo(cleared);
    assertThat(first.subtract(cleared)).isEqualTo(PlacementMap.EMPTY);
    assertThat(cleared.computeDigest())
        .isNotIn(first.computeDigest(), PlacementMap.EMPTY.computeDigest());
    assertThat(Json.decode(Json.encode(cleared), PlacementMap.class)).isEqualTo(cleared);
  }

  @Test
  void mapOfRelease1750bcffHasNone() {
    byte[] json = "{\"processes\":{},\"shards\":{}}".getBytes(UTF_8);

    assertThat(Json.decode(json, PlacementMap.class)).isEqualTo(PlacementMap.EMPTY);
  }

  @Test
  void topologyFileKeepsTheChoiceAndRefusesAnEditedOne() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 4).withPrimarySite("b");
    TopologyFile.write(config);
    assertThat(TopologyFile.read(config.getFile()).getPlacementMap())
        .isEqualTo(config.getPlacementMap());

    Files.writeString(
        config.getFile(),
        Files.readString(config.getFile()).replace("\"primary_site_version\": 1,", ""));

    assertThatThrownBy(() -> TopologyFile.read(config.getFile()))
        .hasMessageContaining("run 'cluster set-primary-site'");
  }

  @Test
  void unknownSiteIsRefused() {
    assertThatThrownBy(() -> TestConfigs.createConfig(directory, 4).withPrimarySite("east"))
        .hasMessage("site 'east' does not exist; the sites are a, b, c");
  }
}
