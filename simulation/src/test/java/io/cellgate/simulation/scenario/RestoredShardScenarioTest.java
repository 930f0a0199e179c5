package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Cluster;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.Request.ReadOptions;
import io.cellgate.transport.protocol.RetentionOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All replicas of shard 0 start again while a router holds a cut. */
@OneReplicaPerNode
final class RestoredShardScenarioTest extends Scenario {
  /** A restored history lacks an acknowledged write by design, so only a new cut is checked. */
  @AfterEach
  @Override
  void checkInvariants() {
    long position = cluster.findPrimary(0).findStatus().closedPosition();
    assertThat(readAllReplicas(position, Cluster.MAX_STALENESS_NANOS))
        .hasOnlyElementsOfType(Reply.Rows.class);
  }

  @Test
  void restoredReplicasRefuseACutThatPrecedesTheirStart() {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    List<DataDirectory> backups =
        nodes.stream().map(node -> node.getData().createBackup()).toList();
    long position = run("a", planWrite(X)).getPosition();
    runForMillis(100);
    nodes.forEach(Member::crash);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceData(backups.get(index));
    }
    cluster.getPrimaryCheck(0).expireCommits();
    nodes.forEach(Member::start);
    runForMillis(3000);

    assertThat(readAllReplicas(position, Cluster.MAX_STALENESS_NANOS))
        .hasOnlyElementsOfType(Reply.TooOld.class);
    assertThat(readAllReplicas(position, ReadOptions.UNCHECKED))
        .hasOnlyElementsOfType(Reply.TooOld.class);
    Request retainRequest =
        new Request.RetainSnapshot(
            new ReadOptions(position, ReadOptions.UNCHECKED, 0),
            RetentionOptions.createForExport(1, "test", TimeUnit.SECONDS.toNanos(10), 1 << 30),
            true);
    assertThat(callDirectly(getReplica(0, 4), retainRequest)).isInstanceOf(Reply.TooOld.class);
  }

  @Test
  void replicasThatRestartVerifiedServeACutThatPrecedesTheirStart() {
    long position = run("a", planWrite(X)).getPosition();
    runForMillis(100);
    cluster.getNodes(0).forEach(Member::crash);
    cluster.getNodes(0).forEach(Member::start);
    runForMillis(3000);

    assertThat(readAllReplicas(position, Cluster.MAX_STALENESS_NANOS))
        .hasOnlyElementsOfType(Reply.Rows.class);
  }

  private List<Reply> readAllReplicas(long position, long maxStalenessNanos) {
    return cluster.getReplicas(0).stream()
        .map(replica -> readDirectly(replica, position, maxStalenessNanos))
        .toList();
  }
}
