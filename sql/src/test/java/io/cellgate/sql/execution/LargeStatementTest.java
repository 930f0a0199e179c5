package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Long generated unions run, up to limits that bound the time of planning. */
class LargeStatementTest {
  private static final String UNION = " UNION ALL ";

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createRows() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, k INT)");
    database.run("INSERT INTO t VALUES (1, 1), (9999, 2)");
  }

  @Test
  void unionOfConstantRowsDrivesBulkUpdate() {
    String rows = joinTerms(10_000, UNION, id -> "SELECT %d id, %d k".formatted(id, -id));

    database.run("UPDATE t JOIN (" + rows + ") v USING (id) SET t.k = v.k");

    assertThat(database.run("SELECT k FROM t ORDER BY id")).containsExactly("-1", "-9999");
    database.assertFails(rows + UNION + "SELECT 0, 0", 1235);
  }

  @Test
  void statementNamesAtMost1024Tables() {
    String select = "SELECT k FROM t WHERE id = 1";

    assertThat(database.run(joinTerms(1000, UNION, _ -> select))).hasSize(1000);
    database.assertFails(joinTerms(1025, UNION, _ -> select), 1235);
  }

  @Test
  void joinsOfUnionOperandsDoNotAddToEachOthersDepth() {
    String join = "SELECT a.id FROM t a JOIN t b ON b.id = a.k JOIN t c ON c.id = b.k";

    assertThat(database.run(joinTerms(100, UNION, _ -> join))).hasSize(100).containsOnly("1");
  }

  @Test
  void statementHoldsTheLargestJoinOnlyOnce() {
    String join =
        "SELECT t0.id FROM "
            + joinTerms(61, ", ", index -> "t t" + index)
            + " WHERE "
            + joinTerms(
                1024,
                " AND ",
                index -> "t%d.id = t%d.k".formatted(index % 61, (index + 1 + index / 61) % 61));

    assertThat(database.run(join)).containsExactly("1");
    database.assertFails(join + UNION + join, 1235);
  }

  private static String joinTerms(int termCount, String separator, IntFunction<String> formatTerm) {
    return IntStream.range(0, termCount)
        .mapToObj(formatTerm)
        .collect(Collectors.joining(separator));
  }
}
