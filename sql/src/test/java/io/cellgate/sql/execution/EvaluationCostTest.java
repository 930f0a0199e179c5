package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.PageLimits;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No expression holds an event loop for long, or fills the heap: its page ends, or it fails. */
class EvaluationCostTest {
  private static final int ROW_COUNT = 1000;

  private final TestDatabase database = new TestDatabase(1, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createRows() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, x INT, body LONGTEXT, document JSON)");
    database.run("INSERT INTO t (id, x) VALUES " + joinTerms(ROW_COUNT, id -> "(" + id + ", 1)"));
  }

  @Test
  void longestSearchOfOrdinaryTextIsWithinTheLimit() {
    database.run("UPDATE t SET body = REPEAT('The quick brown fox. ', 100000) WHERE id = 0");
    String locate = "LOCATE('" + "Payment is due. ".repeat(7) + "', body)";
    assertThat(database.run("SELECT " + locate + " FROM t WHERE id = 0")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCATE(@, body)", "body LIKE CONCAT('%', @)"})
  void searchIsChargedItsWeightLookups(String template) {
    String search = template.replace("@", "CONCAT(REPEAT('Я', 100), 'ж')");
    database.run("UPDATE t SET body = REPEAT('я', 1000) WHERE id < 30");
    assertThat(countPages("SELECT COUNT(*) FROM t WHERE " + search)).isGreaterThan(5);

    database.run("UPDATE t SET body = REPEAT('я', 200000) WHERE id = 0");
    assertExceedsLimit("SELECT COUNT(*) FROM t WHERE " + search);
  }

  @Test
  void eachUseOfALargeValueIsCharged() {
    database.run("UPDATE t SET body = REPEAT('a', 1000000) WHERE id = 0");
    assertExceedsLimit("SELECT " + joinTerms(200, _ -> "body = 'b'") + " FROM t");
    assertExceedsLimit("SELECT body IN (" + joinTerms(200, term -> "'" + term + "'") + ") FROM t");
  }

  @Test
  void listOutsideAFilterShortensPages() {
    String list = joinTerms(20_000, term -> Integer.toString(term + 2));
    assertThat(countPages("SELECT SUM(x IN (" + list + ")) FROM t")).isGreaterThan(5);
    assertThat(countPages("SELECT COUNT(*) FROM t WHERE x IN (" + list + ", id)")).isGreaterThan(5);
  }

  @Test
  void listOfConstantsInAFilterKeepsWholePages() {
    database.run("UPDATE t SET body = REPEAT('a', 200)");
    String list = joinTerms(20_000, term -> "'" + term + "'");
    assertThat(countPages("SELECT COUNT(*) FROM t WHERE body IN (" + list + ")")).isOne();
  }

  @Test
  void rowListAndLongCaseShortenPages() {
    String rows = joinTerms(2000, term -> "(x + 1, " + term + ")");
    assertThat(countPages("SELECT COUNT(*) FROM t WHERE (x, x) IN (" + rows + ")"))
        .isGreaterThan(10);
    String branches = joinTerms(2000, term -> " WHEN x + " + term + " THEN 2").replace(",", "");
    assertThat(countPages("UPDATE t SET x = CASE id" + branches + " END")).isGreaterThan(10);
  }

  /** Constants are looked up in a table, so the cost of a row does not grow with their number. */
  @Test
  void rowListAndCaseOfConstantsKeepWholePages() {
    String rows = joinTerms(2000, term -> "(2, " + term + ")");
    assertThat(countPages("SELECT COUNT(*) FROM t WHERE (x, x) IN (" + rows + ")")).isOne();
    String branches = joinTerms(2000, term -> " WHEN " + term + " THEN 2").replace(",", "");
    assertThat(countPages("UPDATE t SET x = CASE id" + branches + " END")).isOne();
  }

  @Test
  void longHavingConditionCanBeCancelled() {
    String sql =
        "SELECT id + 0 AS g FROM t GROUP BY g HAVING g IN (%s) ORDER BY -g"
            .formatted(joinTerms(20_000, term -> Integer.toString(term + ROW_COUNT - 2)));
    assertThat(database.run(sql)).containsExactly("999", "998");

    database.cluster.startRecording();
    TestStatement statement = database.create(sql, null);
    statement.execution.resume();
    for (int taskCount = 0; taskCount < 3; taskCount++) {
      database.loop.runNextTask();
    }
    assertThat(database.cluster.getBatches()).hasSize(1);
    statement.execution.cancel(ClusterError.INTERRUPTED.toException("killed"));
    assertThatThrownBy(() -> database.finish(statement)).hasMessage("killed");
  }

  @Test
  void longHavingConditionContinuesOnWorker() {
    database.resources =
        new QueryResources(new PageLimits(64, 1 << 20), PageLimits.ON_PRIMARIES, 2 << 20, 64 << 20);
    String list = joinTerms(20_000, term -> Integer.toString(term + ROW_COUNT - 1));

    assertThat(database.run("SELECT id + 0 AS g FROM t GROUP BY g HAVING g IN (" + list + ")"))
        .containsExactly("999");
    assertThat(database.loop.getIoPollCount()).isZero();
  }

  @Test
  void longHavingConditionYieldsToIoAndTimers() {
    String list = joinTerms(20_000, term -> Integer.toString(term + ROW_COUNT));
    database.run("SELECT id + 0 AS g FROM t GROUP BY g HAVING g IN (" + list + ")");
    assertThat(database.loop.getIoPollCount()).isGreaterThan(5);
  }

  @Test
  void longResultYieldsToIoAndTimers() {
    int initialPollCount = database.loop.getIoPollCount();
    assertThat(database.run("SELECT id, REPEAT('x', 2000 + x) FROM t"))
        .hasSize(ROW_COUNT)
        .doesNotHaveDuplicates();
    assertThat(database.loop.getIoPollCount() - initialPollCount).isGreaterThan(5);
  }

  @Test
  void mergeOfManyPartialGroupsYieldsToIoAndTimers() {
    TestDatabase sharded = new TestDatabase(64, PageLimits.ON_REPLICAS);
    sharded.run("CREATE TABLE t (id INT PRIMARY KEY)");
    sharded.run("INSERT INTO t VALUES " + joinTerms(20_000, id -> "(" + id + ")"));
    int initialPollCount = sharded.loop.getIoPollCount();

    assertThat(sharded.run("SELECT COUNT(*) FROM t GROUP BY id % 500"))
        .hasSize(500)
        .containsOnly("40");
    assertThat(sharded.loop.getIoPollCount() - initialPollCount).isGreaterThan(2);
  }

  @Test
  void queryOfInlineRowsYieldsToIoAndTimersBetweenPages() {
    database.run(
        "CREATE TABLE wide (id INT PRIMARY KEY, %s)"
            .formatted(joinTerms(39, term -> "c" + term + " INT")));
    int initialPollCount = database.loop.getIoPollCount();

    assertThat(
            database.run(
                "SELECT COUNT(*) FROM information_schema.columns a"
                    + " JOIN information_schema.columns b ON b.table_name = a.table_name"
                    + " JOIN information_schema.columns c ON c.table_name = a.table_name"
                    + " WHERE a.table_name = 'wide'"))
        .containsExactly("64000");
    assertThat(database.loop.getIoPollCount() - initialPollCount)
        .isGreaterThanOrEqualTo(64_000 / ShardProgram.MAX_KEYS_PER_PAGE);
  }

  @Test
  void documentWithTooManyTokensIsStoredButNotParsedToATree() {
    database.run("UPDATE t SET document = CONCAT('[', REPEAT('[],', 1000000), '1]') WHERE id = 0");
    assertThat(database.run("SELECT LENGTH(document), JSON_VALID(document) FROM t WHERE id = 0"))
        .containsExactly("4000003 | 1");
    assertExceedsLimit("SELECT COUNT(*) FROM t WHERE document = document");
    assertExceedsLimit("SELECT JSON_LENGTH(document) FROM t");
  }

  @Test
  void jsonConstructionHoldsNoTreeAboveTheTokenLimit() {
    database.run("UPDATE t SET document = CONCAT('[', REPEAT('[],', 600000), '1]') WHERE id = 0");
    assertThat(
            database.run(
                "SELECT LENGTH(JSON_OBJECT('a', JSON_ARRAY(document, document))) FROM t WHERE id = 0"))
        .containsExactly("4800017");
    assertExceedsLimit(
        "SELECT JSON_SET('{}', '$.a', document, '$.b', document) FROM t WHERE id = 0");
  }

  @Test
  void objectWithTooManyMembersIsRefused() {
    String object = "{" + joinTerms(1_000_001, key -> "\"" + key + "\":0") + "}";
    assertExceedsLimit("INSERT INTO t (id, document) VALUES (-1, '" + object + "')");
    assertExceedsLimit("SELECT id FROM t WHERE id = 0 AND JSON_VALID('" + object + "')");
  }

  private static String joinTerms(int termCount, IntFunction<String> formatTerm) {
    return IntStream.range(0, termCount).mapToObj(formatTerm).collect(Collectors.joining(","));
  }

  private int countPages(String sql) {
    database.cluster.startRecording();
    database.run(sql);
    return database.cluster.getBatches().size();
  }

  private void assertExceedsLimit(String sql) {
    assertThatThrownBy(() -> database.run(sql))
        .matches(error ->
            error instanceof DatabaseException e && e.hasCode(SqlError.QUERY_MEMORY_EXCEEDED));
  }
}
