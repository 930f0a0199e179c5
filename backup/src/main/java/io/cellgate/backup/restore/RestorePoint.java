package io.cellgate.backup.restore;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.core.position.PositionToken;
import java.time.Duration;
import java.time.Instant;

/** The state that a restore is asked for. */
public sealed interface RestorePoint {
  /**
   * Compares this point with the cut {@code position} of {@code clusterId}, taken at {@code time}.
   */
  int compareWithCut(long clusterId, long position, Instant time);

  /** Returns this point's position, given a nearby cut {@code position} and its {@code time}. */
  long computePosition(long clusterId, long position, Instant time);

  /** Returns the newest backup from which this point can be reached. */
  default BackupManifest chooseBackup(Archive archive) {
    return archive
        .streamBackups()
        .filter(backup -> {
          int order = compareWithCut(backup.clusterId(), backup.position(), backup.time());
          StreamHead head = order > 0 ? archive.findHead(backup) : null;
          return order == 0
              || (head != null
                  && compareWithCut(head.clusterId(), head.cursor().position(), head.time()) <= 0);
        })
        .findFirst()
        .orElseThrow(() ->
            archive.streamBackups().findAny().isEmpty()
                ? archive.createEmptyError()
                : new BackupException(
                    "no backup in "
                        + archive.getLocation()
                        + " covers that point; 'cellgate backup list' shows their ranges"));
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
    public BackupManifest chooseBackup(Archive archive) {
      BackupManifest newest =
          archive.streamBackups().findFirst().orElseThrow(archive::createEmptyError);
      StreamHead head = newest.streamId().isEmpty() ? archive.findNewestStream() : null;
      // A stream that was stopped during the newest backup may have passed it since.
      return head == null || !head.time().isAfter(newest.time())
          ? newest
          : archive
              .streamBackups()
              .filter(backup -> backup.streamId().equals(head.id()))
              .findFirst()
              .orElse(newest);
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
  }
}
