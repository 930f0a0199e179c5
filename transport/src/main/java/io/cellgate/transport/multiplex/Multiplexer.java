package io.cellgate.transport.multiplex;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Connects endpoints, which are replicas, routers and tools, over one connection per pair of
 * processes and service. Each {@link Connection} between two endpoints is a channel of it, so
 * closing one ends only that shard's calls and transactions. Belongs to one event loop.
 */
public final class Multiplexer {
  /** Channels opened this soon after a connection failed also fail, without dialing one each. */
  private static final long RECONNECT_BACKOFF_NANOS = MILLISECONDS.toNanos(20);

  private record Route(String processId, Service service) {}

  private final EventLoop loop;
  private final Network network;
  private final UnaryOperator<String> getProcessId;
  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final Map<Route, SharedConnection> dialed = new HashMap<>();
  private final List<SharedConnection> connections = new ArrayList<>();

  /** {@code getProcessId} maps an endpoint's id to the id of the process that hosts it. */
  public Multiplexer(EventLoop loop, Network network, UnaryOperator<String> getProcessId) {
    this.loop = loop;
    this.network = network;
    this.getProcessId = getProcessId;
  }

  /** Returns the network as {@code id} uses it. Channels to an id with no endpoint are refused. */
  public Endpoint openEndpoint(String id) {
    Endpoint endpoint = new Endpoint(id);
    endpoints.put(id, endpoint);
    return endpoint;
  }

  private SharedConnection acceptConnection(Service service, Connection connection) {
    SharedConnection.AcceptorLookup lookup =
        (remoteId, localId) -> {
          Endpoint endpoint = endpoints.get(localId);
          // The handshake has authenticated the process, which may speak only for its endpoints.
          return endpoint == null || !getProcessId.apply(remoteId).equals(connection.getPeerId())
              ? null
              : endpoint.acceptors.get(service);
        };
    return addConnection(SharedConnection.accept(loop, connection, lookup));
  }

  private SharedConnection getConnection(Route route) {
    @Nullable SharedConnection shared = dialed.get(route);
    if (shared == null || shared.needsReplacement(RECONNECT_BACKOFF_NANOS)) {
      shared =
          SharedConnection.dial(
              loop, handler -> network.connect(route.processId(), route.service(), handler));
      dialed.put(route, addConnection(shared));
    }
    return shared;
  }

  private SharedConnection addConnection(SharedConnection shared) {
    connections.removeIf(SharedConnection::isClosed);
    connections.add(shared);
    return shared;
  }

  /** One endpoint's view. Services of a whole process pass through to the process's network. */
  public final class Endpoint implements Network {
    private final String id;
    private final Map<Service, Function<Connection, Connection.Handler>> acceptors =
        new EnumMap<>(Service.class);

    private Endpoint(String id) {
      this.id = id;
    }

    @Override
    public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {
      if (service.isServedByReplicas()) {
        acceptors.put(service, acceptor);
        network.listen(service, connection -> acceptConnection(service, connection));
      } else {
        network.listen(service, acceptor);
      }
    }

    @Override
    public Connection connect(String peerId, Service service, Connection.Handler handler) {
      return service.isServedByReplicas()
          ? getConnection(new Route(getProcessId.apply(peerId), service))
              .openChannel(id, peerId, handler)
          : network.connect(peerId, service, handler);
    }

    /** Closes this endpoint's channels, and refuses new ones to it. */
    public void close() {
      endpoints.remove(id, this);
      connections.forEach(shared -> shared.closeChannels(id));
    }
  }
}
