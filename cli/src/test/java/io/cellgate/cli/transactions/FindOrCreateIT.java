package io.cellgate.cli.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The statements of an ORM's findOrCreate, when another request creates the row first. */
class FindOrCreateIT extends AbstractTransactionIT {
  @Test
  @ExpectedToFail(
      value = "R90: the INSERT gets 1213, where InnoDB gives 1062",
      withExceptions = AssertionError.class)
  void insertOfKeyThatWasReadAsAbsentIsADuplicate() throws Exception {
    first.begin(REPEATABLE_READ);
    first.execute("SELECT * FROM t WHERE id = 1");
    second.execute("INSERT INTO t VALUES (1, 0, 0)");

    assertThat(first.run("INSERT INTO t VALUES (1, 0, 0)")).isEqualTo("error 1062");
  }
}
