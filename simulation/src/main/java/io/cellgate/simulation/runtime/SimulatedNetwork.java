package io.cellgate.simulation.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Connections with the semantics of TCP. A partition holds messages back, and closes a connection
 * only if it outlasts the silence timeout.
 */
public final class SimulatedNetwork {
  private static final long LOCAL_LATENCY_NANOS = 100_000;

  /** Replaces keepalives and retransmission timers, which would be most of all events. */
  private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  final Scheduler scheduler;
  final NetworkOptions options;
  private final SplittableRandom random;
  private final Map<String, Machine> machines = new HashMap<>();
  private final Map<SimulatedProcess, Attachment> attachments = new HashMap<>();
  private final List<SimulatedConnection> connections = new ArrayList<>();
  private final List<BiPredicate<Machine, Machine>> partitions = new ArrayList<>();
  private final List<Delay> delays = new ArrayList<>();
  private final Map<Machine, Bottleneck> bottlenecks = new HashMap<>();
  private final List<SendListener> sendListeners = new ArrayList<>();
  private final List<Predicate<Message>> lossFilters = new ArrayList<>();
  private BiPredicate<Service, Message> duplicationFilter = (_, _) -> false;

  /** Observes each message just after it was queued. It may kill or stall the sender. */
  @FunctionalInterface
  public interface SendListener {
    void onSend(SimulatedProcess sender, Machine receiver, Message message);
  }

  private record Delay(BiPredicate<Machine, Machine> links, LongSupplier nanos) {}

  public SimulatedNetwork(Scheduler scheduler, NetworkOptions options, SplittableRandom random) {
    this.scheduler = scheduler;
    this.options = options;
    this.random = random;
    scheduler.schedule(SWEEP_INTERVAL_NANOS, this::checkConnections);
  }

  public void addMachine(Machine machine) {
    machines.put(machine.getId(), machine);
  }

  /** Returns the network as {@code process} sees it. */
  public Network attach(SimulatedProcess process) {
    Attachment attachment = new Attachment(process);
    attachments.put(process, attachment);
    process.addExitListener(() -> detachProcess(process));
    return attachment;
  }

  /** Blocks traffic from a sender to a receiver that {@code links} accepts, until cancelled. */
  public Cancellable partition(BiPredicate<Machine, Machine> links) {
    partitions.add(links);
    return () -> partitions.remove(links);
  }

  /** Delays each message on {@code links} by up to {@code maxNanos} more, until cancelled. */
  public Cancellable delay(BiPredicate<Machine, Machine> links, long maxNanos) {
    return addLatency(links, () -> random.nextLong(maxNanos));
  }

  /** Delays each message on {@code links} by the next value of {@code nanos}, until cancelled. */
  public Cancellable addLatency(BiPredicate<Machine, Machine> links, LongSupplier nanos) {
    Delay delay = new Delay(links, nanos);
    delays.add(delay);
    return () -> delays.remove(delay);
  }

  /** Limits the messages to {@code receiver} to {@code bytesPerSecond}. */
  public Bottleneck limitInboundRate(Machine receiver, long bytesPerSecond) {
    Bottleneck bottleneck = new Bottleneck(bytesPerSecond);
    bottlenecks.put(receiver, bottleneck);
    return bottleneck;
  }

  /**
   * Returns how long a message of {@code byteCount} bytes waits for the link of {@code receiver}.
   */
  long reserveLink(Machine receiver, int byteCount) {
    Bottleneck bottleneck = bottlenecks.get(receiver);
    long now = scheduler.getTime();
    return bottleneck == null ? 0 : bottleneck.enqueue(byteCount, now) - now;
  }

  /** Resets each connection end on {@code links}, which loses the messages in flight to it. */
  public void resetConnections(BiPredicate<Machine, Machine> links) {
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (links.test(connection.localMachine, connection.remoteMachine)) {
        connection.reset();
      }
    }
  }

  /** Delivers each message that {@code filter} accepts a second time, after later messages. */
  public void setDuplicationFilter(BiPredicate<Service, Message> filter) {
    duplicationFilter = filter;
  }

  /**
   * Loses each message that {@code filter} accepts, until cancelled. Only consensus permits that.
   */
  public Cancellable dropMessages(Predicate<Message> filter) {
    lossFilters.add(filter);
    return () -> lossFilters.remove(filter);
  }

  boolean isDropped(Message message) {
    return !lossFilters.isEmpty() && lossFilters.stream().anyMatch(filter -> filter.test(message));
  }

  public Cancellable addSendListener(SendListener listener) {
    sendListeners.add(listener);
    return () -> sendListeners.remove(listener);
  }

  void notifySend(SimulatedProcess sender, Machine receiver, Message message) {
    if (!sendListeners.isEmpty()) {
      for (SendListener listener : List.copyOf(sendListeners)) {
        // A listener can be removed while an earlier one stalls the sender.
        if (sendListeners.contains(listener)) {
          listener.onSend(sender, receiver, message);
          sender.requireAlive();
        }
      }
    }
  }

  /** Returns the time until a duplicate of {@code message} is sent, or -1 for no duplicate. */
  long drawDuplicateDelay(Service service, Message message) {
    return duplicationFilter.test(service, message)
        ? random.nextLong(1L << random.nextInt(10, 32))
        : -1;
  }

  boolean isBlocked(Machine sender, Machine receiver) {
    for (int index = 0; index < partitions.size(); index++) {
      if (partitions.get(index).test(sender, receiver)) {
        return true;
      }
    }
    return false;
  }

  long drawLatency(Machine sender, Machine receiver) {
    boolean local = sender.getSite().equals(receiver.getSite());
    long latency =
        (local ? LOCAL_LATENCY_NANOS : options.siteLatencyNanos())
            + random.nextLong(options.jitterNanos());
    for (int index = 0; index < delays.size(); index++) {
      Delay delay = delays.get(index);
      if (delay.links().test(sender, receiver)) {
        latency += delay.nanos().getAsLong();
      }
    }
    return latency;
  }

  void register(SimulatedConnection connection) {
    connections.add(connection);
  }

  @Nullable Function<Connection, Connection.Handler> findAcceptor(
      SimulatedProcess process, Service service) {
    Attachment attachment = attachments.get(process);
    return attachment == null ? null : attachment.acceptors.get(service);
  }

  Network getAttachment(SimulatedProcess process) {
    return requireNonNull(attachments.get(process));
  }

  List<SimulatedConnection> listOpenConnections(SimulatedProcess process) {
    return connections.stream().filter(connection -> connection.isOpenIn(process)).toList();
  }

  private void detachProcess(SimulatedProcess process) {
    attachments.remove(process);
    for (SimulatedConnection connection : connections) {
      connection.handleExit(process);
    }
  }

  private void checkConnections() {
    for (int index = 0; index < connections.size(); index++) {
      connections.get(index).poll();
    }
    connections.removeIf(SimulatedConnection::isClosed);
    scheduler.schedule(SWEEP_INTERVAL_NANOS, this::checkConnections);
  }

  private final class Attachment implements Network {
    final SimulatedProcess process;
    final Map<Service, Function<Connection, Connection.Handler>> acceptors =
        new EnumMap<>(Service.class);

    Attachment(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {
      acceptors.put(service, acceptor);
    }

    @Override
    public Connection connect(String peerId, Service service, Connection.Handler handler) {
      process.requireAlive();
      Machine peer = requireNonNull(machines.get(peerId), peerId);
      return SimulatedConnection.connect(SimulatedNetwork.this, process, peer, service, handler);
    }
  }
}
