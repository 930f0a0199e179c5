package io.cellgate.sql.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.JobStatus;
import io.cellgate.sql.catalog.SchemaJobMonitor;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of columns, interleaved with other statements one event at a time. */
class SchemaJobTest {
  private static final int ROW_COUNT = 6000;
  private static final String CONVERSION =
      "ALTER TABLE t MODIFY code DECIMAL(9, 2) NOT NULL FIRST, DROP note";

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createRows() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(9), code VARCHAR(20))");
    database.run(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, 'n', '%d')".formatted(id, id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMENT ''",
        "ADD KEY (code)",
        "ADD KEY (note, code) GLOBAL",
        "ADD UNIQUE (code)"
      })
  void convertsRowsThatChangeDuringJob(String clause) {
    database.run("ALTER TABLE t " + clause);
    convertBesideWrites(CONVERSION);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", ADD UNIQUE ((id + 1)) PARTITION BY KEY (code)",
        ", DROP PRIMARY KEY, ADD PRIMARY KEY (code), ADD UNIQUE (id)",
        ", DROP PRIMARY KEY, ADD UNIQUE (id)"
      })
  void copiesRowsThatChangeDuringJob(String clauses) {
    long tableId = database.catalogCache.getCatalog().getTables("app").getFirst().id();
    convertBesideWrites(CONVERSION + clauses);
    assertThat(
            KeyRange.ofPrefix(Keys.getTablePrefix(tableId))
                .selectFrom(database.cluster.getEntries(0)))
        .isEmpty();
  }

  @Test
  void copyAddsNoIndexToItsSource() {
    database.run("CREATE INDEX by_code ON t (code(3))");
    List<IndexDefinition> indexes = getTable().indexes();
    abandonJob("ALTER TABLE t MODIFY code VARCHAR(20) COLLATE utf8mb4_bin PARTITION BY KEY (note)");

    assertThat(getTable().indexes()).isEqualTo(indexes);
    assertThat(resumeJob()).isEqualTo("COMPLETED | NULL");
    database.assertStorageIsConsistent();
  }

  @Test
  void keyChangeIsRefusedWhileAnIndexedColumnIsConverted() {
    database.run("CREATE INDEX by_code ON t (code)");
    abandonJob(CONVERSION);

    database.assertFails("ALTER TABLE t PARTITION BY KEY (note)", 1205);
    assertThat(resumeJob()).isEqualTo("COMPLETED | NULL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"by_code ON t", "by_name ON parents"})
  void droppingAnIndexOfANewForeignKeyInterruptsItsJob(String index) {
    database.run(
        "CREATE TABLE parents (id INT PRIMARY KEY, name VARCHAR(20), UNIQUE by_name (name))");
    database.run("INSERT INTO parents SELECT id, code FROM t");
    database.run("CREATE INDEX by_code ON t (code)");
    abandonJob("ALTER TABLE t ADD FOREIGN KEY (code) REFERENCES parents (name)");

    database.run("DROP INDEX " + index);

    assertThat(resumeJob()).isEqualTo("FAILED | 1317");
    assertThat(getTable().constraints().foreignKeys()).isEmpty();
  }

  @Test
  void tableWithAutoIncrementKeepsAPrimaryKey() {
    database.run("CREATE TABLE u (id INT AUTO_INCREMENT PRIMARY KEY)");

    database.assertFails("ALTER TABLE u DROP PRIMARY KEY", 1075);
    database.assertFails("ALTER TABLE u DROP PRIMARY KEY, ADD UNIQUE (id)", 1173);
  }

  @Test
  void duplicateThatIsWrittenDuringCopyFailsJobAndLeavesNoEntries() {
    KeyRange tableKeys = new KeyRange(Keys.getTablePrefix(0), Keys.getTablePrefix(Long.MAX_VALUE));
    CompletableFuture<Long> job =
        startJob("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
    database.runWithRetry("INSERT INTO t (id, code) VALUES (-1, 'same'), (-2, 'same')");
    database.runWithRetry("DELETE FROM t WHERE id < 0");
    database.loop.runUntil(job::isDone);

    assertThat(job.exceptionNow()).hasMessage("Duplicate entry 'same' for key 't.PRIMARY'");
    assertThat(
            IntStream.range(0, 2)
                .map(shard -> tableKeys.selectFrom(database.cluster.getEntries(shard)).size())
                .sum())
        .isEqualTo(ROW_COUNT);
  }

  private void convertBesideWrites(String statement) {
    Map<Integer, Integer> codesById = new TreeMap<>();
    IntStream.range(0, ROW_COUNT).forEach(id -> codesById.put(id, id));
    CompletableFuture<Long> job = startJob(statement);
    RandomGenerator random = new SplittableRandom(1);
    for (int code = ROW_COUNT; !job.isDone(); code++) {
      // The job repeats a transaction that met a conflict only after a delay.
      database.loop.runNextTask();
      int id = random.nextInt(ROW_COUNT);
      if (code % 3 == 0) {
        database.runWithRetry("UPDATE t SET code = %d WHERE id = %d".formatted(code, id));
        codesById.replace(id, code);
      } else if (code % 3 == 1) {
        database.runWithRetry("REPLACE INTO t (id, code) VALUES (%d, %d)".formatted(id, code));
        codesById.put(id, code);
      } else {
        database.runWithRetry("DELETE FROM t WHERE id = " + id);
        codesById.remove(id);
      }
    }
    assertThat(job).isCompleted();
    assertThat(database.run("SELECT * FROM t ORDER BY id"))
        .isEqualTo(
            codesById.entrySet().stream()
                .map(row -> row.getValue() + ".00 | " + row.getKey())
                .toList());
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO t (id, code) VALUES (-1, NULL) | 1138 | 1048",
        "UPDATE t SET code = 123456789 WHERE id = 0 | 1264 | 1264",
        "INSERT INTO t (id, code) VALUES (-1, 1.001) | 1062 | 1062"
      })
  void eitherJobOrInvalidWriteFailsAtEveryStep(String write, int jobErrorCode, int writeErrorCode) {
    database.run("DELETE FROM t WHERE id > 20");
    database.run("CREATE UNIQUE INDEX i ON t (code)");
    for (int stepCount = 0; ; stepCount++) {
      CompletableFuture<Long> job = startDdl(CONVERSION);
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
      assertThat(waitForError(job).getCode()).isEqualTo(jobErrorCode);
      database.assertStorageIsConsistent();
      database.run("DELETE FROM t WHERE id = -1");
      database.run("UPDATE t SET code = 0 WHERE id = 0");
    }
  }

  @Test
  void ignoresInvalidRowThatIsRolledBack() {
    abandonJob(CONVERSION);
    Transaction transaction = database.beginTransaction();
    database.run("INSERT INTO t (id) VALUES (-1)", transaction);
    transaction.close();
    assertThat(resumeJob()).isEqualTo("COMPLETED | NULL");
  }

  @Test
  void resumesAtItsCheckpointsAndShowsThem() {
    CompletableFuture<Long> job = startJob(CONVERSION);
    int keyCount = database.cluster.getEntries(0).size();
    database.loop.runUntil(() -> database.cluster.getEntries(0).size() > keyCount);
    database.loop.discardTasks();
    CompletableFuture<Catalog> progress = new CompletableFuture<>();
    JobStatus.readProgress(
        database.cluster,
        database.catalogCache.getCatalog(),
        Callback.of(progress::complete, progress::completeExceptionally));
    database.loop.runUntil(progress::isDone);
    assertThat(JobStatus.listJobs(progress.resultNow(), getTable()).getFirst().doneRowCount())
        .isBetween(1L, ROW_COUNT - 1L);
    assertThat(resumeJob()).isEqualTo("COMPLETED | NULL");
    assertThat(job).isNotDone();
    assertThat(database.run("SELECT * FROM t WHERE id = 7")).containsExactly("7.00 | 7");
    assertThat(database.cluster.getEntries(0)).hasSize(keyCount);
  }

  @Test
  void resumedJobRecordsItsError() {
    abandonJob(CONVERSION);
    database.run("UPDATE t SET code = 'text' WHERE id = 7");
    assertThat(resumeJob()).isEqualTo("FAILED | 1366");
    assertThat(database.run("SELECT * FROM t WHERE id = 7")).containsExactly("7 | n | text");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE t CANCEL JOB 1", "TRUNCATE t", "DROP TABLE t", "RENAME TABLE t TO u"})
  void otherStatementInterruptsJob(String sql) {
    CompletableFuture<Long> job = startJob(CONVERSION);
    database.run(sql);
    assertThat(waitForError(job).getCode()).isEqualTo(1317);
    assertThat(database.catalogCache.getCatalog().getTables("app"))
        .allMatch(table -> table.columns().size() == 3 && table.pending() == null);
  }

  @Test
  void foreignKeyToAColumnThatAJobConvertsIsRefused() {
    database.run("CREATE TABLE parent (id INT PRIMARY KEY, code VARCHAR(20), UNIQUE (code))");
    database.run("INSERT INTO parent SELECT id, CONCAT(id, ' ') FROM t");
    var _ =
        database.startDdl(
            (DdlStatement) Parser.parse("ALTER TABLE parent MODIFY code CHAR(20)").statement());
    database.loop.runUntil(
        () -> database.catalogCache.getCatalog().findTable("app", "parent").pending() != null);

    database.assertFails(
        "CREATE TABLE other (code VARCHAR(20), FOREIGN KEY (code) REFERENCES parent (code))", 1205);
  }

  /** A router of version 7 can complete the job, and pairs the indexes in that order. */
  @Test
  void stagesIndexesInTheirStoredOrder() {
    database.run("CREATE INDEX by_note ON t (note)");
    database.run("CREATE UNIQUE INDEX by_code ON t (code)");

    abandonJob("ALTER TABLE t CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin");

    assertThat(
            getTable().indexes().stream()
                .filter(index -> !index.isEstablished())
                .map(IndexDefinition::name))
        .containsExactly("by_note_staged", "by_code_staged");
  }

  @Test
  void locksColumnsButNotOptionsOrItsOwnRepetition() {
    abandonJob(CONVERSION);
    for (String clause :
        List.of("DROP code", "MODIFY code TEXT", "ADD KEY (code)", "ADD other INT")) {
      database.assertFails("ALTER TABLE t " + clause, 1205);
    }
    database.run("ALTER TABLE t COMMENT 'kept'");
    database.run("CREATE TABLE u LIKE t");
    database.run("INSERT INTO u (id) VALUES (1)");
    database.run(CONVERSION);
    assertThat(getJobs()).containsExactly("FAILED | 1317", "COMPLETED | NULL");
    assertThat(getTable().comment()).isEqualTo("kept");
    database.assertStorageIsConsistent();
  }

  @Test
  void indexBuildContinuesWhenItsColumnMoves() {
    abandonJob("CREATE INDEX i ON t (code)");
    database.assertFails(CONVERSION, 1205);
    database.run("ALTER TABLE t DROP note, MODIFY id INT AFTER code");
    database.run("INSERT INTO t VALUES ('new', -1)");
    assertThat(resumeJob()).isEqualTo("COMPLETED | NULL");
    database.assertStorageIsConsistent();
  }

  @Test
  void onlyForceRewritesRows() {
    database.run("UPDATE t SET note = 'secret'");
    database.run(CONVERSION);
    assertThat(countStoredValues("secret")).isEqualTo(ROW_COUNT);
    List<String> rows = database.run("SELECT * FROM t ORDER BY id");
    database.run("ALTER TABLE t FORCE");
    assertThat(countStoredValues("secret")).isZero();
    assertThat(database.run("SELECT * FROM t ORDER BY id")).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"note", "added"})
  void failsToReadRestoredRowThatDoesNotConvert(String column) {
    byte[] oldRow = RowFormat.encode(getTable(), new Object[] {1L, "n", "1"});
    database.run("DELETE FROM t");
    database.run("ALTER TABLE t ADD added VARCHAR(9) DEFAULT 'text'");
    database.run("ALTER TABLE t MODIFY " + column + " INT");
    StoredRow row = new StoredRow(getTable()).reset(oldRow);
    assertThatThrownBy(row::getValues)
        .isInstanceOf(DatabaseException.class)
        .hasMessageContaining("column '" + column + "'");
  }

  private long countStoredValues(String text) {
    return Stream.of(0, 1)
        .flatMap(shard -> database.cluster.getEntries(shard).values().stream())
        .filter(value -> new String(value, UTF_8).contains(text))
        .count();
  }

  @Test
  void resumesAJobWithin20SecondsOfItsLastProgress() {
    SchemaJobMonitor monitor =
        new SchemaJobMonitor(database.cluster, database.loop, database.catalogCache);
    var _ = startJob("ALTER TABLE t ADD KEY (code)");
    monitor.checkJobs();
    byte[] checkpointPrefix = {0, 'b'};
    database.loop.runUntil(() ->
        database.cluster.getEntries(0).ceilingKey(checkpointPrefix)[1] == checkpointPrefix[1]);
    database.loop.discardTasks();

    runMonitor(monitor, 20);

    assertThat(getJobs()).singleElement().asString().startsWith("COMPLETED");
  }

  @Test
  void refusalByARestoreDoesNotFailAJob() {
    abandonJob("ALTER TABLE t ADD UNIQUE (code)");
    byte[] restoreMarkerKey = {0, 'x'};
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(database.cluster.getEntries(1));
    entries.put(restoreMarkerKey, new byte[1]);
    database.cluster.replaceEntries(1, entries);
    database.cluster.startRecording();

    runMonitor(new SchemaJobMonitor(database.cluster, database.loop, database.catalogCache), 30);

    byte[] writeCatalogProgram = {0, 1};
    assertThat(database.cluster.getBatches().stream().flatMap(List::stream))
        .noneMatch(request -> Arrays.equals(request.program(), writeCatalogProgram));
    entries = new TreeMap<>(database.cluster.getEntries(1));
    entries.remove(restoreMarkerKey);
    database.cluster.replaceEntries(1, entries);
    assertThat(resumeJob()).startsWith("COMPLETED");
  }

  private void runMonitor(SchemaJobMonitor monitor, int seconds) {
    for (int second = 0; second < seconds; second++) {
      monitor.checkJobs();
      while (database.loop.runNextTask()) {}
      database.loop.advanceTime(SECONDS.toNanos(1));
    }
  }

  private CompletableFuture<Long> startDdl(String sql) {
    return database.startDdl((DdlStatement) Parser.parse(sql).statement());
  }

  private CompletableFuture<Long> startJob(String sql) {
    long generation = database.catalogCache.getCatalog().getGeneration();
    CompletableFuture<Long> job = startDdl(sql);
    database.loop.runUntil(() -> database.catalogCache.getCatalog().getGeneration() > generation);
    assertThat(job).isNotDone();
    return job;
  }

  private void abandonJob(String sql) {
    var _ = startJob(sql);
    database.loop.discardTasks();
  }

  /** Returns the state and error number with which the job ends. */
  private String resumeJob() {
    SchemaJobMonitor monitor =
        new SchemaJobMonitor(database.cluster, database.loop, database.catalogCache);
    for (int second = 0; getJobs().getLast().startsWith("RUNNING"); second++) {
      assertThat(second).isLessThan(30);
      monitor.checkJobs();
      while (database.loop.runNextTask()) {}
      database.loop.advanceTime(SECONDS.toNanos(1));
    }
    return getJobs().getLast();
  }

  private List<String> getJobs() {
    return database.run(
        "SELECT state, error_number FROM information_schema.schema_jobs ORDER BY job_id");
  }

  private TableDefinition getTable() {
    return database.catalogCache.getCatalog().findTable("app", "t");
  }

  private DatabaseException waitForError(CompletableFuture<Long> job) {
    database.loop.runUntil(job::isDone);
    return (DatabaseException) job.exceptionNow();
  }
}
