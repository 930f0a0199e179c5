package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each shard sends little more than its part of a merged LIMIT, and more when it is asked. */
final class ShortFirstPageTest {
  private static final int SHARD_COUNT = 16;
  private static final int ROW_COUNT = 4000;

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, PageLimits.ON_REPLICAS);
  private final MemoryCluster cluster = (MemoryCluster) database.getCluster();

  @BeforeEach
  void createTable() {
    database.run(
        "CREATE TABLE posts (author INT, id INT, price INT, PRIMARY KEY (author, id), KEY (id))");
  }

  @Test
  void evenlySpreadRowsNeedOneBatchOfShortPages() {
    insertRows(1);
    cluster.maxOutputBytes = 0;
    database.run("SELECT id FROM posts ORDER BY id LIMIT 4000");
    long fullPageBytes = cluster.maxOutputBytes;
    cluster.maxOutputBytes = 0;
    cluster.startRecording();
    assertThat(database.run("SELECT id FROM posts ORDER BY id LIMIT 20 OFFSET 300"))
        .isEqualTo(listIds(300, 320, 1));
    assertThat(cluster.getBatches()).hasSize(1);
    assertThat(cluster.maxOutputBytes).isLessThan(fullPageBytes / 4);
  }

  @Test
  void onlyTheShardThatHasTheFirstRowsIsAskedAgain() {
    insertRows(100);
    cluster.startRecording();
    assertThat(database.run("SELECT id FROM posts ORDER BY id LIMIT 80"))
        .isEqualTo(listIds(0, 80, 1));
    assertThat(cluster.getBatches().stream().map(List::size)).containsExactly(SHARD_COUNT, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 60, 500, ROW_COUNT})
  void rowsThatFollowTheShardKeyNeedFewBatches(int rowsPerAuthor) {
    insertRows(rowsPerAuthor);
    cluster.startRecording();
    assertThat(database.run("SELECT id FROM posts WHERE price = 0 ORDER BY id LIMIT 30 OFFSET 400"))
        .isEqualTo(listIds(400, 430, 3));
    assertThat(cluster.getBatches()).hasSizeLessThanOrEqualTo(6);
    assertThat(database.run("SELECT id FROM posts ORDER BY id DESC LIMIT 5 OFFSET 100"))
        .isEqualTo(listIds(ROW_COUNT - 105, ROW_COUNT - 100, 1).reversed());
  }

  private void insertRows(int rowsPerAuthor) {
    database.run(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d, %d)".formatted(id / rowsPerAuthor, id, id % 3))
            .collect(Collectors.joining(", ", "INSERT INTO posts VALUES ", "")));
  }

  private static List<String> listIds(int startIndex, int endIndex, int step) {
    return IntStream.range(startIndex, endIndex).mapToObj(index -> "" + index * step).toList();
  }
}
