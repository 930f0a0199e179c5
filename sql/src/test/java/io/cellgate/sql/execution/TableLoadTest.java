package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.LoadPrograms;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.sql.catalog.TableLoad;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.RowCopy;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableLoadTest {
  private static final int SHARD_COUNT = 2;
  private static final long OWNER_ID = 5;
  private static final List<TableName> NAMES = List.of(new TableName("app", "t"));

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, PageLimits.ON_REPLICAS);
  private final DdlExecutor executor =
      new DdlExecutor(database.cluster, database.loop, database.catalogCache);

  @BeforeEach
  void createTable() {
    database.run("CREATE DATABASE IF NOT EXISTS app");
    database.run("CREATE TABLE t (id BIGINT PRIMARY KEY AUTO_INCREMENT)");
  }

  @Test
  void publicationShowsRowsAndRaisesTheCounter() {
    long oldId = getCatalog().getTable(NAMES.getFirst(), null).id();
    TableLoad load = beginLoad();
    assertThat(load.getTables().getFirst().id()).isNotEqualTo(oldId);
    assertThat(TableLoad.find(getCatalog(), NAMES, OWNER_ID + 1, SHARD_COUNT)).isNull();
    commitRequest(createRowRequest(load, 700));
    finishShards(load, SHARD_COUNT);
    assertThat(load.isPublished(getCatalog())).isFalse();

    assertThat(load.isPublished(publishTables(load))).isTrue();
    database.run("INSERT INTO t VALUES ()");
    assertThat(database.run("SELECT id FROM t ORDER BY id")).containsExactly("700", "701");
  }

  @Test
  void tableWithARowIsRefused() {
    database.run("INSERT INTO t VALUES (1)");

    assertThatThrownBy(this::beginLoad).hasMessageContaining("table 't' has rows");
    assertThat(getCatalog().hasLocks()).isFalse();
  }

  @Test
  void lateFileIsRefusedAfterThePublication() {
    TableLoad load = beginLoad();
    finishShards(load, SHARD_COUNT);
    publishTables(load);

    assertThatThrownBy(() -> commitRequest(createRowRequest(load, 1)))
        .hasMessageContaining("changed");
  }

  @Test
  void fileOfAnotherTableIsRefused() {
    TableLoad load = beginLoad();
    TableDefinition table = load.getTables().getFirst();
    KeyRange otherKeys = KeyRange.ofPrefix(Keys.getTablePrefix(table.id() + 1));

    assertThatThrownBy(
            () -> commitRequest(load.createFileRequest(table, 0, otherKeys, new byte[1])))
        .hasMessageContaining("outside the loaded range");
  }

  @Test
  void publicationNeedsEveryShard() {
    TableLoad load = beginLoad();
    finishShards(load, SHARD_COUNT - 1);

    assertThatThrownBy(() -> publishTables(load)).hasMessageContaining("lacks rows");
  }

  @Test
  void forcedRecoveryPreventsThePublicationBeforeAndAfterItsRepair() {
    TableLoad load = beginLoad();
    database.cluster.raiseRecoveryEpoch(1);
    finishShards(load, SHARD_COUNT);
    assertThatThrownBy(() -> publishTables(load)).hasMessageContaining("forced recovery");

    this.<Catalog>waitForResult(executor::repairCatalog);
    assertThatThrownBy(() -> publishTables(load)).isInstanceOf(DatabaseException.class);
    assertThat(TableLoad.find(getCatalog(), NAMES, OWNER_ID, SHARD_COUNT)).isNull();
  }

  @Test
  void cancellationEmptiesAndUnlocksTheTable() {
    TableLoad load = beginLoad();
    commitRequest(createRowRequest(load, 700));
    finishShards(load, SHARD_COUNT);
    this.<Catalog>waitForResult(callback ->
        TableLoad.cancelLoads(
            executor, TableLoad.listLoadingTables(getCatalog(), "app"), callback));

    assertThat(load.isPublished(getCatalog())).isFalse();
    assertThat(getCatalog().hasLocks()).isFalse();
    assertThat(database.run("SELECT id FROM t")).isEmpty();
    assertThat(database.cluster.getEntries(0).keySet())
        .noneMatch(key -> LoadPrograms.isPublication(key, null));
  }

  @Test
  void backupOfAnEarlierCutOmitsTheKeysOfALaterLoad() {
    long oldId = getCatalog().getTable(NAMES.getFirst(), null).id();
    KeyRange keys =
        RestorePrograms.decodeUsedKeys(commitRequest(RestorePrograms.createNextTableIdRequest(0)));

    assertThat(keys.contains(Keys.getIndexPrefix(oldId, 0))).isTrue();
    assertThat(keys.contains(Keys.getIndexPrefix(beginLoad().getTables().getFirst().id(), 0)))
        .isFalse();
  }

  private Catalog getCatalog() {
    return database.catalogCache.getCatalog();
  }

  private TableLoad beginLoad() {
    Catalog catalog =
        waitForResult(callback ->
            TableLoad.beginLoad(executor, getCatalog(), NAMES, OWNER_ID, SHARD_COUNT, callback));
    return requireNonNull(TableLoad.find(catalog, NAMES, OWNER_ID, SHARD_COUNT));
  }

  private static ShardRequest createRowRequest(TableLoad load, long id) {
    TableDefinition table = load.getTables().getFirst();
    RowCopy.Entry row = RowCopy.listEntries(table, new Object[] {id}).getFirst();
    return load.createFileRequest(
        table,
        ShardHash.getShard(row.shardHash(), SHARD_COUNT),
        KeyRange.ofKey(row.key()),
        row.value());
  }

  private void finishShards(TableLoad load, int shardCount) {
    for (int shard = 0; shard < shardCount; shard++) {
      load.createFinalRequests(load.getTables().getFirst(), shard).forEach(this::commitRequest);
    }
  }

  private Catalog publishTables(TableLoad load) {
    return waitForResult(callback -> load.publishTables(executor, callback));
  }

  private byte[] commitRequest(ShardRequest request) {
    Transaction transaction = database.cluster.beginTransaction(new TransactionOptions(0, 0));
    try {
      return this.<List<Page>>waitForResult(
              callback -> transaction.executeAndCommit(List.of(request), callback))
          .getFirst()
          .output();
    } finally {
      transaction.close();
    }
  }

  private <T> T waitForResult(Consumer<Callback<T>> start) {
    CompletableFuture<T> result = new CompletableFuture<>();
    start.accept(Callback.of(result::complete, result::completeExceptionally));
    database.loop.runUntil(result::isDone);
    if (result.isCompletedExceptionally()) {
      throw (DatabaseException) result.exceptionNow();
    }
    return result.join();
  }
}
