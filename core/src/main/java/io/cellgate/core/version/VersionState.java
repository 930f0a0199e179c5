package io.cellgate.core.version;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * The versions of stored formats and messages that one process can use.
 *
 * @param oldest the oldest version that its build can write
 * @param newest the newest version that its build can read
 * @param required no build with a lower {@code newest} may open its data or connect to it; {@code
 *     active <= required}
 * @param active the cluster version, or {@link #UNKNOWN} until a process with an empty disk has
 *     learned it from a peer
 */
public record VersionState(int oldest, int newest, int required, int active) {
  public static final int UNKNOWN = 0;

  /** Returns whether the two processes may connect. It is symmetric. */
  public boolean isCompatibleWith(VersionState peer) {
    return supportsPeer(peer) && peer.supportsPeer(this);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(oldest).writeVarInt(newest).writeVarInt(required).writeVarInt(active);
  }

  public static VersionState readFrom(ByteReader reader) {
    return new VersionState(
        reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
  }

  @Override
  public String toString() {
    return "versions %d to %d".formatted(Math.max(oldest, required), newest)
        + (active == UNKNOWN ? "" : " at cluster version " + active);
  }

  private boolean supportsPeer(VersionState peer) {
    return Math.max(peer.oldest, peer.required) <= newest
        && (peer.active == UNKNOWN || peer.active >= oldest);
  }
}
