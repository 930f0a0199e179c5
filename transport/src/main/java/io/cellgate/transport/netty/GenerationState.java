package io.cellgate.transport.netty;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * The {@link ClusterGeneration} of one process. All processes prepare a new one before the first
 * activates it, so a change that is interrupted at any step leaves them connected.
 *
 * @param prepared the child of {@code active} that this process may activate, or else {@code
 *     active}
 */
public record GenerationState(ClusterGeneration active, ClusterGeneration prepared) {
  public static final GenerationState INITIAL = createActive(ClusterGeneration.INITIAL);

  public static GenerationState createActive(ClusterGeneration generation) {
    return new GenerationState(generation, generation);
  }

  public boolean includesGeneration(ClusterGeneration generation) {
    return active.equals(generation) || prepared.equals(generation);
  }

  /** Returns whether this process and one in the state {@code peer} may communicate. */
  public boolean acceptsPeer(GenerationState peer) {
    return includesGeneration(peer.active) || peer.includesGeneration(active);
  }

  static GenerationState readFrom(ByteReader reader) {
    return new GenerationState(
        ClusterGeneration.readFrom(reader), ClusterGeneration.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    active.writeTo(writer);
    prepared.writeTo(writer);
  }
}
