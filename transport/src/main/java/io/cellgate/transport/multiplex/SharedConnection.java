package io.cellgate.transport.multiplex;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.multiplex.ChannelFrame.Kind;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The channels on one connection between two processes. The dialing process opens them all, never
 * reuses an id, and closes the connection with its last channel.
 */
final class SharedConnection implements Connection.Handler {
  private static final Kind[] KINDS = Kind.values();

  /** Returns the acceptor of a channel between two endpoints, or null to refuse it. */
  @FunctionalInterface
  interface AcceptorLookup {
    @Nullable Function<Connection, Connection.Handler> findAcceptor(
        String remoteId, String localId);
  }

  private final EventLoop loop;
  private final IntObjectMap<Channel> channels = new IntObjectHashMap<>();
  private final @Nullable AcceptorLookup acceptors;
  private @Nullable Connection connection;
  private int lastChannelId;
  private boolean closed;
  private boolean failed;
  private long failureNanoTime;

  private SharedConnection(EventLoop loop, @Nullable AcceptorLookup acceptors) {
    this.loop = loop;
    this.acceptors = acceptors;
  }

  static SharedConnection dial(EventLoop loop, Function<Connection.Handler, Connection> connector) {
    SharedConnection shared = new SharedConnection(loop, null);
    shared.connection = connector.apply(shared);
    return shared;
  }

  static SharedConnection accept(EventLoop loop, Connection connection, AcceptorLookup acceptors) {
    SharedConnection shared = new SharedConnection(loop, acceptors);
    shared.connection = connection;
    return shared;
  }

  /** Returns whether a new channel needs another connection. One that just failed fails it too. */
  boolean needsReplacement(long backoffNanos) {
    return (closed && !(failed && loop.nanoTime() - failureNanoTime < backoffNanos))
        || lastChannelId == Integer.MAX_VALUE;
  }

  Connection openChannel(String localId, String remoteId, Connection.Handler handler) {
    Channel channel = new Channel(++lastChannelId, localId, remoteId);
    channel.handler = handler;
    if (closed) {
      channel.close();
    } else {
      channels.put(channel.id, channel);
      sendFrame(channel.id, Kind.OPEN, writer -> writer.writeString(localId).writeString(remoteId));
    }
    return channel;
  }

  void closeChannels(String localId) {
    channels.values().stream()
        .filter(channel -> channel.localId.equals(localId))
        .toList()
        .forEach(Channel::close);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void onMessage(ByteReader message) {
    long header = decodeMessage(message, ByteReader::readVarLong);
    int channelId = (int) (header >>> ChannelFrame.KIND_BITS);
    Kind kind = decodeMessage(message, _ -> decodeKind(header));
    Channel channel = channels.get(channelId);
    if (kind == Kind.OPEN) {
      acceptChannel(
          channelId,
          decodeMessage(message, ByteReader::readString),
          decodeMessage(message, ByteReader::readString));
    } else if (channel != null && kind == Kind.DATA) {
      requireNonNull(channel.handler).onMessage(message);
    } else if (channel != null) {
      channel.detach();
      requireNonNull(channel.handler).onClose();
    }
  }

  @Override
  public void onClose() {
    failed = !closed;
    failureNanoTime = loop.nanoTime();
    closed = true;
    List<Channel> open = List.copyOf(channels.values());
    channels.clear();
    open.forEach(Channel::detach);
    open.forEach(channel -> requireNonNull(channel.handler).onClose());
  }

  @Override
  public boolean isIdle() {
    return channels.values().stream().allMatch(channel -> requireNonNull(channel.handler).isIdle());
  }

  private Kind decodeKind(long header) {
    Kind kind = KINDS[(int) header & ((1 << ChannelFrame.KIND_BITS) - 1)];
    if (kind == Kind.OPEN && acceptors == null) {
      throw new IllegalArgumentException("OPEN from the accepting end");
    }
    return kind;
  }

  private void acceptChannel(int channelId, String remoteId, String localId) {
    Function<Connection, Connection.Handler> acceptor =
        requireNonNull(acceptors).findAcceptor(remoteId, localId);
    if (acceptor == null) {
      sendFrame(channelId, Kind.CLOSE, _ -> {});
      return;
    }
    Channel channel = new Channel(channelId, localId, remoteId);
    channels.put(channelId, channel);
    channel.handler = acceptor.apply(channel);
  }

  private void sendFrame(int channelId, Kind kind, Message body) {
    requireNonNull(connection).send(new ChannelFrame(channelId, kind, body));
  }

  private final class Channel implements Connection {
    final int id;
    final String localId;
    final String remoteId;
    @Nullable Handler handler;
    private boolean detached;

    Channel(int id, String localId, String remoteId) {
      this.id = id;
      this.localId = localId;
      this.remoteId = remoteId;
    }

    @Override
    public String getPeerId() {
      return remoteId;
    }

    @Override
    public void send(Message message) {
      if (!detached) {
        sendFrame(id, Kind.DATA, message);
      }
    }

    @Override
    public boolean isWritable() {
      return detached || requireNonNull(connection).isWritable();
    }

    @Override
    public boolean canQueue(long messageBytes) {
      return detached || requireNonNull(connection).canQueue(messageBytes);
    }

    @Override
    public void close() {
      if (!detached) {
        sendFrame(id, Kind.CLOSE, _ -> {});
        detach();
        loop.execute(() -> requireNonNull(handler).onClose());
      }
    }

    void detach() {
      detached = true;
      channels.remove(id);
      if (acceptors == null && channels.isEmpty() && !closed) {
        closed = true;
        requireNonNull(connection).close();
      }
    }
  }
}
