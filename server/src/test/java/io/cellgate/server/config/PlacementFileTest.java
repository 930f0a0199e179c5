package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementFileTest {
  @Test
  void noInvertedBitGivesAnotherPlacement(@TempDir Path directory) throws IOException {
    ClusterConfig config = TestConfigs.moveLastVoter(TestConfigs.createConfig(directory, 1), 2);
    PlacementFile.write(config, "node-a-0");
    assertThat(PlacementFile.read(config, "node-a-0")).isEqualTo(config.getPlacementMap());
    Path file = config.getDataRoot().resolve("node-a-0/placement.json");
    byte[] content = Files.readAllBytes(file);

    for (int offset = 0; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      // The lowest bit turns digits into digits, which leaves valid JSON.
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertThat(PlacementFile.read(config, "node-a-0")).isIn(null, config.getPlacementMap());
    }
  }

  @Test
  void readsAFileWithoutPrimarySiteAndMoveKind(@TempDir Path directory) throws IOException {
    ClusterConfig config = TestConfigs.moveLastVoter(TestConfigs.createConfig(directory, 1), 1);
    PlacementFile.write(config, "node-a-0");
    Path file = config.getDataRoot().resolve("node-a-0/placement.json");
    ObjectNode fields = Json.decode(Files.readAllBytes(file), ObjectNode.class);
    for (String name : List.of("primary_site", "kind", "checksum")) {
      fields.findParent(name).remove(name);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(Json.encode(fields));
    Files.write(file, Json.encode(fields.put("checksum", checksum.getValue())));

    assertThat(PlacementFile.read(config, "node-a-0")).isEqualTo(config.getPlacementMap());
  }

  @Test
  void renamedDirectoryGivesNoPlacement(@TempDir Path directory) throws IOException {
    ClusterConfig initial = TestConfigs.createConfig(directory, 1);
    TopologyFile.write(initial);
    ClusterConfig moved = TestConfigs.moveLastVoter(initial, 3);
    PlacementFile.write(moved, "added");
    assertThat(PlacementFile.readWithTopology(initial.getFile()).getPlacementMap())
        .isEqualTo(moved.getPlacementMap());

    Files.move(initial.getDataRoot().resolve("added"), initial.getDataRoot().resolve("added.old"));
    assertThat(PlacementFile.readWithTopology(initial.getFile()).getPlacementMap())
        .isEqualTo(PlacementMap.EMPTY);
  }
}
