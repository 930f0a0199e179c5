package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.workload.ScriptedSql;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Foreign keys between rows on different shards, written from several sites. */
final class ForeignKeyScenarioTest extends Scenario {
  private static final String SCHEMA_CHANGED = "error 1412";
  private static final int STEP_MILLIS = 10;
  private static final int STEPS_PER_FAULT = 400;
  private static final int FAULT_COUNT = Integer.getInteger("cellgate.faultCount", 8);

  /** Each {@code ?} becomes a random key. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO parents VALUES (?, ?)",
          "INSERT IGNORE INTO parents VALUES (?, ?), (?, ?)",
          "REPLACE INTO children VALUES (?, ?)",
          "INSERT IGNORE INTO children VALUES (?, ?), (?, ?)",
          "REPLACE INTO leaves VALUES (?, ?, NULL)",
          "INSERT INTO leaves VALUES (?, NULL, ?) ON DUPLICATE KEY UPDATE code = ?",
          "UPDATE children SET parent_id = ? WHERE id = ?",
          "UPDATE children SET id = ? WHERE id = ?",
          "UPDATE parents SET id = ? WHERE id = ?",
          "UPDATE parents SET code = ? WHERE id = ?",
          "DELETE FROM parents WHERE id = ?",
          "DELETE FROM children WHERE id = ?",
          "DELETE FROM leaves WHERE id = ?");

  /** Pairs of queries. The first of each returns a unique key, and every row of the second. */
  private static final List<String> AUDIT_QUERIES =
      List.of(
          "SELECT id FROM parents", "SELECT parent_id FROM children",
          "SELECT id FROM children", "SELECT child_id FROM leaves WHERE child_id IS NOT NULL",
          "SELECT code FROM parents", "SELECT code FROM leaves WHERE code IS NOT NULL");

  /** No writer changes the rows whose ids {@code notes} lists. */
  private static final List<String> LOST_ROW_QUERIES =
      List.of(
          "SELECT id FROM parents", "SELECT id FROM notes",
          "SELECT id FROM children", "SELECT id FROM notes",
          "SELECT id FROM leaves", "SELECT id FROM notes");

  private final Map<String, Integer> countsByResult = new TreeMap<>();
  private ScriptedSql first;
  private ScriptedSql second;

  ForeignKeyScenarioTest() {
    super(ClusterConfig.createDefault(3));
  }

  @BeforeEach
  void createTables() {
    first = connect("a");
    runDdl("CREATE TABLE parents (id INT PRIMARY KEY, code INT NOT NULL UNIQUE)");
    runDdl(
        "CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE)");
    runDdl(
        "CREATE TABLE leaves (id INT PRIMARY KEY, child_id INT, code INT, FOREIGN KEY (child_id) REFERENCES children (id), FOREIGN KEY (code) REFERENCES parents (code) ON DELETE SET NULL)");
    runDdl("CREATE TABLE notes (id INT PRIMARY KEY, parent_id INT)");
    first.refreshCatalog();
    second = connect("c");
    beginWith(first, READ_COMMITTED, "INSERT INTO parents VALUES (1, 2)");
    assertThat(first.startCommit().await()).isEqualTo(OK);
  }

  /** The history's full scans would take the rows of these tables for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    heal();
    simulation.waitUntilIdle();
  }

  @ParameterizedTest
  @EnumSource
  void childrenShareTheirParentAndBlockItsDeletion(IsolationLevel level) {
    beginWith(first, level, "INSERT INTO leaves VALUES (1, NULL, 2)");
    beginWith(second, level, "INSERT INTO leaves VALUES (2, NULL, 2)");
    second.closeTransaction();

    second.beginTransaction(level);
    second.startStatement("UPDATE parents SET code = 3 WHERE id = 1");
    runForMillis(1000);
    assertThat(second.findResult()).isNull();
    assertThat(first.startCommit().await()).isEqualTo(OK);
    assertThat(second.await()).isEqualTo("error 1451");
    second.closeTransaction();
  }

  @Test
  void childWhoseParentLockIsLostCannotCommit() {
    beginWith(first, READ_COMMITTED, "INSERT INTO children VALUES (2, 1)");
    int parentShard = ShardHash.getShard(SqlType.BIGINT, 1L, 3);
    assertThat(ShardHash.getShard(SqlType.BIGINT, 2L, 3)).isNotEqualTo(parentShard);
    cluster.findPrimary(parentShard).getNode().crash();
    runForMillis(3000);

    assertThat(first.startCommit().await()).isNotEqualTo(OK);
    first.closeTransaction();
  }

  @Test
  void deletionThatPrecedesANewForeignKeyCannotCommitAfterIt() {
    beginWith(second, READ_COMMITTED, "DELETE FROM parents WHERE id = 1");
    runDdl("ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents (id)");
    assertThat(second.startCommit().await()).isEqualTo("error 1213");

    second.beginTransaction(READ_COMMITTED);
    assertThat(second.runStatement("DELETE FROM parents WHERE id = 1")).isEqualTo("error 1412");
    second.closeTransaction();
  }

  /** The job waits for the note {@code lockedId}, and has validated the other one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | DELETE FROM parents WHERE id = 1",
        "2 | DELETE FROM parents WHERE id = 1",
        "2 | UPDATE notes SET parent_id = 9 WHERE id = 1",
        "2 | INSERT INTO notes VALUES (0, 9)"
      })
  void violationDuringValidationFailsTheJob(int lockedId, String write) {
    beginWith(first, READ_COMMITTED, "INSERT INTO notes VALUES (1, 1), (2, NULL)");
    assertThat(first.startCommit().await()).isEqualTo(OK);
    ScriptedSql holder = connect("b");
    beginWith(
        holder, READ_COMMITTED, "SELECT id FROM notes WHERE id = " + lockedId + " FOR UPDATE");
    first.startDdl("ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents (id)");
    runForMillis(2000);

    second.refreshCatalog();
    beginWith(second, READ_COMMITTED, write);
    assertThat(second.startCommit().await()).isEqualTo(OK);
    assertThat(first.findResult()).isNull();
    holder.closeTransaction();
    assertThat(first.await()).isEqualTo("error 1452");
  }

  @ParameterizedTest
  @EnumSource
  void noCutHasAnOrphanUnderFaults(IsolationLevel level) {
    auditUnderFaults(level, () -> {});
  }

  @ParameterizedTest
  @EnumSource
  void noCutHasAnOrphanWhileShardKeysChange(IsolationLevel level) {
    List<String> changes =
        List.of(
            "children PARTITION BY KEY (parent_id)",
            "parents PARTITION BY KEY (code)",
            "leaves PARTITION BY KEY (code)",
            "parents REMOVE PARTITIONING",
            "children REMOVE PARTITIONING",
            "leaves PARTITION BY KEY (child_id)");
    first.beginTransaction(READ_COMMITTED);
    for (int id = 100; id < 110; id++) {
      for (String row :
          List.of(
              "parents VALUES (?, -?)",
              "children VALUES (?, ?)",
              "leaves VALUES (?, ?, -?)",
              "notes VALUES (?, ?)")) {
        assertThat(first.runStatement("INSERT INTO " + row.replace("?", String.valueOf(id))))
            .isEqualTo(OK);
      }
    }
    assertThat(first.startCommit().await()).isEqualTo(OK);
    Auditor lostRowAuditor = new Auditor(connect("b"), LOST_ROW_QUERIES);
    List<String> results = new ArrayList<>();
    auditUnderFaults(
        level,
        () -> {
          lostRowAuditor.advance();
          String result = first.findResult();
          if (result != null) {
            first.startDdl("ALTER TABLE " + changes.get(results.size() % changes.size()));
            results.add(result);
          }
        });
    lostRowAuditor.connection.closeCut();

    assertThat(results).filteredOn(OK::equals).hasSizeGreaterThan(3);
    assertThat(lostRowAuditor.referenceCount).isGreaterThan(500);
  }

  private void auditUnderFaults(IsolationLevel level, Runnable onStep) {
    SplittableRandom random = new SplittableRandom(level.ordinal());
    List<Writer> writers = new ArrayList<>();
    List<Auditor> auditors = new ArrayList<>();
    for (String site : SimulatedCluster.SITES) {
      writers.add(new Writer(connect(site), level, random.split()));
      writers.add(new Writer(connect(site), level, random.split()));
      auditors.add(new Auditor(connect(site), AUDIT_QUERIES));
    }

    for (int step = 0; step < FAULT_COUNT * STEPS_PER_FAULT; step++) {
      if (step % STEPS_PER_FAULT == 0) {
        heal();
      } else if (step % STEPS_PER_FAULT == STEPS_PER_FAULT / 2) {
        injectFault(random);
      }
      onStep.run();
      writers.forEach(Writer::advance);
      auditors.forEach(Auditor::advance);
      runForMillis(STEP_MILLIS);
    }
    writers.forEach(writer -> writer.connection.closeTransaction());
    auditors.forEach(auditor -> auditor.connection.closeCut());

    assertThat(countsByResult).containsKeys(OK, "error 1451", "error 1452");
    assertThat(auditors.stream().mapToInt(auditor -> auditor.referenceCount).sum())
        .isGreaterThan(500);
  }

  private void injectFault(SplittableRandom random) {
    HostedReplica replica =
        Objects.requireNonNullElse(cluster.findPrimary(random.nextInt(3)), getReplica(0, 0));
    switch (random.nextInt(4)) {
      case 0 -> replica.getNode().crash();
      case 1 -> isolateFromPeers(replica);
      case 2 -> addFault(cluster.isolate(cluster.getMembers(replica.getMachine().getSite())));
      default -> addFault(replica.getNode().pause());
    }
  }

  private ScriptedSql connect(String site) {
    ScriptedSql connection = new ScriptedSql(simulation, getRouter(site).findGateway());
    connection.refreshCatalog();
    return connection;
  }

  private void runDdl(String sql) {
    assertThat(first.startDdl(sql).await()).isEqualTo(OK);
  }

  private static void beginWith(ScriptedSql connection, IsolationLevel level, String sql) {
    connection.beginTransaction(level);
    assertThat(connection.runStatement(sql)).isEqualTo(OK);
  }

  /** Runs transactions of random writes, and rolls back after any error. */
  private final class Writer {
    private final ScriptedSql connection;
    private final IsolationLevel level;
    private final SplittableRandom random;
    private boolean isOpen;
    private boolean isCommitting;

    Writer(ScriptedSql connection, IsolationLevel level, SplittableRandom random) {
      this.connection = connection;
      this.level = level;
      this.random = random;
    }

    void advance() {
      String result = connection.findResult();
      if (result == null) {
        return;
      }
      countsByResult.merge(result, 1, Integer::sum);
      if (isOpen && (isCommitting || !result.equals(OK))) {
        connection.closeTransaction();
        isOpen = false;
      }
      if (result.equals(SCHEMA_CHANGED)) {
        connection.startCatalogRefresh();
        return;
      }
      isCommitting = isOpen && random.nextInt(4) > 0;
      if (isCommitting) {
        connection.startCommit();
        return;
      }
      if (!isOpen) {
        connection.beginTransaction(level);
        isOpen = true;
      }
      String sql = WRITES.get(random.nextInt(WRITES.size()));
      while (sql.contains("?")) {
        sql = sql.replaceFirst("\\?", String.valueOf(random.nextInt(5)));
      }
      connection.startStatement(sql);
    }
  }

  /** Reads pairs such as {@link #AUDIT_QUERIES} at one cut on replicas, again and again. */
  private static final class Auditor {
    private final ScriptedSql connection;
    private final List<String> queries;
    private final List<List<ByteKey>> results = new ArrayList<>();
    private boolean hasStarted;
    private int referenceCount;

    Auditor(ScriptedSql connection, List<String> queries) {
      this.queries = queries;
      this.connection = connection;
    }

    void advance() {
      String result = connection.findResult();
      if (result == null) {
        return;
      }
      if (result.equals(SCHEMA_CHANGED)) {
        hasStarted = false;
        connection.startCatalogRefresh();
        return;
      }
      if (hasStarted && result.equals(OK)) {
        results.add(connection.getRows());
        if (results.size() % 2 == 0) {
          assertThat(results.getLast())
              .as(queries.get(results.size() - 1))
              .allMatch(results.get(results.size() - 2)::contains);
          referenceCount += results.getLast().size();
        } else {
          assertThat(results.getLast()).as(queries.get(results.size() - 1)).doesNotHaveDuplicates();
        }
      }
      if (!hasStarted || !result.equals(OK) || results.size() == queries.size()) {
        results.clear();
        connection.openCut();
        hasStarted = true;
      }
      connection.startQueryAtCut(queries.get(results.size()));
    }
  }
}
