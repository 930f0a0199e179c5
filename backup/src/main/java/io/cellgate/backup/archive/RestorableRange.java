package io.cellgate.backup.archive;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The points of one history from the cut of {@code backup} through {@code head}. Positions repeat
 * after a restore of the cluster's disks, so two ranges can have different states at one position.
 *
 * @param head null if only the backup's own cut is restorable
 */
public record RestorableRange(BackupManifest backup, @Nullable StreamHead head) {
  public long getEndPosition() {
    return head == null ? backup.position() : head.cursor().position();
  }

  public Instant getEndTime() {
    return head == null ? backup.time() : head.time();
  }

  /** Returns whether this range's stream has passed the cut of {@code other}, which it lacks. */
  boolean endsAfter(BackupManifest other) {
    BackupManifest.StreamEnd seen = other.streamEnd();
    if (seen == null) {
      // Two machines' clocks can differ, but nothing else orders these.
      return getEndTime().isAfter(other.time());
    }
    // A stream that has not advanced can be of an abandoned history with higher positions.
    return backup.streamId().equals(seen.streamId())
        && getEndPosition() > Math.max(seen.position(), other.position());
  }

  /** Returns whether both ranges are known to be parts of one history. */
  public boolean sharesStream(RestorableRange other) {
    return !backup.streamId().isEmpty() && backup.streamId().equals(other.backup.streamId());
  }
}
