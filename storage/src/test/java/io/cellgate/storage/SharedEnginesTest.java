package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Engines of one node, which have the same keys in the same caches. */
final class SharedEnginesTest {
  private static final byte[] KEY = {1};

  @TempDir Path root;

  @Test
  void enginesDoNotSeeEachOthersRowsAndCloseSeparately() {
    RowCache rowCache = new RowCache(1 << 20);
    try (EngineResources resources = new EngineResources(1 << 20, 2);
        Engine second = openEngine("second", resources, 2)) {
      VersionStore secondStore = new VersionStore(second, 0, 0, rowCache);
      try (Engine first = openEngine("first", resources, 1)) {
        assertThat(readKey(new VersionStore(first, 0, 0, rowCache))).containsExactly(1);
        assertThat(readKey(secondStore)).containsExactly(2);
      }
      try (Engine reopened = openEngine("first", resources, 3)) {
        assertThat(readKey(new VersionStore(reopened, 0, 0, rowCache))).containsExactly(3);
      }
      assertThat(readKey(secondStore)).containsExactly(2);
      assertThat(second.get(KEY)).containsExactly(2);
    }
  }

  private static byte[] readKey(VersionStore store) {
    return BlockingReads.runRead(store, () -> store.get(KEY, 0));
  }

  private Engine openEngine(String name, EngineResources resources, int value) {
    Engine engine = RocksEngine.open(root.resolve(name), resources);
    assertThat(engine.tryWrite(List.of(new Write(KEY, new byte[] {(byte) value})), List.of()))
        .isTrue();
    engine.flush();
    return engine;
  }
}
