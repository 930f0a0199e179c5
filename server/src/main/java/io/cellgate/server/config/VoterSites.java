package io.cellgate.server.config;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The sites in which one shard's voters belong. See journal/primary-site.md.
 *
 * @param sites that of each voter, in order of preference as primary
 * @param hasPrimarySite whether the first of {@code sites} is the cluster's primary site
 */
public record VoterSites(List<String> sites, boolean hasPrimarySite) {
  /** {@code primarySite} may be empty. It takes the place of the least preferred other voter. */
  static VoterSites create(List<ReplicaSpec> initialVoters, String primarySite) {
    List<String> initialSites = initialVoters.stream().map(ReplicaSpec::site).toList();
    if (primarySite.isEmpty()) {
      return new VoterSites(initialSites, false);
    }
    Stream<String> otherSites = initialSites.stream().filter(site -> !site.equals(primarySite));
    return new VoterSites(
        Stream.concat(
                Collections.nCopies(Placement.MAX_REPLICAS_PER_SITE, primarySite).stream(),
                otherSites)
            .limit(Placement.REPLICA_COUNT)
            .toList(),
        true);
  }

  /**
   * Returns {@code voters} in an order that puts as many as possible at an index of their site, and
   * one of the primary site first. It keeps their order if that does so already.
   */
  public List<ReplicaSpec> arrangeVoters(List<ReplicaSpec> voters) {
    List<ReplicaSpec> remaining = new ArrayList<>(voters);
    ReplicaSpec[] arranged = new ReplicaSpec[sites.size()];
    for (int index = 0; index < arranged.length; index++) {
      int siteIndex = remaining.stream().map(ReplicaSpec::site).toList().indexOf(sites.get(index));
      if (siteIndex >= 0) {
        arranged[index] = remaining.remove(siteIndex);
      }
    }
    for (int index = 0; index < arranged.length; index++) {
      if (arranged[index] == null) {
        arranged[index] = remaining.removeFirst();
      }
    }
    boolean isBetter =
        countMatches(List.of(arranged)) > countMatches(voters)
            || (hasPrimarySite && !voters.getFirst().site().equals(arranged[0].site()));
    return isBetter ? List.of(arranged) : voters;
  }

  private long countMatches(List<ReplicaSpec> voters) {
    return IntStream.range(0, sites.size())
        .filter(index -> voters.get(index).site().equals(sites.get(index)))
        .count();
  }
}
