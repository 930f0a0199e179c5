package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements take no snapshot, and keep no lock, that their result does not need. */
class QueryFootprintTest {
  private static final int SHARD_COUNT = 2;

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, new PageLimits(16, 1 << 20));
  private final MemoryCluster cluster = database.cluster;

  @BeforeEach
  void loadRows() {
    database.run("CREATE TABLE job (id INT PRIMARY KEY, state INT)");
    database.run("CREATE TABLE result (id INT PRIMARY KEY)");
    database.run(
        "INSERT INTO job VALUES (1,0), (2,0), (3,0), (4,1), (5,1), (6,1), (7,1), (8,NULL)");
    cluster.startRecording();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM job WHERE 1 = 0",
        "SELECT * FROM job WHERE id = 1 AND NULL",
        "SELECT COUNT(*) FROM job WHERE id IS NULL",
        "SELECT * FROM job WHERE (state = 1 AND 1 = 0) OR id IS NULL",
        "SELECT * FROM job JOIN result ON result.id = job.id AND 0",
        "SELECT * FROM job WHERE 1 = 0 FOR UPDATE",
        "SELECT * FROM job JOIN result ON result.id = job.state WHERE 1 = 0",
        "SELECT * FROM (SELECT state FROM job GROUP BY state) states WHERE 1 = 0",
        "SELECT * FROM job WHERE id IN (SELECT id FROM result) AND 1 = 0",
        "SELECT id FROM job WHERE 1 = 0 UNION SELECT id FROM result WHERE 1 = 0",
        "UPDATE job SET state = 2 WHERE 1 = 0",
        "DELETE FROM job WHERE 1 = 0 ORDER BY state LIMIT 1"
      })
  void impossibleConditionSendsNoRequest(String sql) {
    database.run(sql, database.beginTransaction());
    assertThat(cluster.getBatches()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "job WHERE 1 = 0; 0",
        "job WHERE 1 = 1; 8",
        "job WHERE state IS NULL; 1",
        "job WHERE NOT (id IS NULL); 8",
        "job WHERE 1 = 0 OR state = 0; 3",
        "job WHERE (state = 1 AND 1 = 0) OR (state = 0 AND 1 = 1); 3",
        "job LEFT JOIN result ON result.id = job.id WHERE result.id IS NULL; 8",
        "job LEFT JOIN result ON result.id = job.id AND 1 = 0; 8"
      })
  void constantConditionKeepsMatchingRows(String source, String expectedCount) {
    assertThat(database.run("SELECT COUNT(*) FROM " + source)).containsExactly(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "id FROM job ORDER BY id; 1",
        "DISTINCT id FROM job ORDER BY id LIMIT 1; 1",
        "id FROM job WHERE state = (SELECT 0) ORDER BY id LIMIT 1; 1",
        "MIN(id) FROM job; 1",
        "MAX(id) FROM job WHERE state = 1; 7"
      })
  void shardsUnlockTheSameSurplusAsForALimit(String query, int expectedId) {
    String order = query.startsWith("MAX") ? "WHERE state = 1 ORDER BY id DESC" : "ORDER BY id";
    List<byte[]> expectedRanges = runLockingQuery("id FROM job " + order + " LIMIT 1", expectedId);
    database.selectLimit = 1;

    assertThat(runLockingQuery(query, expectedId)).containsExactlyElementsOf(expectedRanges);
  }

  @Test
  void keepsLocksThatAnotherScanNeeds() {
    database.run(
        "SELECT id FROM job WHERE id >= (SELECT COUNT(*) FROM result FOR UPDATE) ORDER BY id LIMIT 1 FOR UPDATE",
        database.beginTransaction());

    assertThat(cluster.getOperations()).doesNotContain("unlockSurplus");
  }

  @Test
  void serializableLimitKeepsTheSharedLocksOfItsSubquery() {
    database.isSerializable = true;

    database.run(
        "SELECT id FROM job WHERE id > (SELECT COUNT(*) FROM job WHERE state < 0) ORDER BY id LIMIT 1 FOR UPDATE",
        database.beginTransaction());

    assertThat(cluster.getOperations()).contains("lockRow").doesNotContain("unlockSurplus");
  }

  @Test
  void surplusIsUnlockedOnlyInTheScannedIndex() {
    database.run("SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE", database.beginTransaction());

    long tableId = database.catalogCache.getCatalog().findTable("app", "job").id();
    KeyRange unlocked =
        KeyRange.readFrom(new ByteReader(cluster.getBatches().getLast().getFirst().arguments()));
    assertThat(unlocked.end())
        .isEqualTo(
            KeyRange.ofPrefix(Keys.getIndexPrefix(tableId, IndexDefinition.PRIMARY_ID)).end());
  }

  @Test
  void unreadSubqueryOfDerivedTableTakesItsLocks() {
    assertThat(
            database.run(
                "SELECT one FROM (SELECT 1 AS one, (SELECT state FROM job WHERE id = 1 FOR UPDATE)) derived",
                database.beginTransaction()))
        .containsExactly("1");

    List<byte[]> programs = getRecordedPrograms();

    cluster.startRecording();
    database.run(
        "SELECT (SELECT state FROM job WHERE id = 1 FOR UPDATE)", database.beginTransaction());
    assertThat(programs).isNotEmpty().containsExactlyElementsOf(getRecordedPrograms());
  }

  private List<byte[]> getRecordedPrograms() {
    return cluster.getBatches().stream()
        .flatMap(List::stream)
        .map(request -> request.program())
        .toList();
  }

  /** Returns the encoded range that each shard unlocks. */
  private List<byte[]> runLockingQuery(String query, int expectedId) {
    var transaction = database.beginTransaction();
    assertThat(database.run("SELECT " + query + " FOR UPDATE", transaction))
        .containsExactly(String.valueOf(expectedId));
    transaction.close();
    assertThat(cluster.getOperations().getLast()).isEqualTo("unlockSurplus");
    return cluster.getBatches().getLast().stream().map(request -> request.arguments()).toList();
  }

  @Test
  void insertFromAQueryWithoutTablesUsesOnlyTheShardOfItsRow() {
    database.run("CREATE TABLE copy (id INT PRIMARY KEY)");

    for (int id = 0; id < 8; id++) {
      cluster.startRecording();
      database.run("INSERT INTO copy SELECT %d UNION SELECT %d".formatted(id, id));

      assertThat(
              cluster.getBatches().stream()
                  .flatMap(List::stream)
                  .map(request -> request.shard())
                  .distinct())
          .hasSize(1);
    }
  }
}
