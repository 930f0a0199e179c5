package io.cellgate.server.config;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.transport.netty.Peer;
import java.util.List;
import java.util.stream.Stream;

/**
 * One node or router of the topology file.
 *
 * @param port for other cluster processes and admin commands
 * @param httpPort for metrics, health and the status page; 0 for none
 * @param shard a node's shard; -1 for a router
 * @param mysqlPort a router's port for clients; 0 for a node
 * @param generation see {@link Peer}
 */
public record ProcessConfig(
    String id,
    String site,
    String host,
    int port,
    int httpPort,
    int shard,
    int mysqlPort,
    int generation) {
  public static ProcessConfig createNode(
      String id, String site, String host, int port, int httpPort, int shard) {
    return new ProcessConfig(id, site, host, port, httpPort, shard, 0, 0);
  }

  public static ProcessConfig createRouter(
      String id, String site, String host, int port, int httpPort, int mysqlPort) {
    return new ProcessConfig(id, site, host, port, httpPort, -1, mysqlPort, 0);
  }

  public boolean isRouter() {
    return shard < 0;
  }

  /** Returns the subcommand that runs this process. */
  public String getKind() {
    return isRouter() ? "router" : "node";
  }

  public List<Integer> getPorts() {
    return Stream.of(mysqlPort, port, httpPort).filter(value -> value > 0).toList();
  }

  /** Returns the next generation of this process, at another address. */
  public ProcessConfig createReplacement(String newHost, int newPort, int newHttpPort) {
    return new ProcessConfig(
        id, site, newHost, newPort, newHttpPort, shard, mysqlPort, generation + 1);
  }

  public ProcessConfig withGeneration(int newGeneration) {
    return new ProcessConfig(id, site, host, port, httpPort, shard, mysqlPort, newGeneration);
  }

  public Peer toPeer() {
    return new Peer(id, site, host, port, shard, generation);
  }

  public ReplicaSpec toReplicaSpec() {
    return new ReplicaSpec(id, site, shard, id);
  }

  public RouterSpec toRouterSpec() {
    return new RouterSpec(id, site, host, port, mysqlPort);
  }
}
