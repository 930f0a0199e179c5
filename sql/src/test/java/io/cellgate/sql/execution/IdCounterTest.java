package io.cellgate.sql.execution;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cost of AUTO_INCREMENT values, and a counter that a forced recovery has lost. */
class IdCounterTest {
  private static final int SHARD_COUNT = 3;

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createTable() {
    database.run(
        "CREATE TABLE t (buyer INT, id INT AUTO_INCREMENT, v INT, PRIMARY KEY (buyer, id))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t (buyer) VALUES (1)",
        "INSERT INTO t VALUES (1, 20, 0)",
        "INSERT INTO t VALUES (1, 1, 0) ON DUPLICATE KEY UPDATE id = id, v = 1",
        "UPDATE t SET id = 1, v = 1 WHERE buyer = 1 AND id = 1"
      })
  void writeWithinReservedRangeIsOneRequest(String write) {
    database.run("INSERT INTO t (buyer) VALUES (1)");
    database.cluster.startRecording();
    database.run(write);
    assertThat(database.cluster.getBatches()).hasSize(1);
    assertThat(database.cluster.getOperations()).doesNotContain("commit");
  }

  @Test
  void attemptWithOutdatedPlanUsesUpNoId() {
    database.run("INSERT INTO t VALUES (1, 7, 0)");
    TestStatement outdated = database.create("INSERT INTO t (buyer) VALUES (2)", null);
    database.run("ALTER TABLE t AUTO_INCREMENT = 1");
    assertThatThrownBy(() -> database.finish(outdated))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getCode()).isEqualTo(1412));

    database.run("INSERT INTO t (buyer) VALUES (2)");

    assertThat(database.run("SELECT id FROM t WHERE buyer = 2")).containsExactly("8");
  }

  @Test
  void secondResetContinuesAboveExistingRows() {
    database.run("INSERT INTO t (buyer) VALUES (1), (2), (3)");
    database.run("ALTER TABLE t AUTO_INCREMENT = 5000000");
    database.run("ALTER TABLE t AUTO_INCREMENT = 1");
    database.run("INSERT INTO t (buyer) VALUES (4)");

    assertThat(database.run("SELECT id FROM t WHERE buyer = 4")).containsExactly("4");
  }

  @Test
  void counterThatAnEarlierReleaseResetTooLowIsRepaired() {
    // Catalog format 1, recovery epoch 0, table version 7, no scan needed.
    assertLowCounterIsRepaired(
        (entries, resetKey) -> entries.put(resetKey, new byte[] {1, 0, 7, 0}));
  }

  @Test
  void counterOfTheFirstReleaseIsRepaired() {
    assertLowCounterIsRepaired(NavigableMap::remove);
  }

  /** {@code replaceReset} returns the previous value of the counter's reset record. */
  private void assertLowCounterIsRepaired(
      BiFunction<NavigableMap<byte[], byte[]>, byte[], byte[]> replaceReset) {
    database.run("INSERT INTO t (buyer) VALUES (1), (2), (3)");
    database.run("ALTER TABLE t AUTO_INCREMENT = 1");
    long tableId = database.catalogCache.getCatalog().findTable("app", "t").id();
    byte[] resetKey = new ByteWriter().writeByte(0).writeByte('r').writeLong(tableId).toByteArray();
    int counterShard = Math.floorMod(tableId, SHARD_COUNT);
    NavigableMap<byte[], byte[]> entries = database.cluster.getEntries(counterShard);
    assertThat(replaceReset.apply(entries, resetKey)).isNotNull();
    database.cluster.replaceEntries(counterShard, entries);
    database.run("INSERT INTO t (buyer) VALUES (4)");

    assertThat(database.run("SELECT id FROM t WHERE buyer = 4")).containsExactly("4");
  }

  @Test
  void upsertDoesNotPassOnAnIdThatItsUpdateStored() {
    runUpsert("VALUES(id)");

    assertThat(database.run("SELECT id FROM u ORDER BY buyer")).containsExactly("3", "2", "4", "5");
  }

  @Test
  void upsertThatAssignsTheIdOfAnInsertedRowIsRefused() {
    assertThatThrownBy(() -> runUpsert("4"))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getCode()).isEqualTo(1869));

    assertThat(database.run("SELECT id FROM u ORDER BY buyer")).containsExactly("1", "2");
  }

  /** Updates buyer 1 and inserts two others, with the generated ids 3 to 5. */
  private void runUpsert(String newId) {
    createTableWithUniqueBuyer();
    database.run("INSERT INTO u (buyer) VALUES (2)");
    database.run(
        "INSERT INTO u (buyer) VALUES (1), (3), (4) ON DUPLICATE KEY UPDATE id = " + newId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedUpdateMovesTheNextIdPastWhatItAssigned(boolean hasGlobalIndex) {
    if (hasGlobalIndex) {
      database.run("CREATE UNIQUE INDEX i ON t (v)");
    }
    database.run("INSERT INTO t (buyer) VALUES (1), (1)");
    assertThatThrownBy(() -> database.run("UPDATE t SET id = 50"))
        .hasMessageContaining("Duplicate entry");
    database.run("INSERT INTO t (buyer) VALUES (1)");

    assertThat(database.run("SELECT id FROM t ORDER BY id")).containsExactly("1", "2", "51");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idsThatARestartedPrimaryRefusedAreNotReused(boolean hasGlobalIndex) {
    if (hasGlobalIndex) {
      database.run("CREATE UNIQUE INDEX i ON t (v)");
    }
    assertRefusedIdsAreNotReused(
        table -> database.cluster.restartPrimary(Math.floorMod(table.id() + 1, SHARD_COUNT)));
  }

  @Test
  void idsAboveTheFenceOfARefusedInsertAreNotReused() {
    CompletableFuture<Long> claim = new CompletableFuture<>();
    assertRefusedIdsAreNotReused(table -> {
      new AutoIncrementAllocator(database.catalogCache)
          .beginStatement(database.cluster, database.loop, table)
          .claim(List.of(2L), Callback.of(claim::complete, claim::completeExceptionally));
      database.loop.runUntil(claim::isDone);
    });
  }

  /** The refused statement's transaction keeps the locks of the rows that shards accepted. */
  private void assertRefusedIdsAreNotReused(Consumer<TableDefinition> causeRefusal) {
    database.run("INSERT INTO t (buyer) VALUES (0)");
    causeRefusal.accept(database.catalogCache.getCatalog().findTable("app", "t"));
    String rows =
        IntStream.rangeClosed(2, 20).mapToObj("(%d)"::formatted).collect(Collectors.joining(", "));
    assertThatThrownBy(() -> database.run("INSERT INTO t (buyer) VALUES " + rows))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error -> {
              assertThat(error.getCode()).isEqualTo(1869);
              assertThat(StatementIds.isRefusal(error)).isTrue();
            });
    database.run("INSERT INTO t (buyer) VALUES (-1)");

    assertThat(database.run("SELECT id FROM t WHERE buyer = -1")).containsExactly("21");
  }

  /** Each statement locks the key of {@code lockedId} without inserting it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"(5, 1); 5", "(NULL, 1), (7, 2), (NULL, 3); 8"})
  void failedInsertDoesNotReleaseLockedIds(String rows, long lockedId) {
    createTableWithUniqueBuyer();
    Transaction transaction = database.beginTransaction();
    assertThatThrownBy(() -> database.run("INSERT INTO u VALUES " + rows, transaction))
        .hasMessageContaining("Duplicate entry");

    assertThat(allocateNextId()).isEqualTo(lockedId + 1);
  }

  /** The router's range contains 5, but not 200. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "INSERT IGNORE INTO u VALUES (5, 1); 5",
        "INSERT IGNORE INTO u VALUES (200, 1); 200",
        "INSERT INTO u VALUES (5, 1) ON DUPLICATE KEY UPDATE id = id; 5",
        "INSERT INTO u VALUES (200, 1) ON DUPLICATE KEY UPDATE id = id; 200"
      })
  void lockedIdOfSkippedRowIsNotGenerated(String insert, long lockedId) {
    createTableWithUniqueBuyer();
    database.run(insert, database.beginTransaction());

    assertThat(allocateNextId()).isEqualTo(lockedId + 1);
  }

  @Test
  void repeatedInsertGeneratesLowerIdsWithoutReleasingLockedIds() {
    createTableWithUniqueBuyer();
    Transaction transaction = database.beginTransaction();
    database.run("INSERT IGNORE INTO u VALUES (10, 1), (NULL, 2), (11, 3), (NULL, 4)", transaction);

    assertThat(database.run("SELECT id FROM u ORDER BY buyer", transaction))
        .containsExactly("1", "2", "11", "12");
    assertThat(allocateNextId()).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO u VALUES (200, 1) ON DUPLICATE KEY UPDATE buyer = NULL",
        "INSERT INTO u VALUES (200, 1), (1, 1) ON DUPLICATE KEY UPDATE buyer = NULL"
      })
  void lockedIdOfFailedUpsertIsNotGenerated(String upsert) {
    createTableWithUniqueBuyer();
    assertThatThrownBy(() -> database.run(upsert, database.beginTransaction()))
        .hasMessageContaining("cannot be null");

    assertThat(allocateNextId()).isEqualTo(201);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE u SET id = 50, buyer = 1 WHERE buyer = 2",
        "UPDATE u SET id = 50, code = 1 WHERE buyer = 2",
        "INSERT INTO u VALUES (2, 2, 2) ON DUPLICATE KEY UPDATE id = 50, code = 1"
      })
  void lockedIdOfFailedUpdateIsNotGenerated(String update) {
    createTableWithUniqueBuyer();
    database.run("ALTER TABLE u ADD code INT DEFAULT 1");
    database.run("INSERT INTO u VALUES (2, 2, 2)");
    database.run("CREATE UNIQUE INDEX by_code ON u (code)");
    database.assertFails(update, 1062);
    assertThat(allocateNextId()).as("after autocommit").isEqualTo(3);

    assertThatThrownBy(() -> database.run(update, database.beginTransaction()))
        .hasMessageContaining("Duplicate entry");

    assertThat(allocateNextId()).isEqualTo(51);
  }

  @Test
  @ExpectedToFail(
      value = "F130: a locked id near the column's maximum is not claimed",
      withExceptions = KnownBugException.class)
  void lockedIdNearColumnMaximumIsNotGenerated() {
    createTableWithUniqueBuyer();
    database.run("INSERT IGNORE INTO u VALUES (2147483001, 1)", database.beginTransaction());
    database.run("INSERT INTO u VALUES (2147483000, 2)");

    runCheck(
        "not to be equal to: 2147483001",
        () -> assertThat(allocateNextId()).isNotEqualTo(2147483001));
  }

  @Test
  void autocommitInsertReleasesTheIdOfASkippedRow() {
    createTableWithUniqueBuyer();
    database.run("INSERT IGNORE INTO u VALUES (5, 1)");

    assertThat(allocateNextId()).isEqualTo(2);
  }

  private void createTableWithUniqueBuyer() {
    database.run(
        "CREATE TABLE u (id INT AUTO_INCREMENT, buyer INT, PRIMARY KEY (id, buyer), UNIQUE KEY (buyer)) PARTITION BY KEY (buyer)");
    database.run("INSERT INTO u (buyer) VALUES (1)");
  }

  /** Returns the value that another connection's insert into {@code u} gets. */
  private long allocateNextId() {
    TableDefinition table = database.catalogCache.getCatalog().findTable("app", "u");
    CompletableFuture<Long> nextId = new CompletableFuture<>();
    database
        .getAllocator()
        .beginStatement(database.cluster, database.loop, table)
        .allocate(1, Callback.of(nextId::complete, nextId::completeExceptionally));
    database.loop.runUntil(nextId::isDone);
    return nextId.join();
  }

  @Test
  void rangeIsUsableWhileAnUpdateWaitsForTheCounter() {
    TableDefinition table = database.catalogCache.getCatalog().findTable("app", "t");
    database.run("INSERT INTO t (buyer) VALUES (1)");
    CompletableFuture<Long> claim = new CompletableFuture<>();
    CompletableFuture<Long> nextId = new CompletableFuture<>();
    AutoIncrementAllocator allocator = database.getAllocator();
    allocator
        .beginStatement(database.cluster, database.loop, table)
        .claimWrittenIds(List.of(60L), Callback.of(claim::complete, claim::completeExceptionally));
    allocator
        .beginStatement(database.cluster, database.loop, table)
        .allocate(1, Callback.of(nextId::complete, nextId::completeExceptionally));

    assertThat(claim).isNotDone();
    assertThat(nextId).isCompletedWithValue(2L);
  }

  @Test
  @ExpectedToFail(
      value = "F109: a restarted primary refuses the range until the counter is read",
      withExceptions = KnownBugException.class)
  void insertOnRestartedPrimaryNeedsNoCounter() {
    long tableId = database.catalogCache.getCatalog().findTable("app", "t").id();
    database.run("INSERT INTO t (buyer) VALUES (0)");
    database.cluster.restartPrimary(Math.floorMod(tableId + 1, SHARD_COUNT));
    runCheck(
        "A primary has restarted since the AUTO_INCREMENT counter was read",
        () ->
            database.run(
                "INSERT INTO t (buyer) VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10)"));
  }

  @Test
  void lostCounterRestartsAboveSurvivingRows() {
    long tableId = database.catalogCache.getCatalog().findTable("app", "t").id();
    int counterShard = Math.floorMod(tableId, SHARD_COUNT);
    NavigableMap<byte[], byte[]> savedEntries = database.cluster.getEntries(counterShard);
    String rows =
        IntStream.range(0, 5000)
            .mapToObj(row -> "(" + row % 50 + ")")
            .collect(Collectors.joining(", "));
    database.run("INSERT INTO t (buyer) VALUES " + rows);
    database.cluster.replaceEntries(counterShard, savedEntries);
    database.cluster.raiseRecoveryEpoch(counterShard);
    long highestId = Long.parseLong(database.run("SELECT MAX(id) FROM t").getFirst());
    assertThat(highestId).isGreaterThan(4000);

    // A router retries this error by itself.
    assertThatThrownBy(() -> database.run("INSERT INTO t (buyer) VALUES (-1)"))
        .hasMessageContaining("reset after a forced recovery");
    database.run("INSERT INTO t (buyer) VALUES (-1)");

    assertThat(database.run("SELECT id FROM t WHERE buyer = -1"))
        .containsExactly(Long.toString(highestId + 1));
  }
}
