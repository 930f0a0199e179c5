package io.cellgate.replication.consensus;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** A {@link ShardConfiguration} in the indexes of one replica's {@link PeerTable}. Immutable. */
public final class Membership {
  final ShardConfiguration configuration;

  /** In the order of {@link ShardConfiguration#getMembers}, which is that of preference. */
  final int[] members;

  /** The members without a learner. */
  final int[] voters;

  /** The sets of voters that each need a quorum: one, or two in a joint configuration. */
  final int[][] halves;

  private final int[] targetVoters;

  /** See {@link ShardConfiguration#findSpare}; -1 if there is none. */
  private final int spare;

  Membership(ShardConfiguration configuration, PeerTable peers) {
    this.configuration = configuration;
    members = register(configuration.getMembers(), peers);
    targetVoters = register(configuration.getTargetVoters(), peers);
    ReplicaSpec spareSpec = configuration.findSpare();
    spare = spareSpec == null ? -1 : peers.register(spareSpec);
    int[] oldVoters = register(configuration.voters(), peers);
    voters = configuration.isJoint() ? members : oldVoters;
    halves =
        configuration.isJoint() ? new int[][] {oldVoters, targetVoters} : new int[][] {oldVoters};
  }

  private static int[] register(List<ReplicaSpec> specs, PeerTable peers) {
    return specs.stream().mapToInt(peers::register).toArray();
  }

  public ShardConfiguration getConfiguration() {
    return configuration;
  }

  public List<Integer> getMembers() {
    return Arrays.stream(members).boxed().toList();
  }

  /** Returns the index of {@code replica} among the members, or -1. */
  public int findMemberIndex(int replica) {
    return indexOf(members, replica);
  }

  /**
   * Returns the preference of {@code replica} as primary, from 0. One that is no member is last.
   */
  int getRank(int replica) {
    int memberIndex = findMemberIndex(replica);
    return memberIndex < 0 ? members.length : memberIndex;
  }

  boolean isVoter(int replica) {
    return indexOf(voters, replica) >= 0;
  }

  public boolean isSpare(int replica) {
    return replica == spare;
  }

  /** Returns whether {@code replica} is a voter, and stays one after the move. */
  boolean isLastingVoter(int replica) {
    return isVoter(replica) && indexOf(targetVoters, replica) >= 0;
  }

  /**
   * Returns whether {@code selection} and {@code extraCount} others are a majority of the old or of
   * the new voters.
   */
  boolean isMajorityOfAnyHalf(IntPredicate selection, int extraCount) {
    return Arrays.stream(halves)
        .anyMatch(half ->
            Arrays.stream(half).filter(selection).count() + extraCount
                >= Quorum.getMajority(half.length));
  }

  private static int indexOf(int[] replicas, int replica) {
    for (int index = 0; index < replicas.length; index++) {
      if (replicas[index] == replica) {
        return index;
      }
    }
    return -1;
  }
}
