package io.cellgate.sql.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogPrograms;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.testing.MemoryCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog and AUTO_INCREMENT counters, as a second router sees them. */
class SharedCatalogTest {
  private final TestDatabase database = new TestDatabase(3, PageLimits.ON_REPLICAS);
  private final CatalogCache otherCache = new CatalogCache();
  private final AutoIncrementAllocator otherAllocator = new AutoIncrementAllocator(otherCache);

  @Test
  void readsCatalogOfSeveralPagesAndKeepsUnchangedInstance() {
    for (int number = 0; number < 200; number++) {
      database.run(
          "CREATE TABLE t%d (a INT PRIMARY KEY) COMMENT '%s'".formatted(number, "x".repeat(2000)));
    }
    Catalog catalog = refreshOtherCache();
    assertThat(catalog.hasDatabase("app")).isTrue();
    assertThat(catalog.getTables("app"))
        .hasSize(200)
        .isEqualTo(database.catalogCache.getCatalog().getTables("app"));
    database.run("CREATE TABLE IF NOT EXISTS t1 (a INT PRIMARY KEY)");
    database.run("ALTER TABLE t1 DISABLE KEYS");
    assertThat(
            this.<Catalog>waitForResult(callback ->
                otherCache.refreshFromReplicas(database.cluster, database.loop, callback)))
        .isSameAs(catalog);
  }

  @Test
  void readsFromReplicasWhenPrimaryDoesNotAnswer() {
    database.run("CREATE TABLE t (a INT PRIMARY KEY)");
    // The batch is held past the timeout. It would find an empty catalog unless it was closed.
    List<Runnable> heldBatches = new ArrayList<>();
    MemoryCluster primaries = new MemoryCluster(3, CatalogPrograms::decode, heldBatches::add);
    Cluster cluster =
        createCluster((_, method, arguments) ->
            method.invoke(
                method.getName().equals("beginTransaction") ? primaries : database.cluster,
                arguments));
    database.loop.schedule(SECONDS.toNanos(3), () -> heldBatches.forEach(Runnable::run));
    Catalog catalog =
        waitForResult(callback -> otherCache.refresh(cluster, database.loop, _ -> true, callback));
    assertThat(catalog.findTable("app", "t")).isNotNull();
  }

  @Test
  void waitsForPrimaryWhenReplicasLackNewTable() {
    database.run("CREATE TABLE t (a INT PRIMARY KEY)");
    assertThat(refreshForTable(SECONDS.toNanos(1)).findTable("app", "t")).isNotNull();
  }

  @Test
  void refusesInsteadOfReportingMissingTableWithoutPrimary() {
    database.run("CREATE TABLE t (a INT PRIMARY KEY)");
    assertThatThrownBy(() -> refreshForTable(SECONDS.toNanos(60)))
        .hasMessageContaining("no primary is reachable");
  }

  /** The replicas have an empty catalog, and no primary is known for {@code delayNanos}. */
  private Catalog refreshForTable(long delayNanos) {
    MemoryCluster replicas = new MemoryCluster(3, CatalogPrograms::decode, database.loop::execute);
    long primaryNanoTime = database.loop.nanoTime() + delayNanos;
    Cluster cluster =
        createCluster((_, method, arguments) -> {
          if (method.getName().equals("findReplicaId")
              && (boolean) arguments[1]
              && database.loop.nanoTime() < primaryNanoTime) {
            return null;
          }
          return method.invoke(
              method.getName().equals("openCut") ? replicas : database.cluster, arguments);
        });
    return waitForResult(callback ->
        otherCache.refresh(
            cluster, database.loop, catalog -> catalog.findTable("app", "t") != null, callback));
  }

  private Cluster createCluster(InvocationHandler handler) {
    return (Cluster)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Cluster.class}, handler);
  }

  @Test
  void invalidatesOnlyPlansOfAlteredTable() {
    database.run("CREATE TABLE altered (a INT PRIMARY KEY)");
    database.run("CREATE TABLE other (a INT PRIMARY KEY)");
    TestStatement stale = database.create("INSERT INTO altered VALUES (1)", null);
    TestStatement valid = database.create("INSERT INTO other VALUES (1)", null);
    database.run("ALTER TABLE altered ADD b INT");
    assertThatThrownBy(() -> database.finish(stale))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getCode()).isEqualTo(1412));
    assertThat(database.finish(valid)).containsExactly("affected 1, matched 1");
  }

  @Test
  void leavesNoEntriesOfDroppedDatabase() {
    database.run("CREATE DATABASE empty");
    int entryCount = database.cluster.getEntries(1).size();
    database.run("CREATE DATABASE shop");
    database.run("CREATE TABLE shop.t (a INT AUTO_INCREMENT PRIMARY KEY, b INT, KEY (b))");
    database.run("INSERT INTO shop.t (b) VALUES (1)" + ", (2)".repeat(20));
    database.run("DROP DATABASE shop");
    assertThat(IntStream.range(0, 3).map(shard -> database.cluster.getEntries(shard).size()))
        .containsOnly(entryCount);
  }

  @Test
  void storesAccountsWithoutPasswords() {
    database.run("CREATE USER reader IDENTIFIED BY 'first secret'");
    database.run("GRANT SELECT ON *.* TO reader");
    database.run("ALTER USER reader IDENTIFIED BY 'second secret'");
    Account account = refreshOtherCache().findAccount("reader");
    assertThat(account.grants().getGlobalLevel()).isEqualTo(AccessLevel.READ_ONLY);
    assertThat(account.passwordHash().encode())
        .isEqualTo(PasswordHash.compute("second secret").encode());
    assertThat(database.cluster.getEntries(0).values())
        .noneMatch(value -> new String(value, UTF_8).contains("secret"));
  }

  @Test
  void allocatesConsecutiveValuesOnOneRouter() {
    TableDefinition table = createAutoIncrementTable("BIGINT");
    List<Long> firstValues = new ArrayList<>();
    for (int request = 0; request < 100; request++) {
      otherAllocator
          .beginStatement(database.cluster, database.loop, table)
          .allocate(50, Callback.of(firstValues::add, Assertions::fail));
    }
    database.loop.runUntil(() -> firstValues.size() == 100);
    assertThat(firstValues)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 100).mapToObj(request -> 1 + 50L * request).toList());
  }

  @Test
  void waiterWithCurrentTableVersionOutlastsOutdatedReservation() {
    TableDefinition table = createAutoIncrementTable("BIGINT");
    StatementIds outdated = otherAllocator.beginStatement(database.cluster, database.loop, table);
    database.run("ALTER TABLE t ADD COLUMN added INT");
    StatementIds current =
        otherAllocator.beginStatement(
            database.cluster, database.loop, refreshOtherCache().findTable("app", "t"));
    List<DatabaseException> errors = new ArrayList<>();

    outdated.allocate(1, Callback.of(_ -> Assertions.fail(), errors::add));

    assertThat(this.<Long>waitForResult(callback -> current.allocate(1, callback))).isEqualTo(1);
    assertThat(errors).singleElement().matches(error -> error.hasCode(ClusterError.SCHEMA_CHANGED));
  }

  @Test
  void allocatesDistinctValuesAcrossRouters() {
    TableDefinition table = createAutoIncrementTable("INT");
    RandomGenerator random = new SplittableRandom(1);
    Set<Long> values = new HashSet<>();
    for (int request = 0; request < 500; request++) {
      AutoIncrementAllocator allocator =
          random.nextBoolean() ? otherAllocator : database.getAllocator();
      int count = 1 + random.nextInt(200);
      long first = allocateValues(allocator, table, count);
      assertThat(IntStream.range(0, count).filter(offset -> !values.add(first + offset))).isEmpty();
    }
  }

  @Test
  void continuesAboveExplicitValueAndTableOption() {
    TableDefinition table = createAutoIncrementTable("BIGINT");
    database.run("INSERT INTO t VALUES (5000)");
    assertThat(allocateValues(otherAllocator, table, 1)).isGreaterThan(5000);
    database.run("ALTER TABLE t AUTO_INCREMENT = 9000");
    refreshOtherCache();
    assertThat(allocateValues(otherAllocator, table, 1)).isEqualTo(9000);
  }

  @Test
  void reportsExhaustionInsteadOfOverflowing() {
    TableDefinition table = createAutoIncrementTable("BIGINT");
    database.run("INSERT INTO t VALUES (" + (Long.MAX_VALUE - 1) + ")");
    assertThat(allocateValues(database.getAllocator(), table, 1)).isEqualTo(Long.MAX_VALUE);
    assertThatThrownBy(() -> allocateValues(database.getAllocator(), table, 1))
        .hasMessageContaining("exhausted");
  }

  @ParameterizedTest
  @CsvSource({
    "TINYINT, 127",
    "SMALLINT, 32760",
    "INT, 2147483548",
    "BIGINT, 9223372036854775807",
    "BIGINT UNSIGNED, 18446744073709551615"
  })
  void reportsExhaustionWhenAnotherRouterReservedLastValue(String type, String explicitId) {
    TableDefinition table = createAutoIncrementTable(type);
    database.run("INSERT INTO t VALUES (" + explicitId + ")");
    CompletableFuture<Long> result = new CompletableFuture<>();

    otherAllocator
        .beginStatement(database.cluster, database.loop, table)
        .allocate(1, Callback.of(result::complete, result::completeExceptionally));
    for (int taskCount = 0; taskCount < 1000 && !result.isDone(); taskCount++) {
      database.loop.runNextTask();
    }

    assertThat(result).isCompletedExceptionally();
    assertThat(((DatabaseException) result.exceptionNow()).getCode()).isEqualTo(1467);
  }

  private TableDefinition createAutoIncrementTable(String type) {
    database.run("CREATE TABLE t (id " + type + " AUTO_INCREMENT PRIMARY KEY)");
    return refreshOtherCache().findTable("app", "t");
  }

  private long allocateValues(AutoIncrementAllocator allocator, TableDefinition table, int count) {
    return this.<Long>waitForResult(callback ->
        allocator.beginStatement(database.cluster, database.loop, table).allocate(count, callback));
  }

  private Catalog refreshOtherCache() {
    return waitForResult(
        callback -> otherCache.refresh(database.cluster, database.loop, _ -> true, callback));
  }

  private <T> T waitForResult(Consumer<Callback<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(Callback.of(result::complete, result::completeExceptionally));
    database.loop.runUntil(result::isDone);
    return result.join();
  }
}
