package io.cellgate.sql.execution;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DamagedIndexRebuilder;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shards that lose DDL, as in a forced recovery. */
class CatalogRepairTest {
  private static final int SHARD_COUNT = 3;

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, PageLimits.ON_REPLICAS);
  private List<NavigableMap<byte[], byte[]>> savedEntries;

  @BeforeEach
  void createTable() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, code INT)");
    IntStream.range(0, 30)
        .forEach(id -> database.run("INSERT INTO t VALUES (%d, 1)".formatted(id)));
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void restoresLostChangesBeforeNextStatement(int shard) {
    database.run("ALTER TABLE t ADD extra INT DEFAULT 2");
    database.run("CREATE TABLE second (id INT PRIMARY KEY)");
    revertShard(shard);

    database.run("CREATE TABLE third (id INT PRIMARY KEY)");

    assertThat(database.run("SELECT SUM(extra) FROM t")).containsExactly("60");
    assertThat(database.run("SELECT COUNT(*) FROM second")).containsExactly("0");
  }

  @Test
  void undoesRestrictionsThatRecoveredRowsCanViolate() {
    database.run("CREATE TABLE u (id INT PRIMARY KEY, note VARCHAR(9), big BIGINT, delta BIGINT)");
    database.run("INSERT INTO u SELECT id, NULL, 5000000000, -1 FROM t");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("UPDATE u SET note = '', big = 1, delta = 1");
    database.run(
        "ALTER TABLE u MODIFY note VARCHAR(9) NOT NULL, MODIFY big INT, MODIFY delta BIGINT UNSIGNED, ADD KEY (note(3))");
    revertShard(1);

    repairCatalog();
    database.loop.runUntil(() ->
        database.catalogCache.getCatalog().findTable("app", "u").indexes().getLast().readable());

    assertThat(database.run("SELECT id FROM u WHERE note IS NULL"))
        .isNotEmpty()
        .hasSameElementsAs(database.run("SELECT id FROM u WHERE big = 5000000000"));
    assertThat(database.run("SHOW CREATE TABLE u").getFirst()).contains("`big` bigint");
    assertThat(
            database.run(
                "SELECT DISTINCT delta FROM u WHERE id IN (%s)"
                    .formatted(String.join(",", database.run("SELECT id FROM u WHERE big = 1")))))
        .containsExactly("1");
    database.assertFails("SELECT delta FROM u", 1264);
  }

  @Test
  void findsNullInAColumnWhoseAdditionAndRestrictionWereLost() {
    database.run("ALTER TABLE t ADD extra BIGINT");
    database.run("UPDATE t SET extra = id");
    database.run("ALTER TABLE t MODIFY extra BIGINT NOT NULL");
    revertShard(1);

    repairCatalog();

    assertThat(database.run("SELECT id FROM t WHERE extra IS NULL")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD extra BIGINT DEFAULT 5000000000",
        "ADD extra INT DEFAULT -1",
        "ADD extra VARCHAR(20) DEFAULT '5000000000'; ALTER TABLE t MODIFY extra BIGINT"
      })
  void readsNullIfTheInitialValueOfALostColumnViolatesItsType(String clauses) {
    Stream.of(("ALTER TABLE t " + clauses).split("; ")).forEach(database::run);
    database.run("UPDATE t SET extra = id");
    database.run("ALTER TABLE t MODIFY extra INT UNSIGNED");
    List<String> recoveredIds = listIdsOnShard(1);
    revertShard(1);

    repairCatalog();

    assertThat(database.run("SELECT id FROM t WHERE extra IS NULL"))
        .hasSameElementsAs(recoveredIds);
    database.run("UPDATE t SET extra = id WHERE extra IS NULL");
    assertThat(database.run("SELECT COUNT(*) FROM t WHERE extra = id")).containsExactly("30");
  }

  @Test
  void undoesARestrictionThatFollowsALostConversion() {
    database.run("CREATE TABLE u (id INT PRIMARY KEY, big VARCHAR(20))");
    database.run("INSERT INTO u SELECT id, '5000000000' FROM t");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("ALTER TABLE u MODIFY big BIGINT");
    database.run("UPDATE u SET big = 1");
    database.run("ALTER TABLE u MODIFY big INT");
    revertShard(1);

    repairCatalog();

    assertThat(database.run("SHOW CREATE TABLE u").getFirst()).contains("`big` bigint");
  }

  @Test
  void keepsTheRowsOfALostKeyChangeWithANewerKeyColumn() {
    database.run("ALTER TABLE t ADD extra INT NOT NULL DEFAULT 2");
    database.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, extra)");

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT SUM(extra) FROM t")).containsExactly("60");
    database.assertStorageIsConsistent();
  }

  @Test
  void lostKeyChangeKeepsRowsThatViolateColumnsOutsideTheKey() {
    database.run("ALTER TABLE t ADD big BIGINT DEFAULT 5000000000");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    List<String> recoveredIds = listIdsOnShard(1);
    database.run("ALTER TABLE t ADD extra INT");
    database.run("UPDATE t SET big = 1, extra = 1");
    database.run("ALTER TABLE t MODIFY big INT, MODIFY extra INT NOT NULL");
    database.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, code)");

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT id FROM t WHERE big = 5000000000 AND extra IS NULL"))
        .hasSameElementsAs(recoveredIds);
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP PRIMARY KEY", "DROP PRIMARY KEY, ADD PRIMARY KEY (id, extra)"})
  void lostKeyChangeStoresNoNullInANewerNotNullColumn(String clauses) {
    database.run("ALTER TABLE t ADD extra INT");
    database.run("UPDATE t SET extra = 1");
    database.run("ALTER TABLE t MODIFY extra INT NOT NULL");
    database.run("ALTER TABLE t " + clauses);

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT extra FROM t"))
        .filteredOn(value -> !value.equals("1"))
        .hasSameSizeAs(database.run("SELECT id FROM t WHERE extra IS NULL"));
  }

  @Test
  void rowThatFailsItsConversionCanBeDeleted() {
    recoverRowsThatFailTheirConversion("code INT");

    database.run("DELETE FROM u WHERE id < 29");

    assertThat(database.run("SELECT id FROM u")).containsExactly("29");
  }

  @Test
  void rowThatFailsItsConversionCanBeCorrected() {
    recoverRowsThatFailTheirConversion("code INT UNIQUE");

    database.assertFails("UPDATE u SET amount = amount + 1", 1366);
    database.run("DELETE FROM u WHERE id >= 15");
    database.run("UPDATE u SET amount = 1");

    assertThat(database.run("SELECT SUM(amount) FROM u")).containsExactly("15");
    assertThat(database.run("SELECT SUM(code) FROM u")).containsExactly("105");
  }

  @Test
  @ExpectedToFail(
      value = "K44: a write with a join reads every column of the old row",
      withExceptions = KnownBugException.class)
  void rowThatFailsItsConversionCanBeCorrectedByAJoin() {
    recoverRowsThatFailTheirConversion("code INT");

    runCheck(
        "Incorrect integer value: 'none' for column 'amount'",
        () -> database.run("UPDATE u JOIN t ON t.id = u.id SET u.amount = 1"));
  }

  private void recoverRowsThatFailTheirConversion(String column) {
    database.run("CREATE TABLE u (id INT PRIMARY KEY, amount VARCHAR(9), " + column + ")");
    database.run("INSERT INTO u SELECT id, 'none', id FROM t");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("UPDATE u SET amount = '1'");
    database.run("ALTER TABLE u MODIFY amount INT");
    revertShard(1);
    repairCatalog();
    database.assertFails("SELECT amount FROM u", 1366);
  }

  @Test
  void duplicateInAUniqueIndexDoesNotFailTheRebuildOfOthers() {
    database.run("DELETE FROM t");
    database.run("ALTER TABLE t ADD UNIQUE by_unique_code (code), ADD KEY by_code (code, id)");
    revertShard(1);

    repairCatalog();
    runRebuilder(
        new DamagedIndexRebuilder(database.cluster, database.loop, database.catalogCache), 20);

    assertThat(database.catalogCache.getCatalog().findTable("app", "t").indexes())
        .filteredOn(IndexDefinition::readable)
        .extracting(IndexDefinition::name)
        .containsExactly("PRIMARY", "by_code");
  }

  @Test
  void repeatsLostTruncate() {
    database.run("TRUNCATE t");
    revertShard(1);

    repairCatalog();

    assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("0");
    assertThat(database.cluster.getEntries(1)).hasSameSizeAs(database.cluster.getEntries(0));
  }

  @Test
  void rebuildsIndexWhoseEntriesWereLost() {
    database.run("CREATE INDEX by_code ON t (code)");
    revertShard(1);

    repairCatalog();
    database.loop.runUntil(() ->
        database.catalogCache.getCatalog().findTable("app", "t").indexes().getLast().readable());

    assertThat(database.run("SELECT COUNT(*) FROM t FORCE INDEX (by_code) WHERE code = 1"))
        .containsExactly("30");
    database.assertStorageIsConsistent();
  }

  @Test
  void uniqueIndexRefusesNewKeysUntilItIsRebuilt() {
    damageUniqueIndexWithDuplicates();

    assertThatThrownBy(() -> database.run("INSERT IGNORE INTO u VALUES (1, 3, 7)"))
        .hasMessageContaining("'by_code' lost entries");
    database.run("DELETE FROM u WHERE id = 2");
    database.run("CREATE UNIQUE INDEX by_code ON u (owner, code)");
    assertThatThrownBy(() -> database.run("INSERT INTO u VALUES (1, 3, 7)"))
        .hasMessageContaining("Duplicate entry");
  }

  @Test
  void failedRebuildOfUniqueIndexIsRepeated() {
    damageUniqueIndexWithDuplicates();
    var rebuilder =
        new DamagedIndexRebuilder(database.cluster, database.loop, database.catalogCache);
    runRebuilder(rebuilder, 100);
    assertThatThrownBy(() -> database.run("INSERT INTO u VALUES (1, 3, 8)"))
        .hasMessageContaining("'by_code' lost entries");

    database.run("DELETE FROM u WHERE id = 2");
    runRebuilder(rebuilder, 200);

    database.run("INSERT INTO u VALUES (1, 3, 8)");
    assertThatThrownBy(() -> database.run("INSERT INTO u VALUES (1, 4, 7)"))
        .hasMessageContaining("Duplicate entry");
    database.assertStorageIsConsistent();
  }

  @Test
  void damagedIndexStaysInTheTableDefinition() {
    damageUniqueIndexWithDuplicates();

    assertThat(database.run("SHOW CREATE TABLE u").getFirst()).contains("UNIQUE KEY `by_code`");
    assertThat(
            database.run(
                "SELECT CONSTRAINT_NAME FROM information_schema.TABLE_CONSTRAINTS WHERE TABLE_NAME = 'u'"))
        .contains("by_code");
  }

  @ParameterizedTest
  @CsvSource({"TRUNCATE u, u", "CREATE TABLE copy LIKE u, copy"})
  void emptyCopyEnforcesDamagedUniqueIndex(String statement, String table) {
    damageUniqueIndexWithDuplicates();
    database.run(statement);

    assertThatThrownBy(() -> database.run("INSERT INTO " + table + " VALUES (1, 1, 7), (1, 2, 7)"))
        .hasMessageContaining("Duplicate entry");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE UNIQUE INDEX by_code ON u (owner, code) | Duplicate entry",
        "CREATE UNIQUE INDEX IF NOT EXISTS by_code ON u (owner, code) | Duplicate entry",
        "CREATE INDEX by_code ON u (owner, code) | Duplicate key name",
        "CREATE UNIQUE INDEX by_code ON u (owner, id, code) | Duplicate key name",
      })
  void failedAddKeyKeepsDamagedUniqueIndex(String statement, String expectedMessage) {
    damageUniqueIndexWithDuplicates();

    assertThatThrownBy(() -> database.run(statement)).hasMessageContaining(expectedMessage);

    assertThatThrownBy(() -> database.run("INSERT INTO u VALUES (1, 3, 7)"))
        .hasMessageContaining("'by_code' lost entries");
  }

  @Test
  void unnamedKeyDoesNotReplaceDamagedUniqueIndex() {
    damageUniqueIndexWithDuplicates("owner");

    database.run("ALTER TABLE u ADD KEY (owner, code)");

    assertThat(database.run("SHOW CREATE TABLE u").getFirst())
        .contains("UNIQUE KEY `owner` ", "KEY `owner_2` ");
  }

  private void runRebuilder(DamagedIndexRebuilder rebuilder, int seconds) {
    for (int second = 0; second < seconds; second++) {
      rebuilder.startOverdueRebuilds();
      while (database.loop.runNextTask()) {}
      database.loop.advanceTime(SECONDS.toNanos(1));
    }
  }

  private void damageUniqueIndexWithDuplicates() {
    damageUniqueIndexWithDuplicates("by_code");
  }

  private void damageUniqueIndexWithDuplicates(String indexName) {
    database.run("CREATE TABLE u (owner INT, id INT, code INT, PRIMARY KEY (owner, id))");
    IntStream.range(0, 30)
        .forEach(owner ->
            database.run("INSERT INTO u VALUES (%1$d, 1, 7), (%1$d, 2, 7)".formatted(owner)));
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("DELETE FROM u WHERE id = 2");
    database.run("CREATE UNIQUE INDEX " + indexName + " ON u (owner, code)");
    revertShard(1);

    repairCatalog();
  }

  @Test
  void replacesCachedCatalogThatEveryShardHasLost() {
    database.run("CREATE TABLE lost (id INT PRIMARY KEY)");
    IntStream.range(0, SHARD_COUNT).forEach(this::revertShard);

    waitForCatalog(callback ->
        database.catalogCache.refreshFromReplicas(database.cluster, database.loop, callback));

    assertThatThrownBy(() -> database.run("SELECT * FROM lost"))
        .hasMessageContaining("doesn't exist");
    assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("30");
  }

  @Test
  void rebuildsGlobalIndexAfterShardLosesRowsAndEntries() {
    database.run("UPDATE t SET code = id");
    database.run("CREATE UNIQUE INDEX by_code ON t (code)");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("UPDATE t SET code = code + 100");
    revertShard(1);
    database.cluster.raiseRecoveryEpoch(1);

    repairCatalog();
    database.loop.runUntil(() ->
        database.catalogCache.getCatalog().findTable("app", "t").indexes().getLast().readable());

    database.assertStorageIsConsistent();
    Catalog repaired = database.catalogCache.getCatalog();
    assertThat(repairCatalog()).isSameAs(repaired);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITION BY KEY (code)",
        "DROP PRIMARY KEY",
        "DROP PRIMARY KEY, ADD PRIMARY KEY (id, code)",
        "ADD extra INT DEFAULT 2 FIRST, MODIFY code VARCHAR(9) NOT NULL PARTITION BY KEY (code)",
        "PARTITION BY KEY (code); ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)"
      })
  void keepsTheRowsThatALostKeyChangeLeftOnTheirShard(String clauses) {
    createKeyChangeRows();
    List<String> idsOnShard = listIdsOnShard(1);
    Stream.of(("ALTER TABLE t " + clauses).split("; ")).forEach(database::run);
    List<String> movedIds = new ArrayList<>(listIdsOnShard(1));
    assertThat(movedIds.removeAll(idsOnShard)).isTrue();
    List<String> expectedIds = new ArrayList<>(database.run("SELECT id FROM t ORDER BY id"));
    expectedIds.removeAll(movedIds);

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT id FROM t ORDER BY id")).isEqualTo(expectedIds);
    database.assertStorageIsConsistent();
  }

  @Test
  @ExpectedToFail(
      value = "R11: the rows that the key change moved to the shard exist nowhere",
      withExceptions = KnownBugException.class)
  void keepsTheRowsThatALostKeyChangeMovedToTheShard() {
    createKeyChangeRows();
    database.run("ALTER TABLE t PARTITION BY KEY (code)");

    recoverShardAndIndexes(1);

    runCheck(
        "actual: \\[\"2\\d{3}\"\\]",
        () -> assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("3000"));
  }

  @Test
  void keepsTheRowsOfALostKeyChangeAfterFourLaterJobs() {
    database.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, code)");
    IntStream.range(0, 4)
        .forEach(index -> database.run("CREATE INDEX by_code_%d ON t (code)".formatted(index)));

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("30");
  }

  @Test
  void keepsTheRowsOfALostKeyChangeWithAPrefix() {
    database.run("ALTER TABLE t MODIFY code VARCHAR(9) NOT NULL");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, code(5))");

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT COUNT(*) FROM t")).containsExactly("30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "5000000000"})
  void lostKeyChangeCopiesNoRowThatViolatesItsColumns(String value) {
    database.run("ALTER TABLE t MODIFY code BIGINT");
    database.run("UPDATE t SET code = " + value + " WHERE id % 2 = 0");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
    database.run("UPDATE t SET code = 1");
    database.run("ALTER TABLE t MODIFY code INT NOT NULL");
    database.run("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, code)");

    recoverShardAndIndexes(1);

    assertThat(database.run("SELECT code FROM t")).containsOnly("1");
    assertThat(database.run("SELECT COUNT(*) FROM t WHERE id % 2 = 1")).containsExactly("15");
  }

  @Test
  void abandonedRebuildOfANonUniqueIndexIsRepeated() {
    database.run("CREATE INDEX by_code ON t (code)");
    revertShard(1);
    repairCatalog();
    database.loop.discardTasks();
    assertThat(hasReadableIndexes()).isFalse();

    runRebuilder(
        new DamagedIndexRebuilder(database.cluster, database.loop, database.catalogCache), 200);

    assertThat(hasReadableIndexes()).isTrue();
    database.assertStorageIsConsistent();
  }

  /** The rows of one shard need several pages. */
  private void createKeyChangeRows() {
    database.run("DELETE FROM t");
    database.run(
        IntStream.range(0, 3000)
            .mapToObj(id -> "(%d, %d)".formatted(id, 7 * id + 1000))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    database.run("CREATE INDEX by_code ON t (code)");
    savedEntries = IntStream.range(0, SHARD_COUNT).mapToObj(database.cluster::getEntries).toList();
  }

  private List<String> listIdsOnShard(int shard) {
    TableDefinition table = database.catalogCache.getCatalog().findTable("app", "t");
    KeyRange rows = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), IndexDefinition.PRIMARY_ID));
    int column = table.columns().stream().map(ColumnDefinition::name).toList().indexOf("id");
    return database.cluster.getEntries(shard).subMap(rows.start(), rows.end()).values().stream()
        .map(row -> String.valueOf(new StoredRow(table).reset(row).getValue(column)))
        .toList();
  }

  private void recoverShardAndIndexes(int shard) {
    revertShard(shard);
    database.cluster.raiseRecoveryEpoch(shard);
    repairCatalog();
    database.loop.runUntil(this::hasReadableIndexes);
  }

  private boolean hasReadableIndexes() {
    return database.catalogCache.getCatalog().findTable("app", "t").indexes().stream()
        .allMatch(IndexDefinition::readable);
  }

  @Test
  void leavesEqualCatalogsUnchanged() {
    Catalog before = database.catalogCache.getCatalog();

    assertThat(repairCatalog()).isSameAs(before);
  }

  private void revertShard(int shard) {
    database.cluster.replaceEntries(shard, savedEntries.get(shard));
  }

  private Catalog repairCatalog() {
    return waitForCatalog(
        new DdlExecutor(database.cluster, database.loop, database.catalogCache)::repairCatalog);
  }

  private Catalog waitForCatalog(Consumer<Callback<Catalog>> operation) {
    CompletableFuture<Catalog> result = new CompletableFuture<>();
    operation.accept(Callback.of(result::complete, result::completeExceptionally));
    database.loop.runUntil(result::isDone);
    return result.join();
  }
}
