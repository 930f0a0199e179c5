package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.storage.TableFileWriter.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class TableFileTest {
  private static final EngineResources RESOURCES = new EngineResources(8 << 20, 1);
  private static final int ENTRY_COUNT = 2000;

  @TempDir private Path root;
  private RocksEngine engine;

  @BeforeEach
  void openEngine() {
    engine = RocksEngine.open(root, RESOURCES);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  private static byte[] createKey(int number) {
    return new ByteWriter().writeByte(1).writeInt(number).toByteArray();
  }

  private static TableFile createFile() {
    return createFile(/* hasWholeIndex= */ false);
  }

  private static TableFile createFile(boolean hasWholeIndex) {
    try (TableFileWriter writer = new TableFileWriter(hasWholeIndex)) {
      for (int number = 0; number < ENTRY_COUNT; number++) {
        writer.addEntry(createKey(number), createKey(-number));
      }
      return writer.finishFile();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ingestedFileReplacesEarlierWritesAndSurvivesAReopen(boolean hasWholeIndex) {
    TableFile file = createFile(hasWholeIndex);
    assertThat(engine.tryWrite(List.of(new Write(createKey(7), new byte[0])), List.of())).isTrue();
    engine.verifyFile(file.range(), file.content());
    engine.ingestFile(file.content());
    engine.ingestFile(file.content());
    closeEngine();
    openEngine();

    for (int number = 0; number < ENTRY_COUNT; number++) {
      assertThat(engine.get(createKey(number))).isEqualTo(createKey(-number));
    }
    assertThat(root.resolve("ingestion")).doesNotExist();
  }

  @Test
  void fileWithAnyInvertedBitIsRefused() {
    TableFile file = createFile();
    for (int offset = 0; offset < file.content().length; offset += 3) {
      byte[] content = file.content().clone();
      content[offset] ^= 4;
      assertThatThrownBy(() -> engine.verifyFile(file.range(), content))
          .isInstanceOf(CorruptedFileException.class);
    }
  }

  /** The last kilobyte has the sequence number. The filter and the index precede it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockThatTheSendersDiskHasCorruptedIsRefused(boolean hasWholeIndex) throws IOException {
    TableFile file = createFile(hasWholeIndex);
    for (int offset = 0; offset < file.content().length - 1000; offset += 499) {
      byte[] stored = Arrays.copyOf(file.content(), file.content().length - Integer.BYTES);
      stored[offset] ^= 4;
      byte[] content =
          IngestionDirectory.readWithChecksum(Files.write(root.resolve("sent"), stored));
      assertThatThrownBy(() -> engine.verifyFile(file.range(), content))
          .isInstanceOf(CorruptedFileException.class);
    }
  }

  @Test
  void compactionLeavesRoomForFilesBetweenCatalogAndMetadataKeys() throws RocksDBException {
    try (Cache cache = new LRUCache(0);
        Options options = RocksOptions.createForFile(cache, true).setCreateIfMissing(true);
        RocksDB database = RocksDB.open(options, root.resolve("database").toString())) {
      for (int round = 0; round < 2; round++) {
        database.put(new byte[] {0}, new byte[0]);
        database.put(new byte[] {-1}, new byte[0]);
        database.compactRange();
      }

      assertThat(database.getLiveFilesMetaData())
          .allMatch(table -> table.smallestKey()[0] == table.largestKey()[0]);
    }
  }

  @Test
  void truncatedFileIsRefused() {
    TableFile file = createFile();
    for (int length : List.of(1, 100, file.content().length - 1)) {
      assertThatThrownBy(
              () -> engine.verifyFile(file.range(), Arrays.copyOf(file.content(), length)))
          .isInstanceOf(CorruptedFileException.class);
    }
  }

  @Test
  void fileWithAKeyOutsideItsRangeIsRefused() {
    byte[] content = createFile().content();
    for (KeyRange range :
        List.of(
            new KeyRange(createKey(1), createKey(ENTRY_COUNT)),
            new KeyRange(createKey(0), createKey(ENTRY_COUNT - 1)))) {
      assertThatThrownBy(() -> engine.verifyFile(range, content)).hasMessageContaining("outside");
    }
  }
}
