package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;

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
