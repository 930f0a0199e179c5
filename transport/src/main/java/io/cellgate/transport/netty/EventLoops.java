package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** The event loop threads of a process. */
public final class EventLoops implements AutoCloseable {
  private final IoBackend backend;
  private final EventLoopGroup group;
  private final ExecutorService blockingExecutor;
  private final List<NettyEventLoop> loops = new ArrayList<>();

  public EventLoops(String threadName, int loopCount, Consumer<Throwable> onFatalError) {
    this(threadName, loopCount, IoBackend.createDefault(), onFatalError);
  }

  /**
   * Starts {@code loopCount} daemon threads.
   *
   * @param onFatalError receives each exception that escapes a task or a connection handler
   */
  public EventLoops(
      String threadName, int loopCount, IoBackend backend, Consumer<Throwable> onFatalError) {
    this.backend = backend;
    group =
        new MultiThreadIoEventLoopGroup(
            loopCount, new DefaultThreadFactory(threadName, true), backend.handlerFactory());
    // No queue: a log fsync must not wait behind an engine flush. Callers bound their own calls.
    blockingExecutor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name(threadName + "-blocking-", 0).daemon().factory());
    for (EventExecutor executor : group) {
      loops.add(
          new NettyEventLoop(
              (io.netty.channel.EventLoop) executor, backend, blockingExecutor, onFatalError));
    }
  }

  public IoBackend getBackend() {
    return backend;
  }

  public EventLoopGroup getGroup() {
    return group;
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
