package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.ProcessConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a router which processes share a machine, also if the topology file has several names or
 * addresses for it. {@link #getMachineName} never blocks. Thread-safe.
 */
final class MachineNames {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineNames.class);
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** Looks addresses up. Its methods can block. */
  interface Resolver {
    Resolver SYSTEM =
        new Resolver() {
          @Override
          public List<InetAddress> resolveHost(String host) throws IOException {
            return List.of(InetAddress.getAllByName(host));
          }

          @Override
          public boolean isOwnAddress(InetAddress address) throws IOException {
            return NetworkInterface.getByInetAddress(address) != null;
          }
        };

    List<InetAddress> resolveHost(String host) throws IOException;

    boolean isOwnAddress(InetAddress address) throws IOException;
  }

  private final ProcessConfig router;
  private final Resolver resolver;
  private final Executor executor;
  private final Map<String, String> machineNamesByHost = new ConcurrentHashMap<>();

  /** The hosts with a running or recent lookup, and when the next one is due. */
  private final Map<String, Long> refreshNanoTimesByHost = new ConcurrentHashMap<>();

  /** {@code executor} runs the lookups, of which those of a lost site can hang. */
  MachineNames(ProcessConfig router, Resolver resolver, Executor executor) {
    this.router = router;
    this.resolver = resolver;
    this.executor = executor;
  }

  /**
   * A removed process may have been on this router's machine, so it counts as one that is. So does
   * a host of this site until it has been resolved; those of another site count as one machine.
   */
  String getMachineName(ClusterConfig config, String processId) {
    String name = config.findMachineName(processId);
    if (name == null || processId.equals(router.id())) {
      return router.id();
    }
    ProcessConfig process = config.getProcess(processId);
    String resolvedName = machineNamesByHost.get(process.host());
    if (resolvedName != null) {
      return resolvedName;
    } else if (Hosts.isLoopback(process.host())) {
      return name;
    }
    return process.site().equals(router.site()) ? router.id() : "site " + process.site();
  }

  /** Starts the lookups that are due. */
  void refreshNames(ClusterConfig config) {
    long now = System.nanoTime();
    refreshNanoTimesByHost.values().removeIf(nanoTime -> now - nanoTime >= 0);
    for (ProcessConfig node : config.getNodes()) {
      if (!Hosts.isLoopback(node.host())
          && refreshNanoTimesByHost.putIfAbsent(node.host(), now + REFRESH_INTERVAL_NANOS)
              == null) {
        executor.execute(() -> resolveName(node));
      }
    }
  }

  private void resolveName(ProcessConfig node) {
    try {
      machineNamesByHost.put(node.host(), findMachineName(node));
    } catch (IOException e) {
      LOGGER.debug("Cannot resolve the host {}: {}", node.host(), e.toString());
    }
  }

  /**
   * Loopback addresses tell nothing if the router has no other, and machines of different sites are
   * always different.
   */
  private String findMachineName(ProcessConfig node) throws IOException {
    if (node.host().equals(router.host())) {
      return router.id();
    }
    List<InetAddress> addresses = resolveExternalAddresses(node.host());
    // Debian resolves the machine's own name to 127.0.1.1.
    if (addresses.isEmpty()
        && node.site().equals(router.site())
        && !resolveExternalAddresses(router.host()).isEmpty()) {
      return router.id();
    }
    for (InetAddress address : addresses) {
      if (node.site().equals(router.site()) && resolver.isOwnAddress(address)) {
        return router.id();
      }
    }
    return "site "
        + node.site()
        + " "
        + addresses.stream()
            .map(InetAddress::getHostAddress)
            .sorted()
            .findFirst()
            .orElse(node.host());
  }

  private List<InetAddress> resolveExternalAddresses(String host) throws IOException {
    return resolver.resolveHost(host).stream()
        .filter(address -> !address.isLoopbackAddress())
        .toList();
  }
}
