package io.cellgate.backup.stream;

import io.cellgate.backup.BackupException;

/**
 * A cursor cannot be continued: the cluster's history has forked, its log was purged, or a restore
 * is loading it.
 */
public final class StreamLostException extends BackupException {
  private static final long serialVersionUID = 1L;

  StreamLostException(String message) {
    super(message);
  }

  /** The loaded entries precede their catalog, so no restore could place them. */
  public static StreamLostException createLoadError() {
    return new StreamLostException(
        "'cellgate restore' is loading the cluster, which can be backed up once its tables are visible");
  }

  public static StreamLostException createImportError() {
    return new StreamLostException("an import has added rows that are not in the change stream");
  }

  /** A cluster that is created again from its topology file has the same cluster id. */
  public static StreamLostException createOtherOriginError(String location) {
    return new StreamLostException(
        "the cluster lacks the first table that the one in %s had, so it was created again; restore into it before it has a table, or back it up to a new archive"
            .formatted(location));
  }

  static StreamLostException createForkError(int shard, long index) {
    return new StreamLostException(
        "the history of shard %d has forked by log index %d, as after a forced recovery or a restore of its disks"
            .formatted(shard, index));
  }
}
