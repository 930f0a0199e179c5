package io.cellgate.transport.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;

/** The kernel interface of an event loop, with the channel types that it needs. */
public record IoBackend(
    IoHandlerFactory handlerFactory,
    Class<? extends ServerSocketChannel> serverChannelType,
    Class<? extends SocketChannel> channelType) {
  /** Returns epoll on Linux, and NIO elsewhere. */
  public static IoBackend createDefault() {
    return Epoll.isAvailable()
        ? new IoBackend(
            EpollIoHandler.newFactory(), EpollServerSocketChannel.class, EpollSocketChannel.class)
        : new IoBackend(
            NioIoHandler.newFactory(), NioServerSocketChannel.class, NioSocketChannel.class);
  }

  /**
   * Returns io_uring where the kernel allows it. It shares system calls among many busy sockets,
   * but costs more on an idle loop. See journal/read-path.md.
   */
  public static IoBackend createForManySockets() {
    return IoUring.isAvailable()
        ? new IoBackend(
            IoUringIoHandler.newFactory(),
            IoUringServerSocketChannel.class,
            IoUringSocketChannel.class)
        : createDefault();
  }
}
