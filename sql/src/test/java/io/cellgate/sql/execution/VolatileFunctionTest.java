package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * RAND must be evaluated once for each row, in every plan. Bounds are over 7 standard deviations.
 */
class VolatileFunctionTest {
  private final TestDatabase database = new TestDatabase(3, new PageLimits(100, 1 << 20));

  @BeforeEach
  void createRows() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, parent INT, value DOUBLE, KEY (parent))");
    database.run(
        IntStream.range(0, 2000)
            .mapToObj(id -> "(" + id + ", 0, 0)")
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t WHERE RAND() < 0.5",
        "SELECT id FROM t WHERE RAND() < 0.5 FOR UPDATE",
        "SELECT id FROM t WHERE parent = FLOOR(RAND() * 2)",
        "SELECT id FROM t GROUP BY id HAVING RAND() < 0.5",
        "SELECT c.id FROM t p JOIN t c ON c.parent = p.id WHERE p.id = 0 AND RAND() < 0.5",
        "SELECT c.id FROM t p JOIN t c USING (id) WHERE (RAND() < 0.5 AND c.value = 0) OR p.id < 0",
        "SELECT id FROM (SELECT id, RAND() r FROM t) d WHERE r BETWEEN 0.25 AND 0.75 AND r = r",
        "SELECT id FROM (SELECT id FROM t LIMIT 2000) d WHERE RAND() < 0.5"
      })
  void selectsAboutHalfOfTheRows(String sql) {
    assertThat(database.run(sql).size()).isBetween(840, 1160);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE RAND() < 0.5",
        "UPDATE t SET value = 1 WHERE RAND() < 0.5",
        "UPDATE t SET value = RAND()"
      })
  void changesAboutHalfOfTheRows(String sql) {
    database.run(sql);
    assertThat(database.run("SELECT id FROM t WHERE value < 0.5").size()).isBetween(840, 1160);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FOR UPDATE SKIP LOCKED"})
  void samplesRowsOfJoinIndependently(String lockingClause) {
    database.run("UPDATE t SET parent = id % 50");
    assertThat(
            Set.copyOf(
                database.run(
                    "SELECT p.id FROM t p JOIN t c ON c.parent = p.id WHERE p.id < 50 ORDER BY RAND() LIMIT 40"
                        + lockingClause)))
        .hasSizeGreaterThan(10);
  }

  @Test
  void samplesAllPagesOfDerivedTable() {
    String sql = "SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 1) d WHERE id < 300";
    assertThat(IntStream.range(0, 1000).filter(_ -> !database.run(sql).isEmpty()).count())
        .isBetween(70L, 230L);
  }

  @Test
  void shufflesEachRowOnce() {
    String sql = "SELECT id FROM t ORDER BY RAND()";
    assertThat(database.run(sql)).hasSize(2000).doesNotHaveDuplicates();
    assertThat(database.run(sql + " LIMIT 20"))
        .hasSize(20)
        .isNotEqualTo(database.run(sql + " LIMIT 20"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT RAND(1)",
        "SELECT RAND() r FROM t ORDER BY r",
        "SELECT DISTINCT FLOOR(RAND() * 2) FROM t",
        "SELECT CASE FLOOR(RAND() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END",
        "SELECT (SELECT id FROM t ORDER BY RAND() LIMIT 1) FROM t",
        "WITH c AS (SELECT UUID() u) SELECT * FROM c a, c b"
      })
  void refusesPlanThatWouldRepeatOrReuseAValue(String sql) {
    database.assertFails(sql, 1235);
  }
}
