package io.cellgate.node.read;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.file.FileSource;
import io.cellgate.replication.copy.FileExport;
import io.cellgate.storage.Checkpoint;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Provides the files of this replica's durable cuts to a {@link RetainedSnapshotReceiver}.
 *
 * @param isServable false while the replica may still learn that a forced recovery invalidated the
 *     cuts
 */
record RetainedSnapshotFiles(RetainedSnapshots cuts, BooleanSupplier isServable)
    implements FileExport.Provider {
  /** Identifies a cut's content. An id can repeat after a forced recovery. */
  static byte[] describeCut(long position, long recoveryEpoch, boolean hasEndMarker) {
    return new ByteWriter()
        .writeLong(position)
        .writeLong(recoveryEpoch)
        .writeBoolean(hasEndMarker)
        .toByteArray();
  }

  @Override
  public void openExport(long snapshotId, Consumer<Optional<FileExport>> callback) {
    RetainedSnapshot cut = isServable.getAsBoolean() ? cuts.findCut(snapshotId) : null;
    if (cut == null || !(cut.view instanceof Checkpoint checkpoint)) {
      callback.accept(Optional.empty());
      return;
    }
    cuts.runScan(
        cut,
        () -> {
          try {
            FileSource source = checkpoint.getFiles();
            byte[] description = describeCut(cut.position, cut.recoveryEpoch, cut.hasEndMarker);
            return Optional.of(
                new FileExport(description, source.listFiles(), source, new CutOwner(cuts, cut)));
          } catch (UncheckedIOException _) {
            return Optional.<FileExport>empty();
          }
        },
        callback);
  }

  /** A release deletes the files, and so ends their copies. */
  private record CutOwner(RetainedSnapshots cuts, RetainedSnapshot cut)
      implements FileExport.Owner {
    @Override
    public boolean canKeepFiles() {
      return cut.equals(cuts.findCut(cut.getId()));
    }

    @Override
    public void onCorrupted(UncheckedIOException error) {
      cuts.release(cut, SnapshotReads.CORRUPTION_REASON);
    }

    @Override
    public void releaseFiles() {}
  }
}
