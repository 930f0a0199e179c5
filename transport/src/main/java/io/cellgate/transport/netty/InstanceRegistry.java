package io.cellgate.transport.netty;

import java.io.IOException;
import java.util.Map;

/**
 * The highest instance number that a node knows of itself and of each other node. A node takes a
 * higher number whenever an earlier process with its id may still be alive, as on an empty disk.
 * The ends of a replication connection store the same numbers before they use it, and each is its
 * id's latest instance. So the three replicas whose commit verifies a new instance have all refused
 * the earlier ones, which are left without a quorum.
 *
 * <p>A new instance gets its number only when a peer has reached it at the node's address. A second
 * process that is started by mistake, or that fails to listen, therefore supersedes nothing.
 */
public interface InstanceRegistry {
  /** The local number before {@link #confirmAddress}. It asks the peer to dial this node. */
  long UNCONFIRMED_NUMBER = 0;

  /** For routers and tools, which are in no quorum. */
  InstanceRegistry NONE =
      new InstanceRegistry() {
        @Override
        public Map<String, Long> getNumbers() {
          return Map.of();
        }

        @Override
        public void mergeNumbers(Map<String, Long> received) {}

        @Override
        public void confirmAddress() {}
      };

  /** Returns an immutable map by node id. */
  Map<String, Long> getNumbers();

  /**
   * Durably raises the numbers to at least {@code received}.
   *
   * @throws IOException if they cannot be stored, and are unchanged
   * @throws IllegalStateException if this node has a later instance, and must stop
   */
  void mergeNumbers(Map<String, Long> received) throws IOException;

  /**
   * Records that another node has reached this process at its address.
   *
   * @throws IOException if the number of a new instance cannot be stored
   */
  void confirmAddress() throws IOException;
}
