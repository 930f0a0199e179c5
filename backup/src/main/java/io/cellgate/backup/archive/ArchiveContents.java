package io.cellgate.backup.archive;

import io.cellgate.backup.BackupException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an archive could restore when its manifests and heads were read. Listing, verifying, pruning
 * and restoring all decide from this. A damaged file hides only what needs it.
 */
public final class ArchiveContents {
  /** A position that the cluster had at {@code time}. */
  public record Cut(long position, Instant time) {}

  private final Archive archive;
  private final List<String> backupIds;
  private final NavigableMap<String, RestorableRange> rangesByBackupId = new TreeMap<>();
  private final NavigableMap<String, StreamHead> headsByStreamId = new TreeMap<>();
  private final NavigableMap<String, DamagedFileException> errorsByBackupId = new TreeMap<>();

  /** Has only streams that a backup names. */
  private final NavigableMap<String, DamagedFileException> errorsByStreamId = new TreeMap<>();

  ArchiveContents(Archive archive) {
    this.archive = archive;
    this.backupIds = archive.listBackupIds();
    // A head is read after the manifests that name it, so it has passed their cuts.
    List<BackupManifest> backups = new ArrayList<>();
    for (String id : backupIds) {
      try {
        Stream.ofNullable(archive.findBackup(id)).forEach(backups::add);
      } catch (DamagedFileException e) {
        errorsByBackupId.put(id, e);
      }
    }
    List<String> namedStreamIds =
        backups.stream().map(BackupManifest::streamId).filter(id -> !id.isEmpty()).toList();
    Stream.concat(namedStreamIds.stream(), archive.listStreamIds().stream())
        .distinct()
        .forEach(id -> addHead(id, namedStreamIds.contains(id)));
    for (BackupManifest backup : backups) {
      StreamHead head = headsByStreamId.get(backup.streamId());
      boolean isContinued = head != null && head.cursor().position() >= backup.position();
      rangesByBackupId.put(backup.id(), new RestorableRange(backup, isContinued ? head : null));
    }
  }

  private void addHead(String streamId, boolean isNamed) {
    try {
      headsByStreamId.put(streamId, archive.readHead(streamId));
    } catch (DamagedFileException e) {
      if (isNamed) {
        errorsByStreamId.put(streamId, e);
      }
    }
  }

  public String getLocation() {
    return archive.getLocation();
  }

  /** Returns the ids of complete, incomplete and damaged backups, oldest first. */
  public List<String> getBackupIds() {
    return backupIds;
  }

  /** Returns one range for each complete backup, newest first. */
  public List<RestorableRange> getRanges() {
    return List.copyOf(rangesByBackupId.reversed().values());
  }

  /** Returns the cuts of backups and heads after {@code time}, oldest first. */
  public List<Cut> listCutsAfter(Instant time) {
    return Stream.concat(
            getRanges().stream()
                .map(range -> new Cut(range.backup().position(), range.backup().time())),
            headsByStreamId.values().stream()
                .map(head -> new Cut(head.cursor().position(), head.time())))
        .filter(cut -> cut.time.isAfter(time))
        .sorted(Comparator.comparing(Cut::time))
        .toList();
  }

  /** Returns null for an incomplete or unknown backup, and for one with a damaged manifest. */
  public @Nullable RestorableRange findRange(String backupId) {
    return rangesByBackupId.get(backupId);
  }

  public boolean hasDamagedManifest(String backupId) {
    return errorsByBackupId.containsKey(backupId);
  }

  /** Returns one message for each damaged manifest or head, and one if clusters are mixed. */
  public List<String> listProblems() {
    Stream<BackupException> mixedClusters =
        streamClusterIds().count() > 1 ? Stream.of(createMixedClustersError()) : Stream.of();
    return Stream.of(
            errorsByBackupId.values().stream(), errorsByStreamId.values().stream(), mixedClusters)
        .flatMap(errors -> errors.map(error -> String.valueOf(error.getMessage())))
        .toList();
  }

  /** Returns the range that ends at the latest state. Throws if a damaged file can hide that. */
  public RestorableRange getLatestRange() {
    requireOneCluster();
    List<RestorableRange> ranges = getRanges();
    if (ranges.isEmpty()) {
      throw errorsByBackupId.isEmpty()
          ? archive.createEmptyError()
          : errorsByBackupId.lastEntry().getValue();
    }
    RestorableRange newest = ranges.getFirst();
    // A stream that was stopped during the newest backup may have passed it since.
    RestorableRange latest =
        ranges.stream()
            .filter(range -> range.head() != null)
            .filter(range -> range.equals(newest) || range.endsAfter(newest.backup()))
            .findFirst()
            .orElse(newest);
    boolean hasLaterHead =
        headsByStreamId.values().stream()
            .anyMatch(head -> head.time().isAfter(latest.getEndTime()));
    Stream.concat(
            errorsByBackupId.tailMap(hasLaterHead ? "" : latest.backup().id()).values().stream(),
            errorsByStreamId.tailMap(latest.backup().streamId()).values().stream())
        .findFirst()
        .ifPresent(error -> {
          throw new BackupException(
              "the latest state is unknown, because %s; choose a backup of 'cellgate backup list' with --backup"
                  .formatted(error.getMessage()),
              error);
        });
    return latest;
  }

  /** Throws if the archive has backups or streams of several clusters. */
  public void requireOneCluster() {
    if (streamClusterIds().count() > 1) {
      throw createMixedClustersError();
    }
  }

  /** Throws if the archive has a backup or stream of another cluster than {@code clusterId}. */
  public void requireCluster(long clusterId) {
    if (streamClusterIds().anyMatch(id -> id != clusterId)) {
      throw new BackupException(getLocation() + " holds backups of another cluster");
    }
  }

  private Stream<Long> streamClusterIds() {
    return Stream.concat(
            rangesByBackupId.values().stream().map(range -> range.backup().clusterId()),
            headsByStreamId.values().stream().map(StreamHead::clusterId))
        .distinct();
  }

  private BackupException createMixedClustersError() {
    return new BackupException(
        getLocation()
            + " holds backups of several clusters; restore one with --backup, and give each cluster a new archive");
  }
}
