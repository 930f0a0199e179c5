package io.cellgate.transport.netty;

import java.time.Duration;
import java.util.Set;

/** The injected latency and partitions between sites, as one process applies them. Thread-safe. */
public final class InjectedLinks {
  /** One direction of the link between two sites. */
  public record SiteLink(String fromSite, String toSite) {}

  private final boolean enabled;
  private final long oneWayDelayNanos;
  private volatile Set<String> partitionedSites = Set.of();
  private volatile Set<SiteLink> blockedLinks = Set.of();

  private InjectedLinks(boolean enabled, long oneWayDelayNanos) {
    this.enabled = enabled;
    this.oneWayDelayNanos = oneWayDelayNanos;
  }

  /** Returns links that add nothing to any channel's pipeline. */
  public static InjectedLinks createDisabled() {
    return new InjectedLinks(false, 0);
  }

  public static InjectedLinks create(Duration roundTrip) {
    return new InjectedLinks(true, roundTrip.toNanos() / 2);
  }

  /** Cuts each of {@code sites} off from every other site, replacing the previous partition. */
  public void setPartitionedSites(Set<String> sites) {
    partitionedSites = Set.copyOf(sites);
  }

  /** Stalls the traffic on each of {@code links}, replacing the previous set. */
  public void setBlockedLinks(Set<SiteLink> links) {
    blockedLinks = Set.copyOf(links);
  }

  boolean isEnabled() {
    return enabled;
  }

  long getOneWayDelayNanos() {
    return oneWayDelayNanos;
  }

  boolean isBlocked(String fromSite, String toSite) {
    Set<SiteLink> links = blockedLinks;
    Set<String> sites = partitionedSites;
    return sites.contains(fromSite)
        || sites.contains(toSite)
        || (!links.isEmpty() && links.contains(new SiteLink(fromSite, toSite)));
  }
}
