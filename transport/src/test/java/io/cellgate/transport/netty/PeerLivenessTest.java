package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PeerLivenessTest {
  @Test
  void kernelGivesUpOnIdlePeerWithinOneMinute() throws Exception {
    runWithPeer(channel -> {
      EpollSocketChannelConfig options = channel.config();
      assertThat(options.isKeepAlive()).isTrue();
      assertThat(options.getTcpKeepIdle() + options.getTcpKeepCnt() * options.getTcpKeepIntvl())
          .isLessThan(60);
      assertThat(PeerLiveness.isUnresponsive(channel)).isFalse();
    });
  }

  /** Between two probes of a closed window, a live peer is as silent as a lost one. */
  @Test
  void peerWithUnreadDataIsStalledBeforeAnyProbeFails() throws Exception {
    runWithPeer(channel -> {
      assertThat(PeerLiveness.isStalled(channel, Duration.ZERO)).isFalse();
      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
      assertTimeoutPreemptively(
          Duration.ofMinutes(1),
          () -> {
            while (!PeerLiveness.isStalled(channel, Duration.ofMillis(500))) {
              Thread.sleep(10);
            }
          });
      assertThat(PeerLiveness.isUnresponsive(channel)).isFalse();
    });
  }

  /** Runs {@code check} on an accepted connection whose peer reads nothing. */
  private static void runWithPeer(Consumer<EpollSocketChannel> check) throws Exception {
    assumeTrue(Epoll.isAvailable());
    CompletableFuture<EpollSocketChannel> accepted = new CompletableFuture<>();
    try (EventLoops loops = new EventLoops("test", 1, accepted::completeExceptionally)) {
      Channel listener =
          PeerLiveness.enableKeepAlive(EventLoops.createServerBootstrap())
              .group(loops.getGroup())
              .channel(EventLoops.getServerChannelType())
              .childHandler(
                  new ChannelInitializer<EpollSocketChannel>() {
                    @Override
                    protected void initChannel(EpollSocketChannel channel) {
                      accepted.complete(channel);
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      try (Socket client = new Socket()) {
        client.connect(listener.localAddress());
        check.accept(accepted.get(60, SECONDS));
      }
    }
  }
}
