package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** IN, ANY and ALL with an uncorrelated subquery. */
class QuantifiedSubqueryTest {
  private static final int ROW_COUNT = 200;

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);

  @BeforeEach
  void loadRows() {
    SplittableRandom random = new SplittableRandom(1);
    database.run(
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, b DECIMAL(4, 1), c VARCHAR(4), d DOUBLE)");
    for (int id = 0; id < ROW_COUNT; id++) {
      String values =
          random
              .ints(4, 7, 12)
              .mapToObj(value -> value == 7 ? "NULL" : "" + value)
              .collect(Collectors.joining(", "));
      database.run("INSERT INTO t VALUES (%d, %s)".formatted(id, values));
    }
  }

  /** A correlated subquery compares each pair of rows. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "a IN; b",
        "(a, b) NOT IN; b, a",
        "(a, b, c, d) IN; a, b, c, d",
        "(a, c, d) IN; c, b, a",
        "a > ALL; b",
        "c <= ALL; c",
        "a < ANY; c",
        "d = ALL; a",
        "b <> ANY; b",
        "c >= ANY; d"
      })
  void equalsComparisonWithEachRow(String comparison, String columns) {
    for (int rowCount : List.of(0, 1, 2, 3, 5, 8, 30)) {
      String query =
          "SELECT %s (SELECT %s FROM t WHERE id < %d".formatted(comparison, columns, rowCount);
      assertThat(database.run(query + ") FROM t o ORDER BY id"))
          .isEqualTo(database.run(query + " AND o.id >= 0) FROM t o ORDER BY id"));
    }
  }

  /** Each conversion of the subquery's text to a number raises a warning. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id, -id - 1) NOT IN (SELECT CONCAT(id, 'x'), id FROM t)",
        "id + 1000 > ALL (SELECT CONCAT(id, 'x') FROM t)"
      })
  void comparesLinearNumberOfRows(String condition) {
    assertThat(database.run("SELECT id FROM t WHERE " + condition)).hasSize(ROW_COUNT);
    assertThat(database.warnings.getCount()).isBetween((long) ROW_COUNT, 3L * ROW_COUNT);
  }
}
