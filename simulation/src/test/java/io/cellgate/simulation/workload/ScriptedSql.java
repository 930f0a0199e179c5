package io.cellgate.simulation.workload;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.Simulation;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.SchemaJobMonitor;
import io.cellgate.sql.execution.Execution;
import io.cellgate.sql.execution.ExecutionContext;
import io.cellgate.sql.execution.RowSink;
import io.cellgate.sql.execution.StatementResult;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.plan.Footprints;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * A connection that a scenario drives one SQL statement at a time. Only {@link #refreshCatalog}
 * changes the catalog that it plans with. Each result is {@link #OK}, or "error" and a code.
 */
public final class ScriptedSql implements RowSink {
  public static final String OK = "ok";

  private final Simulation simulation;
  private final Gateway gateway;
  private final SqlTable planner = new SqlTable(1, /* hasSharedNodes= */ false);
  private final List<ByteKey> rows = new ArrayList<>();
  private final CatalogCache ddlCatalogs = new CatalogCache();
  private final SchemaJobMonitor jobMonitor;
  private ShardSession cut;
  private Transaction transaction;
  private IsolationLevel isolation;
  private String result;

  public ScriptedSql(Simulation simulation, Gateway gateway) {
    this.simulation = simulation;
    this.gateway = gateway;
    jobMonitor = new SchemaJobMonitor(gateway.cluster(), gateway.process(), ddlCatalogs);
  }

  public void refreshCatalog() {
    startCatalogRefresh().await();
  }

  public ScriptedSql startCatalogRefresh() {
    return this.<Long>startOperation(callback -> planner.createTable(gateway, callback));
  }

  public ScriptedSql startDdl(String sql) {
    DdlExecutor executor = new DdlExecutor(gateway.cluster(), gateway.process(), ddlCatalogs);
    DdlStatement statement = (DdlStatement) Parser.parse(sql).statement();
    return this.<Long>startOperation(callback ->
        executor.execute(
            statement,
            "app",
            "root",
            Callback.of(result -> callback.onSuccess(result.position()), callback::onFailure)));
  }

  public ScriptedSql startCatalogRepair() {
    return startOperation(
        new DdlExecutor(gateway.cluster(), gateway.process(), ddlCatalogs)::repairCatalog);
  }

  /** Does a router's periodic work: refreshes the catalog of DDL, and resumes stalled jobs. */
  public void checkJobs() {
    gateway
        .process()
        .execute(() ->
            ddlCatalogs.refreshFromReplicas(
                gateway.cluster(),
                gateway.process(),
                Callback.of(_ -> jobMonitor.checkJobs(), _ -> {})));
  }

  public TableDefinition fetchTable(String name) {
    refreshCatalog();
    return planner.getCatalog().findTable("app", name);
  }

  public void beginTransaction(IsolationLevel level) {
    isolation = level;
    TransactionOptions options =
        new TransactionOptions(planner.getCatalogPosition(), SECONDS.toNanos(5), level);
    gateway.process().execute(() -> transaction = gateway.cluster().beginTransaction(options));
  }

  public ScriptedSql startStatement(String sql) {
    return startStatement(sql, () -> transaction);
  }

  private ScriptedSql startStatement(String sql, Supplier<ShardSession> getSession) {
    rows.clear();
    SqlTable.PlannedStatement planned = planner.planStatement(sql);
    SqlEnvironment environment = new SqlEnvironment(gateway, 100);
    return this.<StatementResult>startOperation(callback -> {
      getSession.get().beginStatement(Footprints.findFootprint(planned.plan()));
      ExecutionContext context =
          new ExecutionContext(environment, getSession.get(), false, planned.parameters());
      Execution.create(planned.plan(), context, this, callback).resume();
    });
  }

  /** Runs a statement of any plan, and passes the index of each batch to {@code beforeBatch}. */
  public String runInSteps(Scheduler scheduler, String sql, IntConsumer beforeBatch)
      throws InterruptedException {
    rows.clear();
    SqlTable.PlannedStatement planned = planner.planStatement(sql);
    SteppedStatement statement = new SteppedStatement(scheduler, gateway, () -> transaction);
    Callback<StatementResult> callback = createResultCallback();
    statement.run(
        () -> {
          transaction.beginStatement(Footprints.findFootprint(planned.plan()));
          ExecutionContext context = statement.createContext(isolation, planned.parameters());
          Execution.create(planned.plan(), context, this, callback).resume();
        },
        () -> result != null,
        beforeBatch);
    return result;
  }

  /** Replaces the cut on replicas that {@link #startQueryAtCut} reads. */
  public void openCut() {
    CutOptions options = new CutOptions(planner.getCatalogPosition(), Cluster.MAX_STALENESS_NANOS);
    closeCut();
    gateway.process().execute(() -> cut = gateway.cluster().openCut(options));
  }

  public void closeCut() {
    gateway.process().execute(() -> Optional.ofNullable(cut).ifPresent(ShardSession::close));
  }

  public ScriptedSql startQueryAtCut(String sql) {
    return startStatement(sql, () -> cut);
  }

  /** Returns the encoded rows of the last statement. */
  public List<ByteKey> getRows() {
    return List.copyOf(rows);
  }

  /** Returns null while the last operation is running. */
  public String findResult() {
    return result;
  }

  public String runStatement(String sql) {
    return startStatement(sql).await();
  }

  public ScriptedSql startCommit() {
    return this.<Long>startOperation(callback -> transaction.commit(callback));
  }

  public void closeTransaction() {
    gateway.process().execute(() -> transaction.close());
  }

  public String await() {
    simulation.waitUntilSolved(() -> result == null ? "the statement does not finish" : null);
    return result;
  }

  @Override
  public void writeRow(byte[] buffer, int offset, int length) {
    rows.add(new ByteKey(Arrays.copyOfRange(buffer, offset, offset + length)));
  }

  @Override
  public boolean isFull() {
    return false;
  }

  private <T> ScriptedSql startOperation(Consumer<Callback<T>> operation) {
    Callback<T> callback = createResultCallback();
    gateway.process().execute(() -> operation.accept(callback));
    return this;
  }

  private <T> Callback<T> createResultCallback() {
    result = null;
    return Callback.of(_ -> result = OK, error -> result = "error " + error.getCode());
  }
}
