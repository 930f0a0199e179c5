package io.cellgate.replication.copy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.file.FileSink;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the replica to copy from. Replicas have different files, so it prefers the one whose
 * files are partly here.
 */
public final class SourceSelector {
  /** A lost source is awaited for a second per this many received bytes, up to the maximum. */
  private static final long BYTES_PER_WAIT_SECOND = 1 << 20;

  private static final long MAX_WAIT_SECONDS = 30;

  private final Set<String> failedIds = new HashSet<>();

  /** When the source of the received files first failed to list files, or MAX_VALUE. */
  private long originLossTime = Long.MAX_VALUE;

  private String origin = "";

  /**
   * Returns the next source to try.
   *
   * @param rankedIds the sources in order of preference; not empty
   * @param urgent whether not to wait for a lost source
   */
  public String chooseSource(
      List<String> rankedIds, FileSink.Usage usage, boolean urgent, long now) {
    origin = usage.origin();
    long waitSeconds =
        urgent ? 0 : Math.min(usage.storedBytes() / BYTES_PER_WAIT_SECOND, MAX_WAIT_SECONDS);
    if (now - SECONDS.toNanos(waitSeconds) >= originLossTime) {
      excludeSource(origin);
    }
    List<String> sourceIds = new ArrayList<>(rankedIds);
    if (!origin.isEmpty() && (waitSeconds > 0 || sourceIds.contains(origin))) {
      sourceIds.addFirst(origin);
    }
    if (failedIds.containsAll(sourceIds)) {
      failedIds.clear();
    }
    sourceIds.removeAll(failedIds);
    return sourceIds.getFirst();
  }

  public void recordOutcome(FileDownload download, FileDownload.Outcome outcome, long now) {
    String sourceId = download.getSourceId();
    if (outcome == FileDownload.Outcome.CORRUPTED) {
      excludeSource(sourceId);
    } else if (download.getWrittenBytes() > 0) {
      originLossTime = Long.MAX_VALUE;
    } else if (outcome == FileDownload.Outcome.SOURCE_FAILED) {
      // A source that lists no files may be restarting. One that does cannot read the next byte.
      if (sourceId.equals(origin) && download.getFiles().isEmpty()) {
        originLossTime = Math.min(originLossTime, now);
      } else {
        excludeSource(sourceId);
      }
    }
  }

  /** Avoids {@code sourceId} until all other sources have failed too. */
  public void excludeSource(String sourceId) {
    failedIds.add(sourceId);
    originLossTime = Long.MAX_VALUE;
  }

  void clearFailures() {
    failedIds.clear();
    originLossTime = Long.MAX_VALUE;
  }
}
