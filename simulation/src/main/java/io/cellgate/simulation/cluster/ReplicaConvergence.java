package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Page;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads every replica directly, after the last write, and compares the replicas of each shard. */
public final class ReplicaConvergence {
  private final SimulatedCluster cluster;
  private final Map<Integer, byte[]> rowsByShard = new HashMap<>();
  private final Map<HostedReplica, String> unreadReplicas = new LinkedHashMap<>();
  private int pendingCount;

  public ReplicaConvergence(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getReplicas().forEach(replica -> unreadReplicas.put(replica, "no reply"));
  }

  /**
   * Asks the replicas that have not answered yet, and describes one of them; null if none is left.
   */
  public @Nullable String poll() {
    if (pendingCount == 0) {
      unreadReplicas.keySet().forEach(this::readReplica);
    }
    return unreadReplicas.isEmpty()
        ? null
        : "a replica serves no read: " + unreadReplicas.entrySet().iterator().next();
  }

  private void readReplica(HostedReplica replica) {
    HostedReplica primary = cluster.findPrimary(replica.getShard());
    if (primary == null) {
      return;
    }
    long position = requireNonNull(primary.findStatus()).closedPosition();
    ReadOptions options =
        new ReadOptions(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1));
    SimulatedRouter router =
        cluster.getRouters().stream()
            .filter(candidate ->
                candidate.getMachine().getSite().equals(replica.getMachine().getSite()))
            .findFirst()
            .orElseThrow();
    pendingCount++;
    router.call(
        replica,
        List.of(
            new CutRequest.Read(
                options, ListProgram.createFullScan(replica.getShard(), Integer.MAX_VALUE))),
        reply -> handleReply(replica, reply));
  }

  private void handleReply(HostedReplica replica, Reply reply) {
    pendingCount--;
    if (!(reply instanceof Reply.Rows(Page page, _))) {
      unreadReplicas.put(replica, reply.toString());
      return;
    }
    unreadReplicas.remove(replica);
    if (!Arrays.equals(
        rowsByShard.computeIfAbsent(replica.getShard(), _ -> page.output()), page.output())) {
      throw new InvariantViolation(
          "ReplicaConvergence", replica + " differs from another replica of its shard");
    }
  }
}
