package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonValue;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * All that has changed since a cluster was created. Every process stores one. Each entry only
 * advances, so maps merge in any order, and their exchange needs no quorum. Immutable.
 *
 * @param processes by id, those that were added or are removed. An id is never used again
 * @param shards by shard, the newest configuration that a primary has reported as committed
 * @param primarySite null until one has been set
 */
public record PlacementMap(
    Map<String, Change> processes, Map<Integer, Shard> shards, @Nullable PrimarySite primarySite) {
  public static final PlacementMap EMPTY = new PlacementMap(Map.of(), Map.of());

  /** The life of a process, in order. */
  public enum State {
    ACTIVE,
    LEAVING,
    REMOVED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The site that keeps every primary while it is healthy. Only cluster version 9 has one.
   *
   * @param version 1 for the first choice, and one more with each change
   * @param site empty after it was cleared
   */
  public record PrimarySite(int version, String site) {
    private static final Comparator<@Nullable PrimarySite> ORDER =
        Comparator.nullsFirst(
            Comparator.comparingInt(PrimarySite::version).thenComparing(PrimarySite::site));
  }

  public record Change(ProcessConfig process, State state) {
    /** Within a generation this address stays, so that a process's own topology file prevails. */
    Change merge(Change other) {
      return new Change(
          other.process.generation() > process.generation() ? other.process : process,
          other.state.compareTo(state) > 0 ? other.state : state);
    }
  }

  /**
   * A {@link ShardConfiguration}. A forced recovery can lower the version, but raises the epoch.
   */
  public record Shard(
      long recoveryEpoch,
      long version,
      List<ReplicaSpec> voters,
      ShardConfiguration.@Nullable Move move) {
    private static final long VERSIONS_PER_EPOCH = 1_000_000;

    public static Shard create(long recoveryEpoch, ShardConfiguration configuration) {
      return new Shard(
          recoveryEpoch, configuration.version(), configuration.voters(), configuration.move());
    }

    public ShardConfiguration toConfiguration() {
      return new ShardConfiguration(version, voters, move);
    }

    /** Returns the proposal that abandons the move. */
    public Shard withoutLearner() {
      return create(recoveryEpoch, toConfiguration().withoutLearner());
    }

    /** Returns the sets of voters of which a quorum needs a majority each: two if it is joint. */
    public List<List<ReplicaSpec>> listVoterSets() {
      ShardConfiguration configuration = toConfiguration();
      return configuration.isJoint()
          ? List.of(voters, configuration.getTargetVoters())
          : List.of(voters);
    }

    /** Counts the voters that satisfy {@code condition}, in the voter set that has the fewest. */
    public long countVoters(Predicate<ReplicaSpec> condition) {
      return listVoterSets().stream()
          .mapToLong(voterSet -> voterSet.stream().filter(condition).count())
          .min()
          .orElseThrow();
    }

    /**
     * Like {@link #countVoters}, but also after a move that has begun: the primary makes its
     * learner a voter at any time, and the map follows later.
     */
    public long countVotersThroughMove(Predicate<ReplicaSpec> condition) {
      return Math.min(
          countVoters(condition),
          toConfiguration().getTargetVoters().stream().filter(condition).count());
    }

    /** Orders a shard's configurations. A replica has the number of the one that added it. */
    public long computeSerialNumber() {
      return recoveryEpoch * VERSIONS_PER_EPOCH + version;
    }

    Shard merge(Shard other) {
      return other.computeSerialNumber() > computeSerialNumber() ? other : this;
    }
  }

  public PlacementMap {
    processes = Collections.unmodifiableMap(new TreeMap<>(processes));
    shards = Collections.unmodifiableMap(new TreeMap<>(shards));
  }

  public PlacementMap(Map<String, Change> processes, Map<Integer, Shard> shards) {
    this(processes, shards, null);
  }

  /** Returns the update that makes {@code site} the primary site, or none if it is empty. */
  public PlacementMap createPrimarySiteUpdate(String site) {
    int version = primarySite == null ? 1 : primarySite.version() + 1;
    return new PlacementMap(Map.of(), Map.of(), new PrimarySite(version, site));
  }

  /** Returns the map that only gives {@code state} to {@code processes}. */
  public static PlacementMap create(Collection<ProcessConfig> processes, State state) {
    return new PlacementMap(
        processes.stream()
            .collect(Collectors.toMap(ProcessConfig::id, process -> new Change(process, state))),
        Map.of());
  }

  public PlacementMap merge(PlacementMap other) {
    Map<String, Change> newProcesses = new TreeMap<>(processes);
    other.processes.forEach((id, change) -> newProcesses.merge(id, change, Change::merge));
    Map<Integer, Shard> newShards = new TreeMap<>(shards);
    other.shards.forEach((number, shard) -> newShards.merge(number, shard, Shard::merge));
    boolean isOtherNewer = PrimarySite.ORDER.compare(other.primarySite, primarySite) > 0;
    return new PlacementMap(
        newProcesses, newShards, isOtherNewer ? other.primarySite : primarySite);
  }

  /** Returns the entries that would advance {@code base}. */
  public PlacementMap subtract(PlacementMap base) {
    PlacementMap merged = base.merge(this);
    Map<String, Change> newProcesses = new TreeMap<>(merged.processes);
    newProcesses.entrySet().removeAll(base.processes.entrySet());
    Map<Integer, Shard> newShards = new TreeMap<>(merged.shards);
    newShards.entrySet().removeAll(base.shards.entrySet());
    boolean isSameSite = Objects.equals(merged.primarySite, base.primarySite);
    return new PlacementMap(newProcesses, newShards, isSameSite ? null : merged.primarySite);
  }

  /** Returns a value that two maps share if neither advances the other. */
  public long computeDigest() {
    CRC32C checksum = new CRC32C();
    processes.forEach((id, change) ->
        checksum.update(
            (id + " " + change.state() + " " + change.process().generation() + "\n")
                .getBytes(UTF_8)));
    shards.forEach((number, shard) ->
        checksum.update((number + " " + shard.computeSerialNumber() + "\n").getBytes(UTF_8)));
    if (primarySite != null) {
      checksum.update((primarySite.version() + " " + primarySite.site()).getBytes(UTF_8));
    }
    return checksum.getValue();
  }
}
