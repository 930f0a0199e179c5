package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Spilling, page size and estimates change neither the rows of a query nor an order that it
 * requires. The seed chooses the three.
 */
@ParameterizedClass
@ValueSource(ints = {0, 1, 2, 3, 4, 5})
class PlanIndependenceTest {
  private static final int ROW_COUNT = 1200;
  private static final int BATCH_ROW_COUNT = 100;

  @Parameter int seed;
  @TempDir Path spillDirectory;
  private TestDatabase database;

  @BeforeEach
  void loadRows() {
    Random random = new Random(seed * 7919L);
    PageLimits pages = new PageLimits(List.of(1, 7, 500).get(seed % 3), 1 << 20);
    database = new TestDatabase(3, pages);
    database.run(
        "CREATE TABLE items (id INT PRIMARY KEY, seller INT, day INT, amount INT, note VARCHAR(99),"
            + " KEY (seller), KEY (seller, amount, day))");
    database.run("CREATE TABLE ledger (seller INT, id INT, amount INT, PRIMARY KEY (seller, id))");
    database.run("CREATE VIEW ranking AS SELECT id, seller FROM items ORDER BY amount DESC");
    int analyzedRowCount = BATCH_ROW_COUNT * random.nextInt(ROW_COUNT / BATCH_ROW_COUNT);
    for (int start = 0; start < ROW_COUNT; start += BATCH_ROW_COUNT) {
      insertRows(
          "items",
          start,
          id ->
              "(%d, %d, %d, %d, REPEAT('n', %d))"
                  .formatted(id, id % 5, random.nextInt(4), getAmount(id), random.nextInt(99)));
      insertRows("ledger", start, id -> "(7, %d, %d)".formatted(id, getAmount(id)));
      if (start == analyzedRowCount) {
        database.run("ANALYZE TABLE items, ledger");
      }
    }
    if (seed % 2 == 0) {
      long memoryBytes = random.nextInt(300_000, 600_000);
      database.resources =
          new QueryResources(pages, pages, memoryBytes, 10 * memoryBytes)
              .setSpillLimit(spillDirectory, 1L << 30);
    }
  }

  @Test
  void distinctKeepsTheOrderOfItsInput() {
    List<String> expected = formatIds(getIds().sorted(Comparator.reverseOrder()));
    String oneShard = "SELECT DISTINCT id FROM ledger WHERE seller = 7 ORDER BY id DESC";
    assertThat(database.run(oneShard)).isEqualTo(expected);
    assertThat(database.run(oneShard + " LIMIT 900, 20")).isEqualTo(expected.subList(900, 920));
    assertThat(database.run("SELECT DISTINCT id FROM items GROUP BY id ORDER BY id DESC"))
        .isEqualTo(expected);
    assertThat(database.run("SELECT DISTINCT id FROM items ORDER BY 0 - id")).isEqualTo(expected);
  }

  @Test
  void orderedViewKeepsItsOrderBesideSubqueries() {
    List<String> expected =
        formatIds(
            getIds()
                .filter(id -> id % 2 == 0)
                .sorted(Comparator.comparingInt(id -> -getAmount(id))));
    for (String source :
        List.of(
            "ranking",
            "(SELECT * FROM ranking WHERE id >= 0) d",
            "(SELECT * FROM ranking LIMIT 5000) d")) {
      for (String condition :
          List.of(
              "id IN (SELECT id * 2 FROM ledger)",
              "id IN (SELECT id FROM ledger WHERE id % 2 = 0) AND seller IN (SELECT seller FROM items)")) {
        String sql = "SELECT id FROM %s WHERE %s".formatted(source, condition);
        assertThat(database.run(sql)).as(sql).isEqualTo(expected);
        assertThat(database.run(sql + " LIMIT 3")).as(sql).isEqualTo(expected.subList(0, 3));
      }
    }
  }

  @Test
  void referencesToCommonTableBreakTiesAlike() {
    String ranked =
        "WITH ranked AS (SELECT id, seller, amount, note,"
            + " ROW_NUMBER() OVER (PARTITION BY seller ORDER BY day) AS n FROM items)";
    assertThat(
            database.run(
                ranked
                    + " SELECT COUNT(*) FROM ranked a JOIN ranked b ON b.id = a.id AND b.n = a.n"
                    + " WHERE a.seller = 3 AND a.amount >= 0"))
        .containsExactly(Integer.toString(ROW_COUNT / 5));
    assertThat(
            database.run(
                "WITH latest AS (SELECT id, amount, note FROM items WHERE seller = 3 ORDER BY day LIMIT 7)"
                    + " SELECT SUM(amount) = (SELECT SUM(amount) FROM latest) FROM latest WHERE note >= ''"))
        .containsExactly("1");
  }

  @Test
  void referencesToCorrelatedCommonTableBreakTiesAlike() {
    assertThat(
            database.run(
                "SELECT (WITH latest AS (SELECT id, amount, note FROM items WHERE seller = l.id ORDER BY day LIMIT 7)"
                    + " SELECT COUNT(*) FROM latest a JOIN latest b ON b.id = a.id WHERE a.note >= '' AND a.id % 5 = l.id)"
                    + " FROM ledger l WHERE l.id < 7 ORDER BY l.id"))
        .containsExactly("7", "7", "7", "7", "7", "0", "0");
  }

  @Test
  void correlatedSubqueryReadsOneEvaluationOfDerivedTable() {
    assertThat(
            database.run(
                "SELECT COUNT(*) FROM ledger l WHERE EXISTS (SELECT 1 FROM"
                    + " (SELECT id FROM items ORDER BY day LIMIT 50) d WHERE d.id = l.id)"))
        .containsExactly("50");
  }

  private void insertRows(String table, int firstId, IntFunction<String> formatRow) {
    database.run(
        IntStream.range(firstId, firstId + BATCH_ROW_COUNT)
            .mapToObj(formatRow)
            .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
  }

  private static int getAmount(int id) {
    return id * 7919 % 10_007;
  }

  private static Stream<Integer> getIds() {
    return IntStream.range(0, ROW_COUNT).boxed();
  }

  private static List<String> formatIds(Stream<Integer> ids) {
    return ids.map(String::valueOf).toList();
  }
}
