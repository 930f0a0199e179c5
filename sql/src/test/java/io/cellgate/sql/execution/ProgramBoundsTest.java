package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogPrograms;
import io.cellgate.sql.catalog.EmptyTableScan;
import io.cellgate.sql.catalog.StatisticsScan;
import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One program call reads, outputs and computes a bounded amount. */
final class ProgramBoundsTest {
  private static final int LARGE_ROW_COUNT = 30;
  private static final long MAX_CALL_BYTES = 12_000_000;

  /** These touch a fixed number of small keys, or keys that their arguments contain or limit. */
  private static final Set<String> KINDS_WITHOUT_TABLE_ROWS =
      Set.of(
          "CATALOG",
          "UNLOCK",
          "GUARD",
          "WRITE",
          "RESERVE_IDS",
          "RAISE_ID_FENCE",
          "READ_ID_COUNTER",
          "READ_ACCOUNT",
          "READ_CHECKPOINT",
          "READ_DATA_LOSS",
          "ACKNOWLEDGE_DATA_LOSS",
          "READ_NAMED_LOCK",
          "WRITE_NAMED_LOCK",
          "READ_BINLOG_ENTRIES",
          "WRITE_BINLOG_ENTRIES",
          "BEGIN_RESTORE",
          "END_RESTORE_STEP",
          "REQUIRE_NO_DATA_LOSS");

  /** No statement sends these. Exports and restores choose and test their own page sizes. */
  private static final Set<String> KINDS_OF_TOOLS =
      Set.of(
          "EXPORT",
          "SCAN_ENTRIES",
          "CLEAR_ENTRIES",
          "RESTORE_ENTRIES",
          "FIND_ENTRIES",
          "READ_FILE_OPTIONS",
          "INGEST_RESTORED_FILE",
          "INGEST_LOADED_FILE",
          "LOCK_EMPTY_TABLE",
          "MARK_LOADED",
          "READ_LOADED",
          "PUBLISH_LOADED");

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_PRIMARIES);
  private final MemoryCluster cluster = database.cluster;

  @Test
  void everyKindOfProgramIsBoundedOnLargeRows() {
    cluster.startRecording();
    database.run("CREATE TABLE files (id INT PRIMARY KEY, owner INT, code INT, body LONGBLOB)");
    database.run("CREATE TABLE links (id INT PRIMARY KEY, file_id INT)");
    for (int id = 1; id <= LARGE_ROW_COUNT; id++) {
      database.run("INSERT INTO files VALUES (%d, 1, %d, REPEAT('x', 1000000))".formatted(id, id));
      database.run("INSERT INTO links VALUES (%d, %d)".formatted(id, id));
    }

    for (String sql :
        List.of(
            "SELECT body FROM files WHERE id = 1",
            "SELECT MD5(body) FROM files",
            "UPDATE files SET owner = 2",
            "INSERT IGNORE INTO files (id) SELECT id FROM links",
            "ALTER TABLE files ADD UNIQUE (code)",
            "SELECT LENGTH(body) FROM files WHERE code IN (1, 2)",
            "ALTER TABLE links ADD FOREIGN KEY (file_id) REFERENCES files (id)",
            "INSERT INTO links SELECT id + 100, file_id FROM links",
            "ALTER TABLE links ADD padding LONGTEXT AS (REPEAT('x', 1000000))",
            "ALTER TABLE links PARTITION BY KEY (file_id)",
            "DROP TABLE links",
            "ALTER TABLE files MODIFY id INT AUTO_INCREMENT",
            "INSERT INTO files (owner) VALUES (1)",
            "DELETE FROM files WHERE id > 5")) {
      database.run(sql);
      assertCallsAreBounded(sql);
      database.assertStorageIsConsistent();
    }
    analyzeTable("files");
    assertCallsAreBounded("ANALYZE TABLE");
    assertThat(isTableEmpty("files")).isFalse();
    assertCallsAreBounded("the search for a row");
    assertThat(database.estimateSize("files").rowCount()).isPositive();
    assertCallsAreBounded("the estimate of a size");
    loadPriorCatalog();
    assertCallsAreBounded("the read of the prior catalog");
    repairLostKeyChange();

    assertCallsAreBounded("the repair of a lost key change");
    assertThat(listUnusedKinds())
        .allMatch(kind -> KINDS_WITHOUT_TABLE_ROWS.contains(kind) || KINDS_OF_TOOLS.contains(kind));
  }

  @Test
  void keyChangeCopiesAllRowsThatGrowInPages() {
    createSmallRows(LARGE_ROW_COUNT * 2);

    database.run(
        "ALTER TABLE t ADD padding LONGTEXT AS (REPEAT('x', 1000000)) PARTITION BY KEY (k)");

    assertCallsAreBounded("the key change");
    assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("" + LARGE_ROW_COUNT * 2);
  }

  @Test
  void uniqueKeyOnANewGeneratedColumnAcceptsALargeRow() {
    database.run("CREATE TABLE document (id INT PRIMARY KEY, body LONGTEXT)");
    database.run("INSERT INTO document VALUES (1, REPEAT('x', 7000000)), (2, 'y'), (3, 'z')");

    database.run(
        "ALTER TABLE document ADD digest CHAR(32) AS (MD5(LOWER(body))) STORED, ADD UNIQUE KEY (digest)");

    assertThat(database.run("SELECT id FROM document WHERE digest = MD5('z')"))
        .containsExactly("3");
    database.assertStorageIsConsistent();
  }

  @Test
  void indexOnACostlyExpressionIsComplete() {
    createSmallRows(200);
    database.run("ALTER TABLE t ADD digest CHAR(32) AS (MD5(REPEAT(id, 200000)))");

    database.run("CREATE INDEX by_digest ON t (digest)");

    database.assertStorageIsConsistent();
  }

  @Test
  void costlyCheckShortensThePagesOfItsJob() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, token TEXT)");
    database.run(
        "INSERT INTO t VALUES " + joinTerms(200, id -> "(%d, REPEAT('a', 512))".formatted(id)));
    cluster.startRecording();

    database.run("ALTER TABLE t ADD CHECK (token NOT REGEXP '[a-z0-9._]+@[a-z0-9.]+')");

    assertThat(Collections.frequency(cluster.getOperations(), "scan")).isGreaterThan(15);
  }

  @Test
  void wideRowsShortenThePagesOfAJob() {
    database.run(
        "CREATE TABLE t (id INT PRIMARY KEY, %s)"
            .formatted(joinTerms(1000, column -> "c%d TINYINT DEFAULT 1".formatted(column))));
    database.run("INSERT INTO t (id) VALUES " + joinTerms(1500, id -> "(" + id + ")"));
    cluster.startRecording();

    database.run("ALTER TABLE t MODIFY c0 TINYINT NOT NULL");

    assertThat(listKinds().filter("SCAN_KEYS"::equals)).hasSizeGreaterThan(6);
  }

  /** Without stored results, the last column would take 3 to the power of 40 evaluations. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void chainedGeneratedColumnsAreComputedOnce() {
    TestDatabase chained = new TestDatabase(1, PageLimits.ON_PRIMARIES);
    chained.run("CREATE TABLE t (id INT PRIMARY KEY, c0 INT)");
    chained.run("INSERT INTO t VALUES (1, 7), (2, 8)");

    chained.run(
        "ALTER TABLE t "
            + joinTerms(
                40,
                column ->
                    "ADD c%d INT AS (c@ + c@ - c@)"
                        .formatted(column + 1)
                        .replace("@", "" + column)));

    assertThat(chained.run("SELECT c40 FROM t ORDER BY id")).containsExactly("7", "8");
  }

  private void assertCallsAreBounded(String description) {
    assertThat(cluster.maxReadBytesPerCall)
        .as("bytes read by %s", description)
        .isLessThan(MAX_CALL_BYTES);
    assertThat(cluster.maxOutputBytes).as("output of %s", description).isLessThan(MAX_CALL_BYTES);
  }

  private void createSmallRows(int rowCount) {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, k INT NOT NULL)");
    database.run("INSERT INTO t VALUES " + joinTerms(rowCount, id -> "(%d, %d)".formatted(id, id)));
  }

  private void loadPriorCatalog() {
    AtomicBoolean isDone = new AtomicBoolean();
    database.catalogCache.loadPriorCatalog(cluster, database.loop, () -> isDone.set(true));
    database.loop.runUntil(isDone::get);
  }

  private void repairLostKeyChange() {
    createSmallRows(LARGE_ROW_COUNT);
    database.run("ALTER TABLE t ADD body LONGTEXT");
    database.run("UPDATE t SET body = REPEAT('x', 1000000)");
    NavigableMap<byte[], byte[]> image = cluster.getEntries(1);
    database.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, k)");
    cluster.replaceEntries(1, image);
    // A statement that meets different catalogs repairs them.
    database.run("CREATE TABLE later (id INT PRIMARY KEY)");
    assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("" + LARGE_ROW_COUNT);
  }

  private void analyzeTable(String name) {
    Catalog catalog = database.catalogCache.getCatalog();
    CompletableFuture<TableStatistics> statistics = new CompletableFuture<>();
    StatisticsScan.start(
        cluster,
        catalog,
        catalog.findTable("app", name),
        0,
        Callback.of(statistics::complete, statistics::completeExceptionally));
    database.loop.runUntil(statistics::isDone);
    assertThat(statistics).isCompleted();
  }

  private boolean isTableEmpty(String name) {
    Catalog catalog = database.catalogCache.getCatalog();
    CompletableFuture<Boolean> isEmpty = new CompletableFuture<>();
    EmptyTableScan.start(
        cluster,
        catalog,
        catalog.findTable("app", name).id(),
        0,
        Callback.of(isEmpty::complete, isEmpty::completeExceptionally));
    database.loop.runUntil(isEmpty::isDone);
    return isEmpty.join();
  }

  private List<String> listUnusedKinds() {
    Set<String> usedKinds = listKinds().collect(Collectors.toSet());
    return Stream.concat(
            listConstants(ProgramDecoder.class).stream(),
            listConstants(CatalogPrograms.class).stream())
        .filter(kind -> !usedKinds.contains(kind))
        .toList();
  }

  private Stream<String> listKinds() {
    List<String> kinds = listConstants(ProgramDecoder.class);
    List<String> catalogKinds = listConstants(CatalogPrograms.class);
    return cluster.getBatches().stream()
        .flatMap(List::stream)
        .map(ShardRequest::program)
        .map(program -> program[0] == 0 ? catalogKinds.get(program[1]) : kinds.get(program[0]));
  }

  /** Returns the names in the package-private enum {@code Kind} of {@code owner}. */
  private static List<String> listConstants(Class<?> owner) {
    return Stream.of(owner.getDeclaredClasses())
        .filter(type -> type.getSimpleName().equals("Kind"))
        .flatMap(type -> Stream.of(type.getEnumConstants()))
        .map(Object::toString)
        .toList();
  }

  private static String joinTerms(int count, IntFunction<String> formatTerm) {
    return IntStream.range(0, count).mapToObj(formatTerm).collect(Collectors.joining(", "));
  }
}
