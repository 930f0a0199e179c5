package io.cellgate.server.process;

import io.cellgate.router.cache.ResultStore;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.session.RouterLinks;
import io.cellgate.router.session.SessionLimits;
import io.cellgate.router.session.SqlLoop;
import io.cellgate.router.session.SqlServer;
import io.cellgate.router.session.SqlServerOptions;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.transport.Network;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs one router: a control loop for tracking and admin requests, which no query can delay, and
 * several loops that each serve their MySQL connections over their own connections to the nodes.
 */
public final class RouterProcess {
  private RouterProcess() {}

  /** Runs the router {@code id} until the process is stopped. */
  public static void run(ClusterConfig config, String id) throws IOException, InterruptedException {
    ProcessContext context = ProcessContext.open(config, id, "router");
    InitialCounters.registerRouterCounters(context.counters());
    NettyEventLoop controlLoop =
        new EventLoops("control", 1, ProcessContext::haltProcess).getLoops().getFirst();
    NettyNetwork controlNetwork = new NettyNetwork(controlLoop, context.credentials());
    ClusterMonitor monitor =
        controlLoop.callAndWait(() ->
            new ClusterMonitor(
                config.getTopology(),
                context.process().toRouterSpec(),
                controlLoop,
                controlNetwork,
                context.createClock(),
                context.counters()));
    Map<NettyEventLoop, NettyNetwork> networks = new HashMap<>(Map.of(controlLoop, controlNetwork));
    int threadCount = config.getSettings().routerThreadCount();
    EventLoops loops =
        new EventLoops(
            "sql",
            threadCount > 0 ? threadCount : Runtime.getRuntime().availableProcessors(),
            ProcessContext::haltProcess);
    long cacheBytes =
        Math.min(
            (long) config.getSettings().routerCacheMebibytes() << 20,
            Runtime.getRuntime().maxMemory() / 4);
    ResultStore results = new ResultStore(config.getTopology().getShardCount(), cacheBytes);
    List<SqlLoop> sqlLoops = new ArrayList<>();
    List<ClusterClient> clients = new ArrayList<>();
    var networkFactory = NettyNetwork.createFactoryWithReplyLimit(context.credentials());
    for (NettyEventLoop loop : loops.getLoops()) {
      NettyNetwork network = networkFactory.apply(loop);
      networks.put(loop, network);
      Network endpoint =
          new Multiplexer(loop, network, config.getTopology()::getProcessId).openEndpoint(id);
      context.enablePacing(loop);
      clients.add(loop.callAndWait(() -> new ClusterClient(monitor, loop, endpoint, results)));
      sqlLoops.add(new SqlLoop(loop, clients.getLast()));
    }
    PrimaryProbe probe =
        sqlLoops.getFirst().loop().callAndWait(() -> new PrimaryProbe(clients.getFirst()));
    Supervisor supervisor =
        new Supervisor(
            context,
            new ProcessController(
                context, controlLoop, new RouterServer(monitor, probe), networks));
    List<String> routerIds = config.getRouters().stream().map(ProcessConfig::id).toList();
    RouterLinks links = new RouterLinks(controlLoop, controlNetwork, routerIds);
    SqlServer sqlServer = startSqlServer(context, loops, sqlLoops, links);
    StatusPage statusPage =
        new StatusPage(
            new ClusterAdmin(config, context.credentials())::getStatus, sqlServer::verifyReader);
    supervisor.startListening(controlLoop, controlNetwork, statusPage.getPages());
    while (true) {
      Thread.sleep(Duration.ofSeconds(1));
      supervisor.runChecks();
    }
  }

  private static SqlServer startSqlServer(
      ProcessContext context, EventLoops loops, List<SqlLoop> sqlLoops, RouterLinks links)
      throws IOException {
    ClusterConfig config = context.config();
    ProcessConfig process = context.process();
    SslContext tls = context.loadClientFacingTls();
    SqlServerOptions options =
        new SqlServerOptions(
            config.getSettings().clusterId(),
            process.id(),
            config.getSecrets().readRootPasswordHash(),
            tls,
            tls != null,
            SessionLimits.DEFAULT,
            config.getSettings().readLog()
                ? context.directory().getPath().resolve("reads.log")
                : null);
    SqlServer server = new SqlServer(options, sqlLoops, links, context.counters());
    InetSocketAddress address = config.getListenAddress(process, process.mysqlPort());
    try {
      server.listen(
          loops.getGroup(),
          new ReflectiveChannelFactory<>(EventLoops.getServerChannelType()),
          address);
    } catch (Exception e) {
      // Netty rethrows the IOException of a failed bind without declaring it.
      throw new CommandException(
          "cannot listen for MySQL clients on " + address + ": " + e.getMessage(), e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(server::close));
    return server;
  }
}
