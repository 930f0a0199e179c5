package io.cellgate.transport.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The event loop threads of a process: epoll on Linux, NIO elsewhere. */
public final class EventLoops implements AutoCloseable {
  private static final int MAX_ACCEPTS_PER_PASS = 128;

  /**
   * With Netty's default of 1 s, a chain of tasks keeps the loop from I/O for longer than a lease.
   */
  private static final long MAX_TASK_MILLIS_PER_PASS = 100;

  private final EventLoopGroup group;
  private final ExecutorService blockingExecutor;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final AtomicInteger registrationCount = new AtomicInteger();
  private volatile int activeCount;

  /**
   * Starts {@code loopCount} daemon threads.
   *
   * @param onFatalError receives each exception that escapes a task or a connection handler
   */
  public EventLoops(String threadName, int loopCount, Consumer<Throwable> onFatalError) {
    IoHandlerFactory handlerFactory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    LatencyTolerance tolerance = new LatencyTolerance();
    Map<Executor, LoopPacer> pacers = new HashMap<>();
    IoHandlerFactory pacedFactory =
        executor ->
            new PacedIoHandler(
                handlerFactory.newHandler(executor),
                pacers.computeIfAbsent(executor, _ -> new LoopPacer(tolerance)));
    activeCount = loopCount;
    group =
        new MultiThreadIoEventLoopGroup(
            loopCount, new DefaultThreadFactory(threadName, true), pacedFactory) {
          @Override
          public IoEventLoop next() {
            int index = Math.floorMod(registrationCount.getAndIncrement(), activeCount);
            return (IoEventLoop) loops.get(index).getExecutor();
          }

          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory factory, Object... arguments) {
            return new SingleThreadIoEventLoop(
                this,
                executor,
                factory,
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                MAX_TASK_MILLIS_PER_PASS);
          }
        };
    // No queue: a log fsync must not wait behind an engine flush. Callers bound their own calls.
    blockingExecutor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name(threadName + "-blocking-", 0).daemon().factory());
    for (EventExecutor executor : group) {
      loops.add(
          new NettyEventLoop(
              (io.netty.channel.EventLoop) executor,
              requireNonNull(pacers.get(executor)),
              blockingExecutor,
              onFatalError));
    }
  }

  public static Class<? extends ServerSocketChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Netty's epoll transport by default accepts one connection per pass of its loop, which is a few
   * dozen per second on a busy one.
   */
  public static ServerBootstrap createServerBootstrap() {
    return new ServerBootstrap()
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_PASS));
  }

  public static Class<? extends SocketChannel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public EventLoopGroup getGroup() {
    return group;
  }

  /** Makes {@link #getGroup} register new channels with only the first {@code loopCount} loops. */
  public void setActiveCount(int loopCount) {
    activeCount = loopCount;
  }

  public List<NettyEventLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  /** Closes all channels and waits for the threads to end. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    blockingExecutor.close();
  }
}
