package io.cellgate.cli.bench;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.Secrets;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.protocol.ClientSettings;
import io.cellgate.workload.report.ServerUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes a cluster to the workload, which knows nothing of its configuration or status. */
public final class BenchCluster {
  private BenchCluster() {}

  /** Creates a target for user root. {@code driverProperties} override the defaults. */
  public static Target createTarget(
      ClusterConfig config, JdbcDriver driver, Map<String, String> driverProperties) {
    Map<String, String> properties = new HashMap<>(driverProperties);
    String user = properties.computeIfAbsent("user", _ -> "root");
    String password = properties.computeIfAbsent("password", _ -> config.getRootPassword());
    Path authorityFile =
        config.getSettings().tls()
            ? config.getSecrets().getCertificateFile(Secrets.AUTHORITY_NAME)
            : null;
    if (authorityFile != null && driver == JdbcDriver.MARIADB) {
      properties.putIfAbsent("sslMode", "verify-full");
      properties.putIfAbsent("serverSslCert", authorityFile.toString());
    }
    int shardCount = config.getTopology().getShardCount();
    return new Target(
        new ConnectionFactory(driver, properties),
        new ClientSettings(user, password, authorityFile),
        config.getRouters().stream().map(BenchCluster::getAddress).toList(),
        shardCount,
        key -> ShardHash.getShard(SqlType.BIGINT, key, shardCount));
  }

  /** Returns {@code target} with only the routers {@code ids}. */
  public static Target selectRouters(Target target, ClusterConfig config, List<String> ids) {
    List<ProcessConfig> routers = ids.stream().distinct().map(config::getProcess).toList();
    for (ProcessConfig process : routers) {
      if (!process.isRouter()) {
        throw new CommandException(
            "--router must name routers, but '" + process.id() + "' is a node");
      }
    }
    return new Target(
        target.connectionFactory(),
        target.clientSettings(),
        routers.stream().map(BenchCluster::getAddress).toList(),
        target.shardCount(),
        target.shardFunction());
  }

  private static RouterAddress getAddress(ProcessConfig router) {
    return new RouterAddress(router.site(), router.host(), router.mysqlPort());
  }

  /** Returns the usage of each process that answered, by process id and pid. */
  public static Map<String, ServerUsage> getUsage(ClusterStatus status) {
    Map<String, ServerUsage> usage = new HashMap<>();
    status.routers().forEach(router -> addUsage(usage, router.id(), router.process()));
    status.nodes().forEach(node -> addUsage(usage, node.id(), node.process()));
    return usage;
  }

  /**
   * Returns the CPU time and resident memory of the processes {@code pids}, from the operating
   * system, so that the cluster can be of any release.
   */
  public static Map<String, ServerUsage> getLocalUsage(Collection<Long> pids) {
    Map<String, ServerUsage> usage = new HashMap<>();
    for (long pid : pids) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(cpuTime ->
              usage.put(
                  Long.toString(pid),
                  new ServerUsage(readResidentBytes(pid), 0, cpuTime.toNanos(), 0, 0, 0, 0)));
    }
    return usage;
  }

  /** Returns 0 without Linux's /proc, or if the process has ended. */
  private static long readResidentBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  private static void addUsage(
      Map<String, ServerUsage> usage, String id, @Nullable ProcessStatus process) {
    if (process != null) {
      Map<String, Long> counters = process.counters();
      usage.put(
          id + "/" + process.pid(),
          new ServerUsage(
              process.residentBytes(),
              process.heapAfterGcBytes(),
              process.cpuNanos(),
              counters.getOrDefault("router_reads_cached_total", 0L),
              counters.getOrDefault("router_reads_local_replica_total", 0L),
              counters.getOrDefault("router_reads_remote_replica_total", 0L),
              counters.getOrDefault("router_reads_primary_total", 0L)));
    }
  }
}
