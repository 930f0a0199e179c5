package io.cellgate.backup.stream;

import io.cellgate.backup.BackupException;

/** A cursor cannot be continued: the cluster's history has forked, or its log was purged. */
public final class StreamLostException extends BackupException {
  private static final long serialVersionUID = 1L;

  StreamLostException(String message) {
    super(message);
  }

  static StreamLostException createForkError(int shard, long index) {
    return new StreamLostException(
        "the history of shard %d has forked by log index %d, as after a forced recovery or a restore of its disks"
            .formatted(shard, index));
  }
}
