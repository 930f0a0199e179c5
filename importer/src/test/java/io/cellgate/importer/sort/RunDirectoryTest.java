package io.cellgate.importer.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunDirectoryTest {
  private static final int PARTITION_COUNT = 3;
  private static final int CHUNK_COUNT = 40;

  @TempDir private Path directory;
  private final Map<Integer, List<SortEntry>> expected = new HashMap<>();

  @BeforeEach
  void writeRuns() {
    RandomGenerator random = new SplittableRandom(1);
    try (RunDirectory runs = new RunDirectory(directory)) {
      SortBuffer buffer = new SortBuffer();
      for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
        for (int number = random.nextInt(2000); number > 0; number--) {
          int partition = random.nextInt(PARTITION_COUNT);
          byte[] key = new ByteWriter().writeVarInt(random.nextInt(20_000)).toByteArray();
          SortEntry entry =
              new SortEntry(
                  key, SortEntry.Kind.UNIQUE, new byte[random.nextInt(400)], chunk, number);
          expected.computeIfAbsent(partition, _ -> new ArrayList<>()).add(entry);
          buffer.addEntry(partition, entry);
        }
        buffer.addChunk(chunk);
        buffer.flushTo(runs);
      }
      runs.markComplete(CHUNK_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, CHUNK_COUNT})
  void mergeHasEveryEntryInOrder(int maxRunCount) throws InterruptedException, IOException {
    assertMergedEntries(maxRunCount);
    assertThat(listRuns()).hasSizeLessThanOrEqualTo(maxRunCount);
  }

  @Test
  void inputsOfAnInterruptedMergeAreNotReadTwice() throws InterruptedException, IOException {
    Path input = listRuns().getFirst();
    byte[] content = Files.readAllBytes(input);
    assertMergedEntries(2);
    Files.write(input, content);

    assertMergedEntries(2);
  }

  @Test
  void missingRunIsDetected() throws IOException {
    Files.delete(listRuns().getFirst());

    try (RunDirectory runs = new RunDirectory(directory)) {
      assertThatThrownBy(runs::isComplete).hasMessageContaining("files are missing");
    }
  }

  @Test
  void corruptedRunIsDetected() throws IOException {
    Path run =
        listRuns().stream()
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    byte[] content = Files.readAllBytes(run);
    content[100] ^= 1;
    Files.write(run, content);

    assertThatThrownBy(() -> assertMergedEntries(CHUNK_COUNT))
        .isInstanceOf(UncheckedIOException.class);
  }

  private void assertMergedEntries(int maxRunCount) throws InterruptedException {
    try (RunDirectory runs = new RunDirectory(directory)) {
      assertThat(runs.isComplete()).isTrue();
      assertThat(runs.hasChunk(CHUNK_COUNT - 1)).isTrue();
      runs.openRuns(maxRunCount, 2);
      expected.forEach((partition, entries) -> {
        List<String> merged = new ArrayList<>();
        runs.readPartition(partition).forEachRemaining(entry -> merged.add(formatEntry(entry)));
        assertThat(merged)
            .isEqualTo(entries.stream().sorted().map(RunDirectoryTest::formatEntry).toList());
      });
    }
  }

  private static String formatEntry(SortEntry entry) {
    return Arrays.toString(entry.key())
        + entry.value().length
        + "/"
        + entry.fileIndex()
        + "/"
        + entry.recordNumber();
  }

  private List<Path> listRuns() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().endsWith(".run")).toList();
    }
  }
}
