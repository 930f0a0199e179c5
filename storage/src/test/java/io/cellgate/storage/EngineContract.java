package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behavior that every {@link Engine} shares. */
abstract class EngineContract {
  static final KeyRange OMITTED_KEYS = KeyRange.ofKey(encode("omitted"));

  static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {-1, -1, -1, -1});

  Engine engine;

  abstract Engine openEngine();

  @BeforeEach
  void setUp() {
    engine = openEngine();
  }

  @AfterEach
  void tearDown() {
    engine.close();
  }

  @Test
  void matchesSortedMapUnderRandomBatches() {
    Random random = new Random(1);
    TreeMap<byte[], byte[]> expected = new TreeMap<>(KeyRange.KEY_ORDER);
    for (int step = 0; step < 1500; step++) {
      List<Write> writes = new ArrayList<>();
      for (int count = random.nextInt(6); count > 0; count--) {
        byte[] key = createRandomKey(random);
        byte[] value = random.nextInt(4) == 0 ? null : createRandomKey(random);
        writes.add(new Write(key, value));
        expected.compute(key, (_, _) -> value);
      }
      List<KeyRange> deletedRanges =
          random.nextInt(20) == 0 ? List.of(createRandomRange(random)) : List.of();
      deletedRanges.forEach(range -> range.selectFrom(expected).clear());
      assertThat(engine.tryWrite(writes, deletedRanges)).isTrue();
      if (step % 300 == 0) {
        engine.flush();
      }

      byte[] key = createRandomKey(random);
      assertThat(engine.get(key)).isEqualTo(expected.get(key));
      KeyRange range = createRandomRange(random);
      List<String> expectedRows =
          range.selectFrom(expected).entrySet().stream()
              .map(entry -> formatRow(entry.getKey(), entry.getValue()))
              .toList();
      assertThat(readRows(engine.scan(range, false))).isEqualTo(expectedRows);
      assertThat(readRows(engine.scan(range, true))).isEqualTo(expectedRows.reversed());
    }
  }

  @Test
  void cursorReturnsKeysAndValuesOfEveryLength() {
    for (int length = 0; length < 600; length++) {
      put("k".repeat(length + 1), "v".repeat(length));
    }
    try (Cursor cursor = engine.scan(ALL_KEYS, false)) {
      for (int length = 0; length < 600; length++) {
        assertThat(cursor.advance()).isTrue();
        assertThat(cursor.getKey()).isEqualTo(encode("k".repeat(length + 1)));
        assertThat(cursor.getValue()).isEqualTo(encode("v".repeat(length)));
      }
    }
  }

  @Test
  void openCursorIgnoresLaterWrites() {
    put("a", "1");
    Cursor cursor = engine.scan(ALL_KEYS, false);
    put("a", "2");
    put("b", "2");
    assertThat(readRows(cursor)).containsExactly("61=31");
  }

  @Test
  void snapshotOutlivesWritesAndImportOnAnotherThread() {
    put("a", "1");
    try (Engine.Snapshot snapshot = engine.createSnapshot()) {
      put("a", "2");
      persistImport("b", "3").activate();

      assertThat(CompletableFuture.supplyAsync(() -> readAll(snapshot)).join())
          .containsExactly("61=31");
      assertThat(snapshot.get(encode("a"))).isEqualTo(encode("1"));
    }
    assertThat(readAll(engine)).containsExactly("62=33");
  }

  @Test
  void importIsInvisibleUntilActivated() {
    put("a", "1");
    Engine.Import aborted = loadImport(engine, List.of(new Write(encode("c"), encode("2"))));
    aborted.abort();
    Engine.Import persisted = persistImport("b", "3");
    assertThat(readAll(engine)).containsExactly("61=31");

    persisted.activate();
    put("d", "4");
    assertThat(readAll(engine)).containsExactly("62=33", "64=34");
  }

  @Test
  void emptyImportClearsTheState() {
    put("a", "1");
    Engine.Import replacement = loadImport(engine, List.of());
    replacement.persist();
    replacement.activate();
    assertThat(readAll(engine)).isEmpty();
  }

  void put(String key, String value) {
    assertThat(engine.tryWrite(List.of(new Write(encode(key), encode(value))), List.of())).isTrue();
  }

  Engine.Import persistImport(String key, String value) {
    Engine.Import replacement = loadImport(engine, List.of(new Write(encode(key), encode(value))));
    replacement.persist();
    return replacement;
  }

  /** Returns an import of the files of another engine, whose state is {@code writes}. */
  static Engine.Import loadImport(Engine target, List<Write> writes) {
    Path directory = org.assertj.core.util.Files.newTemporaryFolder().toPath();
    try (EngineResources resources = new EngineResources(1 << 20, 1);
        Engine source =
            target instanceof MemoryEngine
                ? new MemoryEngine()
                : RocksEngine.open(directory, resources)) {
      source.tryWrite(writes, List.of());
      source.tryWrite(List.of(new Write(OMITTED_KEYS.start(), encode("1"))), List.of());
      FileSink sink = target.getImportSink();
      List<FileInfo> files = sink.copyFiles("source", source.createCheckpoint().getFiles());
      Engine.Import replacement = target.startImport();
      replacement.loadFiles(files, OMITTED_KEYS);
      sink.deleteFiles();
      return replacement;
    } finally {
      RocksEngine.destroy(directory);
    }
  }

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  static List<String> readAll(KeyValueReader reader) {
    return readRows(reader.scan(ALL_KEYS, false));
  }

  private static List<String> readRows(Cursor cursor) {
    try (cursor) {
      List<String> rows = new ArrayList<>();
      while (cursor.advance()) {
        rows.add(formatRow(cursor.getKey(), cursor.getValue()));
      }
      assertThat(cursor.advance()).isFalse();
      return rows;
    }
  }

  private static String formatRow(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
  }

  /** Returns up to three bytes from both sides of the sign boundary. */
  private static byte[] createRandomKey(Random random) {
    byte[] alphabet = {0, 1, 127, -128, -1};
    byte[] key = new byte[random.nextInt(4)];
    for (int index = 0; index < key.length; index++) {
      key[index] = alphabet[random.nextInt(alphabet.length)];
    }
    return key;
  }

  private static KeyRange createRandomRange(Random random) {
    return new KeyRange(createRandomKey(random), createRandomKey(random));
  }
}
