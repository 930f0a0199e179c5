package io.cellgate.cli.command;

import io.cellgate.cli.local.LocalCluster;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Durations;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description =
        "Starts or restarts a three-site cluster on this machine, and waits until every shard serves.")
final class UpCommand implements Runnable {
  private static final int MAX_ROUTERS_PER_SITE = 64;

  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Where the cluster keeps its data.")
  private Path dataDirectory;

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description = "The shard count, fixed at creation (default: 4).")
  private @Nullable Integer shardCount;

  @Option(
      names = "--nodes-per-site",
      paramLabel = "COUNT",
      description = "The nodes that host each site's replicas at creation (default: 2).")
  private @Nullable Integer nodesPerSite;

  @Option(
      names = "--routers-per-site",
      paramLabel = "COUNT",
      description = "The routers of each site at creation (default: 1).")
  private @Nullable Integer routersPerSite;

  @Mixin private LayoutOptions layoutOptions;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Site a's MySQL port; b and c use the next two (default: 15306).")
  private @Nullable Integer port;

  @Option(
      names = "--link-rtt",
      paramLabel = "DURATION",
      description = "The injected round trip between sites (default: 40ms).")
  private @Nullable Duration linkRoundTrip;

  @Option(
      names = "--password",
      paramLabel = "PASSWORD",
      description = "The root password (default: $CELLGATE_PASSWORD, or a generated one).")
  private @Nullable String password;

  @Option(
      names = "--replace-after",
      paramLabel = "DURATION",
      description =
          "How long a node is down before its replicas are rebuilt elsewhere; six times this for shards that lack no other (default: 30m).")
  private @Nullable Duration replaceAfter;

  @Option(
      names = "--primary-site",
      paramLabel = "SITE",
      description =
          "The site that keeps every primary while it is healthy: a, b or c (default: none).")
  private @Nullable String primarySite;

  @Override
  public void run() {
    if (shardCount != null) {
      TopologyCommand.requireRange("--shards", shardCount, TopologyFile.MAX_SHARD_COUNT);
    }
    if (routersPerSite != null) {
      TopologyCommand.requireRange("--routers-per-site", routersPerSite, MAX_ROUTERS_PER_SITE);
    }
    if (port != null) {
      TopologyCommand.requireRange("--port", port, TopologyFile.MAX_PORT - 2);
    }
    NodeLayout layout =
        layoutOptions.findLayout(
            "--nodes-per-site",
            nodesPerSite,
            Placement.MAX_REPLICAS_PER_SITE,
            NodeLayout::createPerSite);
    String givenPassword = password == null ? System.getenv("CELLGATE_PASSWORD") : password;
    ClusterConfig config =
        LocalCluster.up(
            dataDirectory,
            new LocalCluster.Options(
                shardCount,
                layout,
                routersPerSite,
                port,
                linkRoundTrip,
                givenPassword,
                replaceAfter,
                primarySite));
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "The cluster is serving: %d shards, %d processes, %s between sites.%n%n",
        config.getTopology().getShardCount(),
        config.getProcesses().size(),
        Durations.format(config.getSettings().linkRoundTrip()));
    TextTable table = new TextTable("SITE", "MYSQL", "STATUS PAGE");
    config
        .getRouters()
        .forEach(router ->
            table.addRow(
                router.site(),
                Hosts.formatAddress(router.host(), router.mysqlPort()),
                config.getHttpUrl(router)));
    table.print(output);
    ProcessConfig router = config.getRouters().getFirst();
    String passwordFile = quoteForShell(config.getSecrets().getRootPasswordFile());
    output.printf("%nThe user is root. Its password is in %s.%n", passwordFile);
    output.printf(
        "Connect: mysql -h %s -P %d -u root --password=\"$(cat %s)\" app%n",
        router.host(), router.mysqlPort(), passwordFile);
    output.printf("Stop:    cellgate cluster down --data-dir %s%n", quoteForShell(dataDirectory));
    output.flush();
  }

  private static String quoteForShell(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
