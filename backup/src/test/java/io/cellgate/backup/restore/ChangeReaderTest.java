package io.cellgate.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.BackupManifest;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.store.ObjectStore;
import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.core.codec.ByteWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeReaderTest {
  @TempDir private Path directory;

  @Test
  void chosenBackupWithADamagedStreamHeadEndsAtItsCut() {
    ObjectStore store = ObjectStore.open(directory.toString(), Map.of());
    Archive archive = new Archive(store);
    String streamId =
        archive.createStream(1, new StreamCursor(9, List.of()), Instant.EPOCH, 1).id();
    String backupId = archive.startBackup();
    archive.writeData(backupId, new BackupManifest.DataFile(0, 0), new ByteWriter());
    archive.completeBackup(
        new BackupManifest(backupId, 1, 5, Instant.EPOCH, List.of(1), 0, 0, streamId, 0, null));
    RestorePoint point = new RestorePoint.Latest();
    RestorableRange intactRange = point.chooseRange(archive.readContents());
    store.writeFile("streams/" + streamId + "/head", new byte[3]);

    ChangeReader reader =
        new ChangeReader(archive, point.chooseRange(archive.readContents(), backupId), point);

    assertThat(reader.getHead()).isNull();
    assertThat(reader.getHeadError()).hasMessageContaining("head is corrupted");
    assertThat(reader.getProgress().position()).isEqualTo(5);
    assertThatThrownBy(() -> point.chooseRange(archive.readContents()))
        .hasMessageContaining("--backup");
    assertThatThrownBy(() -> new ChangeReader(archive, intactRange, point))
        .hasMessageContaining("head is corrupted");
  }
}
