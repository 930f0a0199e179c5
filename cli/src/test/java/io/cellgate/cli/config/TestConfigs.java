package io.cellgate.cli.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Topologies for tests that start no process. */
public final class TestConfigs {
  private TestConfigs() {}

  /** Returns a topology with two hosts in each of sites a, b and c, which no test contacts. */
  public static ClusterConfig createConfig(Path directory, int shardCount) {
    Map<String, List<String>> hostsBySite = new TreeMap<>();
    for (String site : List.of("a", "b", "c")) {
      hostsBySite.put(site, List.of(site + "1.example", site + "2.example"));
    }
    Placement.PortSource ports =
        new Placement.PortSource() {
          private int lastPort = 15_999;

          @Override
          public int nextPort(String host) {
            return ++lastPort;
          }

          @Override
          public int getMysqlPort(int siteIndex) {
            return 3306;
          }
        };
    return new ClusterConfig(
        directory.resolve("topology.json"),
        ClusterSettings.create("data", true, false, Duration.ZERO, 64, 0),
        Placement.placeProcesses(hostsBySite, shardCount, ports));
  }
}
