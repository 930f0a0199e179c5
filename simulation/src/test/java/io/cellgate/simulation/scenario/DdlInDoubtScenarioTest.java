package io.cellgate.simulation.scenario;

import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ScriptedSql;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router with an empty catalog cache loads a table while shard 1 has no quorum. */
@OneReplicaPerNode
final class DdlInDoubtScenarioTest extends Scenario {
  private static final int WIDE_TABLE_COUNT = 8;

  private final CatalogCache catalogs = new CatalogCache();
  private ScriptedSql admin;

  @BeforeEach
  void createTable() {
    admin = new ScriptedSql(simulation, getRouter("a").findGateway());
    assertThat(admin.startDdl("CREATE TABLE orders (id BIGINT PRIMARY KEY)").await()).isEqualTo(OK);
    runForMillis(500);
  }

  /** The history's full scans would take the catalog's entries for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    heal();
    simulation.waitUntilIdle();
  }

  @Test
  void catalogLoadsWithoutOneShard() {
    removeQuorum();
    runForMillis(10_000);

    assertThat(loadCatalog().findTable("app", "orders")).isNotNull();
  }

  @Test
  void priorCatalogLoadsWhileDdlOnAnotherTableIsInDoubt() {
    leaveDdlInDoubt("CREATE TABLE ledger (id BIGINT PRIMARY KEY)");

    Catalog prior = loadPriorCatalog();

    assertThat(prior.findTable("app", "orders")).isNotNull();
    assertThat(prior.findTable("app", "ledger")).isNull();
    assertThat(catalogs.getLastReadStart(Staleness.REPLICA_READ)).isNull();
    assertThatThrownBy(this::loadCatalog).hasMessageContaining("undecided transaction");
  }

  @Test
  void priorCatalogOfSeveralPagesIsComplete() {
    String columns =
        IntStream.range(0, 100)
            .mapToObj(index -> "c%d INT COMMENT '%s'".formatted(index, "x".repeat(1000)))
            .collect(Collectors.joining(", "));
    for (int index = 0; index < WIDE_TABLE_COUNT; index++) {
      String sql = "CREATE TABLE wide%d (id INT PRIMARY KEY, %s)".formatted(index, columns);
      assertThat(admin.startDdl(sql).await()).isEqualTo(OK);
    }
    runForMillis(500);
    leaveDdlInDoubt("DROP TABLE orders");

    Catalog prior = loadPriorCatalog();

    for (int index = 0; index < WIDE_TABLE_COUNT; index++) {
      assertThat(prior.findTable("app", "wide" + index)).isNotNull();
    }
  }

  @Test
  void priorCatalogConfirmsOnlyUnchangedAccounts() {
    for (String user : List.of("kept", "dropped")) {
      assertThat(admin.startDdl("CREATE USER %s IDENTIFIED BY 'secret'".formatted(user)).await())
          .isEqualTo(OK);
    }
    runForMillis(500);
    leaveDdlInDoubt("DROP USER dropped");
    loadPriorCatalog();
    Gateway gateway = getRouter("c").findGateway();
    List<String> confirmedUsers = new ArrayList<>();

    for (String user : List.of("kept", "dropped")) {
      gateway
          .process()
          .execute(() ->
              catalogs.confirmAccount(
                  gateway.cluster(), gateway.process(), user, () -> confirmedUsers.add(user)));
    }
    runForMillis(6000);

    assertThat(confirmedUsers).containsExactly("kept");
  }

  @Test
  void noPriorCatalogExistsWithoutDdlInDoubt() {
    assertThat(loadPriorCatalog().getGeneration()).isZero();
  }

  @Test
  void catalogLoadsOnceTheQuorumIsRestored() {
    leaveDdlInDoubt("CREATE TABLE ledger (id BIGINT PRIMARY KEY)");
    heal();
    runForMillis(10_000);

    assertThat(loadCatalog().findTable("app", "orders")).isNotNull();
  }

  private void leaveDdlInDoubt(String sql) {
    injectFaultAt(CommitStep.PREPARE, 1, _ -> removeQuorum());
    admin.startDdl(sql);
    runForMillis(10_000);
    assertThat(cluster.findPrimary(0).findStatus().inDoubt()).hasSize(1);
    assertThat(run("c", planWrite(X)).getError()).isNull();
  }

  private void removeQuorum() {
    cluster.getReplicas(1).forEach(this::isolateFromPeers);
  }

  private Catalog loadPriorCatalog() {
    Gateway gateway = getRouter("c").findGateway();
    AtomicBoolean isDone = new AtomicBoolean();
    gateway
        .process()
        .execute(() ->
            catalogs.loadPriorCatalog(
                gateway.cluster(), gateway.process(), () -> isDone.set(true)));
    simulation.waitUntilSolved(() -> isDone.get() ? null : "the catalog read does not finish");
    return catalogs.getCatalog();
  }

  private Catalog loadCatalog() {
    Gateway gateway = getRouter("c").findGateway();
    CompletableFuture<Catalog> result = new CompletableFuture<>();
    Callback<Catalog> callback = Callback.of(result::complete, result::completeExceptionally);
    gateway
        .process()
        .execute(() -> catalogs.refresh(gateway.cluster(), gateway.process(), _ -> true, callback));
    simulation.waitUntilSolved(() -> result.isDone() ? null : "the catalog read does not finish");
    if (result.isCompletedExceptionally()) {
      throw (DatabaseException) result.exceptionNow();
    }
    return result.join();
  }
}
