package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.transport.netty.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PeerRegistryTest {
  private static final String LOCAL_ID = "shard-1-a-0";
  private static final String PEER_ID = "shard-1-b-0";

  @TempDir Path directory;
  private ClusterConfig config;
  private DataDirectory dataDirectory;

  @BeforeEach
  void createConfig() {
    config = TestConfigs.createConfig(directory, 2, NodeLayout.NODE_PER_REPLICA);
    dataDirectory = new DataDirectory(config, LOCAL_ID);
  }

  @AfterEach
  void deleteRollbackRecord() {
    dataDirectory.deleteRollbackRecord();
  }

  @Test
  void takesStoredAddressesOfEarlierReleases() {
    DurableFiles.writeFile(
        dataDirectory.getAddressFile(),
        """
        {"version": 1, "peers": [
          {"id": "shard-1-b-0", "site": "b", "host": "b9.example", "port": 9, "shard": 1, "generation": 2}]}
        """);
    assertThat(new PeerRegistry(config, LOCAL_ID).getPeers())
        .containsEntry(PEER_ID, new Peer(PEER_ID, "b", "b9.example", 9, true, 2));
  }

  @Test
  void replacementFromTheTopologyFileOutlastsAnOutdatedFile() {
    assertThat(loadHost(changeAddress(PEER_ID, "b9.example", 1))).isEqualTo("b9.example");
    assertThat(loadHost(config)).isEqualTo("b9.example");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void storedAddressWinsAtAnEqualGeneration(int generation) {
    assertThat(loadHost(changeAddress(PEER_ID, "b8.example", generation))).isEqualTo("b8.example");
    assertThat(loadHost(changeAddress(PEER_ID, "b9.example", generation))).isEqualTo("b8.example");
    assertThat(loadHost(changeAddress(PEER_ID, "b9.example", generation + 1)))
        .isEqualTo("b9.example");
  }

  @Test
  void nodeDoesNotStartAtAnotherAddress() {
    loadHost(config);
    assertThatThrownBy(() -> loadHost(changeAddress(LOCAL_ID, "a9.example", 0)))
        .hasMessageContainingAll("a9.example", "replace-node");
  }

  @Test
  void refusesAnnouncementUnlessItIsRepeatedOrLater() {
    PeerRegistry registry = new PeerRegistry(config, LOCAL_ID);
    ProcessAddress accepted = new ProcessAddress(PEER_ID, "b8.example", 9, 2);
    registry.replacePeer(accepted);
    registry.replacePeer(accepted);
    for (ProcessAddress refused :
        List.of(
            new ProcessAddress(PEER_ID, "b9.example", 9, 2),
            new ProcessAddress(PEER_ID, "b8.example", 10, 2),
            new ProcessAddress(PEER_ID, "b8.example", 9, 1))) {
      assertThatThrownBy(() -> registry.replacePeer(refused))
          .hasMessageContaining("b8.example:9 (generation 2)");
    }
    assertThat(registry.getReplacements()).containsExactly(accepted);
  }

  @Test
  void announcementThatCannotBeStoredHasNoEffectUntilItIsRepeated() throws IOException {
    PeerRegistry registry = new PeerRegistry(config, LOCAL_ID);
    ProcessAddress address = new ProcessAddress(PEER_ID, "b9.example", 9, 1);
    Files.delete(dataDirectory.getAddressFile());
    Files.createDirectory(dataDirectory.getAddressFile());
    assertThatThrownBy(() -> registry.replacePeer(address)).isInstanceOf(CommandException.class);
    assertThat(registry.getReplacements()).isEmpty();
    Files.delete(dataDirectory.getAddressFile());
    registry.replacePeer(address);
    assertThat(loadHost(config)).isEqualTo("b9.example");
  }

  @Test
  void nodeThatLosesItsAddressesStartsUnverified() throws IOException {
    dataDirectory.acquire();
    loadHost(config);
    Path record = dataDirectory.createRollbackRecordDirectory();
    assumeTrue(Files.isDirectory(record), "the record is in tmpfs");
    loadHost(config);
    assertThat(record).isDirectory();
    Files.writeString(dataDirectory.getAddressFile(), "{\"version\": 1, \"qeers\": []}");
    loadHost(config);
    assertThat(record).doesNotExist();
  }

  @Test
  void addedNodeIsBoundAlsoForAProcessThatRestartsWithAnOutdatedPlacement() {
    PeerRegistry registry = new PeerRegistry(config, LOCAL_ID);
    AtomicInteger changeCount = new AtomicInteger();
    registry.setChangeListener(changeCount::incrementAndGet);
    registry.addPeers(addNode("b8.example"));
    registry.addPeers(addNode("b8.example"));
    assertThat(changeCount).hasValue(1);

    PeerRegistry restarted = new PeerRegistry(config, LOCAL_ID);
    restarted.addPeers(addNode("b9.example"));

    assertThat(restarted.getPeers().get("added").host()).isEqualTo("b8.example");
  }

  @Test
  void nodeOfAnotherShardIsBound() {
    loadHost(config);

    PeerRegistry registry =
        new PeerRegistry(changeAddress("shard-0-b-0", "b9.example", 0), LOCAL_ID);

    assertThat(registry.getPeers()).isEqualTo(config.getPeers());
  }

  /** Each of two commands has reached one process, and the partition has then ended. */
  @Test
  @ExpectedToFail(
      value = "K81: nothing orders two replacements that reached different processes",
      withExceptions = SplitAddressException.class)
  void processesAgreeAfterConcurrentReplacements() {
    requireAgreement(
        changeAddress(PEER_ID, "b8.example", 1), changeAddress(PEER_ID, "b9.example", 1));
  }

  @Test
  @ExpectedToFail(
      value = "K81: nothing orders two additions of one id that reached different processes",
      withExceptions = SplitAddressException.class)
  void processesAgreeAfterConcurrentAdditions() {
    requireAgreement(addNode("b8.example"), addNode("b9.example"));
  }

  @Test
  void processesAgreeAfterSuccessiveReplacements() {
    requireAgreement(
        changeAddress(PEER_ID, "b8.example", 1), changeAddress(PEER_ID, "b9.example", 2));
  }

  /** Two processes learn the changes {@code first} and {@code second} in opposite orders. */
  private void requireAgreement(ClusterConfig first, ClusterConfig second) {
    PeerRegistry local = new PeerRegistry(config, LOCAL_ID);
    PeerRegistry remote = new PeerRegistry(config, "shard-1-c-0");
    List.of(first, second).forEach(local::addPeers);
    List.of(second, first).forEach(remote::addPeers);
    if (!local.getPeers().equals(remote.getPeers())) {
      throw new SplitAddressException();
    }
  }

  private static final class SplitAddressException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private ClusterConfig addNode(String host) {
    return config.withPlacementMap(
        PlacementMap.create(
            List.of(ProcessConfig.createNode("added", "b", host, 1, 0)),
            PlacementMap.State.ACTIVE));
  }

  private ClusterConfig changeAddress(String id, String host, int generation) {
    ProcessConfig process = config.getProcess(id);
    return config.withProcesses(
        List.of(process.createReplacement(host, process.port(), 0).withGeneration(generation)));
  }

  /** Starts the registry with {@code topology}, and returns its host of {@link #PEER_ID}. */
  private static String loadHost(ClusterConfig topology) {
    return new PeerRegistry(topology, LOCAL_ID).getPeers().get(PEER_ID).host();
  }
}
