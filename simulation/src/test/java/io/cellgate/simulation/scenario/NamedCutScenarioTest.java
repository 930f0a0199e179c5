package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nobody renews a named cut, so its holders decide by themselves whether to copy it. */
final class NamedCutScenarioTest extends Scenario {
  private List<HostedReplica> holders;
  private long cutId;

  @BeforeEach
  void createCut() {
    holders = List.of(getReplica(0, 2), getReplica(0, 3), getReplica(0, 4));
    cutId = run("a", planWrite(X)).getPosition();
    Request retain =
        new Request.RetainSnapshot(
            new Request.ReadOptions(cutId, Request.ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
            new RetentionOptions(
                cutId, SnapshotKind.NAMED, "", "monday", HOURS.toNanos(1), Long.MAX_VALUE),
            true);
    holders.forEach(holder -> getRouter("c").call(holder, List.of(retain), _ -> {}));
    runForMillis(3000);
    assertThat(listHolderSites()).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void lastHolderCopiesTheCutAfterItsRestart() {
    holders.getLast().getNode().crash();
    holders.subList(0, 2).forEach(holder -> holder.getNode().wipeData());
    holders.forEach(holder -> holder.getNode().start());
    runForMillis(30_000);

    assertThat(listHolderSites()).containsExactlyInAnyOrder("a", "b", "c");
    releaseCut(cluster.getReplicas(0));
  }

  @Test
  void holderThatMissedTheReleaseDropsTheCutAfterItsRestart() {
    holders.getLast().getNode().crash();
    releaseCut(holders.subList(0, 2));
    holders.getLast().getNode().start();
    runForMillis(30_000);

    assertThat(listHolderSites()).isEmpty();
    assertThat(cluster.getCounters().getCounter("node_cuts_received_total").sum()).isZero();
  }

  private void releaseCut(List<HostedReplica> replicas) {
    Request release = new Request.RenewSnapshot(cutId, 0, true);
    replicas.forEach(replica -> getRouter("c").call(replica, List.of(release), _ -> {}));
    runForMillis(1000);
  }

  private List<String> listHolderSites() {
    return cluster.getReplicas(0).stream()
        .filter(replica ->
            ((Reply.SnapshotList) callDirectly(replica, new Request.ListSnapshots()))
                .cuts().stream().anyMatch(RetainedSnapshotStatus::durable))
        .map(replica -> replica.getMachine().getSite())
        .toList();
  }
}
