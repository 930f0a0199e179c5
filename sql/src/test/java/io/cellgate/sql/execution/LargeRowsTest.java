package io.cellgate.sql.execution;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.ShardSubsetSession;
import io.cellgate.sql.spill.QueryMemory;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One row of each shard together is more than the memory of a statement. */
class LargeRowsTest {
  private static final int SHARD_COUNT = 24;
  private static final int ROW_COUNT = 200;
  private static final int ROW_BYTES = 100_000;
  private static final int MEMORY_BYTES = 1_000_000;

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, PageLimits.ON_REPLICAS);

  @BeforeEach
  void insertRows() {
    database.run("CREATE DATABASE IF NOT EXISTS app");
    database.run("CREATE TABLE t (id INT PRIMARY KEY, size INT)");
    database.run(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d)".formatted(id, getSize(id)))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    database.resources =
        new QueryResources(
            PageLimits.ON_REPLICAS, PageLimits.ON_PRIMARIES, MEMORY_BYTES, MEMORY_BYTES);
    database.cluster.startRecording();
  }

  @Test
  void unsortedRowsStream() {
    List<String> rows = database.run("SELECT id, REPEAT('x', size) FROM t");
    assertThat(rows.stream().map(LargeRowsTest::summarizeRow))
        .containsExactlyInAnyOrderElementsOf(createSummaries(ROW_COUNT));
    assertThat(database.cluster.getBatches().getFirst()).hasSize(SHARD_COUNT);
  }

  @Test
  void unsortedRowsOfPlanTreeStream() {
    database.run("CREATE TABLE stored_rows (id INT PRIMARY KEY, body LONGTEXT)");
    for (int id = 100; id < ROW_COUNT; id++) {
      database.run(
          "INSERT INTO stored_rows VALUES (%d, REPEAT('x', %d))".formatted(id, getSize(id)));
    }
    List<String> rows =
        database.run(
            "SELECT id, REPEAT('x', size) FROM t WHERE id < 100 UNION ALL SELECT id, body FROM stored_rows");
    assertThat(rows.stream().map(LargeRowsTest::summarizeRow))
        .containsExactlyInAnyOrderElementsOf(createSummaries(ROW_COUNT));
  }

  /** Only the session's meter can count pages before the callback of their batch. */
  @Test
  void planTreeCountsPagesAsTheyArrive() {
    BitSet shards = new BitSet();
    shards.set(0, SHARD_COUNT);
    TestStatement statement =
        database.create(
            "SELECT (SELECT 1), MAX(REPEAT('x', size DIV 20)) FROM t",
            new ShardSubsetSession(database.beginTransaction(), shards));

    assertThat(database.finish(statement)).hasSize(1);
    assertThat(database.cluster.meteredBytes).isGreaterThan(ROW_BYTES);
  }

  @Test
  void warningsOfRepeatedPageCountOnce() {
    database.run("SELECT REPEAT('x', size), id / 0 FROM t");
    assertThat(database.warnings.getCount()).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FOR UPDATE"})
  void mergeOfFewLargeRowsKeepsOrder(String lockClause) {
    List<String> rows =
        database.run("SELECT id, REPEAT('x', size) FROM t WHERE id < 10 ORDER BY id" + lockClause);
    assertThat(rows.stream().map(LargeRowsTest::summarizeRow))
        .containsExactlyElementsOf(createSummaries(10));
  }

  @Test
  void mergeCountsFirstRowOfEachShard() {
    assertThatThrownBy(() -> database.run("SELECT id, REPEAT('x', size) FROM t ORDER BY id"))
        .hasFieldOrPropertyWithValue("code", SqlError.QUERY_MEMORY_EXCEEDED.getCode());
  }

  @Test
  void mergeChargesTheBuffersAndKeysThatItRetains() {
    byte[] field = new byte[ROW_BYTES / 2];
    byte[] row =
        new ByteWriter().writeBytes(field).writeBytes(field).writeBytes(field).toByteArray();
    QueryMemory memory = database.resources.createQueryMemory(() -> 1);
    SortedMerge merge =
        new SortedMerge(
            List.of(new RowBuffer(row, row.length, memory), new RowBuffer(row, row.length, memory)),
            memory);

    assertThat(merge.pollRow()).isNotNull();
    assertThat(database.resources.getUsedBytes()).isEqualTo(2L * row.length + 2L * field.length);
    assertThat(merge.pollRow()).isNotNull();
    assertThat(merge.pollRow()).isNull();
    assertThat(database.resources.getUsedBytes()).isZero();
  }

  /** A node runs each request as one task of its event loop, and sends nothing meanwhile. */
  @Test
  @ExpectedToFail(
      value = "F128: one request computes the whole sort key of a row, however large",
      withExceptions = KnownBugException.class)
  void sortKeyOfALargeRowTakesSeveralRequests() {
    database.resources =
        new QueryResources(PageLimits.ON_REPLICAS, PageLimits.ON_PRIMARIES, 256 << 20, 256 << 20);

    runCheck(
        "actual: (\\d+) to be greater than: \\1\\b",
        () -> assertThat(countSortRequests(15)).isGreaterThan(countSortRequests(2)));
  }

  @Test
  @ExpectedToFail(
      value = "X-nodes-collation: one request evaluates a row's whole condition, however costly",
      withExceptions = KnownBugException.class)
  void costlyConditionOfOneRowTakesSeveralRequests() {
    int cheapCount = countComparisonRequests(20);
    int costlyCount = countComparisonRequests(100);

    runCheck(
        "actual: (\\d+) to be greater than: \\1\\b",
        () -> assertThat(costlyCount).isGreaterThan(cheapCount));
  }

  private int countComparisonRequests(int lengthFactor) {
    database.cluster.startRecording();
    String query =
        "SELECT id FROM t WHERE id = 1 AND REPEAT('é', %1$d * size) = REPEAT('e', %1$d * size)"
            .formatted(lengthFactor);
    assertThat(database.run(query)).containsExactly("1");
    return database.cluster.getBatches().stream().mapToInt(List::size).sum();
  }

  private int countSortRequests(int valueMegabytes) {
    database.cluster.startRecording();
    database.run(
        "SELECT id FROM t WHERE size = 100001 ORDER BY REPEAT('x', %d * size)"
            .formatted(10 * valueMegabytes));
    return database.cluster.getBatches().stream().mapToInt(List::size).sum();
  }

  private static int getSize(int id) {
    return id % 3 == 0 ? 10 : ROW_BYTES + id;
  }

  private static List<String> createSummaries(int rowCount) {
    return IntStream.range(0, rowCount).mapToObj(id -> id + ":" + getSize(id)).toList();
  }

  private static String summarizeRow(String row) {
    List<String> values = List.of(row.split(" \\| ", -1));
    return values.getFirst() + ":" + values.getLast().length();
  }
}
