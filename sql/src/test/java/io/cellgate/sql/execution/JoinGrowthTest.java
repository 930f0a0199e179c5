package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.operator.TreeProfile;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.PageLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join whose conditions have equalities does not compare every pair of rows. */
class JoinGrowthTest {
  private final TestDatabase database = new TestDatabase(3, new PageLimits(100, 1 << 20));

  @BeforeEach
  void loadRows() {
    database.run(
        "CREATE TABLE t (id INT PRIMARY KEY, parent INT, origin INT, KEY (parent), KEY (origin))");
    database.run(
        IntStream.range(0, 400)
            .mapToObj(id -> "(%d, %s, %d)".formatted(id, id < 2 ? "NULL" : id / 2, id % 200))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    database.run("ANALYZE TABLE t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "t a LEFT JOIN t b ON b.parent = a.id WHERE b.origin IN (SELECT id FROM t WHERE id < 100) | 198",
        "t a LEFT JOIN t b ON b.parent = a.id JOIN t c ON c.id = COALESCE(b.origin, a.origin) | 599",
        "t a LEFT JOIN t b ON b.parent = a.id LEFT JOIN t c ON c.id = b.origin JOIN t d ON d.id = COALESCE(c.origin, a.origin) | 599",
        "t a JOIN t b ON b.parent <=> a.id | 398",
        "t a JOIN t b ON b.parent <=> a.parent | 800",
        "t a JOIN t b ON b.parent = a.parent OR (a.parent IS NULL AND b.parent IS NULL) | 800",
        "t a LEFT JOIN t b ON (b.parent IS NULL AND a.parent IS NULL) OR a.parent = b.parent OR a.id = b.id | 800",
        "t a JOIN t b ON b.parent = a.id OR b.origin = a.id | 797",
        "t a LEFT JOIN t b ON b.parent = a.id OR b.origin = a.id | 997",
        "t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.parent = a.id OR b.origin <=> a.id) | 200"
      })
  void planHasNoCrossJoin(String source, String expectedCount) {
    String sql = "SELECT COUNT(*) FROM " + source;
    TestStatement statement = database.create(sql, null);
    assertThat(database.finish(statement)).containsExactly(expectedCount);
    assertThat(listOperators(statement)).doesNotContain("cross join");
  }

  private static List<String> listOperators(TestStatement statement) {
    List<String> operators = new ArrayList<>();
    TreeProfile.visitTree(
        (Operation.Tree) statement.plan.operation(), (node, _) -> operators.add(node.describe()));
    return operators;
  }
}
