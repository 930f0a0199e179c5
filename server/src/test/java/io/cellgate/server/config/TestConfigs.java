package io.cellgate.server.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Topologies for tests that start no process. */
public final class TestConfigs {
  private TestConfigs() {}

  /** Returns a topology with two hosts in each of sites a, b and c, which no test contacts. */
  public static ClusterConfig createConfig(Path directory, int shardCount) {
    return createConfig(directory, shardCount, NodeLayout.DEFAULT);
  }

  public static ClusterConfig createConfig(Path directory, int shardCount, NodeLayout layout) {
    return createConfig(directory, shardCount, layout, 2, Map.of());
  }

  static ClusterConfig createConfig(
      Path directory,
      int shardCount,
      NodeLayout layout,
      int hostsPerSite,
      Map<String, List<String>> routerHostsBySite) {
    Map<String, List<String>> hostsBySite = new TreeMap<>();
    for (String site : List.of("a", "b", "c")) {
      hostsBySite.put(
          site,
          IntStream.rangeClosed(1, hostsPerSite)
              .mapToObj(number -> site + number + ".example")
              .toList());
    }
    PortSource ports =
        new PortSource() {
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
        new PlacementPlanner(hostsBySite, shardCount, layout)
            .createPlacement(routerHostsBySite, ports));
  }
}
