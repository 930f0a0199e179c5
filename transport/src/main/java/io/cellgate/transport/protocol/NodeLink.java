package io.cellgate.transport.protocol;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Multiplexed requests to one node, over a connection that is opened on demand. */
public final class NodeLink implements Connection.Handler {
  /** The request id of a message that has no answer, in either direction. */
  public static final long ONE_WAY = 0;

  private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** A request or a reply, with the sender's clock. */
  public record Frame(long requestId, long position, Message body) implements Message {
    @Override
    public void writeTo(ByteWriter writer) {
      body.writeTo(writer.writeVarLong(requestId).writeLong(position));
    }
  }

  /** The start of a {@link Frame}. Its position is valid only if the body can be decoded too. */
  public record Envelope(long requestId, long position) {
    public static Envelope readFrom(ByteReader reader) {
      return new Envelope(reader.readVarLong(), PositionClock.readPosition(reader));
    }
  }

  private final String nodeId;
  private final EventLoop loop;
  private final Network network;
  private final PositionClock clock;
  private final Consumer<Request> onNotification;
  private final PendingCalls calls = new PendingCalls();
  private @Nullable Connection connection;
  private long reconnectNanoTime;

  public NodeLink(
      String nodeId,
      EventLoop loop,
      Network network,
      PositionClock clock,
      Consumer<Request> onNotification) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.network = network;
    this.clock = clock;
    this.onNotification = onNotification;
    this.reconnectNanoTime = loop.nanoTime();
  }

  public String getNodeId() {
    return nodeId;
  }

  /** Sends {@code request}. The callback runs once and later, at the latest on disconnection. */
  public void call(Request request, Consumer<Reply> callback) {
    if (ensureConnected()) {
      writeRequest(calls.addCall(callback), request);
    } else {
      loop.execute(() -> callback.accept(new Reply.Unavailable(false)));
    }
  }

  /** Sends a request that has no answer. It can be lost. */
  public void send(Request request) {
    if (ensureConnected()) {
      writeRequest(ONE_WAY, request);
    }
  }

  /** Returns whether the connection failed moments ago, so that a call would fail at once. */
  public boolean isBackingOff() {
    return connection == null && loop.nanoTime() - reconnectNanoTime < 0;
  }

  public boolean isWritable() {
    return connection == null || connection.isWritable();
  }

  public int getPendingCount() {
    return calls.getCallCount();
  }

  public void close() {
    if (connection != null) {
      connection.close();
    }
  }

  /** Sends {@code body} in the envelope that requests and replies share. */
  public static void writeFrame(
      Connection connection, long requestId, PositionClock clock, Message body) {
    connection.send(new Frame(requestId, clock.getPosition(), body));
  }

  @Override
  public void onMessage(ByteReader message) {
    Envelope envelope = decodeMessage(message, Envelope::readFrom);
    if (envelope.requestId() == ONE_WAY) {
      Request notification = decodeMessage(message, Request::readFrom);
      clock.observe(envelope.position());
      onNotification.accept(notification);
      return;
    }
    // The callback of a malformed reply must remain for onClose.
    Reply reply = decodeMessage(message, Reply::readFrom);
    clock.observe(envelope.position());
    Consumer<Reply> callback = calls.removeCall(envelope.requestId());
    if (callback != null) {
      callback.accept(reply);
    }
  }

  @Override
  public void onClose() {
    connection = null;
    reconnectNanoTime = loop.nanoTime() + RECONNECT_DELAY_NANOS;
    calls.removeAllCalls().forEach(callback -> callback.accept(new Reply.Unavailable(true)));
  }

  @Override
  public boolean isIdle() {
    return calls.getCallCount() == 0;
  }

  private boolean ensureConnected() {
    if (connection == null && !isBackingOff()) {
      connection = network.connect(nodeId, Service.SHARD, this);
    }
    return connection != null;
  }

  private void writeRequest(long requestId, Request request) {
    writeFrame(requireNonNull(connection), requestId, clock, request);
  }
}
