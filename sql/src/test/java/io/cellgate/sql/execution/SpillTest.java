package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.program.PageLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose rows exceed the query memory. */
class SpillTest {
  private static final int ROW_COUNT = 3000;
  private static final long MEMORY_BYTES = 200_000;
  private static final String LARGE_SORT = "SELECT * FROM items ORDER BY note";

  private final TestDatabase database = new TestDatabase(3, new PageLimits(64, 1 << 20));
  @TempDir Path spillDirectory;

  @BeforeEach
  void loadRows() {
    database.run(
        "CREATE TABLE items (id INT PRIMARY KEY, parent INT, note VARCHAR(300), KEY (parent))");
    database.run(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d, '%0200d')".formatted(id, id * 7 % 4001, id * 13 % 2003))
            .collect(Collectors.joining(", ", "INSERT INTO items VALUES ", "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM items ORDER BY note DESC, id",
        "SELECT id FROM items ORDER BY note, id LIMIT 2500, 20",
        "SELECT DISTINCT note FROM items ORDER BY 1",
        "SELECT DISTINCT parent, note FROM items ORDER BY parent",
        "SELECT note, COUNT(*), GROUP_CONCAT(id) FROM items GROUP BY note ORDER BY 3",
        "SELECT note, parent, SUM(id) FROM items GROUP BY note, parent WITH ROLLUP",
        "SELECT a.id, b.id FROM items a JOIN items b ON a.note = b.note ORDER BY 1, 2",
        "SELECT a.id, b.note FROM items a LEFT JOIN items b ON b.note = a.note AND b.id > a.parent ORDER BY 1, 2",
        "SELECT a.id, b.id FROM items a JOIN items b ON a.note = b.note AND a.id <> b.id ORDER BY a.id LIMIT 300",
        "SELECT COUNT(*), MAX(CONCAT(a.note, b.note)) FROM items a, items b WHERE a.id < 700 AND b.id < 700",
        "SELECT note FROM items UNION SELECT CONCAT(note, id % 2) FROM items ORDER BY 1",
        "SELECT note FROM items EXCEPT ALL SELECT note FROM items WHERE id < 2500",
        "SELECT id, RANK() OVER (PARTITION BY note ORDER BY id) FROM items ORDER BY id",
        "SELECT id FROM items a WHERE id > (SELECT MIN(b.id) FROM items b WHERE b.note = a.note) ORDER BY id"
      })
  void spilledStatementHasTheSameRows(String sql) {
    List<String> expected = database.run(sql);
    limitResources(1L << 30);

    TestStatement statement = database.create(sql, null);
    statement.execution.resume();
    long[] spilledBytes = {0};
    database.loop.runUntil(() -> {
      spilledBytes[0] = Math.max(spilledBytes[0], database.resources.getSpilledBytes());
      return statement.isFinished();
    });

    assertThat(statement.error).isNull();
    assertThat(statement.rows).isNotEmpty().isEqualTo(expected);
    assertThat(spilledBytes[0]).isPositive();
    assertNothingIsHeld();
  }

  /** Each row is a run of its own, and all runs together are ten times the memory. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, body FROM %s ORDER BY parent",
        "SELECT DISTINCT body FROM %s",
        "SELECT MIN(id) FROM %s GROUP BY body"
      })
  void mergesMoreRunsThanFitInMemory(String query) {
    String rows =
        "(SELECT id, parent, CAST(CONCAT(REPEAT(note, 35), id) AS BINARY) AS body FROM (SELECT * FROM items ORDER BY id LIMIT 300) d LIMIT 300) e";
    List<String> expected = database.run(query.formatted(rows));
    limitResources(1L << 30);

    assertThat(database.run(query.formatted(rows))).hasSize(300).hasSameElementsAs(expected);
    assertNothingIsHeld();
  }

  @Test
  void countsLargeValuesOfTheCurrentRow() {
    limitResources(1L << 30);

    database.assertFails(
        "SELECT LENGTH(body) FROM (SELECT REPEAT(note, 1000) AS body FROM (SELECT note FROM items LIMIT 1) d LIMIT 1) e",
        3170);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LENGTH(REPEAT(note, 20000))", "REPEAT(note, 3000)"})
  void workerReservesComputedAndEncodedValues(String value) {
    limitResources(1L << 30);

    database.assertFails("SELECT " + value + " FROM (SELECT note FROM items LIMIT 1) d", 3170);
  }

  @Test
  void releasesMemoryOfEachRunOfLateralQuery() {
    limitResources(1L << 30);

    assertThat(
            database.run(
                "SELECT COUNT(*) FROM items a, LATERAL (SELECT DISTINCT b.note FROM items b WHERE b.id BETWEEN a.id AND a.id + 20 ORDER BY 1 LIMIT 1) d"))
        .containsExactly("3000");
  }

  @Test
  void spillEndsAtItsLimit() {
    limitResources(100_000);
    TestStatement statement = database.create(LARGE_SORT, null);

    statement.execution.resume();
    database.loop.runUntil(statement::isFinished);

    assertThat(statement.error.getCode()).isEqualTo(1114);
    assertNothingIsHeld();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LARGE_SORT,
        "SELECT COUNT(*) FROM items a, items b, items c WHERE a.note < CONCAT(b.note, c.note)"
      })
  void cancellationStopsTheWorkerAndRemovesItsFile(String sql) {
    limitResources(1L << 30);
    TestStatement statement = database.create(sql, null);
    statement.execution.resume();
    database.loop.runUntil(() -> database.resources.getSpilledBytes() > 0);

    statement.execution.cancel(ClusterError.INTERRUPTED.toException("killed"));
    database.loop.runUntil(statement::isFinished);

    assertThat(statement.error).hasMessage("killed");
    assertNothingIsHeld();
  }

  @Test
  void workerWaitsForTheClient() {
    limitResources(1L << 30);
    TestStatement statement = database.create(LARGE_SORT, null);
    statement.rowCapacity = 10;
    statement.execution.resume();
    database.loop.runUntil(statement::isFull);
    assertThat(database.resources.getSpilledBytes()).isPositive();
    assertThat(spillDirectory).isEmptyDirectory();

    statement.rowCapacity = Integer.MAX_VALUE;

    assertThat(database.finish(statement)).hasSize(ROW_COUNT);
  }

  private void limitResources(long spillBytes) {
    database.resources =
        new QueryResources(
                PageLimits.ON_REPLICAS, PageLimits.ON_PRIMARIES, MEMORY_BYTES, 10 * MEMORY_BYTES)
            .setSpillLimit(spillDirectory, spillBytes);
  }

  private void assertNothingIsHeld() {
    assertThat(database.resources.getUsedBytes()).isZero();
    assertThat(database.resources.getSpilledBytes()).isZero();
    assertThat(spillDirectory).isEmptyDirectory();
  }
}
