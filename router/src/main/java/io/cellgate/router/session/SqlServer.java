package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.DurationHistogram;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.mysql.CursorStorage;
import io.cellgate.mysql.MysqlConnection;
import io.cellgate.mysql.ServerSettings;
import io.cellgate.router.binlog.BinlogSource;
import io.cellgate.router.binlog.ConsumerStatus;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.metadata.ActivityTable;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.PeerLiveness;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A router's MySQL endpoint. Each connection belongs to one event loop at a time. */
public final class SqlServer implements AutoCloseable {
  private static final long MAX_CURSOR_BYTES = 8L << 30;

  private static final long HTTP_ACCOUNT_TIMEOUT_SECONDS = 2;
  private static final long DESCRIPTOR_COUNT_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final ServerState server;
  private final ServerSettings settings;
  private final CatalogRefresher catalogRefresher;
  private final Map<io.netty.channel.EventLoop, LoopState> loopsByChannelLoop = new HashMap<>();

  private @Nullable Channel listener;

  public SqlServer(
      SqlServerOptions options, List<SqlLoop> loops, RouterLinks links, Counters counters) {
    server = new ServerState(options, loops, links, counters);
    catalogRefresher =
        new CatalogRefresher(
            loops.getFirst().loop(),
            loops.getFirst().cluster(),
            server.catalogs,
            server.privateTables);
    SessionLimits limits = options.limits();
    settings =
        new ServerSettings(
            SystemVariables.VERSION,
            createTls(options.tls(), loops.size()),
            options.requireTls(),
            limits.maxPacketBytes(),
            limits.maxPreparedStatements(),
            limits.loginTimeout(),
            limits.writeTimeout(),
            server.memoryBudget,
            new SharedBudget("unread rows", 2 * limits.sharedMemoryBytes()),
            server.clientMemory.connectionBuffers,
            new CursorStorage(
                Path.of(System.getProperty("java.io.tmpdir")),
                MAX_CURSOR_BYTES,
                server.descriptors,
                Thread::startVirtualThread));
    for (int index = 0; index < loops.size(); index++) {
      loopsByChannelLoop.put(loops.get(index).loop().getExecutor(), server.loops.get(index));
    }
  }

  /**
   * Half as many threads as query loops, so that a burst of logins leaves those most of the CPU.
   */
  private static ServerSettings.@Nullable Tls createTls(
      @Nullable SslContext context, int loopCount) {
    return context == null
        ? null
        : new ServerSettings.Tls(
            context, new EventLoops("tls", Math.ceilDiv(loopCount, 2), _ -> {}).getGroup());
  }

  /** Returns the last refusal that a client got, or an empty string. */
  public String describeLastRefusal() {
    return server.counters.describeLastRefusal();
  }

  public Map<String, DurationHistogram.Snapshot> getStatementDurations() {
    return server.statementDurations.takeSnapshots();
  }

  /** Must precede {@link #listen}. */
  public void setBinlog(BinlogSource binlog) {
    server.binlog = binlog;
  }

  public List<ConsumerStatus> listBinlogConsumers() {
    BinlogSource binlog = server.binlog;
    return binlog == null ? List.of() : binlog.listConsumers();
  }

  /** Blocks, so it is not for an event loop. */
  public RouterActivity readActivity(Set<ActivityTable> tables) {
    CompletableFuture<List<RouterActivity>> loops = new CompletableFuture<>();
    server.visitLoops(
        loop -> List.of(RouterActivity.readLoop(loop, tables)),
        server.loops.getFirst(),
        Callback.of(loops::complete, loops::completeExceptionally));
    return RouterActivity.mergeLoops(loops.join());
  }

  public Catalog getCatalog() {
    return server.catalogs.getCatalog();
  }

  public SharedBudget getQueryMemory() {
    return server.clientMemory.queries;
  }

  public ClientGate getGate() {
    return server.gate;
  }

  /**
   * Serves the clients on as few of the loops as carry their load, but at least {@code
   * minLoopCount}.
   *
   * @param loops those that the constructor was given
   * @param timerLoop another loop, whose timers a saturated one does not delay
   */
  public void startBalancing(EventLoops loops, int minLoopCount, NettyEventLoop timerLoop) {
    server.moves.startBalancing(minLoopCount, timerLoop, loops::setActiveCount);
  }

  /**
   * Blocks until {@code address} is bound, and returns it with its port.
   *
   * @param group the group whose loops the constructor was given
   */
  public InetSocketAddress listen(
      EventLoopGroup group,
      ChannelFactory<? extends ServerChannel> channelFactory,
      InetSocketAddress address) {
    Channel channel =
        PeerLiveness.enableKeepAlive(EventLoops.createServerBootstrap())
            .group(group)
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel clientChannel) {
                    acceptClient(clientChannel);
                  }
                })
            .bind(address)
            .syncUninterruptibly()
            .channel();
    listener = channel;
    catalogRefresher.start();
    server.kills.startListening();
    server.loops.forEach(loop -> loop.loop.execute(loop::checkClients));
    server.loops.getFirst().loop.execute(server.gate::checkCluster);
    server.loops.getFirst().loop.execute(this::countDescriptors);
    return (InetSocketAddress) channel.localAddress();
  }

  /**
   * Returns whether the cached catalog has reached {@code generation}. Otherwise starts to read the
   * catalog at {@code position}, which has.
   */
  public boolean requestCatalog(long generation, long position) {
    boolean isCached = server.catalogs.getCatalog().getGeneration() >= generation;
    if (!isCached) {
      catalogRefresher.requestCatalog(position);
    }
    return isCached;
  }

  /** Returns whether {@code user} may read and has {@code password}. Not for an event loop. */
  public boolean verifyReader(String user, String password) {
    // Only the right password makes the thread wait.
    boolean isAccepted =
        isCachedReader(user, password)
            && (user.equals(Account.ROOT_USER)
                || (awaitAccounts(user) && isCachedReader(user, password)));
    server.counters.failedLogins.add(isAccepted ? 0 : 1);
    return isAccepted;
  }

  private boolean isCachedReader(String user, String password) {
    Account account = server.findAccount(server.catalogs.getCatalog(), user);
    return account != null
        && account.grants().getGlobalLevel() != AccessLevel.NONE
        && account.passwordHash().verifyPassword(password);
  }

  /** Blocks, and returns whether the cached accounts are fresh. */
  private boolean awaitAccounts(String user) {
    LoopState loop = server.loops.getFirst();
    CompletableFuture<Boolean> isFresh = new CompletableFuture<>();
    loop.loop.execute(() ->
        loop.getAccountFreshness(Staleness.REPLICA_READ)
            .awaitAccounts(
                user, Callback.of(_ -> isFresh.complete(true), _ -> isFresh.complete(false))));
    return isFresh.completeOnTimeout(false, HTTP_ACCOUNT_TIMEOUT_SECONDS, SECONDS).join();
  }

  ServerState getState() {
    return server;
  }

  /** Stops listening and closes every connection. Blocks, so it is not for an event loop. */
  @Override
  public void close() {
    catalogRefresher.stop();
    if (listener != null) {
      listener.close().syncUninterruptibly();
    }
    loopsByChannelLoop.forEach(
        (channelLoop, loop) -> channelLoop.submit(loop::closeSessions).syncUninterruptibly());
    if (settings.tls() != null) {
      var _ = settings.tls().handshakeLoops().shutdownGracefully();
    }
    if (server.readLog != null) {
      server.readLog.close();
    }
  }

  private void acceptClient(Channel channel) {
    LoopState loop = requireNonNull(loopsByChannelLoop.get(channel.eventLoop()));
    int id = server.connectionIds.allocateId();
    var _ = channel.closeFuture().addListener(_ -> server.connectionIds.releaseId(id));
    MysqlConnection connection = new MysqlConnection(channel, id, settings, loop.clientBatch);
    InetAddress address =
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null;
    String problem = acquireConnectionPermits();
    if (problem == null) {
      var _ = channel.closeFuture().addListener(_ -> server.descriptors.release());
      server.counters.connections.increment();
      Session session = new Session(server, loop, connection);
      loop.sessions.put(id, session);
      loop.pendingLogins.add(id, address);
      connection.start(session);
    } else if (!loop.pendingLogins.tryCloseOldest(address, () -> acceptIfActive(channel))) {
      server.refuseClient(connection, problem);
    }
  }

  private void acceptIfActive(Channel channel) {
    if (channel.isActive()) {
      acceptClient(channel);
    }
  }

  /**
   * Takes a descriptor and a connection permit and returns null, or describes the reached limit.
   */
  private @Nullable String acquireConnectionPermits() {
    if (!server.descriptors.tryAcquire()) {
      return server.descriptors.describeLimit();
    }
    String problem = server.clientMemory.acquireConnection();
    if (problem != null) {
      server.descriptors.release();
    }
    return problem;
  }

  /** Repeats, since the connections to nodes are opened as they are needed. */
  private void countDescriptors() {
    Thread.startVirtualThread(server.descriptors::countOtherDescriptors);
    server.loops.getFirst().loop.schedule(DESCRIPTOR_COUNT_INTERVAL_NANOS, this::countDescriptors);
  }
}
