package io.cellgate.simulation.runtime;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.PartitionedNetwork;
import io.cellgate.transport.Service;
import io.cellgate.transport.multiplex.ChannelFrame;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Its packets, in order: an open, the messages, and a close. */
final class SimulatedConnection implements Connection {
  /** The send time of a message that shows its receiver no time. */
  private static final long NO_POSITION = Long.MIN_VALUE;

  final Machine localMachine;
  final Machine remoteMachine;
  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final Service service;
  private final SimulatedConnection peer;

  /** The packets that reached this end's side of a partition. */
  private final ArrayDeque<Runnable> heldPackets = new ArrayDeque<>(0);

  /** The channels that this end has closed. The multiplexer discards their frames unread. */
  private final BitSet closedChannelIds = new BitSet(0);

  /** Null at the accepting end until the open arrives. */
  private @Nullable SimulatedProcess process;

  private @Nullable Handler handler;
  private boolean closed;
  private long lastArrivalTime;
  private long lastHeardTime;
  private long lastIdleTime;
  private long bytesInFlight;

  private SimulatedConnection(
      SimulatedNetwork network,
      Machine local,
      Machine remote,
      Service service,
      @Nullable SimulatedConnection peer) {
    this.service = service;
    this.network = network;
    this.scheduler = network.scheduler;
    this.localMachine = local;
    this.remoteMachine = remote;
    this.lastHeardTime = scheduler.getTime();
    this.lastIdleTime = lastHeardTime;
    this.peer =
        peer != null ? peer : new SimulatedConnection(network, remote, local, service, this);
    network.register(this);
  }

  static Connection connect(
      SimulatedNetwork network,
      SimulatedProcess process,
      Machine remote,
      Service service,
      Handler handler) {
    SimulatedConnection client =
        new SimulatedConnection(network, process.getMachine(), remote, service, null);
    client.process = process;
    client.handler = handler;
    // The handshake takes a round trip.
    client.lastArrivalTime =
        network.scheduler.getTime() + 2 * network.drawLatency(process.getMachine(), remote);
    client.transmitPacket(client.peer::acceptConnection);
    return client;
  }

  @Override
  public String getPeerId() {
    return remoteMachine.getId();
  }

  @Override
  public void send(Message message) {
    SimulatedProcess sender = requireNonNull(process);
    sender.requireAlive();
    if (closed) {
      return;
    }
    ByteWriter writer = new ByteWriter(128);
    message.writeTo(writer);
    if (scheduler.isTracing()) {
      scheduler.trace(localMachine.getId() + " > " + remoteMachine.getId() + " " + message);
    }
    Message body = getSource(message instanceof ChannelFrame frame ? frame.body() : message);
    if (network.isDropped(body)) {
      return;
    }
    boolean opensOrCloses =
        message instanceof ChannelFrame frame && frame.kind() != ChannelFrame.Kind.DATA;
    int channelId = message instanceof ChannelFrame frame ? frame.channelId() : 0;
    if (message instanceof ChannelFrame frame && frame.kind() == ChannelFrame.Kind.CLOSE) {
      closedChannelIds.set(channelId);
    }
    long duplicateDelay = opensOrCloses ? -1 : network.drawDuplicateDelay(service, body);
    boolean hasPosition =
        !opensOrCloses
            && service != Service.SNAPSHOT
            && (service != Service.REPLICATION || body instanceof PeerLinks.Envelope);
    long sendTime =
        hasPosition ? scheduler.getTime() - localMachine.getPositionLagNanos() : NO_POSITION;
    if (duplicateDelay >= 0) {
      byte[] duplicate = writer.toByteArray();
      scheduler.schedule(
          duplicateDelay, () -> transmitMessage(duplicate, duplicate.length, channelId, sendTime));
    }
    transmitMessage(writer.getBuffer(), writer.getSize(), channelId, sendTime);
    network.notifySend(sender, remoteMachine, body);
  }

  private static Message getSource(Message message) {
    return message instanceof PartitionedNetwork.EncodedMessage encoded
        ? encoded.source()
        : message;
  }

  @Override
  public boolean isWritable() {
    return closed || bytesInFlight < network.options.writableBytes();
  }

  @Override
  public void close() {
    if (!closed) {
      transmitPacket(peer::receiveClose);
      closed = true;
      requireNonNull(process).execute(this::notifyClose);
    }
  }

  boolean isOpenIn(SimulatedProcess owner) {
    return !closed && owner.equals(process);
  }

  Handler getHandler() {
    return requireNonNull(handler);
  }

  boolean isClosed() {
    return closed;
  }

  /** Closes this end as a failure does. A paused process first reads what it has buffered. */
  void reset() {
    if (process == null) {
      refuseConnection();
    } else if (!closed) {
      SimulatedProcess owner = process;
      scheduler.schedule(0, () -> owner.deliver(this::close));
    }
  }

  /** The kernel closes a dead process's connections, unless the machine lost power. */
  void handleExit(SimulatedProcess exited) {
    if (exited.equals(process)) {
      refuseConnection();
    }
  }

  /** Retransmits after a partition, and applies the silence timeout. */
  void poll() {
    if (!network.isBlocked(remoteMachine, localMachine)) {
      if (!heldPackets.isEmpty()) {
        scheduler.schedule(0, this::releaseHeldPackets);
      }
      if (!peer.closed && peer.process != null && peer.process.isRunning()) {
        lastHeardTime = scheduler.getTime();
      }
    }
    if (handler != null && handler.isIdle()) {
      lastIdleTime = scheduler.getTime();
    }
    if (scheduler.getTime() - Math.max(lastHeardTime, lastIdleTime) >= LIVENESS_TIMEOUT_NANOS
        || scheduler.getTime() - lastHeardTime >= IDLE_LIVENESS_TIMEOUT_NANOS) {
      lastHeardTime = scheduler.getTime();
      reset();
    }
  }

  private void releaseHeldPackets() {
    while (!heldPackets.isEmpty()) {
      heldPackets.remove().run();
    }
  }

  private void refuseConnection() {
    if (localMachine.isPowered()) {
      transmitPacket(peer::receiveClose);
    }
    closed = true;
  }

  private void transmitMessage(byte[] bytes, int length, int channelId, long sendTime) {
    scheduler.addToDigest(Arrays.hashCode(bytes));
    bytesInFlight += length;
    transmitPacket(() -> peer.receiveMessage(bytes, length, channelId, sendTime), length);
  }

  private void transmitPacket(Runnable packet) {
    transmitPacket(packet, 0);
  }

  private void transmitPacket(Runnable packet, int length) {
    if (closed) {
      return;
    }
    long now = scheduler.getTime();
    lastArrivalTime =
        Math.max(
            lastArrivalTime,
            now
                + network.reserveLink(remoteMachine, length)
                + network.drawLatency(localMachine, remoteMachine));
    scheduler.schedule(lastArrivalTime - now, () -> peer.receivePacket(packet));
  }

  private void receivePacket(Runnable packet) {
    if (heldPackets.isEmpty() && !network.isBlocked(remoteMachine, localMachine)) {
      packet.run();
    } else if (!closed) {
      heldPackets.add(packet);
    }
  }

  private void acceptConnection() {
    SimulatedProcess owner = localMachine.getProcess();
    Function<Connection, Handler> acceptor =
        owner == null ? null : network.findAcceptor(owner, service);
    if (closed || owner == null || acceptor == null) {
      refuseConnection();
      return;
    }
    process = owner;
    owner.deliver(() -> handler = acceptor.apply(this));
  }

  private void receiveMessage(byte[] bytes, int length, int channelId, long sendTime) {
    if (closed) {
      return;
    }
    lastHeardTime = scheduler.getTime();
    requireNonNull(process)
        .deliver(() -> {
          peer.bytesInFlight -= length;
          if (!closed) {
            boolean isDiscarded = closedChannelIds.get(channelId);
            requireNonNull(handler).onMessage(new ByteReader(bytes, 0, length));
            if (sendTime != NO_POSITION && !isDiscarded) {
              localMachine.recordMessage(sendTime);
            }
            // A handler that kept the buffer reads garbage, as it would in production.
            Arrays.fill(bytes, (byte) 0xDB);
          }
        });
  }

  private void receiveClose() {
    if (!closed) {
      requireNonNull(process)
          .deliver(() -> {
            if (!closed) {
              closed = true;
              notifyClose();
            }
          });
    }
  }

  private void notifyClose() {
    requireNonNull(handler).onClose();
  }
}
