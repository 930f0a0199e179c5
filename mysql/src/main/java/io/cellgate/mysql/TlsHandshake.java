package io.cellgate.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Moves a channel to another event loop for its TLS handshake, and back. A handshake takes about a
 * millisecond, mostly in code that the TLS engine cannot delegate to an executor.
 */
// A failed operation closes the channel, and the connection learns of that when it returns.
@SuppressWarnings("FutureReturnValueIgnored")
final class TlsHandshake extends ChannelInboundHandlerAdapter {
  private final Channel channel;
  private final ServerSettings.Tls tls;
  private final EventLoop queryLoop;
  private final EventLoop handshakeLoop;
  private final Consumer<List<Object>> onFinished;

  /**
   * What was read before the TLS handler was added, and later what it decrypted in the handshake's
   * last read. Reading is off in both periods, but one more read can happen.
   */
  private final List<Object> messages = new ArrayList<>();

  private volatile boolean isAborted;

  /** Whether the channel is registered with {@link #handshakeLoop}, which alone uses this field. */
  private boolean isNegotiating;

  /**
   * @param onFinished runs once on the channel's present loop, also after a failure or a close,
   *     with the decrypted messages that it must release. The channel is then not reading
   */
  TlsHandshake(Channel channel, ServerSettings.Tls tls, Consumer<List<Object>> onFinished) {
    this.channel = channel;
    this.queryLoop = channel.eventLoop();
    this.tls = tls;
    this.handshakeLoop = tls.handshakeLoops().next();
    this.onFinished = onFinished;
  }

  /**
   * Starts from a task. Later handlers get no event meanwhile. {@code received} followed the TLS
   * request.
   */
  void start(ByteBuf received) {
    channel.config().setAutoRead(false);
    messages.add(received);
    channel.pipeline().addFirst(this);
    moveChannel(handshakeLoop, this::runHandshake);
  }

  /** Closes the channel, unless it is already returning to its query loop. */
  void abort() {
    isAborted = true;
    handshakeLoop.execute(() -> {
      if (isNegotiating) {
        channel.close();
      }
    });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    messages.add(message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {}

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {}

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void runHandshake() {
    List<Object> encrypted = List.copyOf(messages);
    messages.clear();
    if (isAborted) {
      channel.close();
    }
    if (!channel.isActive()) {
      encrypted.forEach(ReferenceCountUtil::release);
      queryLoop.execute(this::finish);
      return;
    }
    isNegotiating = true;
    SslHandler handler = tls.context().newHandler(channel.alloc());
    handler
        .handshakeFuture()
        .addListener(result -> {
          isNegotiating = false;
          channel.config().setAutoRead(false);
          if (result.isSuccess()) {
            moveChannel(queryLoop, () -> queryLoop.execute(this::finish));
          } else {
            channel.close();
            channel.closeFuture().addListener(_ -> queryLoop.execute(this::finish));
          }
        });
    channel.pipeline().addFirst(handler);
    channel.config().setAutoRead(true);
    encrypted.forEach(channel.pipeline()::fireChannelRead);
    // The TLS handler flushes its answer only at the end of a read.
    channel.pipeline().fireChannelReadComplete();
  }

  private void finish() {
    if (channel.isActive()) {
      channel.pipeline().remove(this);
    }
    onFinished.accept(messages);
  }

  /**
   * Runs {@code next} on {@code target} once the channel is there, or anywhere if it has closed.
   */
  private void moveChannel(EventLoop target, Runnable next) {
    channel
        .deregister()
        .addListener(_ -> {
          if (channel.isOpen()) {
            target.register(channel).addListener(_ -> next.run());
          } else {
            next.run();
          }
        });
  }
}
