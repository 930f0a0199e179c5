package io.cellgate.backup.restore;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.archive.ArchiveContents;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.archive.TimeRange;
import io.cellgate.core.position.PositionToken;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The state that a restore is asked for. */
public sealed interface RestorePoint {
  /**
   * Compares this point with the cut {@code position} of {@code clusterId}, taken at {@code time}.
   */
  int compareWithCut(long clusterId, long position, Instant time);

  /** Returns this point's position, given a nearby cut {@code position} and its {@code time}. */
  long computePosition(long clusterId, long position, Instant time);

  /** Returns the range of the newest backup from which this point can be reached. */
  default RestorableRange chooseRange(ArchiveContents contents) {
    return findCoveringRanges(contents).getFirst();
  }

  /** Returns the range of the backup {@code backupId}, if this point can be reached from it. */
  default RestorableRange chooseRange(ArchiveContents contents, String backupId) {
    RestorableRange range = contents.findRange(backupId);
    if (range == null) {
      throw new BackupException(
          "%s has no complete backup '%s' with an intact manifest; 'cellgate backup list' shows the ids"
              .formatted(contents.getLocation(), backupId));
    }
    if (!isCoveredBy(range)) {
      throw new BackupException(
          "backup "
              + backupId
              + " does not cover that point; 'cellgate backup list' shows its range");
    }
    return range;
  }

  default boolean isCoveredBy(RestorableRange range) {
    BackupManifest backup = range.backup();
    int order = compareWithCut(backup.clusterId(), backup.position(), backup.time());
    return order == 0
        || (order > 0
            && compareWithCut(backup.clusterId(), range.getEndPosition(), range.getEndTime()) <= 0);
  }

  /** Returns at least one range, newest first. */
  default List<RestorableRange> findCoveringRanges(ArchiveContents contents) {
    contents.requireOneCluster();
    List<RestorableRange> ranges = contents.getRanges().stream().filter(this::isCoveredBy).toList();
    if (ranges.isEmpty()) {
      String reason =
          contents.getRanges().isEmpty()
              ? contents.getLocation() + " holds no complete backup"
              : "no backup in "
                  + contents.getLocation()
                  + " covers that point; 'cellgate backup list' shows their ranges";
      throw new BackupException(
          Stream.concat(Stream.of(reason), contents.listProblems().stream())
              .collect(Collectors.joining("\n")));
    }
    return ranges;
  }

  /** The end of the archive. */
  record Latest() implements RestorePoint {
    @Override
    public int compareWithCut(long clusterId, long position, Instant time) {
      return 1;
    }

    @Override
    public long computePosition(long clusterId, long position, Instant time) {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean isCoveredBy(RestorableRange range) {
      return true;
    }

    @Override
    public RestorableRange chooseRange(ArchiveContents contents) {
      return contents.getLatestRange();
    }
  }

  /** Exactly the cut of a token of the source cluster. */
  record AtToken(String token) implements RestorePoint {
    @Override
    public int compareWithCut(long clusterId, long position, Instant time) {
      return Long.compare(PositionToken.decode(clusterId, token), position);
    }

    @Override
    public long computePosition(long clusterId, long position, Instant time) {
      return PositionToken.decode(clusterId, token);
    }

    /** Throws if the token can be of another history than that of the range. */
    @Override
    public RestorableRange chooseRange(ArchiveContents contents) {
      List<RestorableRange> ranges = findCoveringRanges(contents);
      RestorableRange newest = ranges.getFirst();
      long position = PositionToken.decode(newest.backup().clusterId(), token);
      // Positions are nanoseconds, so a token that 'backup list' or 'backup' printed is unique.
      List<RestorableRange> exactRanges =
          ranges.stream()
              .filter(range ->
                  range.backup().position() == position || range.getEndPosition() == position)
              .toList();
      if (!exactRanges.isEmpty()) {
        return exactRanges.getFirst();
      }
      if (hasLaterHistory(contents, newest, position)
          || contents.getRanges().stream()
              .anyMatch(other ->
                  !other.sharesStream(newest) && repeatsPosition(other, newest, position))) {
        throw new BackupException(
            "the token can be of several histories, because positions repeat after a restore of the cluster's disks. Choose the backup of its history with --backup; these cover its position: "
                + ranges.stream()
                    .map(range ->
                        "%s (%s through %s)"
                            .formatted(
                                range.backup().id(), range.backup().time(), range.getEndTime()))
                    .collect(Collectors.joining(", ")));
      }
      return newest;
    }

    /** Returns whether {@code other} shows a second history that can have had {@code position}. */
    private boolean repeatsPosition(RestorableRange other, RestorableRange range, long position) {
      boolean isEarlierHistory =
          other.getEndTime().isBefore(range.backup().time()) && other.getEndPosition() >= position;
      return isEarlierHistory || isCoveredBy(other);
    }

    /** Returns whether a history that began after {@code range} can have had {@code position}. */
    private static boolean hasLaterHistory(
        ArchiveContents contents, RestorableRange range, long position) {
      Instant previousTime = range.getEndTime();
      for (ArchiveContents.Cut cut : contents.listCutsAfter(range.getEndTime())) {
        // The archive does not record where the history of a cut began. That was after the previous
        // cut, and positions advance with time.
        long minStartPosition =
            cut.position() - Duration.between(previousTime, cut.time()).toNanos();
        if (cut.position() <= range.getEndPosition() || minStartPosition <= position) {
          return true;
        }
        previousTime = cut.time();
      }
      return false;
    }
  }

  /** The cut at a time on the clock of the machine that wrote the archive. */
  record AtTime(Instant wallTime) implements RestorePoint {
    @Override
    public int compareWithCut(long clusterId, long position, Instant time) {
      return wallTime.compareTo(time);
    }

    @Override
    public long computePosition(long clusterId, long position, Instant time) {
      return position + Duration.between(time, wallTime).toNanos();
    }

    @Override
    public RestorableRange chooseRange(ArchiveContents contents) {
      return requireExactTime(RestorePoint.super.chooseRange(contents));
    }

    @Override
    public RestorableRange chooseRange(ArchiveContents contents, String backupId) {
      return requireExactTime(RestorePoint.super.chooseRange(contents, backupId));
    }

    private RestorableRange requireExactTime(RestorableRange range) {
      StreamHead head = range.head();
      if (head == null || wallTime.equals(range.backup().time())) {
        return range;
      }
      for (TimeRange inexact : head.inexactTimes()) {
        if (inexact.contains(wallTime)) {
          throw new BackupException(
              "the states between %s and %s have no exact times, because the cluster can have had a restart that 'backup --follow' did not observe; restore to one of those two times, or use --to-token"
                  .formatted(inexact.start(), inexact.end()));
        }
      }
      return range;
    }
  }
}
