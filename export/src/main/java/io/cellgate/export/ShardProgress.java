package io.cellgate.export;

import io.cellgate.export.format.FileFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored progress of one shard. It changes only when a file is complete and durable.
 *
 * @param version the {@link Manifest#VERSION} of the files. Version 1 did not store it
 * @param tableIndex the first table that is not complete
 * @param nextKey where that table continues, or null at its start
 */
record ShardProgress(
    int version, int tableIndex, byte @Nullable [] nextKey, List<CompletedFile> files) {
  static final ShardProgress INITIAL = new ShardProgress(Manifest.VERSION, 0, null, List.of());

  record CompletedFile(int tableIndex, Manifest.DataFile file) {}

  /** Returns the state after {@code file}, whose table goes on at {@code continuation} if any. */
  ShardProgress addFile(Manifest.DataFile file, byte @Nullable [] continuation) {
    return new ShardProgress(
        version,
        continuation == null ? tableIndex + 1 : tableIndex,
        continuation,
        Stream.concat(files.stream(), Stream.of(new CompletedFile(tableIndex, file))).toList());
  }

  /** Returns to the start of the first table whose files an earlier version wrote differently. */
  ShardProgress upgradeVersion(FileFormat format, List<TablePlan> plans) {
    if (version > Manifest.VERSION) {
      throw new ExportException(
          "the export has files of format version %s, expected at most %s"
              .formatted(version, Manifest.VERSION));
    }
    int changedIndex =
        IntStream.range(0, version == Manifest.VERSION ? 0 : plans.size())
            .filter(index -> format.differsFromVersion1(plans.get(index).getColumns()))
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    return new ShardProgress(
        Manifest.VERSION,
        Math.min(tableIndex, changedIndex),
        tableIndex < changedIndex ? nextKey : null,
        files.stream().filter(completed -> completed.tableIndex() < changedIndex).toList());
  }

  List<Manifest.DataFile> getFiles(int table) {
    return files.stream()
        .filter(completed -> completed.tableIndex() == table)
        .map(CompletedFile::file)
        .toList();
  }
}
