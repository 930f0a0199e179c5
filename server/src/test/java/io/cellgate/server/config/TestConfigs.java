package io.cellgate.server.config;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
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

  public static ClusterConfig createConfig(
      Path directory,
      int shardCount,
      NodeLayout layout,
      int hostsPerSite,
      Map<String, List<String>> routerHostsBySite) {
    return createConfig(directory, shardCount, layout, hostsPerSite, routerHostsBySite, "");
  }

  public static ClusterConfig createConfig(
      Path directory,
      int shardCount,
      NodeLayout layout,
      int hostsPerSite,
      Map<String, List<String>> routerHostsBySite,
      String primarySite) {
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
            ClusterSettings.create("data", true, false, Duration.ZERO, 64),
            new PlacementPlanner(hostsBySite, shardCount, layout, primarySite)
                .createPlacement(routerHostsBySite, ports))
        .withPrimarySite(primarySite);
  }

  /**
   * Returns {@code config} after {@code stepCount} steps of a move of the last voter of shard 0 to
   * a new node: 1 gives a learner, 2 a joint configuration, and 3 the final one.
   */
  public static ClusterConfig moveLastVoter(ClusterConfig config, int stepCount) {
    ReplicaSpec outgoing = config.getShard(0).voters().getLast();
    ProcessConfig node = ProcessConfig.createNode("added", outgoing.site(), "added.example", 1, 0);
    ShardConfiguration configuration =
        config
            .getShard(0)
            .toConfiguration()
            .withLearner(ReplicaSpec.createAdded(0, 1, node.site(), node.id()), outgoing.id());
    for (int step = 1; step < stepCount; step++) {
      configuration = configuration.advanceMove();
    }
    return config
        .withPlacementMap(PlacementMap.create(List.of(node), PlacementMap.State.ACTIVE))
        .withPlacementMap(
            new PlacementMap(Map.of(), Map.of(0, PlacementMap.Shard.create(0, configuration))));
  }
}
