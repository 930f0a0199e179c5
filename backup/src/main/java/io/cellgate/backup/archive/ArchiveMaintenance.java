package io.cellgate.backup.archive;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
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
    ArchiveContents contents = archive.readContents();
    Set<String> problems = new ConcurrentSkipListSet<>(contents.listProblems());
    List<BackupManifest> backups =
        contents.getRanges().stream().map(RestorableRange::backup).toList();
    if (backups.isEmpty() && problems.isEmpty()) {
      throw archive.createEmptyError();
    }
    addFileProblems(archive, backups, problems);
    return List.copyOf(problems);
  }

  /** Reads the data files and segments of {@code backups}. {@code problems} is thread-safe. */
  private static void addFileProblems(
      Archive archive, List<BackupManifest> backups, Set<String> problems)
      throws InterruptedException {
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
                  // A second writer can have given the first changes a lower sequence number.
                  for (BackupManifest backup : backups) {
                    if (backup.streamId().equals(streamId)
                        && backup.position() < head.segmentPosition()) {
                      checks.add(() ->
                          archive.readNextSegment(head, backup.firstSequence(), backup.position()));
                    }
                  }
                },
                problems));
    ParallelTasks.runForAll(
        checks, Math.max(1, Archive.getFileConcurrency() / 4), check -> runCheck(check, problems));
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
  public static List<String> pruneBackups(Archive archive, int keptCount, Instant keptTime)
      throws InterruptedException {
    // Listed first: a stream that is not the newest now gets no further backup.
    List<String> streamIds = archive.listStreamIds();
    ArchiveContents contents = archive.readContents();
    requireNoProblems(contents.listProblems());
    List<BackupManifest> kept = selectKeptBackups(contents, keptCount, keptTime);
    kept.forEach(archive::requireDataFiles);
    contents.getRanges().stream()
        .filter(range -> kept.contains(range.backup()))
        .forEach(archive::requireSegments);
    List<String> deletedIds = new ArrayList<>();
    List<String> runningIds = new ArrayList<>();
    for (String id : contents.getBackupIds().reversed()) {
      RestorableRange range = contents.findRange(id);
      if (range == null
          && Archive.getCreationTime(id).plus(MIN_ABANDONED_AGE).isAfter(Instant.now())) {
        runningIds.add(id);
      } else if (range == null || !kept.contains(range.backup())) {
        deletedIds.add(id);
      }
    }
    if (!deletedIds.isEmpty()) {
      // One of those could otherwise be the last intact backup.
      Set<String> problems = new ConcurrentSkipListSet<>();
      addFileProblems(archive, List.of(contents.getLatestRange().backup()), problems);
      requireNoProblems(problems);
    }
    deletedIds.forEach(archive::deleteBackup);
    Map<String, Long> firstSequences = getFirstSequences(kept);
    // A backup with a later id than a kept one can still have read an earlier head.
    long runningSequence =
        runningIds.stream().mapToLong(archive::readRetainedSequence).min().orElse(Long.MAX_VALUE);
    for (String streamId : streamIds) {
      String oldestKeptId =
          kept.reversed().stream()
              .filter(backup -> backup.streamId().equals(streamId))
              .findFirst()
              .orElse(kept.getFirst())
              .id();
      if (runningIds.stream().anyMatch(id -> id.compareTo(oldestKeptId) < 0)) {
        // That backup needs earlier segments if it completes.
        continue;
      }
      Long firstSequence = firstSequences.get(streamId);
      if (firstSequence != null) {
        long firstPosition =
            kept.stream()
                .filter(backup -> backup.streamId().equals(streamId))
                .mapToLong(BackupManifest::position)
                .min()
                .orElseThrow();
        archive.deleteSegmentsBelow(
            streamId, Math.min(firstSequence, runningSequence), firstPosition);
      } else if (!streamId.equals(streamIds.getLast())) {
        archive.deleteStream(streamId);
      }
    }
    return deletedIds;
  }

  private static void requireNoProblems(Collection<String> problems) {
    if (!problems.isEmpty()) {
      throw new BackupException(
          "nothing was deleted, because %s. Repair the archive, or delete the directory of each affected backup"
              .formatted(String.join(", and ", problems)));
    }
  }

  /** Returns at least one backup, newest first. */
  private static List<BackupManifest> selectKeptBackups(
      ArchiveContents contents, int keptCount, Instant keptTime) {
    RestorableRange latest = contents.getLatestRange();
    // The running stream needs a backup, even if newer ones were taken while it was stopped.
    RestorableRange newestContinued =
        contents.getRanges().stream()
            .filter(range -> range.head() != null)
            .findFirst()
            .orElse(latest);
    List<RestorableRange> kept = new ArrayList<>();
    for (RestorableRange range : contents.getRanges()) {
      boolean hasKeptTimes =
          !range.getEndTime().isBefore(keptTime)
              && kept.stream()
                  .noneMatch(newer ->
                      newer.sharesStream(range)
                          && newer.head() != null
                          && !newer.backup().time().isAfter(keptTime));
      if (kept.size() < keptCount
          || kept.getLast().backup().time().isAfter(keptTime)
          || hasKeptTimes
          || range.equals(latest)
          || range.equals(newestContinued)) {
        kept.add(range);
      }
    }
    return kept.stream().map(RestorableRange::backup).toList();
  }

  /** Returns, by stream id, the first segment that one of {@code backups} needs. */
  private static Map<String, Long> getFirstSequences(List<BackupManifest> backups) {
    return backups.stream()
        .filter(backup -> !backup.streamId().isEmpty())
        .collect(
            Collectors.toMap(BackupManifest::streamId, BackupManifest::firstSequence, Math::min));
  }
}
