package io.cellgate.server.placement;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the moves from the present placement to the desired one: no replica on a leaving or failed
 * node, each shard with the voters that belong in each site, and the nodes of a site evenly loaded.
 * It moves as few replicas as it can. Each instance plans once.
 */
public final class MovePlanner {
  /** The primary, its successor, and the replicas that serve reads. */
  private static final int DUTY_COUNT = 3;

  public record Move(ReplicaSpec outgoing, ProcessConfig target) {}

  private final ClusterConfig config;
  private final Function<String, NodeHealth> getHealth;
  private final Predicate<String> isBusy;
  private final Map<String, List<ProcessConfig>> targetsBySite = new HashMap<>();
  private final Set<String> multiHostSites = new HashSet<>();
  private final Map<String, String> hostsByNode = new HashMap<>();

  /** By shard, its voters after the running and the planned moves, except a return. */
  private final List<List<ReplicaSpec>> shards = new ArrayList<>();

  /** The sites of spares and of the voters that they replace, whose loads are temporary. */
  private final Set<String> spareSites = new HashSet<>();

  private final Map<String, Load> loadsByNode = new HashMap<>();
  private final List<Move> moves = new ArrayList<>();

  private static final class Load {
    final List<ReplicaSpec> replicas = new ArrayList<>();
    final int[] countsByDuty = new int[DUTY_COUNT];
  }

  public MovePlanner(ClusterConfig config, Function<String, NodeHealth> getHealth) {
    this(config, getHealth, _ -> false);
  }

  /**
   * @param isBusy whether a node is slow or overloaded, and so the last choice for a repair
   */
  MovePlanner(
      ClusterConfig config, Function<String, NodeHealth> getHealth, Predicate<String> isBusy) {
    this.isBusy = isBusy;
    this.config = config;
    this.getHealth = getHealth;
    config.getNodes().forEach(node -> hostsByNode.put(node.id(), node.host()));
    config.getTopology().getSites().forEach(this::addSite);
    for (int shard = 0; shard < config.getTopology().getShardCount(); shard++) {
      ShardConfiguration configuration = config.getShard(shard).toConfiguration();
      List<ReplicaSpec> voters =
          configuration.hasMove(MoveKind.RETURN)
              ? configuration.voters()
              : configuration.getTargetVoters();
      shards.add(new ArrayList<>(config.getVoterSites(shard).arrangeVoters(voters)));
      Stream.of(configuration.findSpare(), configuration.findReplaced())
          .filter(Objects::nonNull)
          .forEach(replica -> spareSites.add(replica.site()));
      shards.getLast().forEach(this::addLoad);
    }
  }

  /** Returns all moves, the most urgent first. Later ones can depend on earlier ones. */
  public List<Move> planMoves() {
    shards.forEach(this::evacuateShard);
    shards.stream().filter(voters -> !hasSpare(voters)).forEach(this::restoreSites);
    // The initial placement also weighs the links between nodes, so it stays until something
    // changes.
    if (!config.getPlacementMap().processes().isEmpty()
        || shards.stream().anyMatch(this::hasMovedVoter)) {
      config.getTopology().getSites().stream()
          .filter(site -> !spareSites.contains(site))
          .forEach(this::balanceSite);
    }
    return moves;
  }

  private boolean hasSpare(List<ReplicaSpec> voters) {
    return config.getShard(voters.getFirst().shard()).toConfiguration().findSpare() != null;
  }

  private boolean hasMovedVoter(List<ReplicaSpec> voters) {
    int shard = voters.getFirst().shard();
    return !hasSpare(voters)
        && !config
            .getTopology()
            .getInitialReplicas(shard)
            .containsAll(config.getShard(shard).toConfiguration().getTargetVoters());
  }

  /**
   * Returns the node for a spare of the voter {@code replaced}, or null: the least loaded one, in
   * its own site if possible. Later calls count that spare.
   */
  @Nullable ProcessConfig planSpare(ReplicaSpec replaced, Predicate<String> isPreferred) {
    List<ReplicaSpec> voters = config.getShard(replaced.shard()).voters();
    Optional<ProcessConfig> target =
        config.getTopology().getSites().stream()
            .flatMap(site -> findTargets(voters, replaced, site))
            .min(
                Comparator.comparing((ProcessConfig node) -> !isPreferred.test(node.id()))
                    .thenComparing(node -> !node.site().equals(replaced.site()))
                    .thenComparing(node -> isBusy.test(node.id()))
                    .thenComparingInt(this::countReplicas));
    target.ifPresent(node -> getLoad(node.id()).replicas.add(replaced));
    return target.orElse(null);
  }

  /** Returns whether {@code target} may replace {@code outgoing} among {@code voters}. */
  boolean canReplace(List<ReplicaSpec> voters, ReplicaSpec outgoing, ProcessConfig target) {
    List<ReplicaSpec> others =
        voters.stream()
            .filter(voter -> !voter.equals(outgoing) && voter.site().equals(target.site()))
            .toList();
    return voters.contains(outgoing)
        && !outgoing.nodeId().equals(target.id())
        && others.size() < Placement.MAX_REPLICAS_PER_SITE
        && others.stream()
            .noneMatch(voter ->
                voter.nodeId().equals(target.id())
                    || (multiHostSites.contains(target.site())
                        && target.host().equals(hostsByNode.get(voter.nodeId()))));
  }

  /** Returns whether a node of {@code site} that is not busy can replace {@code outgoing}. */
  boolean hasIdleTarget(List<ReplicaSpec> voters, ReplicaSpec outgoing, String site) {
    return findTargets(voters, outgoing, site).anyMatch(node -> !isBusy.test(node.id()));
  }

  private Stream<ProcessConfig> findTargets(
      List<ReplicaSpec> voters, ReplicaSpec outgoing, String site) {
    return requireNonNull(targetsBySite.get(site)).stream()
        .filter(node ->
            getHealth.apply(node.id()) == NodeHealth.AVAILABLE
                && canReplace(voters, outgoing, node));
  }

  /** Returns the shards without a move whose voters need another order, in that order. */
  public List<PlacementMap.Shard> planPreferences() {
    List<PlacementMap.Shard> proposals = new ArrayList<>();
    for (int number = 0; number < shards.size(); number++) {
      PlacementMap.Shard shard = config.getShard(number);
      List<ReplicaSpec> arranged = config.getVoterSites(number).arrangeVoters(shard.voters());
      if (shard.move() == null && !arranged.equals(shard.voters())) {
        proposals.add(
            PlacementMap.Shard.create(
                shard.recoveryEpoch(), shard.toConfiguration().withPreference(arranged)));
      }
    }
    return proposals;
  }

  /** Returns the nodes that the plan leaves with replicas, although they are leaving. */
  public List<String> listStuckNodeIds() {
    return config.getNodes().stream()
        .map(ProcessConfig::id)
        .filter(id -> !isActive(id) && !getLoad(id).replicas.isEmpty())
        .toList();
  }

  private void addSite(String site) {
    List<ProcessConfig> nodes =
        config.getNodes().stream()
            .filter(node -> node.site().equals(site) && isActive(node.id()))
            .toList();
    // A process that was sized for one replica takes another only where there is no other node.
    List<ProcessConfig> sharedNodes =
        nodes.stream().filter(node -> !config.isSingleReplicaNode(node.id())).toList();
    List<ProcessConfig> targets =
        sharedNodes.size() >= Placement.MAX_REPLICAS_PER_SITE ? sharedNodes : nodes;
    targetsBySite.put(site, targets);
    if (targets.stream()
            .map(ProcessConfig::host)
            .filter(host -> !Hosts.isLoopback(host))
            .distinct()
            .count()
        > 1) {
      multiHostSites.add(site);
    }
  }

  /**
   * Begins with the least preferred voter, so that a repair changes no primary. A shard waits for
   * one overdue voter, since it survives the loss of another node meanwhile.
   */
  private void evacuateShard(List<ReplicaSpec> voters) {
    for (ReplicaSpec voter : List.copyOf(voters).reversed()) {
      boolean hasFailed =
          hasFailed(voter.nodeId())
              || (isLost(voter) && voters.stream().filter(this::isLost).count() > 1);
      if ((hasFailed || !isActive(voter.nodeId())) && !tryMove(voter, voter.site()) && hasFailed) {
        for (String site : config.getTopology().getSites()) {
          if (tryMove(voter, site)) {
            break;
          }
        }
      }
    }
  }

  /** A move keeps the index of the voter, and each index has its site. */
  private void restoreSites(List<ReplicaSpec> voters) {
    List<String> sites = config.getVoterSites(voters.getFirst().shard()).sites();
    for (int index = 0; index < voters.size(); index++) {
      String site = sites.get(index);
      if (!voters.get(index).site().equals(site)) {
        tryMove(voters.get(index), site);
      }
    }
  }

  /** Plans a move to the least loaded node of {@code site} that can take it, if there is one. */
  private boolean tryMove(ReplicaSpec outgoing, String site) {
    int duty = getDuty(outgoing);
    Optional<ProcessConfig> target =
        findTargets(shards.get(outgoing.shard()), outgoing, site)
            .min(
                Comparator.comparing(
                        (ProcessConfig node) -> isLost(outgoing) && isBusy.test(node.id()))
                    .thenComparingInt(
                        node -> countReplicas(node) + getLoad(node.id()).countsByDuty[duty]));
    target.ifPresent(node -> addMove(outgoing, node));
    return target.isPresent();
  }

  /** Waits for a node that is starting or restarting, whose share would otherwise move twice. */
  private void balanceSite(String site) {
    List<ProcessConfig> nodes =
        requireNonNull(targetsBySite.get(site)).stream()
            .filter(node -> !hasFailed(node.id()))
            .collect(Collectors.toCollection(ArrayList::new));
    boolean canImprove =
        nodes.stream().allMatch(node -> getHealth.apply(node.id()) == NodeHealth.AVAILABLE);
    // Each move lowers the sum of the squares of the replica counts.
    while (canImprove) {
      nodes.sort(Comparator.comparingInt(this::countReplicas));
      canImprove = tryBalance(nodes);
    }
  }

  private boolean tryBalance(List<ProcessConfig> nodesByLoad) {
    for (ProcessConfig source : nodesByLoad.reversed()) {
      for (ProcessConfig target : nodesByLoad) {
        if (countReplicas(source) - countReplicas(target) < 2) {
          break;
        }
        Load from = getLoad(source.id());
        Load to = getLoad(target.id());
        // The highest shards go first, so that ranges of shards keep sharing their nodes.
        Optional<ReplicaSpec> outgoing =
            from.replicas.stream()
                .filter(replica -> canReplace(shards.get(replica.shard()), replica, target))
                .max(
                    Comparator.comparingInt((ReplicaSpec replica) ->
                            from.countsByDuty[getDuty(replica)] - to.countsByDuty[getDuty(replica)])
                        .thenComparingInt(ReplicaSpec::shard));
        if (outgoing.isPresent()) {
          addMove(outgoing.get(), target);
          return true;
        }
      }
    }
    return false;
  }

  private void addMove(ReplicaSpec outgoing, ProcessConfig target) {
    Load source = getLoad(outgoing.nodeId());
    source.replicas.remove(outgoing);
    source.countsByDuty[getDuty(outgoing)]--;
    List<ReplicaSpec> voters = shards.get(outgoing.shard());
    ReplicaSpec planned =
        new ReplicaSpec("planned-" + moves.size(), target.site(), outgoing.shard(), target.id());
    voters.set(voters.indexOf(outgoing), planned);
    addLoad(planned);
    moves.add(new Move(outgoing, target));
  }

  private void addLoad(ReplicaSpec replica) {
    Load load = getLoad(replica.nodeId());
    load.replicas.add(replica);
    load.countsByDuty[getDuty(replica)]++;
  }

  private int getDuty(ReplicaSpec replica) {
    return Math.min(shards.get(replica.shard()).indexOf(replica), DUTY_COUNT - 1);
  }

  private int countReplicas(ProcessConfig node) {
    return getLoad(node.id()).replicas.size();
  }

  private Load getLoad(String nodeId) {
    return loadsByNode.computeIfAbsent(nodeId, _ -> new Load());
  }

  private boolean isActive(String nodeId) {
    return config.getState(nodeId) == PlacementMap.State.ACTIVE;
  }

  private boolean isLost(ReplicaSpec voter) {
    return getHealth.apply(voter.nodeId()).isOverdueOrFailed();
  }

  private boolean hasFailed(String nodeId) {
    return config.getState(nodeId) == PlacementMap.State.REMOVED
        || getHealth.apply(nodeId) == NodeHealth.FAILED;
  }
}
