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
    /** A step of this machine's position clock, or a backward or gradual one of its wall clock. */
    LOCAL_CLOCK,
    /** A large forward step of this machine's wall clock. */
    WALL_CLOCK,
    /** A peer's clock has gained. Every peer shows that once for the same suspension. */
    PEER_CLOCK,
    /**
     * This machine's wall clock has stepped forward, and a peer's clock has gained meanwhile. That
     * is a proof: a peer whose clock kept pace with this one has missed the time too.
     */
    WALL_AND_PEER_CLOCK,
    /**
     * The position clock has stepped, and the clocks of two peers have gained meanwhile. That is a
     * proof also if nothing corrects the wall clock.
     */
    TWO_PEER_CLOCKS,
    /** A peer remembers what this process does not. That is a proof, whatever the clocks say. */
    PEER_MEMORY;

    boolean isProof() {
      return this == WALL_AND_PEER_CLOCK || this == TWO_PEER_CLOCKS || this == PEER_MEMORY;
    }
  }

  final long time;
  private final Evidence evidence;
  private final Map<String, ClockSample> references;

  /** Whether a peer's clock has gained in the time that this alarm spans. */
  private final boolean hasGain;

  /** {@code references} holds the last sample of each peer before the alarm. */
  ClockAlarm(Evidence evidence, long time, Map<String, ClockSample> references) {
    this(evidence, time, references, evidence == Evidence.PEER_CLOCK);
  }

  private ClockAlarm(
      Evidence evidence, long time, Map<String, ClockSample> references, boolean hasGain) {
    this.hasGain = hasGain;
    this.evidence = evidence;
    this.time = time;
    this.references = evidence.isProof() ? Map.of() : references;
  }

  /** Returns whether a replica whose earlier alarm has not ended needs no pause for this one. */
  public boolean isImpliedByEarlierAlarm() {
    return evidence == Evidence.PEER_CLOCK;
  }

  /**
   * Returns the alarm that spans both {@code earlier} and this one. A resumed machine can reach a
   * peer before its wall clock is corrected, so a gain also confirms a later step.
   */
  public ClockAlarm mergeWith(ClockAlarm earlier) {
    if (isImpliedByEarlierAlarm()) {
      return new ClockAlarm(earlier.evidence, earlier.time, earlier.references, true);
    }
    boolean isConfirmed = evidence == Evidence.WALL_CLOCK && earlier.hasGain;
    return new ClockAlarm(
        isConfirmed ? Evidence.WALL_AND_PEER_CLOCK : evidence,
        time,
        earlier.references,
        earlier.hasGain);
  }

  @Nullable ClockSample findReference(String peerId) {
    return references.get(peerId);
  }
}
