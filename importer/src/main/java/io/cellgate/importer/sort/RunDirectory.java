package io.cellgate.importer.sort;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.auth.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The sorted runs of one import, which outlive its process. A run appears whole, with the ids of
 * its chunks, so a resumed import encodes each chunk exactly once. Thread-safe. Its methods throw
 * {@link UncheckedIOException}.
 */
public final class RunDirectory implements AutoCloseable {
  private static final String RUN_SUFFIX = ".run";
  private static final String MARKER_SUFFIX = ".complete";
  private static final String TEMPORARY_SUFFIX = ".tmp";

  private final Path directory;
  private final FileChannel lockFile;
  private final Set<Long> storedChunkIds = new HashSet<>();
  private List<Run> mergedRuns = List.of();

  /** Locks {@code directory}, which it creates if necessary. */
  public RunDirectory(Path directory) {
    this.directory = directory;
    try {
      PrivateFiles.createDirectories(directory);
      lockFile =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lockFile.tryLock() == null) {
        lockFile.close();
        throw new BackupException("another process is running this import, in " + directory);
      }
      for (Path path : listFiles(TEMPORARY_SUFFIX)) {
        Files.delete(path);
      }
      readChunkIds();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Deletes the inputs of a merge that was killed after it had stored its result. */
  private void readChunkIds() throws IOException {
    Map<Path, List<Long>> chunkIdsByPath = new HashMap<>();
    for (Path path : listFiles(RUN_SUFFIX)) {
      try (Run run = new Run(path)) {
        chunkIdsByPath.put(path, run.getChunkIds());
      }
    }
    for (Map.Entry<Path, List<Long>> run :
        chunkIdsByPath.entrySet().stream()
            .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
            .toList()) {
      if (!storedChunkIds.addAll(run.getValue())) {
        Files.delete(run.getKey());
      }
    }
  }

  /** Returns whether an earlier process has stored the entries of {@code chunkId}. */
  public boolean hasChunk(long chunkId) {
    return storedChunkIds.contains(chunkId);
  }

  void addRun(
      Collection<Long> chunkIds,
      SortedSet<Integer> partitions,
      IntFunction<Iterator<SortEntry>> getEntries) {
    try {
      Path temporary = Files.createTempFile(directory, null, TEMPORARY_SUFFIX);
      Run.writeRun(temporary, chunkIds, partitions, getEntries);
      Files.move(
          temporary,
          directory.resolve(UUID.randomUUID() + RUN_SUFFIX),
          StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.syncPath(directory);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Returns whether an earlier process has called {@link #markComplete}. */
  public boolean isComplete() {
    try {
      List<Path> markers = listFiles(MARKER_SUFFIX);
      if (!markers.isEmpty()
          && !markers.getFirst().endsWith(storedChunkIds.size() + MARKER_SUFFIX)) {
        throw new BackupException(
            "files are missing from the work directory %s; delete it, and the import starts again"
                .formatted(directory));
      }
      return !markers.isEmpty();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Records that the runs have all chunks, whose number is {@code chunkCount}. */
  public void markComplete(long chunkCount) {
    try {
      Files.write(directory.resolve(chunkCount + MARKER_SUFFIX), new byte[0]);
      PrivateFiles.syncPath(directory);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Merges runs until there are at most {@code maxRunCount}, and opens those. */
  public void openRuns(int maxRunCount, int threadCount) throws InterruptedException {
    try {
      for (List<Path> paths = listFiles(RUN_SUFFIX);
          paths.size() > maxRunCount;
          paths = listFiles(RUN_SUFFIX)) {
        int groupSize = Math.min(maxRunCount, Math.ceilDiv(paths.size(), maxRunCount));
        ParallelTasks.runForAll(
            paths.stream()
                .gather(Gatherers.windowFixed(groupSize))
                .filter(group -> group.size() > 1)
                .toList(),
            threadCount,
            this::mergeRuns);
      }
      mergedRuns = openAll(listFiles(RUN_SUFFIX));
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private void mergeRuns(List<Path> paths) {
    try {
      List<Run> runs = openAll(paths);
      addRun(
          runs.stream().flatMap(run -> run.getChunkIds().stream()).toList(),
          runs.stream()
              .flatMap(run -> run.getPartitions().stream())
              .collect(Collectors.toCollection(TreeSet::new)),
          partition -> new MergedEntries(runs, partition));
      for (Run run : runs) {
        run.close();
        Files.delete(run.getPath());
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private static List<Run> openAll(List<Path> paths) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (Path path : paths) {
      runs.add(new Run(path));
    }
    return runs;
  }

  /** Returns the size of the keys and values to store. {@link #openRuns} must precede it. */
  public long getEntryBytes() {
    return mergedRuns.stream().mapToLong(Run::getEntryBytes).sum();
  }

  /** {@link #openRuns} must precede it. */
  public MergedEntries readPartition(int partition) {
    return new MergedEntries(mergedRuns, partition);
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private UncheckedIOException createError(IOException cause) {
    return new UncheckedIOException(
        "cannot use the work directory %s: %s. The import resumes when it is run again"
            .formatted(directory, cause),
        cause);
  }

  @Override
  public void close() {
    try (lockFile) {
      for (Run run : mergedRuns) {
        run.close();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
