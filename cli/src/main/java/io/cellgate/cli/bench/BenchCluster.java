package io.cellgate.cli.bench;

import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Secrets;
import io.cellgate.workload.bench.Benchmark;
import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.report.ServerUsage;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/** Describes a cluster to the workload, which knows nothing of its configuration or status. */
public final class BenchCluster {
  /** Measured: one carrier thread sends about 22,000 reads/s of the mix. */
  private static final int REQUESTS_PER_SECOND_PER_THREAD = 10_000;

  private BenchCluster() {}

  /** Creates a target for user root. {@code driverProperties} override the defaults. */
  public static Target createTarget(
      ClusterConfig config, JdbcDriver driver, Map<String, String> driverProperties) {
    Map<String, String> properties = new HashMap<>(driverProperties);
    properties.putIfAbsent("user", "root");
    properties.computeIfAbsent("password", _ -> config.getRootPassword());
    if (config.getSettings().tls() && driver == JdbcDriver.MARIADB) {
      properties.putIfAbsent("sslMode", "verify-full");
      properties.putIfAbsent(
          "serverSslCert",
          config.getSecrets().getCertificateFile(Secrets.AUTHORITY_NAME).toString());
    }
    return new Target(
        new ConnectionFactory(driver, properties),
        config.getRouters().stream()
            .map(router -> new RouterAddress(router.site(), router.host(), router.mysqlPort()))
            .toList(),
        config.getTopology().getShardCount());
  }

  /** Returns the usage of each process that answered, by process id and pid. */
  public static Map<String, ServerUsage> getUsage(ClusterStatus status) {
    Map<String, ServerUsage> usage = new HashMap<>();
    status.routers().forEach(router -> addUsage(usage, router.id(), router.process()));
    status.nodes().forEach(node -> addUsage(usage, node.id(), node.process()));
    return usage;
  }

  /** Limits this JVM's carrier threads to what the clients need, because idle ones spin. */
  public static void limitClientThreads(Benchmark benchmark) {
    ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
        .setParallelism(
            Math.min(
                2 + (int) (benchmark.getPeakRequestRate() / REQUESTS_PER_SECOND_PER_THREAD),
                Runtime.getRuntime().availableProcessors()));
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
