package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.ScriptedSql;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction on router c uses {@code orders} on shard 0, while router a changes that table. */
final class SchemaChangeScenarioTest extends Scenario {
  private static final String CONFLICT = "error 1213";
  private static final String SCHEMA_CHANGED = "error 1412";
  private static final String TRUNCATE = "TRUNCATE orders";
  private static final String LOCK_ORDER =
      "SELECT id FROM orders WHERE id = " + findId(0) + " FOR UPDATE";
  private static final String UPDATE_ORDER = "UPDATE orders SET total = 1 WHERE id = " + findId(0);
  private static final String INSERT_ORDER = "INSERT INTO orders VALUES (" + findId(0) + ", 0)";

  private ScriptedSql admin;
  private ScriptedSql client;

  private static long findId(int shard) {
    return LongStream.iterate(0, id -> id + 1)
        .filter(id -> ShardHash.getShard(SqlType.ofValue(0L), id, 2) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static String formatLedgerInsert(int shard) {
    return "INSERT INTO ledger VALUES (" + findId(shard) + ")";
  }

  @BeforeEach
  void createTables() {
    admin = new ScriptedSql(simulation, getRouter("a").findGateway());
    client = new ScriptedSql(simulation, getRouter("c").findGateway());
    runDdl("CREATE TABLE orders (id BIGINT PRIMARY KEY, total INT)");
    runDdl("CREATE TABLE ledger (id BIGINT PRIMARY KEY)");
    client.refreshCatalog();
    beginWith(REPEATABLE_READ, INSERT_ORDER);
    assertThat(client.startCommit().await()).isEqualTo(OK);
    runForMillis(500);
  }

  /** The history's full scans would take the rows of these tables for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    heal();
    simulation.waitUntilIdle();
  }

  private void runDdl(String sql) {
    assertThat(admin.startDdl(sql).await()).isEqualTo(OK);
  }

  private void beginWith(IsolationLevel level, String... statements) {
    client.beginTransaction(level);
    for (String statement : statements) {
      assertThat(client.runStatement(statement)).isEqualTo(OK);
    }
  }

  private Cancellable disconnectRouter(String site, int shard) {
    Machine router = getRouter(site).getMachine();
    Machine primary = cluster.findPrimary(shard).getMachine();
    return cluster
        .getNetwork()
        .partition((sender, receiver) -> sender.equals(router) && receiver.equals(primary));
  }

  @ParameterizedTest
  @EnumSource
  void lockingStatementSeesAChangeThatHasReturned(IsolationLevel level) {
    beginWith(level, "SELECT id FROM ledger");
    runDdl(TRUNCATE);
    runForMillis(500);

    assertThat(client.runStatement(LOCK_ORDER)).isEqualTo(SCHEMA_CHANGED);
    assertThat(client.runStatement(INSERT_ORDER)).isEqualTo(SCHEMA_CHANGED);
    client.closeTransaction();
  }

  /** The first request of each is a global lookup or a write of entries. */
  static List<String> listStatementsOfOtherPrograms() {
    return List.of(
        "SELECT id FROM orders WHERE total = 7 FOR UPDATE", "INSERT INTO orders VALUES (-1, 7)");
  }

  @ParameterizedTest
  @MethodSource("listStatementsOfOtherPrograms")
  void everyProgramSeesAChangeThatHasReturned(String statement) {
    runDdl("CREATE UNIQUE INDEX i ON orders (total)");
    client.refreshCatalog();
    beginWith(REPEATABLE_READ, "SELECT id FROM ledger");
    runDdl(TRUNCATE);
    runForMillis(500);

    assertThat(client.runStatement(statement)).isEqualTo(SCHEMA_CHANGED);
    client.closeTransaction();
  }

  @ParameterizedTest
  @MethodSource("listStatementsOfOtherPrograms")
  void noProgramCommitsAfterAChange(String statement) {
    runDdl("CREATE UNIQUE INDEX i ON orders (total)");
    client.refreshCatalog();
    beginWith(REPEATABLE_READ, statement, formatLedgerInsert(0), formatLedgerInsert(1));
    Cancellable partition = disconnectRouter("c", 1);
    client.startCommit();
    runDdl("RENAME TABLE orders TO archive");
    partition.cancel();

    assertThat(client.await()).isEqualTo(CONFLICT);
  }

  @Test
  void lockingStatementWaitsForAChangeThatIsInDoubt() {
    beginWith(REPEATABLE_READ, "SELECT id FROM ledger");
    injectFaultAt(CommitStep.RESOLVE, 1, _ -> addFault(disconnectRouter("a", 0)));
    runDdl(TRUNCATE);
    assertThat(cluster.findPrimary(0).findStatus().inDoubt()).hasSize(1);

    assertThat(client.runStatement(LOCK_ORDER)).isEqualTo(SCHEMA_CHANGED);
    client.closeTransaction();
  }

  @ParameterizedTest
  @EnumSource
  void transactionWithOnlyLocksDoesNotCommitAfterAChange(IsolationLevel level) {
    beginWith(level, LOCK_ORDER);
    runDdl(TRUNCATE);

    assertThat(client.startCommit().await()).isEqualTo(CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableThatWasReadOnAnEarlierPrimaryStillGuardsTheCommit(boolean changesPrimary) {
    beginWith(IsolationLevel.READ_COMMITTED, "SELECT total FROM orders WHERE id = " + findId(0));
    if (changesPrimary) {
      getNode(0, 0).crash();
      runForMillis(2000);
    }
    assertThat(client.runStatement(formatLedgerInsert(0))).isEqualTo(OK);
    runDdl(TRUNCATE);

    assertThat(client.startCommit().await()).isEqualTo(CONFLICT);
  }

  @Test
  void transactionThatMetADuplicateKeyDoesNotCommitAfterAChange() {
    beginWith(REPEATABLE_READ, formatLedgerInsert(0));
    assertThat(client.runStatement(INSERT_ORDER)).isEqualTo("error 1062");
    runDdl(TRUNCATE);

    assertThat(client.startCommit().await()).isEqualTo(CONFLICT);
  }

  @Test
  void shardThatDidNotUseTheTableDoesNotPrepareAfterItsChange() {
    beginWith(REPEATABLE_READ, UPDATE_ORDER, formatLedgerInsert(1));
    Cancellable partition = disconnectRouter("c", 1);
    client.startCommit();
    runDdl("RENAME TABLE orders TO archive");
    assertThat(cluster.findPrimary(0).findStatus().inDoubt()).isNotEmpty();
    partition.cancel();

    assertThat(client.await()).isEqualTo(CONFLICT);
  }

  @Test
  void previousChangeThatIsInDoubtOnAnotherShardAbortsNothing() {
    beginWith(REPEATABLE_READ);
    injectFaultAt(CommitStep.RESOLVE, 1, _ -> addFault(disconnectRouter("a", 1)));
    runDdl("ALTER TABLE orders COMMENT 'changed'");
    client.refreshCatalog();
    assertThat(client.runStatement(UPDATE_ORDER)).isEqualTo(OK);
    assertThat(client.runStatement(formatLedgerInsert(1))).isEqualTo(OK);
    assertThat(cluster.findPrimary(1).findStatus().inDoubt()).hasSize(1);

    assertThat(client.startCommit().await()).isEqualTo(OK);
  }
}
