package io.cellgate.backup.stream;

import java.util.List;

/**
 * The positions above a stream's cursor at which the whole cluster can have restarted. A restart
 * ends every shard's term, but no entry tells it from an election.
 *
 * @param firstPosition no restart precedes it; 0 if no term has ended
 * @param lastPosition no restart follows it; 0 if a shard's term has not ended, and {@link
 *     Long#MAX_VALUE} if no log was read that far
 */
public record RestartWindow(long firstPosition, long lastPosition) {
  static RestartWindow of(List<LogDecoder> decoders) {
    return new RestartWindow(
        decoders.stream().mapToLong(LogDecoder::getEndedTermPosition).max().orElseThrow(),
        decoders.stream().mapToLong(LogDecoder::getNewestTermPosition).min().orElseThrow());
  }

  /** Returns whether a restart can follow one of {@code changes}, or their cut {@code position}. */
  public boolean canFollow(List<ShardChange> changes, long position) {
    return (changes.isEmpty() ? position : changes.getFirst().position()) < lastPosition;
  }
}
