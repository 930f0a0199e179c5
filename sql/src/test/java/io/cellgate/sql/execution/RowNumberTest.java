package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.sql.program.PageLimits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowNumberTest {
  @ParameterizedTest
  @CsvSource({
    "WHERE k = 1 AND id <> 2, ' at row 4'",
    "WHERE k = 1 ORDER BY -id, ' at row 2'",
    "WHERE id <> 2, ''"
  })
  void updateNamesARowOnlyIfItsRankAmongTheExaminedRowsIsKnown(String clauses, String suffix) {
    TestDatabase database = new TestDatabase(4, new PageLimits(2, 1 << 10));
    database.run("CREATE TABLE t (k INT, id INT, n TINYINT, PRIMARY KEY (k, id))");
    database.run(
        "INSERT INTO t VALUES (0, 1, 0), (1, 1, 0), (1, 2, 0), (1, 3, 0), (1, 4, 127), (1, 5, 0)");

    assertThatThrownBy(() -> database.run("UPDATE t SET n = n + 1 " + clauses))
        .hasMessage("Out of range value for column 'n'" + suffix);
  }
}
