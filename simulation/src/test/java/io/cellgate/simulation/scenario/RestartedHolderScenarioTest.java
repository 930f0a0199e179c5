package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A holder cannot know of a forced recovery that it missed until it has caught up. */
@OneReplicaPerNode
final class RestartedHolderScenarioTest extends Scenario {
  private static final List<Request> READS =
      List.of(
          new SnapshotRequest.ReadSnapshot(1, ListProgram.createFullScan(0, 100)),
          new SnapshotRequest.ScanChanges(
              1, new SnapshotRequest.ScanSnapshot(2, false, ListProgram.createFullScan(0, 100))));

  @Test
  void namedCutsAndTheirChangesAreRefusedUntilTheHolderHasCaughtUp() {
    HostedReplica holder = getReplica(0, 4);
    retainNamedCut(holder, 1);
    retainNamedCut(holder, 2);
    holder.getNode().crash();
    isolateFromPeers(holder);
    holder.getNode().start();
    runForMillis(2000);
    assertThat(READS)
        .allMatch(read ->
            callDirectly(holder, read) instanceof Reply.Failed failed
                && failed.error().hasCode(ClusterError.NOT_FRESH));

    heal();
    runForMillis(5000);
    assertThat(READS).allMatch(read -> callDirectly(holder, read) instanceof Reply.Rows);

    for (HostedReplica replica : cluster.getReplicas(0)) {
      callDirectly(replica, new SnapshotRequest.RenewSnapshot(1, 0, true));
      callDirectly(replica, new SnapshotRequest.RenewSnapshot(2, 0, true));
    }
  }

  private void retainNamedCut(HostedReplica holder, long id) {
    callDirectly(
        holder,
        new CutRequest.RetainSnapshot(
            new ReadOptions(
                holder.findStatus().closedPosition(), ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
            new RetentionOptions(
                id, SnapshotKind.NAMED, "", "cut-" + id, HOURS.toNanos(1), Long.MAX_VALUE),
            true));
  }
}
