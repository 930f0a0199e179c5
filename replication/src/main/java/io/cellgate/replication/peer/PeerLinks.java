package io.cellgate.replication.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Service;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to each other copy of the shard, kept open so that an election pays no handshake.
 * The copy with the lower index dials. Every message starts with the protocol version, and each end
 * greets the other with the version alone.
 */
public final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final int PROTOCOL_VERSION = 1;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(400);

  /** Receives a message from the copy {@code sender}. */
  @FunctionalInterface
  public interface Receiver {
    void onMessage(int sender, RaftMessage message);
  }

  /** A message with its sender's position clock. */
  public record Envelope(long clockPosition, RaftMessage message) implements Message {
    @Override
    public void writeTo(ByteWriter writer) {
      message.writeTo(writer.writeVarInt(PROTOCOL_VERSION).writeLong(clockPosition));
    }
  }

  private final ReplicationEnvironment environment;
  private final List<String> copyIds;
  private final Receiver receiver;
  private final @Nullable Connection[] established;

  public PeerLinks(ReplicationEnvironment environment, Receiver receiver) {
    this.environment = environment;
    this.copyIds = environment.getCopyIds();
    this.receiver = receiver;
    this.established = new Connection[copyIds.size()];
  }

  public void start() {
    environment.network().listen(Service.REPLICATION, this::acceptConnection);
    for (int copy = environment.getCopyIndex() + 1; copy < copyIds.size(); copy++) {
      connectToCopy(copy, MIN_BACKOFF_NANOS);
    }
  }

  public boolean isConnected(int copy) {
    return established[copy] != null;
  }

  public boolean isWritable(int copy) {
    Connection connection = established[copy];
    return connection != null && connection.isWritable();
  }

  public void send(int copy, RaftMessage message) {
    Connection connection = established[copy];
    if (connection != null) {
      connection.send(new Envelope(environment.clock().getPosition(), message));
    }
  }

  private Connection.Handler acceptConnection(Connection connection) {
    Link link = new Link(copyIds.indexOf(connection.getPeerId()), MIN_BACKOFF_NANOS);
    link.open(connection);
    return link;
  }

  private void connectToCopy(int copy, long backoffNanos) {
    Link link = new Link(copy, backoffNanos);
    link.open(environment.network().connect(copyIds.get(copy), Service.REPLICATION, link));
  }

  private final class Link implements Connection.Handler {
    /** The peer's index, or -1 if it is not a copy of this shard. */
    private final int copy;

    private long backoffNanos;
    private @Nullable Connection connection;
    private boolean greeted;

    Link(int copy, long backoffNanos) {
      this.copy = copy;
      this.backoffNanos = backoffNanos;
    }

    void open(Connection opened) {
      connection = opened;
      opened.send(writer -> writer.writeVarInt(PROTOCOL_VERSION));
    }

    @Override
    public void onMessage(ByteReader message) {
      int version = message.readVarInt();
      if (!greeted) {
        greeted = true;
        establishConnection(requireNonNull(connection), version);
      } else if (isCurrent() && message.getRemaining() > 0) {
        environment.clock().observe(message.readLong());
        receiver.onMessage(copy, RaftMessage.readFrom(message));
      }
    }

    private void establishConnection(Connection greeting, int version) {
      if (copy < 0 || version != PROTOCOL_VERSION) {
        LOGGER.warn(
            "Refusing {} with replication protocol {}: expected one of {} with protocol {}",
            greeting.getPeerId(),
            version,
            copyIds,
            PROTOCOL_VERSION);
        greeting.close();
        return;
      }
      Connection replaced = established[copy];
      if (replaced != null) {
        replaced.close();
      }
      established[copy] = greeting;
      backoffNanos = MIN_BACKOFF_NANOS;
    }

    private boolean isCurrent() {
      return copy >= 0 && Objects.equals(established[copy], connection);
    }

    @Override
    public void onClose() {
      if (isCurrent()) {
        established[copy] = null;
      }
      if (copy > environment.getCopyIndex()) {
        long nextBackoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        environment.loop().schedule(backoffNanos, () -> connectToCopy(copy, nextBackoffNanos));
      }
    }
  }
}
