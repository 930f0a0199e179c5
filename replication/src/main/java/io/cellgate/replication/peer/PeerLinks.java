package io.cellgate.replication.peer;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.clock.ClockProbe;
import io.cellgate.replication.consensus.PeerTable;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.replication.health.HealthReport;
import io.cellgate.replication.health.Ping;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to each other replica of the shard, kept open so that an election pays no
 * handshake. The replica with the lower id dials. The other does so too after a delay, since only
 * one of them may have the other in its configuration. Every message starts with the protocol
 * version and whether it is a greeting. Each end first greets the other with its {@link
 * ReplicaSpec}.
 */
public final class PeerLinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final int PROTOCOL_VERSION = 6;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(400);
  private static final long SECONDARY_DIAL_DELAY_NANOS = MILLISECONDS.toNanos(600);

  /** Receives a message from the replica {@code sender}. */
  public interface Receiver {
    void onMessage(int sender, RaftMessage message);

    void onProbe(int sender, ClockProbe probe);

    void onHealthReport(int sender, HealthReport report);

    void onPing(int sender, Ping ping);

    void onDisconnected();

    /** The link to {@code peer} has opened, and has carried no message yet. */
    void onConnected(int peer);
  }

  private enum Kind {
    CONSENSUS,
    CLOCK_PROBE,
    HEALTH_REPORT,
    CLOSED_POSITIONS,
    PING,
    /** Only release 1750bcff sends it, and needs no answer. */
    REJOIN
  }

  private static final Kind[] KINDS = Kind.values();

  /** A message of any {@link Kind}, with its sender's position clock. */
  public record Envelope(long clockPosition, Message message) implements Message {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarInt(PROTOCOL_VERSION).writeBoolean(false).writeLong(clockPosition);
      Kind kind =
          switch (message) {
            case ClockProbe _ -> Kind.CLOCK_PROBE;
            case HealthReport _ -> Kind.HEALTH_REPORT;
            case ClosedPositionBatch _ -> Kind.CLOSED_POSITIONS;
            case Ping _ -> Kind.PING;
            default -> Kind.CONSENSUS;
          };
      message.writeTo(writer.writeEnum(kind));
    }
  }

  private final ReplicationEnvironment environment;
  private final PeerTable table;
  private final NodeRoutes routes;
  private final Receiver receiver;

  /** By index in {@code table}. */
  private final List<Peer> peers = new ArrayList<>();

  private boolean stopped;

  public PeerLinks(
      ReplicationEnvironment environment, PeerTable table, NodeRoutes routes, Receiver receiver) {
    this.environment = environment;
    this.table = table;
    this.routes = routes;
    this.receiver = receiver;
  }

  /** Accepts connections from any replica of the shard, whatever the configuration. */
  public void start() {
    environment
        .network()
        .listen(Service.REPLICATION, connection -> new Link(null).open(connection));
  }

  /** Keeps a connection to each of {@code members}. Those to others stay until they close. */
  public void setMembers(List<Integer> members) {
    members.forEach(this::getPeer);
    for (Peer peer : peers) {
      peer.isMember = members.contains(peer.index) && !peer.spec.equals(environment.spec());
      peer.updateRoutes();
      peer.scheduleDial(0);
    }
  }

  /** Closes the connections, and opens or accepts no more. */
  public void stop() {
    stopped = true;
    for (Peer peer : peers) {
      Link link = peer.established;
      peer.established = null;
      peer.isMember = false;
      peer.updateRoutes();
      if (link != null) {
        link.getConnection().close();
      }
    }
  }

  private Peer getPeer(int index) {
    while (peers.size() <= index) {
      peers.add(new Peer(peers.size()));
    }
    return peers.get(index);
  }

  public boolean isConnected(int replica) {
    return getPeer(replica).established != null;
  }

  public boolean isWritable(int replica) {
    Link link = getPeer(replica).established;
    return link != null && link.getConnection().isWritable();
  }

  public void send(int replica, Message message) {
    getPeer(replica).trySend(message);
  }

  private final class Peer {
    final int index;
    final ReplicaSpec spec;

    /** Whether this end dials first. Of two connections, the one that such an end dialed stays. */
    final boolean dialsFirst;

    final ClosedPositionExchange.Recipient recipient;
    final List<Cancellable> registrations = new ArrayList<>(2);
    @Nullable Link established;
    boolean isMember;

    /** Whether a dial is scheduled, or its connection is open. */
    boolean isDialing;

    long backoffNanos = MIN_BACKOFF_NANOS;

    Peer(int index) {
      this.index = index;
      this.spec = table.getSpec(index);
      this.dialsFirst = environment.spec().id().compareTo(spec.id()) < 0;
      this.recipient =
          environment.closedPositions().getRecipient(spec.nodeId(), environment.loop().nanoTime());
    }

    /** Offers this link to the node's own messages while it is needed or open. */
    void updateRoutes() {
      if (!isMember && established == null) {
        registrations.forEach(Cancellable::cancel);
        registrations.clear();
      } else if (registrations.isEmpty()) {
        registrations.add(routes.addRoute(spec.nodeId(), this::trySend));
        registrations.add(recipient.addShard(spec.shard()));
      }
    }

    boolean trySend(Message message) {
      if (established == null) {
        return false;
      }
      Connection connection = established.getConnection();
      if (message instanceof ClosedPositionBatch && !connection.isWritable()) {
        // The next batch replaces it, and all routes share this congested connection.
        return true;
      }
      long clockPosition = environment.clock().getPosition();
      connection.send(new Envelope(clockPosition, message));
      if (environment.loop().isParallel()) {
        environment
            .loop()
            .runExclusively(
                () -> sendBatchIfDue(connection, message, environment.clock().getPosition()));
      } else {
        sendBatchIfDue(connection, message, clockPosition);
      }
      return true;
    }

    /** Lets the closed positions of the whole node follow {@code message}. */
    private void sendBatchIfDue(Connection connection, Message message, long clockPosition) {
      long now = environment.loop().nanoTime();
      environment.closedPositions().recordMessage(message, now);
      ClosedPositionBatch batch = recipient.pollBatch(now, clockPosition);
      if (batch != null && connection.isWritable()) {
        connection.send(new Envelope(clockPosition, batch));
      }
    }

    void scheduleDial(long delayNanos) {
      if (isMember && !isDialing && established == null) {
        isDialing = true;
        environment
            .loop()
            .schedule(dialsFirst ? delayNanos : SECONDARY_DIAL_DELAY_NANOS, this::dial);
      }
    }

    private void dial() {
      isDialing = isMember && established == null;
      if (isDialing) {
        Link link = new Link(this);
        link.open(environment.network().connect(spec.id(), Service.REPLICATION, link));
      }
    }
  }

  private final class Link implements Connection.Handler {
    private final boolean dialed;

    /** Null on an accepted connection until its greeting. */
    private @Nullable Peer peer;

    private @Nullable Connection connection;
    private boolean greeted;

    Link(@Nullable Peer dialedPeer) {
      this.dialed = dialedPeer != null;
      this.peer = dialedPeer;
    }

    Link open(Connection opened) {
      connection = opened;
      opened.send(writer ->
          environment.spec().writeTo(writer.writeVarInt(PROTOCOL_VERSION).writeBoolean(true)));
      return this;
    }

    Connection getConnection() {
      return requireNonNull(connection);
    }

    @Override
    public void onMessage(ByteReader message) {
      int version = decodeMessage(message, ByteReader::readVarInt);
      if (!greeted) {
        greeted = true;
        onGreeting(version, message);
      } else if (peer != null
          && equals(peer.established)
          && !decodeMessage(message, ByteReader::readBoolean)) {
        deliverMessage(peer.index, message);
      }
    }

    private void deliverMessage(int sender, ByteReader message) {
      ClosedPositionExchange closedPositions = environment.closedPositions();
      long position = decodeMessage(message, PositionClock::readPosition);
      switch (decodeMessage(message, reader -> reader.readEnum(KINDS))) {
        case CONSENSUS -> {
          RaftMessage received = readBody(message, RaftMessage::readFrom, position);
          closedPositions.recordMessage(received, environment.loop().nanoTime());
          receiver.onMessage(sender, received);
        }
        case CLOCK_PROBE ->
            receiver.onProbe(sender, readBody(message, ClockProbe::readFrom, position));
        case HEALTH_REPORT ->
            receiver.onHealthReport(sender, readBody(message, HealthReport::readFrom, position));
        case PING -> receiver.onPing(sender, readBody(message, Ping::readFrom, position));
        case REJOIN -> {}
        case CLOSED_POSITIONS ->
            closedPositions.receiveBatch(readBody(message, closedPositions::readBatch, position));
      }
    }

    /** Observes the sender's {@code position} only if its message is well-formed. */
    private <T> T readBody(ByteReader message, Function<ByteReader, T> decoder, long position) {
      T body = decodeMessage(message, decoder);
      environment.clock().observe(position);
      return body;
    }

    private void onGreeting(int version, ByteReader message) {
      ReplicaSpec sender =
          version == PROTOCOL_VERSION && decodeMessage(message, ByteReader::readBoolean)
              ? decodeMessage(message, ReplicaSpec::readFrom)
              : null;
      if (sender == null
          || sender.shard() != environment.spec().shard()
          || !sender.id().equals(getConnection().getPeerId())) {
        LOGGER.warn(
            "Refusing {} with replication protocol {}: expected a replica of shard {} with protocol {}",
            getConnection().getPeerId(),
            version,
            environment.spec().shard(),
            PROTOCOL_VERSION);
        getConnection().close();
      } else if (stopped) {
        getConnection().close();
      } else {
        peer = peer == null ? getPeer(table.register(sender)) : peer;
        establishConnection(peer);
      }
    }

    private void establishConnection(Peer target) {
      Link replaced = target.established;
      if (replaced != null && replaced.dialed == target.dialsFirst && dialed != target.dialsFirst) {
        getConnection().close();
        return;
      }
      if (replaced != null) {
        replaced.getConnection().close();
      }
      target.established = this;
      target.backoffNanos = MIN_BACKOFF_NANOS;
      target.updateRoutes();
      receiver.onConnected(target.index);
    }

    @Override
    public void onClose() {
      if (peer == null) {
        return;
      }
      if (equals(peer.established)) {
        peer.established = null;
        peer.updateRoutes();
        receiver.onDisconnected();
      }
      peer.isDialing &= !dialed;
      peer.scheduleDial(peer.backoffNanos);
      peer.backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * peer.backoffNanos);
    }
  }
}
