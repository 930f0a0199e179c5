package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EventLoopsTest {
  private static final int CONNECTION_COUNT = 50;

  /** Timers are fetched once in a pass, after its I/O. */
  @Test
  void chainOfTasksYieldsToTheNextPass() throws Exception {
    CompletableFuture<Integer> firstPassCount = new CompletableFuture<>();
    try (EventLoops loops = new EventLoops("test", 1, firstPassCount::completeExceptionally)) {
      NettyEventLoop loop = loops.getLoops().getFirst();
      loop.execute(
          new Runnable() {
            private int runCount;

            @Override
            public void run() {
              if (runCount++ == 0) {
                loop.executeAfterIo(() -> firstPassCount.complete(runCount));
              }
              long endNanoTime = System.nanoTime() + MILLISECONDS.toNanos(1);
              while (System.nanoTime() - endNanoTime < 0) {
                Thread.onSpinWait();
              }
              if (!firstPassCount.isDone()) {
                loop.execute(this);
              }
            }
          });

      // Netty reads its clock after every 64 tasks, and queues the timer behind one more.
      assertThat(firstPassCount.get(30, SECONDS)).isLessThanOrEqualTo(2 * 64 + 1);
    }
  }

  @Test
  @Timeout(120)
  void taskOfAnotherThreadRunsDuringARoutersPause() throws Exception {
    CompletableFuture<Boolean> hasRun = new CompletableFuture<>();
    try (EventLoops loops = new EventLoops("test", 1, hasRun::completeExceptionally)) {
      NettyEventLoop loop = loops.getLoops().getFirst();
      Thread thread =
          loop.callAndWait(() -> {
            Thread.sleep(Duration.ofNanos(LoopPacer.WINDOW_NANOS));
            loop.getPacer().setIntervalNanos(SECONDS.toNanos(60));
            for (int index = 0; index < 1000; index++) {
              loop.getPacer().recordCommand(Long.MAX_VALUE, 0);
            }
            return Thread.currentThread();
          });
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }

      loop.execute(() -> {
        hasRun.complete(loop.getPacer().isPacedForClients());
        loop.getPacer().setIntervalNanos(0);
        loop.executeAfterIo(() -> {});
      });

      assertThat(hasRun.get(30, SECONDS)).isTrue();
    }
  }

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
