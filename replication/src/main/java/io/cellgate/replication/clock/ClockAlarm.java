package io.cellgate.replication.clock;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evidence of a suspension or revert, with what can refute it. It is immutable, so that each
 * replica of a node ends the alarm by itself.
 */
public final class ClockAlarm {
  /** What raised the alarm. */
  enum Evidence {
    /** A step of this machine's wall clock or position clock. */
    LOCAL_CLOCK,
    /** A peer's clock has gained. Every peer shows that once for the same suspension. */
    PEER_CLOCK,
    /**
     * This machine's wall clock has stepped forward, and a peer's clock has gained meanwhile. That
     * is a proof: a peer whose clock kept pace with this one has missed the time too.
     */
    WALL_AND_PEER_CLOCK,
    /** A peer remembers what this process does not. That is a proof, whatever the clocks say. */
    PEER_MEMORY;

    boolean isProof() {
      return this == WALL_AND_PEER_CLOCK || this == PEER_MEMORY;
    }
  }

  final long time;
  private final Evidence evidence;
  private final Map<String, ClockSample> references;

  /** {@code references} holds the last sample of each peer before the alarm. */
  ClockAlarm(Evidence evidence, long time, Map<String, ClockSample> references) {
    this.evidence = evidence;
    this.time = time;
    this.references = evidence.isProof() ? Map.of() : references;
  }

  /** Returns whether this alarm adds nothing for a replica whose earlier alarm has not ended. */
  public boolean isImpliedByEarlierAlarm() {
    return evidence == Evidence.PEER_CLOCK;
  }

  /** Returns the alarm that spans both {@code earlier} and this one. */
  public ClockAlarm mergeWith(ClockAlarm earlier) {
    return new ClockAlarm(evidence, time, earlier.references);
  }

  @Nullable ClockSample findReference(String peerId) {
    return references.get(peerId);
  }
}
