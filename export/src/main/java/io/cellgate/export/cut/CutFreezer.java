package io.cellgate.export.cut;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.topology.NodeSpec;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.FreezeTerms;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Freezes a fresh cut on one copy in each site. After a site loss two holders are left, so one is
 * still a replica even if the other is elected primary.
 */
public final class CutFreezer {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final long PIN_WAIT_NANOS = SECONDS.toNanos(4);
  private static final int REQUIRED_SITE_COUNT = 2;

  private final NodeClient client;
  private final String owner;
  private final Duration lease;
  private final long diskBudgetBytes;

  public CutFreezer(NodeClient client, String owner, Duration lease, long diskBudgetBytes) {
    this.client = client;
    this.owner = owner;
    this.lease = lease;
    this.diskBudgetBytes = diskBudgetBytes;
  }

  /** Freezes a cut at or above {@code minPosition}, trying newer cuts until {@code timeout}. */
  public DurableCut freezeCut(long minPosition, Duration timeout) throws InterruptedException {
    long startNanoTime = System.nanoTime();
    while (true) {
      try {
        return attemptFreeze(minPosition);
      } catch (ExportException e) {
        if (System.nanoTime() - startNanoTime >= timeout.toNanos()) {
          throw new ExportException("cannot freeze a cut: " + e.getMessage(), e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private DurableCut attemptFreeze(long minPosition) {
    Map<NodeSpec, Reply.FrozenList> roles = client.listFrozenCuts();
    List<List<NodeSpec>> candidates =
        IntStream.range(0, client.getTopology().getShardCount())
            .mapToObj(shard -> chooseHolders(shard, roles))
            .toList();
    List<NodeSpec> nodes = candidates.stream().flatMap(List::stream).toList();
    long frozenId = new SecureRandom().nextLong();
    long position = Math.max(minPosition, client.getPosition());
    Map<NodeSpec, Reply> replies =
        client.callAll(
            nodes,
            new Request.Freeze(
                new Request.Pin(position, Cluster.MAX_STALENESS_NANOS, PIN_WAIT_NANOS),
                new FreezeTerms(frozenId, owner, lease.toNanos(), diskBudgetBytes),
                true));
    try {
      return new DurableCut(
          frozenId,
          position,
          candidates.stream().map(copies -> confirmShard(copies, replies)).toList());
    } catch (ExportException e) {
      client.releaseCut(frozenId);
      throw e;
    }
  }

  private List<NodeSpec> chooseHolders(int shard, Map<NodeSpec, Reply.FrozenList> roles) {
    List<NodeSpec> replicas = new ArrayList<>();
    List<NodeSpec> primaries = new ArrayList<>();
    // The copies that are least likely to become the primary come last in the topology.
    for (NodeSpec copy : client.getTopology().getCopies(shard).reversed()) {
      Reply.FrozenList role = roles.get(copy);
      if (role != null && role.readable()) {
        (role.primary() ? primaries : replicas).add(copy);
      }
    }
    if (replicas.isEmpty()) {
      throw new ExportException("shard " + shard + " has no replica that is reachable and current");
    }
    // The primary may be the only current copy of its site. It serves no reads.
    List<NodeSpec> holders = new ArrayList<>(replicas);
    holders.addAll(primaries);
    if (countSites(replicas) >= REQUIRED_SITE_COUNT) {
      Set<String> sites = new HashSet<>();
      holders.removeIf(copy -> !sites.add(copy.site()));
    }
    return holders;
  }

  private static DurableCut.Shard confirmShard(
      List<NodeSpec> copies, Map<NodeSpec, Reply> replies) {
    List<NodeSpec> holders = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    long logIndex = 0;
    for (NodeSpec copy : copies) {
      switch (requireNonNull(replies.get(copy))) {
        case Reply.Reached reached -> {
          logIndex = reached.logIndex();
          holders.add(copy);
        }
        case Reply.Failed failed -> problems.add(failed.error().getMessage());
        case Reply.TooOld _ -> problems.add("The cut was too old for " + copy.id());
        default -> problems.add("Copy " + copy.id() + " is unreachable");
      }
    }
    if (countSites(holders) < Math.min(REQUIRED_SITE_COUNT, countSites(copies))
        || holders.size() < Math.min(REQUIRED_SITE_COUNT, copies.size())) {
      throw new ExportException(String.join("; ", problems));
    }
    return new DurableCut.Shard(logIndex, holders.stream().map(NodeSpec::id).toList());
  }

  private static long countSites(List<NodeSpec> copies) {
    return copies.stream().map(NodeSpec::site).distinct().count();
  }
}
