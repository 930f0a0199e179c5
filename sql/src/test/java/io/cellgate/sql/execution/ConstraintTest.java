package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Constraints beyond one page, and beside the schema jobs that add them. */
class ConstraintTest {
  private static final String FOREIGN_KEY = "FOREIGN KEY (parent_id) REFERENCES parents (id)";

  private static TestDatabase createDatabase(int childCount) {
    TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);
    database.run("CREATE TABLE parents (id INT PRIMARY KEY)");
    database.run("CREATE TABLE children (id INT PRIMARY KEY, parent_id INT)");
    database.run("INSERT INTO parents VALUES (1), (2)");
    database.run(
        IntStream.range(0, childCount)
            .mapToObj(id -> "(" + id + ", 1)")
            .collect(Collectors.joining(",", "INSERT INTO children VALUES ", "")));
    return database;
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GLOBAL"})
  void cascadesToMoreRowsThanOneRequestHolds(String indexOption) {
    TestDatabase database = createDatabase(15_000);
    database.run(
        "ALTER TABLE children ADD KEY (parent_id) %s, ADD %s ON UPDATE CASCADE ON DELETE CASCADE"
            .formatted(indexOption, FOREIGN_KEY));
    database.run(
        "CREATE TABLE leaves (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES children (id))");
    database.run("INSERT INTO leaves VALUES (14999)");

    database.run("UPDATE parents SET id = 3 WHERE id = 1");
    database.assertFails("DELETE FROM parents", 1451);
    assertThat(database.run("SELECT COUNT(*) FROM children WHERE parent_id = 3"))
        .containsExactly("15000");
    database.assertStorageIsConsistent();

    database.run("DELETE FROM leaves");
    assertThat(database.run("DELETE FROM parents")).containsExactly("affected 2, matched 2");
    assertThat(database.run("SELECT COUNT(*) FROM children")).containsExactly("0");
    database.assertStorageIsConsistent();
  }

  @Test
  void refusesCascadeOfValueThatChildWouldTrim() {
    TestDatabase database = createDatabase(1);
    database.run("CREATE TABLE codes (code VARCHAR(4) PRIMARY KEY)");
    database.run(
        "CREATE TABLE uses (code CHAR(4), FOREIGN KEY (code) REFERENCES codes (code) ON UPDATE CASCADE)");
    database.run("INSERT INTO codes VALUES ('a')");
    database.run("INSERT INTO uses VALUES ('a')");

    database.assertFails("UPDATE codes SET code = 'b '", 1451);
    database.run("UPDATE codes SET code = 'b'");
    assertThat(database.run("SELECT code FROM uses")).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SET NULL | WHERE parent_id IS NULL",
        "SET NULL | WHERE parent_id IS NULL AND id + 1 IN (SELECT id FROM parents)",
        "CASCADE | ORDER BY id LIMIT 2"
      })
  void refusesDeleteWhoseActionsChangeItsSelection(String action, String clauses) {
    TestDatabase database = createDatabase(2);
    database.run("UPDATE children SET parent_id = IF(id = 0, NULL, 0)");
    database.run(
        "ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES children (id) ON DELETE "
            + action);

    database.assertFails("DELETE FROM children " + clauses, 1235);
    assertThat(
            database.run(
                "DELETE children FROM children JOIN (SELECT id FROM children %s) s USING (id)"
                    .formatted(clauses)))
        .containsExactly("affected 1, matched 1");
  }

  @Test
  void refusesDeleteWhoseActionsChangeItsCorrelatedSubquery() {
    TestDatabase database = createDatabase(2);
    database.run("ALTER TABLE children ADD " + FOREIGN_KEY + " ON DELETE CASCADE");

    database.assertFails(
        "DELETE FROM parents WHERE (SELECT COUNT(*) FROM children WHERE children.id < parents.id) > 0",
        1235);
    assertThat(
            database.run(
                "DELETE FROM parents WHERE NOT EXISTS (SELECT 1 FROM children WHERE parent_id = parents.id)"))
        .containsExactly("affected 1, matched 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE p FROM parents p LEFT JOIN children c ON c.id = p.id WHERE c.id IS NULL",
        "DELETE p, c FROM parents p LEFT JOIN children c ON c.id = p.id",
        "DELETE p FROM children c RIGHT JOIN parents p ON c.parent_id = p.id - 1 WHERE c.id IS NULL"
      })
  void refusesDeleteWhoseActionsChangeItsJoinUnderEveryJoinOrder(String statement) {
    TestDatabase database = createDatabase(2);
    database.run("ALTER TABLE children ADD " + FOREIGN_KEY + " ON DELETE CASCADE");

    database.assertFails(statement, 1235);
  }

  @Test
  void findsChildBehindRowsThatItsStatementHasDeleted() {
    TestDatabase database = createDatabase(300);
    database.run("UPDATE children SET parent_id = IF(id = 0, NULL, 0)");
    database.run("ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES children (id)");

    database.assertFails("DELETE FROM children WHERE id < 299 ORDER BY id DESC", 1451);
    assertThat(database.run("DELETE FROM children ORDER BY id DESC"))
        .containsExactly("affected 300, matched 300");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CHECK (parent_id < 9) | UPDATE children SET parent_id = 9 WHERE id = 0 | 3819 | 3819",
        "g TINYINT AS (parent_id * 20) STORED | UPDATE children SET parent_id = 9 WHERE id = 0 | 1264 | 1264"
      })
  void eitherJobOrViolatingWriteFailsAtEveryStep(
      String constraint, String write, int jobErrorCode, int writeErrorCode) {
    for (int stepCount = 0; ; stepCount++) {
      TestDatabase database = createDatabase(10);
      CompletableFuture<Long> job =
          database.startDdl(
              (DdlStatement) Parser.parse("ALTER TABLE children ADD " + constraint).statement());
      for (int step = 0; step < stepCount; step++) {
        database.loop.runNextTask();
      }
      try {
        database.runWithRetry(write);
      } catch (DatabaseException error) {
        database.loop.runUntil(job::isDone);
        assertThat(error.getCode()).isEqualTo(writeErrorCode);
        assertThat(job).isCompleted();
        assertThat(stepCount).isGreaterThan(1);
        return;
      }
      database.loop.runUntil(job::isDone);
      assertThat(job).as("after %d steps", stepCount).isCompletedExceptionally();
      assertThat(((DatabaseException) job.exceptionNow()).getCode()).isEqualTo(jobErrorCode);
      database.assertStorageIsConsistent();
    }
  }
}
