package io.cellgate.export;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored progress of one shard. It changes only when a file is complete and durable.
 *
 * @param tableIndex the first table that is not complete
 * @param nextKey where that table continues, or null at its start
 */
record ShardProgress(int tableIndex, byte @Nullable [] nextKey, List<CompletedFile> files) {
  static final ShardProgress INITIAL = new ShardProgress(0, null, List.of());

  record CompletedFile(int tableIndex, Manifest.DataFile file) {}

  /** Returns the state after {@code file}, whose table goes on at {@code continuation} if any. */
  ShardProgress addFile(Manifest.DataFile file, byte @Nullable [] continuation) {
    return new ShardProgress(
        continuation == null ? tableIndex + 1 : tableIndex,
        continuation,
        Stream.concat(files.stream(), Stream.of(new CompletedFile(tableIndex, file))).toList());
  }

  List<Manifest.DataFile> getFiles(int table) {
    return files.stream()
        .filter(completed -> completed.tableIndex() == table)
        .map(CompletedFile::file)
        .toList();
  }
}
