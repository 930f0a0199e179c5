package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ScriptedSql;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A router with an empty catalog cache loads a table while shard 1 has no quorum. */
@OneReplicaPerNode
final class DdlInDoubtScenarioTest extends Scenario {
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
  @ExpectedToFail(
      value = "F131: DDL in doubt blocks the catalog's generation key on every shard",
      withExceptions = KnownBugException.class)
  void catalogLoadsWhileDdlOnAnotherTableIsInDoubt() {
    leaveDdlInDoubt();

    runCheck(
        "holds a row of the read in an undecided transaction",
        () -> assertThat(loadCatalog().findTable("app", "orders")).isNotNull());
  }

  @Test
  void catalogLoadsOnceTheQuorumIsRestored() {
    leaveDdlInDoubt();
    heal();
    runForMillis(10_000);

    assertThat(loadCatalog().findTable("app", "orders")).isNotNull();
  }

  private void leaveDdlInDoubt() {
    injectFaultAt(CommitStep.PREPARE, 1, _ -> removeQuorum());
    admin.startDdl("CREATE TABLE ledger (id BIGINT PRIMARY KEY)");
    runForMillis(10_000);
    assertThat(cluster.findPrimary(0).findStatus().inDoubt()).hasSize(1);
    assertThat(run("c", planWrite(X)).getError()).isNull();
  }

  private void removeQuorum() {
    cluster.getReplicas(1).forEach(this::isolateFromPeers);
  }

  private Catalog loadCatalog() {
    Gateway gateway = getRouter("c").findGateway();
    CompletableFuture<Catalog> result = new CompletableFuture<>();
    Callback<Catalog> callback = Callback.of(result::complete, result::completeExceptionally);
    gateway
        .process()
        .execute(() ->
            new CatalogCache().refresh(gateway.cluster(), gateway.process(), _ -> true, callback));
    simulation.waitUntilSolved(() -> result.isDone() ? null : "the catalog read does not finish");
    if (result.isCompletedExceptionally()) {
      throw (DatabaseException) result.exceptionNow();
    }
    return result.join();
  }
}
