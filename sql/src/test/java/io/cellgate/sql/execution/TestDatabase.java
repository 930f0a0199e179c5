package io.cellgate.sql.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.TableSize;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.parser.NormalizedStatement;
import io.cellgate.sql.parser.Normalizer;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.PlanContext;
import io.cellgate.sql.plan.PlanOptions;
import io.cellgate.sql.plan.Planner;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.testing.MemoryCluster;
import io.cellgate.sql.testing.TestLoop;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Literals;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Parses, plans and runs SQL on a {@link MemoryCluster}, in the database "app". */
final class TestDatabase implements StatementEnvironment {
  private static final long MEMORY_BYTES = 64 << 20;

  final TestLoop loop = new TestLoop();
  final MemoryCluster cluster;
  final Warnings warnings = new Warnings();
  final CatalogCache catalogCache = new CatalogCache();
  QueryResources resources;
  long selectLimit = Long.MAX_VALUE;
  boolean zeroAutoIncrementKept;
  boolean isSerializable;
  private final AutoIncrementAllocator allocator = new AutoIncrementAllocator(catalogCache);
  private LocalDateTime now = LocalDateTime.of(2030, 1, 2, 3, 4, 5, 678_901_000);

  TestDatabase(int shardCount, PageLimits pageLimits) {
    cluster = new MemoryCluster(shardCount, new ProgramDecoder(), loop::execute);
    resources = new QueryResources(pageLimits, pageLimits, MEMORY_BYTES, MEMORY_BYTES);
  }

  /** Runs an autocommit statement and returns its rows, or one line of counts for a write. */
  List<String> run(String sql) {
    if (Parser.parse(sql).statement() instanceof DdlStatement ddl) {
      CompletableFuture<Long> done = startDdl(ddl);
      loop.runUntil(done::isDone);
      if (done.isCompletedExceptionally()) {
        throw (DatabaseException) done.exceptionNow();
      }
      return List.of();
    }
    return finish(create(sql, null));
  }

  List<String> run(String sql, ShardSession session) {
    return finish(create(sql, session));
  }

  /** Plans again after a schema change, as a connection does. */
  void runWithRetry(String sql) {
    try {
      run(sql);
    } catch (DatabaseException e) {
      if (e.getCode() != 1412 && e.getCode() != 1213) {
        throw e;
      }
      runWithRetry(sql);
    }
  }

  void assertFails(String sql, int expectedCode) {
    assertThatThrownBy(() -> run(sql))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error -> assertThat(error.getCode()).as("%s", error).isEqualTo(expectedCode));
  }

  CompletableFuture<Long> startDdl(DdlStatement ddl) {
    CompletableFuture<Long> done = new CompletableFuture<>();
    new DdlExecutor(cluster, loop, catalogCache)
        .execute(
            ddl,
            "app",
            "root",
            Callback.of(result -> done.complete(result.position()), done::completeExceptionally));
    return done;
  }

  /** Returns a statement that has not started. It is autocommit if {@code session} is null. */
  TestStatement create(String sql, ShardSession session) {
    warnings.clear();
    byte[] text = sql.getBytes(UTF_8);
    NormalizedStatement normalized = new Normalizer().normalize(text, 0, text.length);
    Object[] parameters = normalized.getParameters().stream().map(Literals::toValue).toArray();

    Statement statement = normalized.parse().statement();
    if (MetadataQueries.isMetadataQuery(statement, "app")) {
      statement =
          MetadataQueries.rewrite(
              statement, catalogCache.getCatalog(), "app", "root", SessionTimeZone.UTC);
    }
    Plan plan =
        Planner.createPlan(
            statement,
            new PlanContext(
                catalogCache.getCatalog(),
                "app",
                ParameterSlot.ofValues(parameters),
                false,
                Collation.DEFAULT,
                PlanOptions.DEFAULT,
                _ -> Constant.of(7L)));
    ExecutionContext context =
        session != null
            ? new ExecutionContext(this, session, false, parameters)
            : switch (plan.getAccess()) {
              case ROUTER -> new ExecutionContext(this, null, false, parameters);
              case READ ->
                  new ExecutionContext(
                      this, cluster.openCut(new CutOptions(0, 0)), false, parameters);
              case LOCK, WRITE -> new ExecutionContext(this, beginTransaction(), true, parameters);
            };
    return new TestStatement(plan, context);
  }

  List<String> finish(TestStatement statement) {
    statement.execution.resume();
    loop.runUntil(statement::isFinished);
    assertThat(resources.getUsedBytes()).as("query memory after the statement").isZero();
    if (statement.error != null) {
      throw statement.error;
    }
    if (statement.plan.getAccess() != Plan.Access.WRITE) {
      return statement.rows;
    }
    StatementResult result = statement.result;
    return List.of(
        "affected %d, matched %d".formatted(result.affectedRows(), result.matchedRows()));
  }

  TableSize estimateSize(String tableName) {
    Catalog catalog = catalogCache.getCatalog();
    TableDefinition table = requireNonNull(catalog.findTable("app", tableName));
    CompletableFuture<Catalog> result = new CompletableFuture<>();
    TableSize.estimateSizes(cluster, loop, catalog, List.of(table), 0, result::complete);
    loop.runUntil(result::isDone);
    return result.join().getSize(table.id());
  }

  Transaction beginTransaction() {
    return cluster.beginTransaction(new TransactionOptions(0, 0));
  }

  void advanceClock(Duration duration) {
    now = now.plus(duration);
  }

  /** Asserts that each row is on its shard, and that the indexes have exactly the rows' entries. */
  void assertStorageIsConsistent() {
    for (TableDefinition table : catalogCache.getCatalog().getTables("app")) {
      assertGlobalEntriesMatchRows(table);
      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        NavigableMap<byte[], byte[]> entries = cluster.getEntries(shard);
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(KeyRange.KEY_ORDER);
        for (byte[] rowBytes : selectIndex(entries, table, table.getPrimaryKey()).values()) {
          StoredRow row = new StoredRow(table).reset(rowBytes);
          int shardKey = table.shardKeyColumn();
          assertThat(
                  ShardHash.getShard(
                      table.getColumnType(shardKey),
                      row.getValue(shardKey),
                      cluster.getShardCount()))
              .isEqualTo(shard);
          byte[] primaryKey = Keys.encodeKey(table, table.getPrimaryKey(), row);
          for (IndexDefinition index : table.indexes()) {
            byte[] value = index.isPrimary() ? rowBytes : primaryKey;
            assertThat(expected.put(Keys.encodeKey(table, index, row), value)).isNull();
          }
        }
        assertThat(
                table.indexes().stream()
                    .sorted(Comparator.comparingInt(IndexDefinition::id))
                    .flatMap(index -> formatEntries(selectIndex(entries, table, index))))
            .containsExactlyElementsOf(formatEntries(expected).toList());
      }
    }
  }

  private void assertGlobalEntriesMatchRows(TableDefinition table) {
    for (IndexDefinition index : table.getGlobalIndexes()) {
      List<String> expected = new ArrayList<>();
      List<String> actual = new ArrayList<>();
      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        NavigableMap<byte[], byte[]> entries = cluster.getEntries(shard);
        for (byte[] rowBytes : selectIndex(entries, table, table.getPrimaryKey()).values()) {
          GlobalEntry entry =
              GlobalEntry.create(table, index, new StoredRow(table).reset(rowBytes));
          if (entry != null) {
            int entryShard = ShardHash.getShard(entry.shardHash(), cluster.getShardCount());
            formatEntries(Map.of(entry.key(), entry.value()))
                .forEach(text -> expected.add(entryShard + ":" + text));
          }
        }
        String prefix = shard + ":";
        formatEntries(KeyRange.ofPrefix(GlobalEntry.getPrefix(table, index)).selectFrom(entries))
            .forEach(text -> actual.add(prefix + text));
      }
      assertThat(actual.stream().sorted().toList())
          .as("global entries of %s", index.name())
          .isEqualTo(expected.stream().sorted().toList());
    }
  }

  private static NavigableMap<byte[], byte[]> selectIndex(
      NavigableMap<byte[], byte[]> entries, TableDefinition table, IndexDefinition index) {
    return KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), index.id())).selectFrom(entries);
  }

  private static Stream<String> formatEntries(Map<byte[], byte[]> entries) {
    HexFormat hex = HexFormat.of();
    return entries.entrySet().stream()
        .map(entry -> hex.formatHex(entry.getKey()) + "=" + hex.formatHex(entry.getValue()));
  }

  @Override
  public Cluster getCluster() {
    return cluster;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public AutoIncrementAllocator getAllocator() {
    return allocator;
  }

  @Override
  public Warnings getWarnings() {
    return warnings;
  }

  @Override
  public QueryResources getResources() {
    return resources;
  }

  @Override
  public Object getSessionValue(SessionValue value) {
    return switch (value) {
      case NOW -> now;
      case GROUP_CONCAT_MAX_LEN -> 1024L;
      case CTE_MAX_RECURSION_DEPTH -> 1000L;
      default -> null;
    };
  }

  @Override
  public void setLastInsertId(long id) {}

  @Override
  public long getSelectLimit() {
    return selectLimit;
  }

  @Override
  public boolean isSerializable() {
    return isSerializable;
  }

  @Override
  public boolean isReadingPrimaries() {
    return false;
  }

  @Override
  public boolean isZeroAutoIncrementKept() {
    return zeroAutoIncrementKept;
  }
}
