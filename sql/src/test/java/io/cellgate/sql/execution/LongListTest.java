package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long lists of terms are searched, with the results of evaluating them in turn. */
class LongListTest {
  private static final int ROW_COUNT = 6000;

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createRows() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(9), v INT)");
    database.run(
        join(
            ROW_COUNT,
            ", ",
            id ->
                "(%d, %s, %s, 0)"
                    .formatted(
                        id,
                        id % 7 == 0 ? "NULL" : id % 50,
                        id % 11 == 0 ? "NULL" : "'x" + id % 30 + "'"),
            "INSERT INTO t VALUES "));
    database.cluster.startRecording();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", (NULL, 'x1')", ", (99, NULL)"})
  void rowListHasTheTruthValuesOfItsTerms(String lastCandidate) {
    String list =
        join(40, ", ", number -> "(%d, 'X%d')".formatted(number, number % 20), "") + lastCandidate;
    String query = "SELECT (a, b) IN (%s) AS found, COUNT(*) FROM t GROUP BY found ORDER BY found";

    // A term of another form keeps an OR from being indexed.
    String shortLists = list.replace("), (", ")) OR (a, b) IN ((");
    String linearQuery = query.formatted(shortLists).replace(" AS found", " OR id < 0 AS found");
    assertThat(database.run(query.formatted(list)))
        .hasSizeGreaterThan(1)
        .isEqualTo(database.run(linearQuery));
  }

  @Test
  void longRowListDoesNotShrinkPages() {
    String query =
        join(
                5000,
                ", ",
                number -> "(%d, 'x%d')".formatted(number, number % 30),
                "SELECT COUNT(*) FROM t WHERE (a, b) IN (")
            + ")";

    long expectedCount =
        IntStream.range(0, ROW_COUNT)
            .filter(id -> id % 7 != 0 && id % 11 != 0 && id % 50 % 30 == id % 30)
            .count();
    assertThat(database.run(query)).containsExactly(String.valueOf(expectedCount));
    assertThat(database.cluster.getBatches()).hasSizeLessThan(6);
  }

  @Test
  void longCaseTakesItsFirstMatchingBranch() {
    database.run(
        join(
                5000,
                " ",
                number -> "WHEN %d THEN id + %d".formatted(number / 2, number % 2 + 1),
                "UPDATE t SET v = CASE id WHEN NULL THEN 0 ")
            + " ELSE -1 END");

    assertThat(database.cluster.getBatches()).hasSizeLessThan(6);
    assertThat(database.run("SELECT SUM(v = id + 1), SUM(v = -1) FROM t"))
        .containsExactly("2500 | 3500");
  }

  private static String join(
      int count, String separator, IntFunction<String> formatElement, String prefix) {
    return IntStream.range(0, count)
        .mapToObj(formatElement)
        .collect(Collectors.joining(separator, prefix, ""));
  }
}
