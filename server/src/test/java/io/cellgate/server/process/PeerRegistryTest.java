package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.transport.netty.Peer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerRegistryTest {
  @TempDir Path directory;

  @Test
  void takesStoredAddressesOfEarlierReleases() {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, NodeLayout.NODE_PER_REPLICA);
    DataDirectory dataDirectory = new DataDirectory(config, "router-a-0");
    DurableFiles.writeFile(
        dataDirectory.getPath().resolve("addresses.json"),
        """
        {"version": 1, "peers": [
          {"id": "shard-1-b-0", "site": "b", "host": "b9.example", "port": 9, "shard": 1, "generation": 2}]}
        """);
    assertThat(new PeerRegistry(config, dataDirectory).getPeers())
        .containsEntry("shard-1-b-0", new Peer("shard-1-b-0", "b", "b9.example", 9, true, 2));
  }
}
