package io.cellgate.workload.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Creates event loops, and non-blocking MySQL connections on them. */
public final class Connector implements AutoCloseable {
  private final ClientSettings settings;
  private final @Nullable SslContext tls;
  private final List<EventLoopGroup> groups = new CopyOnWriteArrayList<>();

  public Connector(ClientSettings settings) {
    this.settings = settings;
    Path authorityFile = settings.authorityFile();
    this.tls = authorityFile == null ? null : createTlsContext(authorityFile);
  }

  public EventLoop createLoop() {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("load", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    groups.add(group);
    return group.next();
  }

  /**
   * Starts to connect and log in. Only {@code loop} may call this and use the connection. If this
   * process cannot open a socket, the login fails with an {@link UncheckedIOException}.
   */
  public AsyncConnection connect(EventLoop loop, String host, int port) {
    AsyncConnection connection = new AsyncConnection(new Login(settings, tls, host, port));
    Channel channel;
    try {
      channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    } catch (ChannelException e) {
      String message =
          "cannot open a socket (%s). Raise the limit on open files, or lower the rate"
              .formatted(e.getMessage());
      connection.closeWithCause(new UncheckedIOException(message, new IOException(message, e)));
      return connection;
    }
    ChannelFactory<Channel> channelFactory = () -> channel;
    connection.attachChannel(
        new Bootstrap()
            .group(loop)
            .channelFactory(channelFactory)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(connection)
            .connect(host, port));
    return connection;
  }

  /** Closes all connections, and waits for the threads to end. */
  @Override
  public void close() {
    groups.stream()
        .map(group -> group.shutdownGracefully(0, 5, SECONDS))
        .toList()
        .forEach(termination -> termination.syncUninterruptibly());
  }

  private static SslContext createTlsContext(Path authorityFile) {
    try {
      SslContext context =
          SslContextBuilder.forClient()
              .trustManager(authorityFile.toFile())
              .endpointIdentificationAlgorithm("HTTPS")
              .build();
      // Each login stands for another client, which has no session to resume.
      if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
        sessions.setSessionCacheEnabled(false);
      }
      return context;
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot trust the certificate " + authorityFile, e);
    }
  }
}
