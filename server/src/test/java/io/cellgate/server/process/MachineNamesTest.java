package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TestConfigs;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineNamesTest {
  private static final String OWN_ADDRESS = "192.0.2.1";

  private final Map<String, String> addressesByHost = new HashMap<>();
  private ClusterConfig config;
  private MachineNames names;

  @BeforeEach
  void createNames(@TempDir Path directory) {
    config = TestConfigs.createConfig(directory, 6);
    MachineNames.Resolver resolver =
        new MachineNames.Resolver() {
          @Override
          public List<InetAddress> resolveHost(String host) throws UnknownHostException {
            if (!addressesByHost.containsKey(host)) {
              throw new UnknownHostException(host);
            }
            return List.of(InetAddress.ofLiteral(addressesByHost.get(host)));
          }

          @Override
          public boolean isOwnAddress(InetAddress address) {
            return address.getHostAddress().equals(OWN_ADDRESS);
          }
        };
    names = new MachineNames(config.getProcess("router-a-0"), resolver, Runnable::run);
  }

  @Test
  void twoNamesOfOneAddressAreOneMachine() {
    addressesByHost.putAll(
        Map.of(
            "a2.example",
            OWN_ADDRESS,
            "b1.example",
            "192.0.2.2",
            "b2.example",
            "192.0.2.2",
            "c1.example",
            "192.0.2.3",
            "c2.example",
            "192.0.2.4"));
    names.refreshNames(config);
    assertThat(countMachines("router-a-0", "node-a-0", "node-a-1")).isOne();
    assertThat(countMachines("node-b-0", "node-b-1")).isOne();
    assertThat(countMachines("router-a-0", "node-b-0", "node-c-0", "node-c-1")).isEqualTo(4);
  }

  @Test
  void nameOfALoopbackAddressIsTheMachineOfARouterWithAnExternalOne() {
    addressesByHost.putAll(Map.of("a1.example", OWN_ADDRESS, "a2.example", "127.0.1.1"));
    names.refreshNames(config);
    assertThat(countMachines("router-a-0", "node-a-1")).isOne();
  }

  @Test
  void unresolvedHostsOfASiteAreOneMachine() {
    names.refreshNames(config);
    assertThat(countMachines("router-a-0", "node-a-0", "node-a-1")).isOne();
    assertThat(
            countMachines(config.getNodes().stream().map(ProcessConfig::id).toArray(String[]::new)))
        .isEqualTo(3);
  }

  @Test
  void namesOfLoopbackAddressesAreSeparateMachines() {
    config.getNodes().forEach(node -> addressesByHost.put(node.host(), "127.0.0.1"));
    names.refreshNames(config);
    assertThat(countMachines("node-a-0", "node-a-1", "node-b-0", "node-b-1")).isEqualTo(4);
  }

  private long countMachines(String... processIds) {
    return Stream.of(processIds).map(id -> names.getMachineName(config, id)).distinct().count();
  }
}
