package io.cellgate.server.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.transport.netty.Peer;
import java.util.List;
import java.util.stream.Stream;

/**
 * One node or router of the topology file.
 *
 * @param port for other cluster processes and admin commands
 * @param httpPort for metrics, health and the status page; 0 for none
 * @param mysqlPort a router's port for clients; 0 for a node
 * @param generation see {@link Peer}
 */
public record ProcessConfig(
    String id, String site, String host, int port, int httpPort, int mysqlPort, int generation) {
  public static ProcessConfig createNode(
      String id, String site, String host, int port, int httpPort) {
    return new ProcessConfig(id, site, host, port, httpPort, 0, 0);
  }

  public static ProcessConfig createRouter(
      String id, String site, String host, int port, int httpPort, int mysqlPort) {
    return new ProcessConfig(id, site, host, port, httpPort, mysqlPort, 0);
  }

  @JsonIgnore
  public boolean isRouter() {
    return mysqlPort > 0;
  }

  /** Returns the subcommand that runs this process. */
  @JsonIgnore
  public String getKind() {
    return isRouter() ? "router" : "node";
  }

  @JsonIgnore
  public List<Integer> getPorts() {
    return Stream.of(mysqlPort, port, httpPort).filter(value -> value > 0).toList();
  }

  /** Returns the next generation of this process, at another address. */
  public ProcessConfig createReplacement(String newHost, int newPort, int newHttpPort) {
    return new ProcessConfig(id, site, newHost, newPort, newHttpPort, mysqlPort, generation + 1);
  }

  public ProcessConfig withGeneration(int newGeneration) {
    return new ProcessConfig(id, site, host, port, httpPort, mysqlPort, newGeneration);
  }

  public ProcessConfig withPorts(int newPort, int newHttpPort, int newMysqlPort) {
    return new ProcessConfig(id, site, host, newPort, newHttpPort, newMysqlPort, generation);
  }

  public RouterSpec toRouterSpec() {
    return new RouterSpec(id, site, host, port, mysqlPort);
  }
}
