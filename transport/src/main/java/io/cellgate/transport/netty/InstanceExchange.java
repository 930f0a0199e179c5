package io.cellgate.transport.netty;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Service;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection's part in {@link InstanceRegistry}: the numbers in its handshake. */
final class InstanceExchange {
  private final Credentials credentials;
  private final InstanceRegistry registry;
  private final Map<String, Long> received = new HashMap<>();
  private Set<String> nodeIds = Set.of();
  private Map<String, Long> sent = Map.of();
  private @Nullable Map<String, Long> agreed;

  InstanceExchange(Credentials credentials, InstanceRegistry registry) {
    this.credentials = credentials;
    this.registry = registry;
  }

  /** Only replication carries votes and acknowledgements. */
  void selectNodes(String peerId, Service service) {
    nodeIds = service == Service.REPLICATION ? credentials.getQuorumNodeIds(peerId) : Set.of();
  }

  void writeNumbers(ByteWriter writer) {
    sent = selectNumbers(registry.getNumbers());
    writer.writeList(
        sent.entrySet(),
        (entry, output) -> output.writeString(entry.getKey()).writeLong(entry.getValue()));
  }

  void readNumbers(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      received.put(reader.readString(), reader.readLong());
    }
  }

  /** Follows the authentication of {@code clientId}, which has dialed this process. */
  void confirmAddress(String clientId) throws Handshake.RefusedException {
    if (credentials.getQuorumNodeIds(clientId).isEmpty()) {
      return;
    }
    try {
      registry.confirmAddress();
    } catch (IOException e) {
      throw new Handshake.RefusedException(
          "this node's instance number cannot be stored: " + e.getMessage());
    }
  }

  boolean isPeerUnconfirmed(String peerId) {
    return isUnconfirmed(received, peerId);
  }

  /** Returns whether either end had no number yet, so that the connection must not be used. */
  boolean hasUnconfirmedEnd(String peerId) {
    return isPeerUnconfirmed(peerId) || isUnconfirmed(sent, credentials.localId());
  }

  private static boolean isUnconfirmed(Map<String, Long> numbers, String id) {
    return Objects.equals(numbers.get(id), InstanceRegistry.UNCONFIRMED_NUMBER);
  }

  /** Stores the numbers of the authenticated {@code peerId}. */
  void storeNumbers(String peerId) throws Handshake.RefusedException {
    if (hasUnconfirmedEnd(peerId)) {
      return;
    }
    Map<String, Long> merged = selectNumbers(received);
    sent.forEach((id, number) -> merged.merge(id, number, Math::max));
    if (merged.isEmpty()) {
      return;
    }
    if (received.getOrDefault(peerId, 0L) < merged.getOrDefault(peerId, 0L)) {
      throw new Handshake.RefusedException("a later instance of that node has been started");
    }
    try {
      registry.mergeNumbers(merged);
    } catch (IOException e) {
      throw new Handshake.RefusedException(
          "its instance numbers cannot be stored: " + e.getMessage());
    }
    agreed = merged;
  }

  /** Returns whether this node knows of an instance that the peer may not know of. */
  boolean isOutdated() {
    return agreed != null && !agreed.equals(selectNumbers(registry.getNumbers()));
  }

  private Map<String, Long> selectNumbers(Map<String, Long> numbers) {
    Map<String, Long> selected = new HashMap<>(numbers);
    selected.keySet().retainAll(nodeIds);
    return selected;
  }
}
