package io.cellgate.transport;

import java.util.function.Function;

/** Connections between cluster processes, bound to one event loop. Handlers run on that loop. */
public interface Network {
  /** Accepts connections for {@code service}. {@code acceptor} returns each one's handler. */
  void listen(Service service, Function<Connection, Connection.Handler> acceptor);

  /**
   * Starts connecting to the node or router {@code peerId}. The result accepts messages at once. A
   * failure arrives as {@link Connection.Handler#onClose}, never before this method returns.
   */
  Connection connect(String peerId, Service service, Connection.Handler handler);
}
