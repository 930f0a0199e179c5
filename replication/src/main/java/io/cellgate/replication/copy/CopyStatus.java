package io.cellgate.replication.copy;

/**
 * The progress of a replica that needs a copy of its shard's state.
 *
 * @param sourceId the replica that sends the files, or empty
 * @param totalBytes 0 until a source has listed its files
 * @param remainingSeconds -1 if unknown. For a queued copy, the estimate for all copies of its node
 */
public record CopyStatus(
    Phase phase,
    String sourceId,
    long copiedBytes,
    long totalBytes,
    long bytesPerSecond,
    long remainingSeconds) {
  /** What a copy does or waits for. */
  public enum Phase {
    QUEUED,
    WAITING_FOR_SOURCE,
    WAITING_FOR_DISK_SPACE,
    COPYING
  }

  public String describeProgress() {
    String remaining = remainingSeconds < 0 ? "" : ", about " + remainingSeconds + " s left";
    return switch (phase) {
      case QUEUED -> "its copy waits for the node's other copies" + remaining;
      case WAITING_FOR_SOURCE -> "its copy waits for a source";
      case WAITING_FOR_DISK_SPACE ->
          "its copy of " + Math.ceilDiv(totalBytes, 1_000_000) + " MB waits for disk space";
      case COPYING ->
          "copied %d of %d MB from %s at %d MB/s%s"
              .formatted(
                  copiedBytes / 1_000_000,
                  Math.ceilDiv(totalBytes, 1_000_000),
                  sourceId,
                  bytesPerSecond / 1_000_000,
                  remaining);
    };
  }
}
