package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.program.PageLimits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IntegerToEnumTest {
  private static final String ALTERATION = "ALTER TABLE t MODIFY score ENUM('0', '1', '2')";

  private final TestDatabase database = new TestDatabase(3, PageLimits.ON_PRIMARIES);

  @BeforeEach
  void createTable() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, score INT, KEY (score))");
    database.run("INSERT INTO t VALUES (1, 1), (2, 2)");
  }

  @Test
  void integerBecomesTheMemberWithItsDigits() {
    database.run(ALTERATION);

    assertThat(database.run("SELECT score FROM t ORDER BY id")).containsExactly("1", "2");
    assertThat(database.run("SELECT id FROM t FORCE INDEX (score) WHERE score = '1'"))
        .containsExactly("1");
  }
}
