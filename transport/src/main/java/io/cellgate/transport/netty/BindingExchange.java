package io.cellgate.transport.netty;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Map;

/**
 * One connection's check that its ends bind each process id to one address and generation.
 *
 * <p>An id that only one end knows is no conflict, since nodes learn of an added node at different
 * times. The other end has no connection to that id, and repeats the check when it learns of it.
 */
final class BindingExchange {
  private final Credentials credentials;
  private final String peerId;
  private final Map<String, String> bindings;

  BindingExchange(Credentials credentials, String peerId) {
    this.credentials = credentials;
    this.peerId = peerId;
    this.bindings = credentials.getBindings(peerId);
  }

  void writeDigests(ByteWriter writer) {
    writer.writeList(
        bindings.entrySet(),
        (entry, output) ->
            output.writeString(entry.getKey()).writeLong(computeDigest(entry.getValue())));
  }

  void verifyDigests(ByteReader reader) throws Handshake.RefusedException {
    for (int count = reader.readVarInt(); count > 0; count--) {
      String binding = bindings.get(reader.readString());
      long digest = reader.readLong();
      if (binding != null && computeDigest(binding) != digest) {
        throw new Handshake.RefusedException(
            "the two ends disagree on a replaced node or on a node's host; one has an old or edited topology file");
      }
    }
  }

  /** Returns whether a binding has been added or changed since the handshake. */
  boolean isOutdated() {
    return !bindings.entrySet().containsAll(credentials.getBindings(peerId).entrySet());
  }

  private static long computeDigest(String binding) {
    return new ByteReader(Sha256.computeDigest(binding)).readLong();
  }
}
