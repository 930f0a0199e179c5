package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.ClusterGeneration;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFileTest {
  @TempDir Path directory;
  private ClusterConfig config;
  private String text;

  @BeforeEach
  void writeFile() throws IOException {
    config = TestConfigs.createConfig(directory, 2);
    TopologyFile.write(config);
    text = Files.readString(config.getFile());
  }

  @Test
  void configReadBeforeAForcedRecoveryKeepsTheGenerationOfTheFile() {
    ClusterGeneration generation = new ClusterGeneration(5000, 7);
    TopologyFile.write(config.withSettings(config.getSettings().withGeneration(generation)));
    TopologyFile.write(config);
    assertThat(TopologyFile.read(config.getFile()).getSettings().generation())
        .isEqualTo(generation);
  }

  @Test
  void readsWhatEditorsSave() throws IOException {
    String edited =
        ("# Production\n" + text)
            .replace("\n", "\r\n")
            .replace("\"read_log\": false,", "/* off */")
            .replace("}\r\n  ]", "},\r\n  ]");
    for (byte[] bytes :
        List.of(
            text.getBytes(UTF_8),
            ("\uFEFF" + edited).getBytes(UTF_8),
            edited.getBytes(StandardCharsets.UTF_16))) {
      ClusterConfig loaded = TopologyFile.read(Files.write(config.getFile(), bytes));
      assertThat(loaded.getSettings()).isEqualTo(config.getSettings());
      assertThat(loaded.getPlacement()).isEqualTo(config.getPlacement());
    }
  }

  @Test
  void processesShareAMachineOnlyOutsideLoopback() throws IOException {
    List<String> processIds = config.getProcessIds("a");
    assertThat(processIds).map(config::findMachineName).containsOnly("a1.example", "a2.example");

    String edited =
        text.replaceAll("a(\\d)\\.example", "127.0.1.$1")
            .replaceAll("b(\\d)\\.example", "127.0.2.$1")
            .replaceAll("c(\\d)\\.example", "127.0.3.$1");
    ClusterConfig local = TopologyFile.read(Files.writeString(config.getFile(), edited));
    assertThat(processIds).map(local::findMachineName).isEqualTo(processIds);
  }

  @Test
  void spellingsOfOneAddressNameOneMachine() throws IOException {
    String edited =
        text.replaceFirst("a1\\.example", "2001:db8:0::1").replace("a1.example", "2001:db8::1");
    ClusterConfig respelled = TopologyFile.read(Files.writeString(config.getFile(), edited));

    assertThat(config.getProcessIds("a"))
        .map(respelled::findMachineName)
        .containsOnly("2001:db8::1", "a2.example");
  }

  @Test
  void keepsVersionAndChecksumOfFilesWithANodePerReplica() throws IOException {
    TopologyFile.write(TestConfigs.createConfig(directory, 2, NodeLayout.NODE_PER_REPLICA));
    assertThat(Files.readString(config.getFile()))
        .contains("\"version\": 1")
        .doesNotContain("replicas");
    // The value that earlier releases stored in identity.json for two shards in sites a, b and c.
    assertThat(TopologyFile.read(config.getFile()).computePlacementChecksum())
        .isEqualTo(4_055_679_301L);
  }

  @Test
  void refusesTwoReplicasOfAShardOnOneOfSeveralHosts() {
    ClusterConfig large = TestConfigs.createConfig(directory, 12, NodeLayout.DEFAULT, 4, Map.of());
    assertThatThrownBy(() ->
            large.withProcesses(
                List.of(large.getNode("node-a-1").createReplacement("a1.example", 1, 0))))
        .hasMessageContaining("are both on host a1.example");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "version": 2          | "version": 3        | version is invalid: '3' is not an integer from 1 to 2
          "version": 2          | "version": 1        | nodes[0].shard is missing
          "tls": true           | "tls": "maybe"      | tls is invalid: 'maybe' is not true or false
          "tls": true           | "tsl": true         | tsl is not a known field
          "tls": true           | "tls": true true    | invalid JSON at line 8
          "data_dir": "data",   | ``                  | data_dir is missing
          "link_rtt": "0ms"     | "link_rtt": 40      | link_rtt is invalid: '40' is not a duration
          "link_rtt": "0ms"     | "link_rtt": "40ms"  | requires allow_faults
          "port":16004          | "port":70000        | nodes[0].port is invalid: '70000'
          "port":16004          | "port":16000        | port 16000 of host a1.example is used by both
          "host":"a1.example"   | "host":"a 1"        | routers[0].host is invalid
          "host":"a1.example"   | "host":"b1.example" | host b1.example is in both site
          "id":"router-a-0"     | "id":"../a"         | routers[0].id is invalid
          "id":"router-a-0"     | "id":"router-a-1"   | id 'router-a-1' is reserved or used twice
          "shard":0             | "shard":1           | has 4 replicas of shard 0
          "node":"node-a-0"     | "node":"router-a-0" | replicas[0].node is invalid: nodes has no node with id 'router-a-0'
          "node":"node-a-0"     | "node":"node-a-1"   | of shard 0 are both on node node-a-1
          "node":"node-a-0"     | "node":"node-b-0"   | 5 replicas of shard 0, by site {a=1, b=3, c=1}
          "id":"shard-0-a-0"    | "id":"node-a-0"     | id 'node-a-0' is reserved or used twice
          "id":"shard-0-a-0"    | "id":"Shard-1-b-0"  | is reserved or used twice
          "nodes": [            | "nodes": [{"id":"idle","site":"a","host":"a3","port":1}, | no replica on node 'idle'
          "site":"c","host":"c1 | "site":"d","host":"d1 | exactly 3 sites
          """)
  void errorNamesTheField(String original, String replacement, String expectedMessage)
      throws IOException {
    int index = text.indexOf(original);
    Files.writeString(
        config.getFile(),
        text.substring(0, index) + replacement + text.substring(index + original.length()));
    assertThatThrownBy(() -> TopologyFile.read(config.getFile()))
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith(config.getFile().toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void requiresTlsByDefaultBeyondLoopback() throws IOException {
    String withoutField = text.replace("\"tls\": true,", "");
    assertThat(readTlsSetting(withoutField)).isTrue();
    String loopback =
        withoutField
            .replaceAll("a(\\d)\\.example", "127.0.1.$1")
            .replaceAll("b(\\d)\\.example", "127.0.2.$1")
            .replaceAll("c(\\d)\\.example", "127.0.3.$1");
    assertThat(readTlsSetting(loopback)).isFalse();
    assertThat(
            readTlsSetting(
                loopback.replace("\"listen_address\": \"\"", "\"listen_address\": \"0.0.0.0\"")))
        .isTrue();
  }

  @Test
  void writesPrivateSecretsAndRefusesPublicOnes() throws IOException {
    config.getSecrets().createSecrets(" pass word ");
    Path file = config.getSecrets().getRootPasswordFile();
    assertThat(config.getRootPassword()).isEqualTo(" pass word ");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(config::getRootPassword).hasMessageContaining("chmod 600");
  }

  private boolean readTlsSetting(String fileText) throws IOException {
    return TopologyFile.read(Files.writeString(config.getFile(), fileText)).getSettings().tls();
  }

  @Test
  void updateKeepsAReplacementThatWasWrittenMeanwhile() {
    ClusterConfig outdated = TestConfigs.createConfig(directory, 1);
    TopologyFile.write(outdated);
    ProcessConfig replacement = outdated.getNode("node-a-0").createReplacement("new.example", 1, 0);
    TopologyFile.updateFile(outdated, stored -> stored.withProcesses(List.of(replacement)));

    PlacementMap removal =
        PlacementMap.create(List.of(outdated.getNode("node-b-0")), PlacementMap.State.LEAVING);
    TopologyFile.updateFile(outdated.withPlacementMap(removal), UnaryOperator.identity());
    ClusterConfig stored = TopologyFile.read(outdated.getFile());
    assertThat(stored.getNode("node-a-0")).isEqualTo(replacement);
    assertThat(stored.getState("node-b-0")).isEqualTo(PlacementMap.State.LEAVING);
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void updateByRootLeavesTheFileAndItsLockToTheOwner() throws IOException {
    int ownerUid = 65534;
    TopologyFile.write(config);
    Files.setAttribute(config.getFile(), "unix:uid", ownerUid);

    TopologyFile.updateFile(config, UnaryOperator.identity());

    Path lockFile = config.getFile().resolveSibling("." + config.getFile().getFileName() + ".lock");
    assertThat(Files.getAttribute(lockFile, "unix:uid")).isEqualTo(ownerUid);
    assertThat(Files.getAttribute(config.getFile(), "unix:uid")).isEqualTo(ownerUid);
  }
}
