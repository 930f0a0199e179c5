package io.cellgate.backup.stream;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * The positions above a stream's cursor at which the whole cluster can have restarted. A restart
 * ends every shard's term, but no entry tells it from an election.
 *
 * @param firstPosition no restart precedes it; 0 if no term has ended
 * @param resumePosition the start of the first term after the cursor's; 0 if a shard has none
 * @param lastPosition no restart follows it; 0 if a shard's term has not ended, and {@link
 *     Long#MAX_VALUE} if no log was read that far
 */
public record RestartWindow(long firstPosition, long resumePosition, long lastPosition) {
  /** A smaller difference between the wall clock and the cluster's is drift. */
  private static final Duration MIN_DOWNTIME = Duration.ofSeconds(1);

  /** A stream that reads a new term this soon has seen the cluster's clock from its start. */
  private static final Duration MAX_OBSERVATION_DELAY = Duration.ofSeconds(4);

  static RestartWindow of(List<LogDecoder> decoders) {
    return new RestartWindow(
        decoders.stream().mapToLong(LogDecoder::getEndedTermPosition).max().orElseThrow(),
        decoders.stream().mapToLong(LogDecoder::getNextTermPosition).min().orElseThrow(),
        decoders.stream().mapToLong(LogDecoder::getNewestTermPosition).min().orElseThrow());
  }

  /** Returns whether a negative {@code downtime} shows a forward jump of the cluster's clock. */
  public static boolean hasClockJumped(Duration downtime) {
    return downtime.negated().compareTo(MIN_DOWNTIME) > 0;
  }

  /**
   * Returns the position below which the present clock can misdate a batch that passes {@code
   * firstPosition} or follows a jump of the clock, or nothing if it dates the batch and all later
   * ones exactly.
   *
   * @param batchPosition that of the batch's first change, or else of its cut
   * @param downtime how far the cluster's clock has fallen behind since the previous batch
   * @param clockPosition the cluster's present position
   */
  public OptionalLong findInexactEnd(long batchPosition, Duration downtime, long clockPosition) {
    if (hasClockJumped(downtime)) {
      // The jump can be at any position up to the present one, and need not end a term.
      return OptionalLong.of(clockPosition);
    }
    if (downtime.compareTo(MIN_DOWNTIME) > 0) {
      // The downtime can be divided in any way among the restarts that the window allows.
      return batchPosition < lastPosition
          ? OptionalLong.of(Math.min(lastPosition, clockPosition))
          : OptionalLong.empty();
    }
    // A process that has outlasted a restart makes the clock jump over the downtime, at a position
    // that no entry records.
    return resumePosition > 0 && clockPosition - resumePosition > MAX_OBSERVATION_DELAY.toNanos()
        ? OptionalLong.of(clockPosition)
        : OptionalLong.empty();
  }
}
