package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Checks the behavior of RocksDB that the engine's options rely on. */
final class RocksAssumptionsTest {
  private static final byte[] KEY = "key".getBytes(UTF_8);

  /** RocksDB delays writes from 20 tables in level 0, and stops them at 36. */
  private static final int FLUSH_COUNT = 22;

  @AutoClose private final EngineResources resources = new EngineResources(8 << 20, 1);

  @TempDir Path directory;

  @Test
  void libraryIsTheVersionWhoseSourceWasChecked() {
    assertThat(RocksDB.rocksdbVersion().toString())
        .as("RocksCursor calls key() on an invalid iterator; check that DBIter still allows that")
        .startsWith("11.14.");
  }

  @Test
  void wholeIndexesStayWithinTheirBudgetAsTheDataGrows() throws RocksDBException {
    EngineSizes sizes = new EngineSizes(512 << 10, 1, 1, 20_000);
    RocksDatabase database =
        new RocksDatabase(
            directory,
            resources.createEngineOptions(),
            Runnable::run,
            new OpenHandles(),
            DiskDelay.NONE,
            RocksDatabase.Mode.GENERATION);
    try {
      // The filters of all keys take five times the budget.
      int tableKeyCount = 50_000;
      for (int start = 0; start < 20 * tableKeyCount; start += tableKeyCount) {
        database.configureNewTables(sizes);
        database.writeBlocking(
            IntStream.range(start, start + tableKeyCount)
                .mapToObj(key -> new Write(new ByteWriter().writeInt(key).toByteArray(), KEY))
                .toList(),
            List.of());
        database.flush();
      }
      assertThat(database.getTableReaderBytes())
          .isBetween(sizes.getWholeIndexBytes(), 2 * sizes.getWholeIndexBytes());
      for (int key = 0; key < 20 * tableKeyCount; key += 997) {
        assertThat(database.get(new ByteWriter().writeInt(key).toByteArray())).isEqualTo(KEY);
      }
    } finally {
      database.release();
    }
  }

  @Test
  void flushDoesNotWaitForCompaction() throws Exception {
    CompletableFuture<Boolean> mayCompact = new CompletableFuture<>();
    try (AbstractEventListener listener =
        new AbstractEventListener(AbstractEventListener.EnabledEventCallback.ON_COMPACTION_BEGIN) {
          @Override
          public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
            mayCompact.join();
          }
        }) {
      RocksDatabase database =
          new RocksDatabase(
              directory,
              resources.createEngineOptions().setListeners(List.of(listener)),
              Runnable::run,
              new OpenHandles(),
              DiskDelay.NONE,
              RocksDatabase.Mode.GENERATION);
      CompletableFuture<Void> flushes =
          CompletableFuture.runAsync(
              () -> {
                for (int count = 0; count < FLUSH_COUNT; count++) {
                  database.writeBlocking(List.of(new Write(KEY, KEY)), List.of());
                  database.flush();
                }
              },
              Thread.ofPlatform()::start);
      try {
        flushes.get(60, SECONDS);
        assertThat(database.countLiveTables()).isEqualTo(FLUSH_COUNT);
      } finally {
        mayCompact.complete(true);
        flushes.join();
        database.release();
      }
    }
  }
}
