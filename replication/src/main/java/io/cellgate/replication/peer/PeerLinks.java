package io.cellgate.replication.peer;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.clock.ClockProbe;
import io.cellgate.replication.clock.ClockProber;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to each other replica of the shard, kept open so that an election pays no
 * handshake. The replica with the lower index dials. Every message starts with the protocol
 * version, and each end greets the other with the version alone.
 */
public final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final int PROTOCOL_VERSION = 3;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(400);

  /** Receives a message from the replica {@code sender}. */
  public interface Receiver {
    void onMessage(int sender, RaftMessage message);

    void onProbe(int sender, ClockProbe probe);
  }

  private enum Kind {
    CONSENSUS,
    CLOCK_PROBE,
    CLOSED_POSITIONS
  }

  private static final Kind[] KINDS = Kind.values();

  /** A message of any {@link Kind}, with its sender's position clock. */
  public record Envelope(long clockPosition, Message message) implements Message {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarInt(PROTOCOL_VERSION).writeLong(clockPosition);
      Kind kind =
          switch (message) {
            case ClockProbe _ -> Kind.CLOCK_PROBE;
            case ClosedPositionBatch _ -> Kind.CLOSED_POSITIONS;
            default -> Kind.CONSENSUS;
          };
      message.writeTo(writer.writeEnum(kind));
    }
  }

  private final ReplicationEnvironment environment;
  private final List<String> replicaIds;
  private final ClockProber prober;
  private final List<Cancellable> probeRoutes = new ArrayList<>();
  private final Receiver receiver;
  private final @Nullable Connection[] established;
  private final List<ClosedPositionExchange.Recipient> recipients;
  private boolean stopped;

  public PeerLinks(ReplicationEnvironment environment, ClockProber prober, Receiver receiver) {
    this.prober = prober;
    this.environment = environment;
    this.replicaIds = environment.getReplicaIds();
    this.receiver = receiver;
    this.established = new Connection[replicaIds.size()];
    this.recipients =
        environment.topology().getReplicas(environment.node().shard()).stream()
            .map(spec ->
                environment
                    .closedPositions()
                    .getRecipient(spec.nodeId(), environment.loop().nanoTime()))
            .toList();
  }

  public void start() {
    environment.network().listen(Service.REPLICATION, this::acceptConnection);
    for (int replica = environment.getReplicaIndex() + 1; replica < replicaIds.size(); replica++) {
      connectToReplica(replica, MIN_BACKOFF_NANOS);
    }
    for (int replica = 0; replica < replicaIds.size(); replica++) {
      int peer = replica;
      if (peer != environment.getReplicaIndex()) {
        probeRoutes.add(
            prober.addRoute(environment.getNodeId(peer), probe -> trySendProbe(peer, probe)));
      }
    }
  }

  /** Closes the connections, and opens or accepts no more. */
  public void stop() {
    stopped = true;
    probeRoutes.forEach(Cancellable::cancel);
    for (int replica = 0; replica < established.length; replica++) {
      Connection connection = established[replica];
      established[replica] = null;
      if (connection != null) {
        connection.close();
      }
    }
  }

  private boolean trySendProbe(int replica, ClockProbe probe) {
    send(replica, probe);
    return isConnected(replica);
  }

  public boolean isConnected(int replica) {
    return established[replica] != null;
  }

  public boolean isWritable(int replica) {
    Connection connection = established[replica];
    return connection != null && connection.isWritable();
  }

  public void send(int replica, Message message) {
    Connection connection = established[replica];
    if (connection == null) {
      return;
    }
    long clockPosition = environment.clock().getPosition();
    connection.send(new Envelope(clockPosition, message));
    long now = environment.loop().nanoTime();
    environment.closedPositions().recordMessage(message, now);
    ClosedPositionBatch batch = recipients.get(replica).pollBatch(now, clockPosition);
    if (batch != null && connection.isWritable()) {
      connection.send(new Envelope(clockPosition, batch));
    }
  }

  private Connection.Handler acceptConnection(Connection connection) {
    Link link = new Link(replicaIds.indexOf(connection.getPeerId()), MIN_BACKOFF_NANOS);
    link.open(connection);
    return link;
  }

  private void connectToReplica(int replica, long backoffNanos) {
    if (stopped) {
      return;
    }
    Link link = new Link(replica, backoffNanos);
    link.open(environment.network().connect(replicaIds.get(replica), Service.REPLICATION, link));
  }

  private final class Link implements Connection.Handler {
    /** The peer's index, or -1 if it is not a replica of this shard. */
    private final int replica;

    private long backoffNanos;
    private @Nullable Connection connection;
    private boolean greeted;

    Link(int replica, long backoffNanos) {
      this.replica = replica;
      this.backoffNanos = backoffNanos;
    }

    void open(Connection opened) {
      connection = opened;
      opened.send(writer -> writer.writeVarInt(PROTOCOL_VERSION));
    }

    @Override
    public void onMessage(ByteReader message) {
      int version = decodeMessage(message, ByteReader::readVarInt);
      if (!greeted) {
        greeted = true;
        establishConnection(requireNonNull(connection), version);
      } else if (isCurrent() && message.getRemaining() > 0) {
        long position = decodeMessage(message, ByteReader::readLong);
        switch (decodeMessage(message, reader -> reader.readEnum(KINDS))) {
          case CONSENSUS -> {
            RaftMessage received = readBody(message, RaftMessage::readFrom, position);
            environment.closedPositions().recordMessage(received, environment.loop().nanoTime());
            receiver.onMessage(replica, received);
          }
          case CLOCK_PROBE ->
              receiver.onProbe(replica, readBody(message, ClockProbe::readFrom, position));
          case CLOSED_POSITIONS ->
              environment
                  .closedPositions()
                  .receiveBatch(
                      readBody(message, environment.closedPositions()::readBatch, position));
        }
      }
    }

    /** Observes the sender's {@code position} only if its message is well-formed. */
    private <T> T readBody(ByteReader message, Function<ByteReader, T> decoder, long position) {
      T body = decodeMessage(message, decoder);
      environment.clock().observe(position);
      return body;
    }

    private void establishConnection(Connection greeting, int version) {
      if (stopped) {
        greeting.close();
        return;
      }
      if (replica < 0 || version != PROTOCOL_VERSION) {
        LOGGER.warn(
            "Refusing {} with replication protocol {}: expected one of {} with protocol {}",
            greeting.getPeerId(),
            version,
            replicaIds,
            PROTOCOL_VERSION);
        greeting.close();
        return;
      }
      Connection replaced = established[replica];
      if (replaced != null) {
        replaced.close();
      }
      established[replica] = greeting;
      backoffNanos = MIN_BACKOFF_NANOS;
      // A reverted peer gets this evidence before any request for its vote.
      send(replica, prober.createRequest(environment.getNodeId(replica)));
    }

    private boolean isCurrent() {
      return replica >= 0 && Objects.equals(established[replica], connection);
    }

    @Override
    public void onClose() {
      if (isCurrent()) {
        established[replica] = null;
      }
      if (replica > environment.getReplicaIndex()) {
        long nextBackoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        environment
            .loop()
            .schedule(backoffNanos, () -> connectToReplica(replica, nextBackoffNanos));
      }
    }
  }
}
