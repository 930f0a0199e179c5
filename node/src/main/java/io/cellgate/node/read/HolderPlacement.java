package io.cellgate.node.read;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.transport.protocol.FrozenCutStatus;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Decides, from the copies' answers to {@link Request.ListFrozen}, which should receive a cut. */
final class HolderPlacement {
  private static final int REQUIRED_SITE_COUNT = 2;

  /**
   * A reachable copy.
   *
   * @param started whether it holds the cut, or is freezing or receiving it
   */
  private record Copy(
      NodeSpec spec, boolean primary, boolean readable, boolean started, boolean durable) {}

  private final List<NodeSpec> allCopies;

  /** The copies that are least likely to become the primary come first. */
  private final List<Copy> reachableCopies = new ArrayList<>();

  HolderPlacement(long frozenId, List<NodeSpec> allCopies, Map<NodeSpec, Reply> replies) {
    this.allCopies = allCopies;
    for (NodeSpec spec : allCopies.reversed()) {
      if (replies.get(spec) instanceof Reply.FrozenList list) {
        Optional<FrozenCutStatus> status =
            list.cuts().stream().filter(cut -> cut.id() == frozenId).findFirst();
        reachableCopies.add(
            new Copy(
                spec,
                list.primary(),
                list.readable(),
                status.isPresent(),
                status.filter(FrozenCutStatus::durable).isPresent()));
      }
    }
  }

  /**
   * Returns the copies to which {@code source} should offer the cut: for each site without a
   * reachable holder, its candidates with the best first. A primary is a source only if no replica
   * is.
   */
  Collection<List<NodeSpec>> findCandidatesBySite(NodeSpec source) {
    List<Copy> holders = reachableCopies.stream().filter(Copy::durable).toList();
    if (holders.stream().anyMatch(copy -> copy.primary() && copy.spec().equals(source))
        && !holders.stream().allMatch(Copy::primary)) {
      return List.of();
    }
    Set<String> sites =
        holders.stream().map(copy -> copy.spec().site()).collect(Collectors.toSet());
    return reachableCopies.stream()
        .filter(copy -> !sites.contains(copy.spec().site()) && isCandidate(copy, sites.size()))
        .sorted(Comparator.comparing((Copy copy) -> !copy.started()).thenComparing(Copy::primary))
        .map(Copy::spec)
        .collect(Collectors.groupingBy(NodeSpec::site, TreeMap::new, Collectors.toList()))
        .values();
  }

  /** A copy that is still catching up needs its bandwidth for that. */
  private boolean isCandidate(Copy copy, int holderSiteCount) {
    boolean aloneInSite =
        allCopies.stream().filter(other -> other.site().equals(copy.spec().site())).count() == 1;
    return copy.started()
        || (copy.readable()
            && (!copy.primary() || aloneInSite || holderSiteCount < REQUIRED_SITE_COUNT));
  }
}
