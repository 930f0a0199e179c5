package io.cellgate.transport.netty;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Connection;
import io.cellgate.transport.MalformedMessageException;
import io.cellgate.transport.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Framing, batching, keepalives and limits of one connection. Subclasses run the handshake. */
abstract sealed class NettyConnection extends ChannelInboundHandlerAdapter
    implements Connection, FrameDecoder.Receiver permits ClientConnection, ServerConnection {
  static final int WRITABLE_LIMIT_BYTES = 1 << 20;

  private static final long HANDSHAKE_TIMEOUT_NANOS = 4 * LIVENESS_TIMEOUT_NANOS;
  private static final int MAX_QUEUED_BYTES = MAX_MESSAGE_BYTES + (32 << 20);
  private static final int RETAINED_BUFFER_BYTES = 8 << 10;

  final NettyNetwork network;
  final Handshake handshake;

  private final FrameDecoder decoder = new FrameDecoder(this);
  private final Liveness liveness = new Liveness();
  private ByteWriter outbound = new ByteWriter();
  private @Nullable Channel channel;
  private @Nullable InjectedLink link;
  private @Nullable Handler handler;
  private boolean authenticated;
  private boolean closed;
  private boolean flushPending;
  private volatile boolean waitsForMemory;
  private boolean isLinkFull;
  private long handshakeNanos;
  private long establishedNanoTime;
  private long lastReceiveNanoTime;

  NettyConnection(NettyNetwork network, @Nullable Handler handler) {
    this.network = network;
    this.handshake = new Handshake(network.getCredentials(), network.getInstances());
    this.handler = handler;
  }

  /** Handles one frame that arrived before {@link #completeHandshake}. */
  abstract void onHandshakeFrame(ByteReader frame) throws Handshake.RefusedException;

  @Override
  public final void send(Message message) {
    if (closed) {
      return;
    }
    int payloadLength = FrameDecoder.writeFrame(message, outbound);
    liveness.recordSend(false);
    if (payloadLength > MAX_MESSAGE_BYTES || outbound.getSize() > MAX_QUEUED_BYTES) {
      abort("a message of " + payloadLength + " bytes exceeds the message or queue limit");
    } else {
      requestFlush();
    }
  }

  @Override
  public final boolean isWritable() {
    return outbound.getSize() < WRITABLE_LIMIT_BYTES
        && (channel == null || !authenticated || closed || channel.isWritable());
  }

  @Override
  public final boolean canQueue(long messageBytes) {
    return network.getRequestBuffers().canQueueReply(messageBytes);
  }

  /** Returns the bytes that are not yet in the socket. */
  final long getQueuedBytes() {
    if (channel == null || !channel.isActive()) {
      return outbound.getSize();
    }
    return outbound.getSize()
        + (channel.isWritable()
            ? Math.max(0, NettyNetwork.WATER_MARK.high() - channel.bytesBeforeUnwritable())
            : NettyNetwork.WATER_MARK.low() + channel.bytesBeforeWritable());
  }

  /** Returns the budget for the frames that this connection receives. */
  RequestBuffers getInboundBuffers() {
    return network.getRequestBuffers();
  }

  /** Callable from any thread. */
  final void setWaitsForMemory(boolean waits) {
    waitsForMemory = waits;
    runOnLoop(this::updateAutoRead);
  }

  /** Runs {@code task} at once if the caller is on this connection's loop, and otherwise later. */
  final void runOnLoop(Runnable task) {
    if (network.getLoop().getExecutor().inEventLoop()) {
      task.run();
    } else {
      network.getLoop().execute(task);
    }
  }

  private void updateAutoRead() {
    if (channel != null) {
      channel.config().setAutoRead(!waitsForMemory && !isLinkFull);
    }
  }

  @Override
  public final void close() {
    flush();
    if (closed) {
      return;
    }
    closed = true;
    outbound = new ByteWriter(0);
    network.removeConnection(this);
    if (link != null) {
      link.discardDeliveries();
    }
    if (channel != null) {
      var _ = channel.close();
    }
    network
        .getLoop()
        .execute(() -> {
          if (handler != null) {
            handler.onClose();
          }
        });
  }

  /** Closes without sending what is queued, and reports {@code reason}. */
  final void abort(String reason) {
    if (!closed) {
      network.reportFailure(getPeerId(), reason);
      outbound.truncate(0);
      close();
    }
  }

  final boolean isEstablishedAfter(long nanoTime) {
    return establishedNanoTime - nanoTime > 0;
  }

  final boolean isClosed() {
    return closed;
  }

  final Channel getChannel() {
    return requireNonNull(channel);
  }

  final void setHandler(Handler newHandler) {
    handler = newHandler;
  }

  final void sendHandshakeFrame(Message message) {
    ByteWriter frame = new ByteWriter();
    FrameDecoder.writeFrame(message, frame);
    writeToChannel(frame);
  }

  /**
   * Closes instead if an end has no instance number yet, or if what the handshake agreed on is
   * already outdated; the dialer then retries.
   */
  final void completeHandshake() throws Handshake.RefusedException {
    Map<String, Long> previousNumbers = network.getInstances().getNumbers();
    handshake.adoptClusterVersion();
    handshake.storeInstanceNumbers();
    if (!previousNumbers.equals(network.getInstances().getNumbers())) {
      network.closeOutdatedConnections();
    }
    if (handshake.hasUnconfirmedEnd() || handshake.isOutdated()) {
      close();
      return;
    }
    authenticated = true;
    establishedNanoTime = lastReceiveNanoTime;
    requestFlush();
  }

  final boolean isPeerInLocalSite() {
    Credentials credentials = network.getCredentials();
    Peer local = credentials.findPeer(credentials.localId());
    Peer peer = credentials.findPeer(getPeerId());
    return local != null && peer != null && local.site().equals(peer.site());
  }

  /** Applies the injected link to all that arrives from now on, if {@code peer} is remote. */
  final void injectLink(Peer peer) {
    Credentials credentials = network.getCredentials();
    InjectedLinks links = credentials.links();
    Peer local = credentials.findPeer(credentials.localId());
    if (links.isEnabled() && local != null && !local.site().equals(peer.site())) {
      link =
          new InjectedLink(
              network.getLoop(),
              links.getOneWayDelayNanos(),
              () -> links.isBlocked(peer.site(), local.site()),
              () -> getInboundBuffers().getLinkLimitBytes(this),
              reading -> {
                isLinkFull = !reading;
                updateAutoRead();
              });
    }
  }

  /** Closes after all that was received before the end of the stream has been delivered. */
  final void onEndOfStream() {
    if (link == null || closed) {
      close();
    } else {
      link.addDelivery(0, this::close);
    }
  }

  final void flush() {
    flushPending = false;
    if (authenticated && outbound.getSize() > 0) {
      if (getChannel().isActive()
          && getChannel().bytesBeforeWritable() + outbound.getSize() > MAX_QUEUED_BYTES) {
        abort("more than " + MAX_QUEUED_BYTES + " bytes are queued for it");
        return;
      }
      if (network.getLoop().getPacer().isPacedForClients()) {
        outbound.writeInt(FrameDecoder.PACED_BATCH);
      }
      writeToChannel(outbound);
      outbound.truncate(0);
      if (outbound.getBuffer().length > WRITABLE_LIMIT_BYTES) {
        outbound = new ByteWriter(RETAINED_BUFFER_BYTES);
      }
    }
  }

  final void onTick(long elapsedNanos, long stallNanos) {
    // A TLS handshake delivers no bytes here, and abandoning a slow one only repeats its cost.
    boolean isInTlsHandshake =
        !authenticated
            && channel != null
            && channel.isActive()
            && network.getCredentials().tls() != null;
    liveness.addElapsed(isInTlsHandshake ? 0 : elapsedNanos);
    liveness.addStall(stallNanos);
    if (waitsForMemory) {
      // This end has stopped reading, so the peer's silence means nothing.
      liveness.recordReceive(false);
    }
    RequestBuffers buffers = getInboundBuffers();
    // Any connection's timeout counts, since those that wait for memory cannot detect silence.
    if (authenticated
        && (liveness.isPeerUnresponsive()
            || (liveness.isFrameOverdue() && buffers.hasReservation(this)))) {
      buffers.abortFramesOf(getPeerId(), lastReceiveNanoTime);
    }
    if (liveness.isPeerUnresponsive()) {
      abort("the peer was unresponsive for " + liveness.getTimeoutNanos() / 1_000_000 + " ms");
    } else if (!authenticated) {
      handshakeNanos += elapsedNanos;
      if (handshakeNanos > HANDSHAKE_TIMEOUT_NANOS) {
        abort("the handshake timed out");
      }
    } else if (outbound.getSize() == 0) {
      if (outbound.getBuffer().length > RETAINED_BUFFER_BYTES) {
        outbound = new ByteWriter(RETAINED_BUFFER_BYTES);
      }
      Handler established = requireNonNull(handler);
      if (liveness.isKeepaliveDue(established::isIdle)) {
        boolean isIdle = established.isIdle();
        outbound.writeInt(isIdle ? FrameDecoder.IDLE_KEEPALIVE : FrameDecoder.KEEPALIVE);
        liveness.recordSend(isIdle);
        // A requested flush would wait for the loop's next task, which may be long.
        flush();
      }
    }
  }

  @Override
  public final int getMaxFrameBytes() {
    return authenticated ? MAX_MESSAGE_BYTES : Handshake.MAX_FRAME_BYTES;
  }

  @Override
  public final boolean tryReserveFrame(int frameBytes) {
    return !closed && getInboundBuffers().tryReserveFrame(this, frameBytes);
  }

  @Override
  public final void releaseFrame() {
    getInboundBuffers().releaseFrame(this);
  }

  @Override
  public final void onFrame(ByteReader payload) {
    if (closed || network.getLoop().hasFailed()) {
      return;
    }
    if (authenticated) {
      liveness.recordReceive(false);
      try {
        requireNonNull(handler).onMessage(payload);
      } catch (MalformedMessageException e) {
        abort("its message cannot be decoded: " + e.getMessage());
      }
      return;
    }
    try {
      onHandshakeFrame(payload);
    } catch (Handshake.RefusedException e) {
      abort(requireNonNull(e.getMessage()));
    } catch (IndexOutOfBoundsException _) {
      abort("its handshake is malformed");
    }
  }

  @Override
  public final void onKeepalive(boolean isPeerIdle) {
    liveness.recordReceive(isPeerIdle);
  }

  @Override
  public final void onPacedBatch() {
    if (authenticated) {
      network.getLoop().getPacer().recordPeerBatch();
    }
  }

  @Override
  public final void onInvalidLength(int length) {
    abort("frame length " + length + " is invalid; check that both ends have the same TLS setting");
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (closed) {
      var _ = context.close();
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (link != null && !closed) {
        byte[] bytes = ByteBufUtil.getBytes(input);
        link.addDelivery(bytes.length, () -> receiveBytes(bytes, bytes.length));
        return;
      }
      byte[] readBuffer = network.getReadBuffer();
      while (input.isReadable() && !closed) {
        int length = Math.min(input.readableBytes(), readBuffer.length);
        input.readBytes(readBuffer, 0, length);
        receiveBytes(readBuffer, length);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    onEndOfStream();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof Error) {
      network.getLoop().reportFatalError(error);
    } else if (error instanceof IOException && !(error instanceof SSLException)) {
      var _ = context.close();
    } else {
      // BoringSSL's own message does not say which check of a certificate failed.
      Throwable cause = error;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      abort("TLS failed: " + cause.getMessage());
    }
  }

  private void receiveBytes(byte[] bytes, int length) {
    lastReceiveNanoTime = network.getLoop().nanoTime();
    liveness.recordReceive(false);
    try {
      decoder.decode(bytes, length);
    } catch (Throwable error) {
      network.getLoop().reportFatalError(error);
    }
  }

  private void requestFlush() {
    if (!flushPending) {
      flushPending = true;
      network.requestFlush(this);
    }
  }

  private void writeToChannel(ByteWriter frames) {
    Channel target = getChannel();
    ByteBuf buffer = target.alloc().ioBuffer(frames.getSize());
    buffer.writeBytes(frames.getBuffer(), 0, frames.getSize());
    var _ = target.writeAndFlush(buffer, target.voidPromise());
  }
}
