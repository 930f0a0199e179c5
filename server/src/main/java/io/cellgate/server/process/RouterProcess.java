package io.cellgate.server.process;

import io.cellgate.core.position.PositionClock;
import io.cellgate.router.binlog.BinlogSource;
import io.cellgate.router.cache.ResultStore;
import io.cellgate.router.client.RoutedCluster;
import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.session.ClientGate;
import io.cellgate.router.session.RouterActivity;
import io.cellgate.router.session.RouterLinks;
import io.cellgate.router.session.RouterMemory;
import io.cellgate.router.session.RouterPeers;
import io.cellgate.router.session.SessionLimits;
import io.cellgate.router.session.SqlLoop;
import io.cellgate.router.session.SqlServer;
import io.cellgate.router.session.SqlServerOptions;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.sql.metadata.ActivityTable;
import io.cellgate.transport.Network;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one router: a control loop for tracking and admin requests, which no query can delay, and
 * several loops that each serve their MySQL connections over their own connections to the nodes.
 */
public final class RouterProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(RouterProcess.class);

  private RouterProcess() {}

  /** Runs the router {@code id} until the process is stopped or removed. */
  public static void run(
      ClusterConfig config, String id, Function<BinlogHost, BinlogSource> startBinlog)
      throws IOException, InterruptedException {
    ProcessContext context = ProcessContext.open(config, id, "router");
    if (isLeaving(context)) {
      throw new CommandException("'" + id + "' was removed from the cluster");
    }
    NettyEventLoop controlLoop =
        new EventLoops("control", 1, ProcessContext::haltProcess).getLoops().getFirst();
    NettyNetwork controlNetwork = new NettyNetwork(controlLoop, context.credentials());
    PositionClock clock = context.createClock();
    MachineNames machineNames =
        new MachineNames(
            context.process(),
            MachineNames.Resolver.SYSTEM,
            task -> Thread.ofPlatform().daemon().name("host-lookup").start(task));
    machineNames.refreshNames(config);
    ClusterMonitor monitor =
        controlLoop.callAndWait(() ->
            new ClusterMonitor(
                config.getTopology(),
                context.process().toRouterSpec(),
                processId -> machineNames.getMachineName(context.getCurrentConfig(), processId),
                controlLoop,
                controlNetwork,
                clock,
                context.counters()));
    if (config.getSettings().commitWait()) {
      monitor.getHoldPolicy().forceHolding();
    }
    PlacementView view = context.placement().getView();
    view.addListener(
        current -> controlLoop.execute(() -> monitor.setTopology(current.getTopology())));
    Map<NettyEventLoop, NettyNetwork> networks = new HashMap<>(Map.of(controlLoop, controlNetwork));
    int threadCount = config.getSettings().routerThreadCount();
    EventLoops loops =
        new EventLoops(
            "sql",
            threadCount > 0 ? threadCount : Runtime.getRuntime().availableProcessors(),
            ProcessContext::haltProcess);
    RouterMemory memory = RouterMemory.PROCESS;
    LOGGER.info("Memory budgets: {}", memory.createTree().formatBudgets());
    long cacheBytes =
        memory.getReadCacheBytes((long) config.getSettings().routerCacheMebibytes() << 20);
    ResultStore results = new ResultStore(config.getTopology().getShardCount(), cacheBytes);
    List<SqlLoop> sqlLoops = new ArrayList<>();
    List<RoutedCluster> clients = new ArrayList<>();
    var networkFactory =
        NettyNetwork.createFactoryWithReplyLimit(context.credentials(), memory.getReplyBytes());
    for (NettyEventLoop loop : loops.getLoops()) {
      NettyNetwork network = networkFactory.apply(loop);
      networks.put(loop, network);
      Network endpoint =
          new Multiplexer(loop, network, config.getTopology()::getProcessId).openEndpoint(id);
      context.enablePacing(loop);
      clients.add(loop.callAndWait(() -> new RoutedCluster(monitor, loop, endpoint, results)));
      sqlLoops.add(new SqlLoop(loop, clients.getLast()));
    }
    PrimaryProbe probe =
        sqlLoops
            .getFirst()
            .loop()
            .callAndWait(() -> new PrimaryProbe(clients.getFirst().getClient()));
    RouterLinks links =
        new RouterLinks(
            controlLoop,
            controlNetwork,
            () -> view.getConfig().getRouters().stream().map(ProcessConfig::id).toList());
    ClusterAdmin admin = new ClusterAdmin(view, context.credentials());
    SqlServer sqlServer = createSqlServer(context, sqlLoops, links, createPeers(context, admin));
    sqlServer.setBinlog(
        startBinlog.apply(
            new BinlogHost(
                id,
                context.process().site(),
                sqlLoops.getFirst().loop(),
                clients.getFirst(),
                sqlServer::getCatalog,
                () -> view.getConfig().getTopology(),
                context.credentials(),
                sqlServer.getQueryMemory())));
    sqlServer.getGate().watchCluster(monitor::getAvailabilityProblem);
    Supervisor supervisor =
        new Supervisor(
            context,
            new ProcessController(
                context,
                controlLoop,
                new RouterServer(monitor, probe, sqlServer),
                new PlacementAgent(context, () -> false),
                networks));
    sqlServer.startBalancing(loops, Math.max(1, threadCount), controlLoop);
    startListening(context, loops, sqlServer);
    StatusPage statusPage = new StatusPage(admin::getStatus, sqlServer::verifyReader);
    Map<String, Function<HttpHeaders, HttpPage>> pages = new HashMap<>(statusPage.getPages());
    pages.put("/accepting", _ -> checkAccepting(sqlServer.getGate()));
    supervisor.startListening(controlLoop, controlNetwork, pages);
    context.directory().markListening();
    while (!isLeaving(context)) {
      supervisor.runChecks();
      machineNames.refreshNames(context.getCurrentConfig());
      Thread.sleep(Duration.ofSeconds(1));
    }
    LOGGER.info("Stopping, because this router is being removed from the cluster");
  }

  private static boolean isLeaving(ProcessContext context) {
    return context.getCurrentConfig().getState(context.process().id()) != PlacementMap.State.ACTIVE;
  }

  /** HAProxy takes 404 to mean that existing connections continue, and new ones go elsewhere. */
  private static HttpPage checkAccepting(ClientGate gate) {
    if (!gate.canServeConnections()) {
      return HttpPage.createText(503, gate.getProblem());
    }
    return gate.isLeaving()
        ? HttpPage.createText(404, "it is drained or stopping")
        : HttpPage.createText(200, "accepting");
  }

  private static RouterPeers createPeers(ProcessContext context, ClusterAdmin admin) {
    return new RouterPeers() {
      @Override
      public Map<String, Optional<RouterActivity>> collectActivity(Set<ActivityTable> tables) {
        return admin.collectActivity(tables);
      }

      @Override
      public boolean confirmCatalog(long generation, long position) {
        ClusterConfig config = context.getCurrentConfig();
        List<String> ids =
            config.getRouters().stream()
                .map(ProcessConfig::id)
                .filter(id -> !id.equals(context.process().id()))
                .toList();
        // A router with another placement may know of a router that this one does not.
        return admin.isConfirmedByAll(
            ids,
            new AdminRequest.ConfirmCatalog(generation, position),
            config.getPlacementMap().computeDigest());
      }
    };
  }

  private static SqlServer createSqlServer(
      ProcessContext context, List<SqlLoop> sqlLoops, RouterLinks links, RouterPeers peers)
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
                : null,
            peers);
    return new SqlServer(options, sqlLoops, links, context.counters());
  }

  private static void startListening(ProcessContext context, EventLoops loops, SqlServer server) {
    ProcessConfig process = context.process();
    InetSocketAddress address = context.config().getListenAddress(process, process.mysqlPort());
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
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              server.getGate().waitForClients();
              server.close();
            }));
  }
}
