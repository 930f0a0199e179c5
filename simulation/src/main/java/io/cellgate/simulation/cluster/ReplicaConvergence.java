package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Page;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads every copy directly, after the last write, and compares the copies of each shard. */
public final class ReplicaConvergence {
  private final SimulatedCluster cluster;
  private final Map<Integer, byte[]> rowsByShard = new HashMap<>();
  private final Map<SimulatedNode, String> unreadCopies = new LinkedHashMap<>();
  private int pendingCount;

  public ReplicaConvergence(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getNodes().forEach(copy -> unreadCopies.put(copy, "no reply"));
  }

  /**
   * Asks the copies that have not answered yet, and describes one of them; null if none is left.
   */
  public @Nullable String poll() {
    if (pendingCount == 0) {
      unreadCopies.keySet().forEach(this::readCopy);
    }
    return unreadCopies.isEmpty()
        ? null
        : "a copy serves no read: " + unreadCopies.entrySet().iterator().next();
  }

  private void readCopy(SimulatedNode copy) {
    SimulatedNode primary = cluster.findPrimary(copy.getShard());
    if (primary == null) {
      return;
    }
    long position = requireNonNull(primary.findStatus()).closedPosition();
    Request.Pin pin = new Request.Pin(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1));
    SimulatedRouter router =
        cluster.getRouters().stream()
            .filter(
                candidate -> candidate.getMachine().getSite().equals(copy.getMachine().getSite()))
            .findFirst()
            .orElseThrow();
    pendingCount++;
    router.call(
        copy,
        List.of(
            new Request.Read(pin, ListProgram.createFullScan(copy.getShard(), Integer.MAX_VALUE))),
        reply -> handleReply(copy, reply));
  }

  private void handleReply(SimulatedNode copy, Reply reply) {
    pendingCount--;
    if (!(reply instanceof Reply.Rows(Page page, _))) {
      unreadCopies.put(copy, reply.toString());
      return;
    }
    unreadCopies.remove(copy);
    if (!Arrays.equals(
        rowsByShard.computeIfAbsent(copy.getShard(), _ -> page.output()), page.output())) {
      throw new InvariantViolation(
          "ReplicaConvergence", copy + " differs from another copy of its shard");
    }
  }
}
