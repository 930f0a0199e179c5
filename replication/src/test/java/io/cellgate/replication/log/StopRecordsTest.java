package io.cellgate.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node has stopped cleanly with the shards 0 to 2. */
final class StopRecordsTest {
  private static final int SHARD_COUNT = 3;

  @TempDir private Path memoryDirectory;
  @TempDir private Path logDirectory;

  @BeforeEach
  void storeRecords() throws IOException {
    StopRecords records = openRecords();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      records.addRecord(new StopRecord(shard, 1, EntryId.NONE, List.of(), List.of()));
    }
    records.writeFiles();
  }

  @Test
  void crashDoesNotRestoreARemovedRecord() throws IOException {
    openRecords().removeRecord(1);

    assertThat(readShards()).containsExactly(0, 2);
  }

  @Test
  void crashAfterARebootDoesNotRestoreARemovedRecord() throws IOException {
    Files.delete(memoryDirectory.resolve("stopped"));
    openRecords().removeRecord(1);

    assertThat(readShards()).containsExactly(0, 2);
  }

  @Test
  void corruptedFileInMemoryLosesNoRecord() throws IOException {
    Files.write(memoryDirectory.resolve("stopped"), new byte[40]);

    assertThat(readShards()).containsExactly(0, 1, 2);
  }

  @Test
  void lastRemovalDeletesBothFiles() throws IOException {
    IntStream.range(0, SHARD_COUNT).forEach(openRecords()::removeRecord);

    assertThat(memoryDirectory).isEmptyDirectory();
    assertThat(logDirectory).isEmptyDirectory();
  }

  private StopRecords openRecords() throws IOException {
    return new StopRecords(new FileSystemDisk(memoryDirectory), new FileSystemDisk(logDirectory));
  }

  private List<Integer> readShards() throws IOException {
    StopRecords records = openRecords();
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> records.findRecord(shard) != null)
        .boxed()
        .toList();
  }
}
