package io.cellgate.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.nio.NioChannelOption;
import java.time.Duration;
import java.util.function.Predicate;
import jdk.net.ExtendedSocketOptions;

/**
 * Detects that the host of a TCP peer is gone, for protocols without heartbeats. TCP_USER_TIMEOUT
 * would also disconnect a peer that is alive and only reads slowly.
 */
public final class PeerLiveness {
  private static final int IDLE_SECONDS = 20;
  private static final int PROBE_INTERVAL_SECONDS = 5;
  private static final int PROBE_COUNT = 4;

  /** How long a peer may acknowledge nothing. */
  public static final Duration TIMEOUT =
      Duration.ofSeconds(IDLE_SECONDS + PROBE_COUNT * PROBE_INTERVAL_SECONDS);

  private PeerLiveness() {}

  /** Makes the kernel close an accepted connection that is idle and exceeds {@link #TIMEOUT}. */
  public static ServerBootstrap enableKeepAlive(ServerBootstrap bootstrap) {
    boolean isEpoll = Epoll.isAvailable();
    return bootstrap
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(
            isEpoll
                ? EpollChannelOption.TCP_KEEPIDLE
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
            IDLE_SECONDS)
        .childOption(
            isEpoll
                ? EpollChannelOption.TCP_KEEPINTVL
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
            PROBE_INTERVAL_SECONDS)
        .childOption(
            isEpoll
                ? EpollChannelOption.TCP_KEEPCNT
                : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
            PROBE_COUNT);
  }

  /**
   * Returns whether the peer has exceeded {@link #TIMEOUT} while data is in flight, when the kernel
   * sends no keepalive and retransmits for 15 minutes. Always false without epoll.
   */
  public static boolean isUnresponsive(Channel channel) {
    return exceedsAckTimeout(
        channel, TIMEOUT, info -> Math.max(info.retransmits(), info.probes()) > 1);
  }

  /**
   * Returns whether the peer has exceeded {@code timeout} while data is waiting for it. A live peer
   * does so after it has read nothing for over twice as long, since the kernel's probes of a closed
   * window become rarer. They reveal a lost host only after up to 4 minutes.
   */
  public static boolean isStalled(Channel channel, Duration timeout) {
    return exceedsAckTimeout(channel, timeout, info -> info.backoff() > 0);
  }

  private static boolean exceedsAckTimeout(
      Channel channel, Duration timeout, Predicate<EpollTcpInfo> expectsAnswer) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return false;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      return info.lastAckRecv() >= timeout.toMillis() && expectsAnswer.test(info);
    } catch (ChannelException _) {
      return true;
    }
  }
}
