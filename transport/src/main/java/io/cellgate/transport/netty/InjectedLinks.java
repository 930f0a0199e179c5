package io.cellgate.transport.netty;

import java.time.Duration;
import java.util.Set;

/** The injected latency and partitions between sites, as one process applies them. Thread-safe. */
public final class InjectedLinks {
  private final boolean enabled;
  private final long oneWayDelayNanos;
  private volatile Set<String> partitionedSites = Set.of();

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

  boolean isEnabled() {
    return enabled;
  }

  long getOneWayDelayNanos() {
    return oneWayDelayNanos;
  }

  boolean isPartitioned(String site, String otherSite) {
    Set<String> sites = partitionedSites;
    return sites.contains(site) || sites.contains(otherSite);
  }
}
