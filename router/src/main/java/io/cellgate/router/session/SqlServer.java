package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.runtime.Counters;
import io.cellgate.mysql.CursorStorage;
import io.cellgate.mysql.MysqlConnection;
import io.cellgate.mysql.ProtocolError;
import io.cellgate.mysql.ServerSettings;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.catalog.Account;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.PeerLiveness;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A router's MySQL endpoint. Each connection stays on the event loop that accepted it. */
public final class SqlServer implements AutoCloseable {
  private static final long MAX_CURSOR_BYTES = 8L << 30;

  private final ServerState server;
  private final ServerSettings settings;
  private final CatalogRefresher catalogRefresher;
  private final Map<io.netty.channel.EventLoop, LoopState> loopsByChannelLoop = new HashMap<>();

  /** Starts at random, so that a KILL that reaches another router is unlikely to match there. */
  private final AtomicInteger lastConnectionId =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 30));

  private @Nullable Channel listener;

  public SqlServer(SqlServerOptions options, List<SqlLoop> loops, Counters counters) {
    server = new ServerState(options, loops, counters);
    catalogRefresher =
        new CatalogRefresher(
            loops.getFirst().loop(),
            loops.getFirst().cluster(),
            server.catalogs,
            server.accountLease);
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
            new CursorStorage(
                Path.of(System.getProperty("java.io.tmpdir")),
                MAX_CURSOR_BYTES,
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

  public ClientGate getGate() {
    return server.gate;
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
    server.loops.forEach(loop -> loop.loop.execute(loop::checkClients));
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

  /** Returns whether {@code user} is known to have read rights and {@code password}. */
  public boolean verifyReader(String user, String password) {
    boolean isCurrent = user.equals(Account.ROOT_USER) || server.accountLease.isValid();
    Account account = server.findAccount(server.catalogs.getCatalog(), user);
    boolean isAccepted =
        isCurrent
            && account != null
            && account.level() != AccessLevel.NONE
            && account.passwordHash().verifyPassword(password);
    server.counters.failedLogins.add(isAccepted ? 0 : 1);
    return isAccepted;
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
    int id = lastConnectionId.updateAndGet(lastId -> lastId % Integer.MAX_VALUE + 1);
    MysqlConnection connection = new MysqlConnection(channel, id, settings, loop.responseBatch);
    if (server.connectionPermits.tryAcquire()) {
      server.counters.connections.increment();
      Session session = new Session(server, loop, connection);
      loop.sessions.put(id, session);
      connection.start(session);
    } else {
      server.counters.refusedConnections.increment();
      connection.closeWithError(
          ProtocolError.TOO_MANY_CONNECTIONS.toException(
              "Too many connections: the limit is " + server.options.limits().maxConnections()));
    }
  }
}
