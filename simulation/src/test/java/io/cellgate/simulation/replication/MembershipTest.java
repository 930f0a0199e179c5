package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.peer.PeerLinks;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Scripted moves. The nodes 0 to 4 are the voters in the sites a, a, b, b and c, and 5 to 8 are
 * free nodes in a, b, c and c. Removed replicas keep running.
 */
final class MembershipTest {
  private final SimulatedShard shard = SimulatedShard.create().addSpareNodes();
  private final SimulatedController controller =
      new SimulatedController(shard, () -> HOURS.toNanos(1));

  @BeforeEach
  void startWrites() {
    shard.startWrites();
    shard.runFor(1000);
  }

  private SimulatedReplica getNode(int index) {
    return shard.getReplica(index);
  }

  private SimulatedReplica getPrimary() {
    shard.waitUntil("a primary", () -> shard.getPrimaryIndex() >= 0);
    return getNode(shard.getPrimaryIndex());
  }

  private String requestMove(int outgoingIndex, int nodeIndex) {
    return controller.startMove(getPrimary(), getNode(outgoingIndex).spec, getNode(nodeIndex));
  }

  private void moveReplica(int outgoingIndex, int nodeIndex) {
    assertThat(requestMove(outgoingIndex, nodeIndex)).isNull();
    waitUntilVoter(nodeIndex);
    shard.runFor(200);
  }

  private void waitUntilVoter(int nodeIndex) {
    shard.waitUntil(
        "a committed move",
        () -> controller.getCommitted().voters().contains(getNode(nodeIndex).spec));
  }

  /** Runs {@code action} once, just after a primary first sends a matching configuration. */
  private void runWhenSent(Predicate<ShardConfiguration> filter, Runnable action) {
    boolean[] done = {false};
    shard.network.addSendListener((_, _, message) -> {
      if (!done[0]
          && message instanceof PeerLinks.Envelope envelope
          && envelope.message() instanceof Append append
          && append.entries().stream()
              .filter(entry -> ShardConfiguration.isEntry(entry.payload()))
              .anyMatch(entry -> filter.test(ShardConfiguration.decode(entry.payload())))) {
        done[0] = true;
        action.run();
      }
    });
    shard.waitUntil("a configuration", () -> done[0]);
  }

  private void assertCommits() {
    EntryId entry = shard.write(getPrimary(), 10);
    shard.waitUntil("a commit", () -> shard.invariants.isCommitted(entry));
  }

  @Test
  void shardReplacesEveryReplicaAndLosesNoWrite() {
    SimulatedController deleting = new SimulatedController(shard, () -> 0);
    for (int[] move : new int[][] {{0, 5}, {1, 0}, {2, 6}, {3, 2}, {4, 7}}) {
      assertThat(deleting.startMove(getPrimary(), getNode(move[0]).spec, getNode(move[1])))
          .isNull();
      shard.waitUntil("a deletion", () -> getNode(move[0]).spec == null);
      shard.runFor(500);
    }
    shard.stopWrites();
    shard.runFor(10_000);

    assertThat(deleting.getCommitted().voters())
        .map(ReplicaSpec::nodeId)
        .containsExactly("a-2", "a-0", "b-2", "b-0", "c-1");
    assertThat(getPrimary()).as("the primary after failback").isEqualTo(getNode(5));
    assertThat(getNode(5).getCounter("replication_snapshots_installed_total")).isOne();
    assertThat(shard.writes).allMatch(shard.invariants::isCommitted);
  }

  @Test
  void outgoingPrimaryHandsOverBeforeTheMoveContinues() {
    assertThat(requestMove(0, 5)).isNull();
    runWhenSent(
        ShardConfiguration::isJoint, () -> assertThat(shard.getPrimaryIndex()).isPositive());
  }

  @Test
  void repairAfterASiteLossSurvivesAnotherLostNode() {
    shard.getReplicas(0, 1, 5).forEach(SimulatedReplica::powerOff);
    shard.runFor(3000);
    moveReplica(0, 7);
    getNode(2).powerOff();
    shard.runFor(3000);

    assertCommits();
  }

  @Test
  void primaryRefusesMovesThatBreakThePlacementRule() {
    ShardConfiguration current = getPrimary().log.getConfiguration();
    ReplicaSpec onVoterNode = ReplicaSpec.createAdded(0, 99, "c", "c-0");

    assertThat(requestMove(4, 5)).isEqualTo("site a would have 3 voters; the limit is 2");
    assertThat(getPrimary().log.changeConfiguration(current.withLearner(onVoterNode, "a-1")))
        .isEqualTo("node c-0 already hosts the voter c-0");
    assertThat(
            getPrimary()
                .log
                .changeConfiguration(current.withPreference(current.voters().subList(0, 4))))
        .isEqualTo("voters change only through a learner");
    assertThat(
            getPrimary()
                .log
                .changeConfiguration(
                    current.withLearner(ReplicaSpec.createAdded(0, 99, "c", "c-1"), "x")))
        .isEqualTo("x is not a voter");
    assertThat(getNode(1).log.changeConfiguration(current.withoutLearner()))
        .isEqualTo("a-1 is not the primary");
  }

  @Test
  void delayedRequestDoesNotBringBackARemovedLearner() {
    getNode(7).kill();
    assertThat(requestMove(4, 7)).isNull();
    ShardConfiguration request = getPrimary().log.getConfiguration();
    assertThat(getPrimary().log.changeConfiguration(request.withoutLearner()))
        .contains("not committed yet");
    shard.runFor(200);
    assertThat(requestMove(3, 6)).startsWith("the shard already has the learner");
    assertThat(getPrimary().log.changeConfiguration(request.withoutLearner())).isNull();
    shard.runFor(200);

    assertThat(getPrimary().log.changeConfiguration(request))
        .isEqualTo("the request is for version 0, and the configuration has version 2");
  }

  @Test
  void newPreferenceMovesThePrimary() {
    ShardConfiguration current = getPrimary().log.getConfiguration();
    assertThat(
            getPrimary()
                .log
                .changeConfiguration(current.withPreference(current.voters().reversed())))
        .isNull();
    shard.runFor(10_000);

    assertThat(getPrimary()).isEqualTo(getNode(4));
  }

  @Test
  void unreachableLearnerIsDropped() {
    getNode(7).kill();
    requestMove(4, 7);
    shard.runFor(29_000);
    assertThat(controller.getCommitted().isLearner(getNode(7).spec.id())).isTrue();
    shard.runFor(2000);

    assertThat(controller.getCommitted().getMembers()).isEqualTo(shard.topology.getReplicas());
  }

  @Test
  void learnerThatAnswersWithoutCatchingUpIsNeitherPromotedNorDropped() {
    getNode(7).disk.setFull(true);
    requestMove(4, 7);
    shard.runFor(35_000);
    assertThat(controller.getCommitted().isLearner(getNode(7).spec.id())).isTrue();

    getNode(7).disk.setFull(false);
    waitUntilVoter(7);
  }

  @Test
  void learnerThatStopsAnsweringIsNotPromoted() {
    SimulatedReplica learner = getNode(7);
    shard.stopWrites();
    requestMove(4, 7);
    shard.waitUntil("a start", learner::isAlive);
    // Otherwise it would be promoted as soon as it is verified.
    learner.log.setDraining(true);
    shard.runFor(20_000);
    assertThat(learner.isVerified()).isTrue();
    learner.powerOff();
    shard.runFor(15_000);

    assertThat(controller.getCommitted().isLearner(learner.spec.id())).isTrue();
  }

  @Test
  void learnerGivesNoCommitAndNoLease() {
    requestMove(4, 7);
    shard.waitUntil("a start", getNode(7)::isAlive);
    getNode(7).log.setDraining(true);
    shard.waitUntil("verification", getNode(7)::isVerified);
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::powerOff);
    shard.runFor(100);
    EntryId entry = shard.write(getNode(0), 10);
    shard.runFor(900);

    assertThat(shard.invariants.isCommitted(entry)).isFalse();
    assertThat(getNode(0).log.hasLease()).isFalse();
  }

  /** Cuts 0, 1 and {@code thirdIndex} off from the others when 7 starts to replace 4. */
  private Cancellable isolateInJointConfiguration(int thirdIndex) {
    Cancellable[] partition = {null};
    requestMove(4, 7);
    runWhenSent(
        ShardConfiguration::isJoint,
        () -> partition[0] = shard.isolate(shard.getReplicas(0, 1, thirdIndex)));
    return partition[0];
  }

  private void assertJointEntryStaysUncommitted() {
    shard.runFor(5000);
    assertThat(getNode(0).log.getConfiguration().isJoint()).isTrue();
    assertThat(getNode(0).log.getCommittedConfiguration().isJoint()).isFalse();
    assertThat(getNode(0).log.hasLease()).isFalse();
  }

  @Test
  void oldVotersAloneCommitNothingInAJointConfiguration() {
    Cancellable partition = isolateInJointConfiguration(4);
    assertJointEntryStaysUncommitted();

    partition.cancel();
    waitUntilVoter(7);
  }

  @Test
  void newVotersAloneCommitNothingInAJointConfiguration() {
    Cancellable partition = isolateInJointConfiguration(7);
    assertJointEntryStaysUncommitted();
    assertThat(shard.getPrimaryIndex()).as("the primary of the old voters").isBetween(2, 4);

    partition.cancel();
    waitUntilVoter(7);
    shard.waitUntilHealthy();
  }

  @Test
  void replacedConfigurationEntryIsForgotten() {
    Cancellable partition = shard.isolate(shard.getReplicas(0, 1));
    requestMove(4, 7);
    shard.runFor(500);
    assertThat(getNode(1).log.getConfiguration().version()).isOne();
    shard.runFor(1000);
    partition.cancel();
    shard.runFor(1000);
    assertThat(getNode(1).log.getConfiguration().version()).isZero();

    getNode(1).restart();
    assertThat(getNode(1).log.getConfiguration().version()).isZero();
  }

  @Test
  void restartFindsTheConfigurationInTheLogOrInTheStateMachine() {
    getNode(1).stateMachine.setApplySuspended(true);
    moveReplica(4, 7);
    shard.runFor(100);
    getNode(1).restart();
    assertThat(getNode(1).log.getConfiguration()).isEqualTo(controller.getCommitted());

    shard.runFor(10_000);
    getNode(1).restart();
    assertThat(getNode(1).log.getConfiguration()).isEqualTo(controller.getCommitted());
  }

  @Test
  void snapshotCarriesTheConfigurationToAReplicaThatDoesNotKnowItsPrimary() {
    getNode(3).kill();
    moveReplica(0, 5);
    shard.runFor(10_000);
    assertThat(getPrimary()).isEqualTo(getNode(5));
    shard.committedVoters.subList(1, shard.committedVoters.size()).clear();
    getNode(3).start();
    shard.waitUntil(
        "a snapshot", () -> getNode(3).getCounter("replication_snapshots_installed_total") > 0);

    assertThat(getPrimary()).isEqualTo(getNode(5));
    assertThat(getNode(3).log.getConfiguration()).isEqualTo(controller.getCommitted());
  }

  @Test
  void replicaVotesForACandidateThatItsConfigurationLacks() {
    getNode(3).kill();
    moveReplica(4, 7);
    moveReplica(2, 6);
    shard.committedVoters.subList(1, shard.committedVoters.size()).clear();
    shard.getReplicas(0, 1, 2, 4).forEach(SimulatedReplica::powerOff);
    getNode(3).start();
    shard.runFor(100);
    assertThat(getNode(3).log.getConfiguration().version()).isZero();

    assertThat(getPrimary()).isIn(shard.getReplicas(6, 7));
    assertCommits();
  }

  @Test
  void removedReplicaDisturbsNoPrimaryAndStopsCampaigning() {
    moveReplica(4, 7);
    int electionCount = shard.invariants.getElectionCount();
    shard.runFor(15_000);
    int[] requestCount = {0};
    shard.network.addSendListener((_, _, message) -> {
      if (message instanceof PeerLinks.Envelope envelope
          && envelope.message() instanceof VoteRequest) {
        requestCount[0]++;
      }
    });
    shard.runFor(5000);

    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
    assertThat(requestCount[0]).isZero();
  }
}
