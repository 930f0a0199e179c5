package io.cellgate.backup.archive;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Verifies and prunes an archive, without a cluster. */
public final class ArchiveMaintenance {
  /** A younger incomplete backup may still be running. */
  private static final Duration MIN_ABANDONED_AGE = Duration.ofDays(2);

  private ArchiveMaintenance() {}

  /** Reads every file that a restore can need, and returns one message for each invalid file. */
  public static List<String> findProblems(Archive archive) throws InterruptedException {
    Set<String> problems = new ConcurrentSkipListSet<>();
    List<BackupManifest> backups = new ArrayList<>();
    for (String id : archive.listBackupIds()) {
      runCheck(() -> Optional.ofNullable(archive.findBackup(id)).ifPresent(backups::add), problems);
    }
    if (backups.isEmpty() && problems.isEmpty()) {
      throw archive.createEmptyError();
    }
    List<Runnable> checks = new ArrayList<>();
    backups.forEach(backup ->
        backup.listFiles().forEach(file -> checks.add(() -> archive.readData(backup, file))));
    getFirstSequences(backups)
        .forEach((streamId, firstSequence) ->
            runCheck(
                () -> {
                  StreamHead head = archive.readHead(streamId);
                  LongStream.range(firstSequence, head.segmentCount())
                      .forEach(sequence -> checks.add(() -> archive.readSegment(head, sequence)));
                },
                problems));
    ParallelTasks.runForAll(
        checks, Math.max(1, Archive.getFileConcurrency() / 4), check -> runCheck(check, problems));
    return List.copyOf(problems);
  }

  private static void runCheck(Runnable check, Set<String> problems) {
    try {
      check.run();
    } catch (BackupException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Keeps the newest {@code keptCount} backups, and what a restore to {@code keptTime} or later
   * needs. Returns the ids of the deleted backups.
   */
  public static List<String> pruneBackups(Archive archive, int keptCount, Instant keptTime) {
    // Listed first: a stream that is not the newest now gets no further backup.
    List<String> streamIds = archive.listStreamIds();
    List<String> backupIds = archive.listBackupIds();
    List<BackupManifest> kept = new ArrayList<>();
    List<String> deletedIds = new ArrayList<>();
    for (String id : backupIds.reversed()) {
      boolean isNeeded = kept.size() < keptCount || kept.getLast().time().isAfter(keptTime);
      BackupManifest backup = archive.findBackup(id);
      if (backup != null && isNeeded) {
        kept.add(backup);
      } else if (backup != null
          || Archive.getCreationTime(id).plus(MIN_ABANDONED_AGE).isBefore(Instant.now())) {
        deletedIds.add(id);
      }
    }
    if (kept.isEmpty()) {
      throw archive.createEmptyError();
    }
    if (!streamIds.isEmpty() && !getFirstSequences(kept).containsKey(streamIds.getLast())) {
      // The running stream needs a backup, even if newer ones were taken while it was stopped.
      archive
          .streamBackups()
          .filter(backup -> backup.streamId().equals(streamIds.getLast()))
          .findFirst()
          .ifPresent(backup -> {
            kept.add(backup);
            deletedIds.remove(backup.id());
          });
    }
    kept.forEach(archive::requireDataFiles);
    deletedIds.forEach(archive::deleteBackup);
    Map<String, Long> firstSequences = getFirstSequences(kept);
    for (String streamId : streamIds) {
      Long firstSequence = firstSequences.get(streamId);
      if (firstSequence != null) {
        archive.deleteSegmentsBelow(streamId, firstSequence);
      } else if (!streamId.equals(streamIds.getLast())) {
        archive.deleteStream(streamId);
      }
    }
    return deletedIds;
  }

  /** Returns, by stream id, the first segment that one of {@code backups} needs. */
  private static Map<String, Long> getFirstSequences(List<BackupManifest> backups) {
    return backups.stream()
        .filter(backup -> !backup.streamId().isEmpty())
        .collect(
            Collectors.toMap(BackupManifest::streamId, BackupManifest::firstSequence, Math::min));
  }
}
