package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.storage.EngineCorruptedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * No file makes {@code stat} fail with EIO, so these tests use ELOOP. {@link DiskErrors} classifies
 * it as a media error, because the exception's message has a path that contains the text of EIO.
 */
final class MediaErrorTest {
  private static final String EIO_MESSAGE = "Input/output error";
  private static final ReplicaSpec SPEC = new ReplicaSpec("shard-0-a-0", "a", 0, "node-a-0");

  @TempDir Path directory;
  @AutoClose NodeEngines engines;
  private Path engineDirectory;

  @BeforeEach
  void openEngine() {
    Path stateDirectory = directory.resolve(EIO_MESSAGE);
    engineDirectory = NodeEngines.getDirectory(stateDirectory, SPEC);
    engines = new NodeEngines(stateDirectory, 1, 1, 8 << 20, new SlowDiskFault());
    assertThat(engines.openAll(List.of(SPEC))).isEmpty();
  }

  @Test
  void unreadableOwnerIsNotTreatedAsMissing() throws IOException {
    createSymbolicLinkLoop("OWNER");
    assertThatThrownBy(() -> engines.reopenEngine(SPEC))
        .isInstanceOf(EngineCorruptedException.class)
        .matches(DiskErrors::isMediaError);
  }

  @Test
  void failedStatOfConflictMarkerThrows() throws IOException {
    Path marker = createSymbolicLinkLoop("CONFLICT");
    assertThatThrownBy(() -> engines.hasConflictMarker(SPEC))
        .isInstanceOf(UncheckedIOException.class)
        .matches(DiskErrors::isMediaError);

    Files.delete(marker);
    assertThat(engines.hasConflictMarker(SPEC)).isFalse();
    Files.createFile(marker);
    assertThat(engines.hasConflictMarker(SPEC)).isTrue();
  }

  @Test
  void failedStatOfExistingDirectoryIsReportedWithItsCause() throws IOException {
    Path path = createSymbolicLinkLoop("log");
    assertThatThrownBy(() -> PrivateFiles.createDirectories(path))
        .hasMessageContaining("Too many levels of symbolic links");
  }

  @Test
  void failedFreeSpaceQueryIsNotReportedAsFullDisk() throws IOException {
    Path path = createSymbolicLinkLoop("volume");
    assertThatThrownBy(() -> CheckedFiles.getFreeBytes(path)).matches(DiskErrors::isMediaError);
  }

  @Test
  void replacementIsRetriedAfterEngineWasMoved() throws IOException {
    Path damagedDirectory = engineDirectory.resolveSibling("damaged");
    Files.move(engineDirectory, damagedDirectory);
    engines.replaceEngine(SPEC);

    assertThat(engines.wasCreated(SPEC)).isTrue();
    assertThat(damagedDirectory.resolve("OWNER")).exists();
  }

  @Test
  void onlyMediaErrorDuringRebuildIsExemptFromRebuildLimit() throws IOException {
    IOException mediaError = new IOException(EIO_MESSAGE);
    assertThat(isNewDamage(mediaError)).isTrue();

    engines.replaceEngine(SPEC);
    assertThat(isNewDamage(mediaError)).isFalse();
    assertThat(isNewDamage(new IOException("checksum mismatch"))).isTrue();

    engines.markRebuilt(_ -> true);
    assertThat(isNewDamage(mediaError)).isTrue();
  }

  private boolean isNewDamage(Throwable cause) {
    return ReplicaStarter.isNewDamage(cause, engines.isAwaitingRebuild(SPEC));
  }

  private Path createSymbolicLinkLoop(String fileName) throws IOException {
    Path path = engineDirectory.resolve(fileName);
    Files.deleteIfExists(path);
    return Files.createSymbolicLink(path, path);
  }
}
