package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.BackgroundProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.ScriptedSql;
import io.cellgate.sql.catalog.CatalogPrograms;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes fail when shard 0 receives a step of an index build. */
@OneReplicaPerNode
final class FatalSchemaJobScenarioTest extends Scenario {
  private static final String CREATE_INDEX = "CREATE INDEX by_total ON orders (total)";

  private final Set<Machine> receivers = new HashSet<>();
  private ScriptedSql admin;

  @BeforeEach
  void createTable() {
    admin = new ScriptedSql(simulation, getRouter("c").findGateway());
    assertThat(admin.startDdl("CREATE TABLE orders (id INT PRIMARY KEY, total INT)").await())
        .isEqualTo(OK);
    admin.refreshCatalog();
    admin.beginTransaction(READ_COMMITTED);
    assertThat(admin.runStatement("INSERT INTO orders VALUES (1, 1), (2, 2), (3, 3), (4, 4)"))
        .isEqualTo(OK);
    assertThat(admin.startCommit().await()).isEqualTo(OK);
    runForMillis(500);
  }

  /** The history's full scans would take the rows of this table for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    heal();
    simulation.waitUntilIdle();
  }

  @Test
  void stepIsNotSentToAThirdPrimary() {
    addStepListener(this::crashAfterPause);

    assertThat(admin.startDdl(CREATE_INDEX).await()).isEqualTo("error 9003");

    checkJobsForSeconds(new ScriptedSql(simulation, getRouter("a").findGateway()), 40);
    assertThat(receivers).hasSize(2);
    assertThat(admin.fetchTable("orders").indexes()).hasSize(1);
  }

  @Test
  void resumedJobIsRolledBackAfterTwoPrimaries() {
    addStepListener(_ -> getRouter("c").crash());
    admin.startDdl(CREATE_INDEX);
    runForMillis(2000);
    cancelFaults();
    receivers.clear();
    addStepListener(this::crashAfterPause);
    ScriptedSql monitor = new ScriptedSql(simulation, getRouter("a").findGateway());

    checkJobsForSeconds(monitor, 60);

    assertThat(receivers).hasSize(2);
    assertThat(monitor.fetchTable("orders").indexes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20, 300})
  void jobOutlastsACrashOfAllNodes(long intervalMillis) {
    addStepListener(_ -> {
      if (receivers.size() == 1) {
        long delayMillis = 0;
        for (Member node : cluster.getNodes()) {
          scheduler.schedule(MILLISECONDS.toNanos(delayMillis), node::crash);
          delayMillis += intervalMillis;
        }
        scheduler.schedule(MILLISECONDS.toNanos(delayMillis + 1000), this::heal);
      }
    });

    assertThat(admin.startDdl(CREATE_INDEX).await()).isEqualTo(OK);
  }

  private void checkJobsForSeconds(ScriptedSql monitor, int seconds) {
    for (int second = 0; second < seconds; second++) {
      monitor.checkJobs();
      runForMillis(1000);
    }
  }

  private void crashAfterPause(Member node) {
    addFault(node.pause());
    scheduler.schedule(MILLISECONDS.toNanos(1100), node::crash);
  }

  /** Passes each node to {@code listener} when it is first sent a step. */
  private void addStepListener(Consumer<Member> listener) {
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, receiver, message) -> {
              if (message instanceof NodeLink.Frame(_, _, PrimaryRequest.Execute execute)
                  && execute.works().stream().anyMatch(FatalSchemaJobScenarioTest::isStepOfShard0)
                  && receivers.add(receiver)) {
                Member node = cluster.getMember(receiver);
                scheduler.schedule(0, () -> listener.accept(node));
              }
            }));
  }

  private static boolean isStepOfShard0(ShardRequest work) {
    return work.shard() == 0
        && work.program()[0] == 0
        && CatalogPrograms.decode(work.program()) instanceof BackgroundProgram;
  }
}
