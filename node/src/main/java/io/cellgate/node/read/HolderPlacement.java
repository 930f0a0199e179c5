package io.cellgate.node.read;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides, from the replicas' answers to {@link SnapshotRequest.ListSnapshots}, which should
 * receive a cut.
 */
final class HolderPlacement {
  private static final int REQUIRED_SITE_COUNT = 2;

  /**
   * A reachable replica.
   *
   * @param started whether it holds the cut, or is retaining or receiving it
   * @param holdsNamedCut such a replica is preferred, since an incremental export reads two cuts on
   *     one
   */
  private record Replica(
      ReplicaSpec spec,
      boolean primary,
      boolean readable,
      boolean started,
      boolean durable,
      boolean holdsNamedCut) {}

  private final List<ReplicaSpec> allReplicas;

  /** The replicas that are least likely to become the primary come first. */
  private final List<Replica> reachableReplicas = new ArrayList<>();

  HolderPlacement(long snapshotId, List<ReplicaSpec> allReplicas, Map<ReplicaSpec, Reply> replies) {
    this.allReplicas = allReplicas;
    for (ReplicaSpec spec : allReplicas.reversed()) {
      if (replies.get(spec) instanceof Reply.SnapshotList list) {
        Optional<RetainedSnapshotStatus> status =
            list.cuts().stream().filter(cut -> cut.id() == snapshotId).findFirst();
        reachableReplicas.add(
            new Replica(
                spec,
                list.primary(),
                list.readable(),
                status.isPresent(),
                status.filter(RetainedSnapshotStatus::durable).isPresent(),
                list.cuts().stream().anyMatch(cut -> cut.kind() == SnapshotKind.NAMED)));
      }
    }
  }

  /**
   * Returns the replicas to which {@code source} should offer the cut: for each site without a
   * reachable holder, its candidates with the best first. A primary is a source only if no replica
   * is.
   */
  Collection<List<ReplicaSpec>> findCandidatesBySite(ReplicaSpec source) {
    List<Replica> holders = reachableReplicas.stream().filter(Replica::durable).toList();
    if (holders.stream().anyMatch(replica -> replica.primary() && replica.spec().equals(source))
        && !holders.stream().allMatch(Replica::primary)) {
      return List.of();
    }
    Set<String> sites =
        holders.stream().map(replica -> replica.spec().site()).collect(Collectors.toSet());
    return reachableReplicas.stream()
        .filter(
            replica -> !sites.contains(replica.spec().site()) && isCandidate(replica, sites.size()))
        .sorted(
            Comparator.comparing((Replica replica) -> !replica.started())
                .thenComparing(Replica::primary)
                .thenComparing(replica -> !replica.holdsNamedCut()))
        .map(Replica::spec)
        .collect(Collectors.groupingBy(ReplicaSpec::site, TreeMap::new, Collectors.toList()))
        .values();
  }

  /** A replica that is still catching up needs its bandwidth for that. */
  private boolean isCandidate(Replica replica, int holderSiteCount) {
    boolean aloneInSite =
        allReplicas.stream().filter(other -> other.site().equals(replica.spec().site())).count()
            == 1;
    return replica.started()
        || (replica.readable()
            && (!replica.primary() || aloneInSite || holderSiteCount < REQUIRED_SITE_COUNT));
  }
}
