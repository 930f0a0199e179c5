package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.TableDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the explicit ids of rows that are not inserted affect generated ids. */
class InsertIdsTest {
  private final TestDatabase database = new TestDatabase(3, PageLimits.ON_REPLICAS);

  @BeforeEach
  void createTable() {
    database.run(
        "CREATE TABLE t (id INT AUTO_INCREMENT, buyer INT, PRIMARY KEY (id, buyer), UNIQUE KEY (buyer)) PARTITION BY KEY (buyer)");
    database.run("INSERT INTO t (buyer) VALUES (1), (2), (3)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(4, 1), (NULL, 2); VALUES(id); 4 5 3",
        "(11, 1), (NULL, 8); VALUES(id); 11 2 3 12",
        "(7, 1), (NULL, 8), (20, 2), (NULL, 9); VALUES(id); 7 20 3 8 9"
      })
  void generatedIdExceedsExplicitIdStoredByUpdate(String rows, String newId, String expectedIds) {
    database.run("INSERT INTO t VALUES " + rows + " ON DUPLICATE KEY UPDATE id = " + newId);

    assertThat(database.run("SELECT id FROM t ORDER BY buyer"))
        .containsExactly(expectedIds.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(NULL, 4), (10, 3), (NULL, 5), (11, 6); VALUES(id); 1 2 10 4 5 11",
        "(NULL, 4), (10, 3), (NULL, 5); VALUES(id); 1 2 10 4 5",
        "(NULL, 1), (4, 8), (NULL, 9); id; 1 2 3 4 5",
        "(NULL, 1), (4, 2), (8, 2), (NULL, 3); IF(buyer = 1, id, VALUES(id)); 1 8 4"
      })
  void explicitIdStoredByUpdateDoesNotAdvanceInterval(
      String rows, String newId, String expectedIds) {
    recreateTableWithTenantKey();

    database.run(
        "INSERT INTO t (id, buyer) VALUES " + rows + " ON DUPLICATE KEY UPDATE id = " + newId);

    assertThat(database.run("SELECT id FROM t ORDER BY buyer"))
        .containsExactly(expectedIds.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(2147483647, 1); 4",
        "(1, 1), (2147483647, 8); 4",
        "(9, 1), (2147483647, 8); 10",
        "(1, 1), (2147483600, 8), (NULL, 9); 7"
      })
  void failedInsertReleasesIdsNearColumnMaximum(String rows, long expectedId) {
    Transaction transaction = database.beginTransaction();
    assertThatThrownBy(() -> database.run("INSERT INTO t VALUES " + rows, transaction))
        .hasMessageContaining("Duplicate entry");

    assertThat(allocateId(database.getAllocator())).isEqualTo(expectedId);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "INSERT INTO t VALUES (2147483000, 8); 2147483001",
        "INSERT INTO t VALUES (2147483000, 1) ON DUPLICATE KEY UPDATE id = VALUES(id); 2147483001",
        "INSERT IGNORE INTO t VALUES (2147483000, 1), (NULL, 8); 6",
        "INSERT IGNORE INTO t VALUES (2147483000, 8), (2147483100, 1), (NULL, 9); 2147483004"
      })
  void storedIdsAreNotReleased(String insert, long expectedId) {
    database.run(insert, database.beginTransaction());

    assertThat(allocateId(database.getAllocator())).isEqualTo(expectedId);
  }

  /** The expected rows, as id:buyer, are those of MySQL 8.4.2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(10, 1), (NULL, 4), (4, 5), (20, 5), (NULL, 6); id; 1:1 2:2 3:3 4:4 20:5 21:6",
        "(NULL, 4), (5, 4), (NULL, 2); VALUES(id); 1:1 2:2 3:3 5:4",
        "(NULL, 5), (5, 3), (NULL, 5), (3, 7), (NULL, 3), (11, 2); VALUES(id); 1:1 3:7 4:5 6:3 11:2",
        "(NULL, 5), (NULL, 5), (4, 3), (11, 2), (2, 6), (NULL, 8); VALUES(id); 1:1 2:6 4:3 5:5 6:8 11:2",
        "(NULL, 2), (9, 6), (2, 1), (NULL, 8), (NULL, 7); id + 10; 3:3 9:6 10:8 12:2 21:1",
        "(8, 2), (10, 2), (3, 4), (3, 7), (12, 8), (NULL, 6); id + 10; 1:1 3:7 12:8 13:3 22:2 23:6"
      })
  void generatedIdsDecideWhichRowsAreDuplicates(String rows, String newId, String expectedRows) {
    recreateTableWithTenantKey();

    database.run(
        "INSERT INTO t (id, buyer) VALUES " + rows + " ON DUPLICATE KEY UPDATE id = " + newId);

    assertThat(database.run("SELECT CONCAT(id, ':', buyer) FROM t ORDER BY id"))
        .containsExactly(expectedRows.split(" "));
  }

  /** MySQL 8.4.2 reserves 4, then 5 and 6, then 7 to 10, and checks only the current interval. */
  @Test
  void upsertFromQueryKeepsIdOfEarlierInterval() {
    recreateTableWithTenantKey();
    database.run("CREATE TABLE source (position INT PRIMARY KEY, code INT)");
    database.run("INSERT INTO source VALUES (1, 10), (2, 10), (3, 11), (4, 12), (5, 11), (6, 13)");
    String upsert =
        "INSERT INTO t (buyer) SELECT %s FROM source ORDER BY position ON DUPLICATE KEY UPDATE id = id";

    database.run(upsert.formatted("code"));

    assertThat(database.run("SELECT id FROM t WHERE buyer >= 10 ORDER BY buyer"))
        .containsExactly("4", "5", "6", "7");
    database.assertFails(upsert.formatted("20 + position DIV 2"), 1869);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", id = VALUES(id)"})
  void upsertDoesNotOverwriteConcurrentRowWithItsGeneratedId(String idAssignment) {
    recreateTableWithTenantKey();
    String upsert =
        "INSERT INTO t (buyer) VALUES (4), (5) ON DUPLICATE KEY UPDATE buyer = VALUES(buyer)";
    // The router owns id 5, so this insert raises no fence.
    Transaction transaction = beginTransactionAfter("INSERT INTO t (id, buyer) VALUES (5, 100)");

    assertThatThrownBy(() -> database.run(upsert + idAssignment, transaction))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(StatementIds.isRefusal(error)).isTrue());
  }

  /** The expected ids are those of MySQL 8.4.2. */
  @ParameterizedTest
  @CsvSource({"'', 10", "ON DUPLICATE KEY UPDATE id = 20, 0"})
  void insertFromQueryReportsExplicitIdUnlessItIsAnUpsert(String clause, long expectedId) {
    TestStatement insert = database.create("INSERT INTO t SELECT 10, 10 " + clause, null);

    database.finish(insert);

    assertThat(insert.result.lastInsertId()).isEqualTo(expectedId);
  }

  /** The explicit id is a duplicate only in the first run. The ids are those of MySQL 8.4.2. */
  @Test
  void oneIdConflictDoesNotCauseARepetitionForEachLaterRow() {
    recreateTableWithTenantKey();
    String laterRows =
        IntStream.range(6, 100).mapToObj(", (NULL, %d)"::formatted).collect(Collectors.joining());

    database.run(
        "INSERT IGNORE INTO t (id, buyer) VALUES (NULL, 1), (NULL, 4), (5, 5)" + laterRows);

    assertThat(database.run("SELECT COUNT(*), SUM(id = buyer) FROM t")).containsExactly("99 | 99");
  }

  @Test
  void ignoredIdNearColumnMaximumIsNotClaimed() {
    database.run("INSERT IGNORE INTO t VALUES (2147483000, 1)", database.beginTransaction());

    assertThat(allocateId(database.getAllocator())).isEqualTo(4);
    assertThat(allocateId(new AutoIncrementAllocator(database.catalogCache))).isEqualTo(129);
  }

  @Test
  void failedInsertDoesNotRaiseIdsOfOtherRouters() {
    assertThatThrownBy(() -> database.run("INSERT INTO t VALUES (2147483000, 1)"))
        .hasMessageContaining("Duplicate entry");

    assertThat(allocateId(new AutoIncrementAllocator(database.catalogCache)))
        .isLessThan(2147483000);
  }

  @Test
  void lockedLowIdIsNotReleased() {
    recreateTableWithTenantKey();
    database.cluster.startRecording();

    database.run(
        "INSERT IGNORE INTO t (id, buyer) VALUES (2000000000, 1), (NULL, 2), (NULL, 10), (NULL, 11)",
        database.beginTransaction());

    // The first run locks 4 to 6 of the reserved 4 to 7, and the second stores 4 and 5.
    assertThat(database.cluster.getBatches())
        .filteredOn(batch -> batch.getFirst().program()[0] != 0)
        .as("batches without a catalog program")
        .hasSize(2);
    assertThat(allocateId(database.getAllocator())).isEqualTo(8);
  }

  @Test
  void ignoredMaximumIdBeforeGeneratedIdDoesNotExhaustIds() {
    assertThatCode(() -> database.run("INSERT IGNORE INTO t VALUES (2147483647, 1), (NULL, 10)"))
        .doesNotThrowAnyException();

    assertThat(allocateId(database.getAllocator())).isLessThan(Integer.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(1, 1), (2147483000, 8), (2147483001, 9), (2147483002, 10)",
        "(2147483647, 1), (NULL, 10)"
      })
  void unreachedIdNearColumnMaximumRaisesNoRouter(String rows) {
    database.assertFails("INSERT INTO t VALUES " + rows, 1062);

    assertThat(allocateId(database.getAllocator())).isLessThan(1000);
    assertThat(allocateId(new AutoIncrementAllocator(database.catalogCache))).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT", "INSERT IGNORE", "REPLACE"})
  void storedIdNearColumnMaximumMovesLaterGeneratedIds(String verb) {
    database.run(verb + " INTO t VALUES (NULL, 4), (2147400000, 5), (NULL, 6)");
    database.run(verb + " INTO t VALUES (2147450000, 7), (NULL, 8)");

    assertThat(database.run("SELECT id FROM t WHERE buyer > 3 ORDER BY buyer"))
        .containsExactly("4", "2147400000", "2147400001", "2147450000", "2147450001");
    assertThat(allocateId(new AutoIncrementAllocator(database.catalogCache)))
        .isGreaterThan(2147450001);
  }

  /** All rows share a shard key, so equal ids conflict. */
  private void recreateTableWithTenantKey() {
    database.run("DROP TABLE t");
    database.run(
        "CREATE TABLE t (tenant INT DEFAULT 1, id INT AUTO_INCREMENT, buyer INT, PRIMARY KEY (id, tenant), UNIQUE KEY (tenant, buyer)) PARTITION BY KEY (tenant)");
    database.run("INSERT INTO t (buyer) VALUES (1), (2), (3)");
  }

  /** Returns a transaction that begins at its first use, just after {@code sql} has committed. */
  private Transaction beginTransactionAfter(String sql) {
    AtomicReference<Transaction> transaction = new AtomicReference<>();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (transaction.get() == null) {
            database.run(sql);
            transaction.set(database.beginTransaction());
          }
          return method.invoke(transaction.get(), arguments);
        };
    return (Transaction)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Transaction.class}, handler);
  }

  private long allocateId(AutoIncrementAllocator allocator) {
    TableDefinition table = database.catalogCache.getCatalog().findTable("app", "t");
    CompletableFuture<Long> nextId = new CompletableFuture<>();
    allocator
        .beginStatement(database.cluster, database.loop, table)
        .allocate(1, Callback.of(nextId::complete, nextId::completeExceptionally));
    database.loop.runUntil(nextId::isDone);
    return nextId.join();
  }
}
