package io.cellgate.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ClusterSettings;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementFile;
import io.cellgate.server.config.PlacementPlanner;
import io.cellgate.server.config.PortSource;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.server.config.Secrets;
import io.cellgate.server.config.TopologyFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates or restarts a three-site cluster on loopback. */
public final class LocalCluster {
  static final String HOST = "127.0.0.1";

  private static final int DEFAULT_SHARD_COUNT = 4;
  private static final int DEFAULT_PORT = 15_306;
  private static final Duration DEFAULT_LINK_ROUND_TRIP = Duration.ofMillis(40);
  private static final Duration SERVING_TIMEOUT = Duration.ofMinutes(3);
  private static final Map<String, List<String>> HOSTS_BY_SITE =
      Map.of("a", List.of(HOST), "b", List.of(HOST), "c", List.of(HOST));

  /** Less than any process needs, so that only a hopeless shard count is refused. */
  private static final long MIN_PROCESS_BYTES = 50L << 20;

  /** Each null option keeps an existing cluster's value, or takes the default in a new one. */
  public record Options(
      @Nullable Integer shardCount,
      @Nullable NodeLayout layout,
      @Nullable Integer routersPerSite,
      @Nullable Integer port,
      @Nullable Duration linkRoundTrip,
      @Nullable String password,
      @Nullable Duration replaceAfter,
      @Nullable String primarySite) {
    public static final Options DEFAULT =
        new Options(null, null, null, null, null, null, null, null);

    private static final int FREE_PORT = 0;

    public Options withShardCount(int newShardCount) {
      return new Options(
          newShardCount,
          layout,
          routersPerSite,
          port,
          linkRoundTrip,
          password,
          replaceAfter,
          primarySite);
    }

    public Options withLayout(NodeLayout newLayout) {
      return new Options(
          shardCount,
          newLayout,
          routersPerSite,
          port,
          linkRoundTrip,
          password,
          replaceAfter,
          primarySite);
    }

    public Options withRoutersPerSite(int newCount) {
      return new Options(
          shardCount, layout, newCount, port, linkRoundTrip, password, replaceAfter, primarySite);
    }

    public Options withPort(int newPort) {
      return new Options(
          shardCount,
          layout,
          routersPerSite,
          newPort,
          linkRoundTrip,
          password,
          replaceAfter,
          primarySite);
    }

    /** Uses ports that this JVM reserves. The cluster's processes stop when this JVM exits. */
    public Options withFreePort() {
      return withPort(FREE_PORT);
    }

    public Options withLinkRoundTrip(Duration newRoundTrip) {
      return new Options(
          shardCount,
          layout,
          routersPerSite,
          port,
          newRoundTrip,
          password,
          replaceAfter,
          primarySite);
    }

    public Options withPassword(String newPassword) {
      return new Options(
          shardCount,
          layout,
          routersPerSite,
          port,
          linkRoundTrip,
          newPassword,
          replaceAfter,
          primarySite);
    }

    public Options withReplaceAfter(Duration newReplaceAfter) {
      return new Options(
          shardCount,
          layout,
          routersPerSite,
          port,
          linkRoundTrip,
          password,
          newReplaceAfter,
          primarySite);
    }

    public Options withPrimarySite(String newPrimarySite) {
      return new Options(
          shardCount,
          layout,
          routersPerSite,
          port,
          linkRoundTrip,
          password,
          replaceAfter,
          newPrimarySite);
    }

    private boolean usesFreePort() {
      return port != null && port == FREE_PORT;
    }
  }

  private LocalCluster() {}

  /**
   * Starts every process that is not running, and returns once every shard serves. A failed or
   * interrupted creation leaves no process or file behind.
   */
  public static ClusterConfig up(Path dataDirectory, Options options) {
    boolean directoryExisted = Files.exists(dataDirectory);
    Path file = dataDirectory.resolve(ClusterConfig.LOCAL_FILE_NAME);
    if (Files.exists(file)) {
      ClusterConfig stored = PlacementFile.readWithTopology(file);
      // An unknown site ends the command before it starts a process.
      stored.withPrimarySite(Objects.requireNonNullElse(options.primarySite(), ""));
      return applyPrimarySite(restartCluster(reconfigureCluster(stored, options)), options);
    }
    ClusterConfig config = planCluster(dataDirectory, options, false);
    CreationRollback rollback = new CreationRollback(config, directoryExisted);
    try (rollback) {
      config
          .getSecrets()
          .createSecrets(
              Objects.requireNonNullElseGet(options.password(), Secrets::generatePassword));
      if (options.usesFreePort()) {
        ProcessOwner.writeCurrentProcess(config);
      }
      ClusterCreation.markNodes(config, config.getProcessIds());
      TopologyFile.write(config);
      new ProcessLauncher(config).startProcesses(config.getProcessIds());
      waitUntilServing(config);
      rollback.cancel();
    }
    return applyPrimarySite(config, options);
  }

  private static ClusterConfig applyPrimarySite(ClusterConfig config, Options options) {
    String site = options.primarySite();
    if (site == null || site.isEmpty()) {
      return config;
    }
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      ClusterResizer resizer = new ClusterResizer(admin);
      resizer.setPrimarySite(site);
      resizer.waitForPrimaries(ClusterResizer.PRIMARY_SITE_TIMEOUT);
      return admin.getConfig();
    }
  }

  private static ClusterConfig restartCluster(ClusterConfig config) {
    new ProcessLauncher(config).startProcesses(config.getProcessIds());
    try {
      waitUntilServing(config);
    } catch (CommandException e) {
      throw new CommandException(
          e.getMessage()
              + "\nThe processes are still running: inspect them with 'cluster status', or stop them with 'cluster down'.",
          e);
    }
    return config;
  }

  private static void waitUntilServing(ClusterConfig config) {
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      admin.waitUntilServing(SERVING_TIMEOUT);
    }
  }

  /** Returns the topology of a new local cluster, without writing anything. */
  public static ClusterConfig planCluster(Path dataDirectory, Options options, boolean tls) {
    int shardCount = Objects.requireNonNullElse(options.shardCount(), DEFAULT_SHARD_COUNT);
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    int nodesPerSite =
        LocalSizing.computeNodesPerSite(shardCount, Runtime.getRuntime().availableProcessors());
    String primarySite = Objects.requireNonNullElse(options.primarySite(), "");
    PlacementPlanner planner =
        new PlacementPlanner(
            HOSTS_BY_SITE,
            shardCount,
            Objects.requireNonNullElse(options.layout(), NodeLayout.createPerSite(nodesPerSite)),
            primarySite);
    long nodeCount = planner.getNodeIds().size();
    if (nodeCount * MIN_PROCESS_BYTES > memoryBytes) {
      throw new CommandException(
          shardCount
              + " shards take "
              + nodeCount
              + " processes and at least "
              + ((nodeCount * MIN_PROCESS_BYTES) >> 20)
              + " MiB, but this machine has "
              + (memoryBytes >> 20)
              + " MiB");
    }
    List<String> routerHosts =
        Collections.nCopies(Objects.requireNonNullElse(options.routersPerSite(), 1), HOST);
    Placement placement =
        planner.createPlacement(
            HOSTS_BY_SITE.keySet().stream()
                .collect(Collectors.toMap(site -> site, _ -> routerHosts)),
            createPortSource(options, DEFAULT_PORT));
    ClusterSettings settings =
        ClusterSettings.create(
            ".",
            tls,
            true,
            Objects.requireNonNullElse(options.linkRoundTrip(), DEFAULT_LINK_ROUND_TRIP),
            Math.clamp(
                (memoryBytes >> 20) / 8 / nodeCount, 4, placement.computeLocalCacheMebibytes()));
    return new ClusterConfig(
            dataDirectory.resolve(ClusterConfig.LOCAL_FILE_NAME),
            settings.withReplaceAfter(
                Objects.requireNonNullElse(options.replaceAfter(), settings.replaceAfter())),
            placement)
        .withPrimarySite(primarySite);
  }

  /** Applies the options that differ, and moves internal ports that something else has taken. */
  private static ClusterConfig reconfigureCluster(ClusterConfig config, Options options) {
    if (!config.getProcesses().stream().allMatch(process -> process.host().equals(HOST))) {
      throw new CommandException(
          config.getFile()
              + " has hosts other than "
              + HOST
              + "; start its processes with 'cluster start'");
    }
    requireSamePlacement(config, options);
    int port = config.getInitialPlacement().processes().getFirst().mysqlPort();
    Duration roundTrip =
        Objects.requireNonNullElse(options.linkRoundTrip(), config.getSettings().linkRoundTrip());
    boolean portChanged = options.port() != null && options.port() != port;
    ClusterSettings settings =
        config
            .getSettings()
            .withLinkRoundTrip(roundTrip)
            .withReplaceAfter(
                Objects.requireNonNullElse(
                    options.replaceAfter(), config.getSettings().replaceAfter()));
    boolean settingsChanged = !settings.equals(config.getSettings());
    String password = options.password();
    if (!new ProcessLauncher(config).findPids(config.getProcessIds()).isEmpty()) {
      if (portChanged
          || settingsChanged
          || (password != null && !password.equals(config.getRootPassword()))) {
        throw new CommandException(
            "the cluster is running with another port, round trip, --replace-after or password; run 'cluster down' first");
      }
      return config;
    }
    DataDirectory.requireConfigUser(config);
    List<ProcessConfig> processes = config.getProcesses();
    boolean portsChanged =
        portChanged
            || !processes.stream()
                .flatMap(process -> process.getPorts().stream())
                .allMatch(PortAllocator::isFree);
    if (portsChanged) {
      processes = reassignPorts(config, createPortSource(options, port));
    }
    ClusterConfig newConfig = config.withSettings(settings).withProcesses(processes);
    if (portsChanged) {
      // No process runs, and all will read this one file.
      config
          .getProcessIds()
          .forEach(id -> DurableFiles.deleteTree(new DataDirectory(config, id).getAddressFile()));
    }
    if (portsChanged || settingsChanged) {
      TopologyFile.write(newConfig);
    }
    if (password != null) {
      config.getSecrets().writeRootPassword(password);
    }
    DurableFiles.deleteTree(Faults.getFile(config));
    return newConfig;
  }

  private static void requireSamePlacement(ClusterConfig config, Options options) {
    int shardCount = config.getTopology().getShardCount();
    if (options.shardCount() != null && options.shardCount() != shardCount) {
      throw new CommandException(
          "the cluster in %s has %d shards, which cannot change to %d"
              .formatted(config.getDataRoot(), shardCount, options.shardCount()));
    }
    long routerCount =
        config.getInitialPlacement().processes().stream().filter(ProcessConfig::isRouter).count();
    if (options.routersPerSite() != null
        && routerCount != (long) options.routersPerSite() * HOSTS_BY_SITE.size()) {
      throw new CommandException(
          "the cluster in %s was created with %d routers; omit --routers-per-site to restart it, and use 'cluster add-router' for more"
              .formatted(config.getDataRoot(), routerCount));
    }
    NodeLayout layout = options.layout();
    Set<String> nodeIds =
        config.getInitialPlacement().getNodes().stream()
            .map(ProcessConfig::id)
            .collect(Collectors.toSet());
    // The primary site at the creation can differ from the present one.
    if (layout != null
        && Stream.concat(Stream.of(""), HOSTS_BY_SITE.keySet().stream())
            .map(site -> new PlacementPlanner(HOSTS_BY_SITE, shardCount, layout, site).getNodeIds())
            .noneMatch(nodeIds::equals)) {
      throw new CommandException(
          "the cluster in %s has another layout, with %d replicas on %d nodes; omit --nodes-per-site and --replicas-per-node to restart it"
              .formatted(
                  config.getDataRoot(),
                  config.getTopology().getReplicas().size(),
                  config.getNodes().size()));
    }
  }

  private static List<ProcessConfig> reassignPorts(ClusterConfig config, PortSource ports) {
    return config.getProcesses().stream()
        .map(process ->
            process.withPorts(
                ports.nextPort(HOST),
                ports.nextPort(HOST),
                chooseMysqlPort(config, process, ports)))
        .toList();
  }

  /** The first router of each site has the site's port. */
  private static int chooseMysqlPort(
      ClusterConfig config, ProcessConfig process, PortSource ports) {
    if (!process.isRouter()) {
      return 0;
    }
    return config.getProcessIds(process.site()).getFirst().equals(process.id())
        ? ports.getMysqlPort(config.getTopology().getSites().indexOf(process.site()))
        : ports.nextPort(HOST);
  }

  private static PortSource createPortSource(Options options, int defaultPort) {
    return options.usesFreePort()
        ? PortAllocator.reserveBlocks()
        : PortAllocator.startAt(Objects.requireNonNullElse(options.port(), defaultPort));
  }
}
