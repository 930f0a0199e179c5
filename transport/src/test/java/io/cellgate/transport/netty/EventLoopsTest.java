package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
  private static final int CONNECTION_COUNT = 50;

  @Test
  void onePassAcceptsEveryPendingConnection() throws Exception {
    CompletableFuture<Integer> firstPassCount = new CompletableFuture<>();
    try (EventLoops loops = new EventLoops("test", 1, firstPassCount::completeExceptionally)) {
      Channel listener =
          EventLoops.createServerBootstrap()
              .group(loops.getGroup())
              .channel(EventLoops.getServerChannelType())
              .option(ChannelOption.AUTO_READ, false)
              .handler(
                  new ChannelInboundHandlerAdapter() {
                    private int acceptedCount;

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object child) {
                      acceptedCount++;
                      ((Channel) child).unsafe().closeForcibly();
                    }

                    @Override
                    public void channelReadComplete(ChannelHandlerContext context) {
                      firstPassCount.complete(acceptedCount);
                    }
                  })
              .childHandler(new ChannelInboundHandlerAdapter())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      InetSocketAddress address = (InetSocketAddress) listener.localAddress();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        new Socket(address.getAddress(), address.getPort()).close();
      }

      listener.config().setAutoRead(true);

      assertThat(firstPassCount.get(30, SECONDS)).isEqualTo(CONNECTION_COUNT);
    }
  }
}
