package io.cellgate.backup.restore;

import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.ChangeSegment;
import io.cellgate.backup.archive.DamagedFileException;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionToken;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the archived changes from the cut of a backup through a {@link RestorePoint}. */
final class ChangeReader {
  /** The target has the cut {@code position}, and later changes start near {@code sequence}. */
  record Progress(long clusterId, String streamId, long sequence, long position) {
    Progress advanceTo(long nextSequence, long cut) {
      return new Progress(clusterId, streamId, nextSequence, Math.max(position, cut));
    }

    String getToken() {
      return PositionToken.encode(clusterId, position);
    }

    byte[] encode() {
      return new ByteWriter()
          .writeLong(clusterId)
          .writeString(streamId)
          .writeLong(sequence)
          .writeLong(position)
          .toByteArray();
    }

    static Progress decode(byte[] value) {
      ByteReader reader = new ByteReader(value);
      return new Progress(
          reader.readLong(), reader.readString(), reader.readLong(), reader.readLong());
    }
  }

  /** Receives the changes of one position, while {@link #getProgress} still precedes them. */
  @FunctionalInterface
  interface ChangeSink {
    void addPosition(List<ShardChange> changes, Instant segmentTime) throws InterruptedException;
  }

  private final Archive archive;
  private final RestorePoint point;
  private Progress progress;
  private @Nullable StreamHead head;
  private @Nullable DamagedFileException headError;

  ChangeReader(Archive archive, RestorableRange range, RestorePoint point) {
    BackupManifest backup = range.backup();
    this.archive = archive;
    this.point = point;
    // A backup's own cut stays restorable if its stream is damaged.
    try {
      this.head =
          point.compareWithCut(backup.clusterId(), backup.position(), backup.time()) == 0
                  || backup.streamId().isEmpty()
              ? null
              : archive.readHead(backup.streamId());
    } catch (DamagedFileException e) {
      if (range.head() != null) {
        throw e;
      }
      this.headError = e;
    }
    this.progress =
        new Progress(
            backup.clusterId(),
            head == null ? backup.id() : head.id(),
            backup.firstSequence(),
            backup.position());
  }

  Progress getProgress() {
    return progress;
  }

  void resumeAt(Progress published) {
    progress = published;
  }

  /** Returns the last head that was read, or null if the point needs no stream. */
  @Nullable StreamHead getHead() {
    return head;
  }

  /** Returns the damage that limits this reader to the backup's cut, or null if there is none. */
  @Nullable DamagedFileException getHeadError() {
    return headError;
  }

  /** Passes the archive's new segments to {@code sink}, and returns whether there were any. */
  boolean readSegments(ChangeSink sink) throws InterruptedException {
    if (head == null) {
      return false;
    }
    StreamHead current = archive.readHead(head.id());
    head = current;
    boolean hasSegments = progress.position < current.segmentPosition();
    while (progress.position < current.segmentPosition()) {
      ChangeSegment segment =
          archive.readNextSegment(current, progress.sequence, progress.position);
      long limit = point.computePosition(progress.clusterId, segment.position(), segment.time());
      readChanges(segment, limit, sink);
      progress = progress.advanceTo(segment.sequence() + 1, Math.min(limit, segment.position()));
      if (limit <= segment.position()) {
        return true;
      }
    }
    long endPosition = current.cursor().position();
    // The sequence also passes the segments below the backup's cut, which a prune can delete.
    progress =
        progress.advanceTo(
            current.segmentCount(),
            Math.min(
                endPosition,
                point.computePosition(progress.clusterId, endPosition, current.time())));
    return hasSegments;
  }

  private void readChanges(ChangeSegment segment, long limit, ChangeSink sink)
      throws InterruptedException {
    Map<Long, List<ShardChange>> changesByPosition =
        segment.changes().stream()
            .filter(change -> change.position() > progress.position && change.position() <= limit)
            .collect(
                Collectors.groupingBy(
                    ShardChange::position, LinkedHashMap::new, Collectors.toList()));
    for (List<ShardChange> changes : changesByPosition.values()) {
      sink.addPosition(changes, segment.time());
      progress = progress.advanceTo(progress.sequence, changes.getFirst().position());
    }
  }
}
