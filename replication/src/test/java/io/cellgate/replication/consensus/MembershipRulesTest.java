package io.cellgate.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.Stamp;
import io.cellgate.replication.consensus.RaftMessage.TimeoutNow;
import io.cellgate.replication.consensus.RaftMessage.VoteKind;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.consensus.RaftMessage.VoteResponse;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of a move in which replica 5 replaces replica 4, one message at a time. */
final class MembershipRulesTest {
  private static final ShardConfiguration LEARNING =
      new ShardConfiguration(0, ScriptedReplica.VOTERS, null)
          .withLearner(ScriptedReplica.SPECS.get(5), "4");
  private static final ShardConfiguration JOINT = LEARNING.advanceMove();
  private static final List<ShardConfiguration> STEPS =
      List.of(LEARNING, JOINT, JOINT.advanceMove());

  @TempDir Path directory;
  private ScriptedReplica node;

  /**
   * Starts replica {@code index} with the first {@code stepCount} steps, all but the last
   * committed.
   */
  private void startReplica(int index, int stepCount) throws IOException {
    node = new ScriptedReplica(directory, index, /* verified= */ true);
    List<LogEntry> entries =
        IntStream.rangeClosed(1, stepCount)
            .mapToObj(step -> new LogEntry(1, step, step, STEPS.get(step - 1).encode()))
            .toList();
    node.receive(
        1,
        new Append(
            1,
            0,
            0,
            EntryId.NONE,
            TermStarts.NONE,
            Math.max(0, stepCount - 1),
            0,
            ClosedPosition.NONE,
            null,
            entries));
    node.syncLog();
  }

  private void grantVotes(VoteRequest request, int... voters) {
    for (int voter : voters) {
      node.receive(voter, new VoteResponse(1, request, true, RecoveryState.VERIFIED, 0));
    }
    node.syncLog();
  }

  private VoteRequest takeRequest() {
    return node.takeSent(VoteRequest.class).getLast();
  }

  private void acknowledge(RecoveryState state, int... senders) {
    for (int sender : senders) {
      node.receive(
          sender,
          new Acknowledgement(
              node.log.getTerm(),
              node.log.getLast().index(),
              node.log.getLast(),
              node.nanoTime(),
              new Stamp(0, 0),
              state,
              true,
              5));
    }
  }

  private void winElection(int... voters) {
    node.advanceMillis(2000);
    grantVotes(takeRequest(), voters);
    grantVotes(takeRequest(), voters);
    node.syncLog();
  }

  /** After a power loss everywhere, all five must vote, so only the longest log can win. */
  @ParameterizedTest
  @CsvSource({"5, 1", "4, 3"})
  void learnerOrRemovedReplicaCampaignsLastWithoutCountingItselfAndHandsOver(
      int index, int stepCount) throws IOException {
    startReplica(index, stepCount);
    node.advanceMillis(1600);
    assertThat(node.takeSent(VoteRequest.class)).isEmpty();
    node.advanceMillis(400);
    grantVotes(takeRequest(), 0, 1, 2);
    VoteRequest request = takeRequest();
    grantVotes(request, 0, 1);
    assertThat(node.consensus.getPrimaryIndex()).isNegative();
    grantVotes(request, 2);
    assertThat(node.consensus.getPrimaryIndex()).isEqualTo(index);

    node.syncLog();
    acknowledge(RecoveryState.VERIFIED, 0, 1);
    assertThat(node.replica.getCommitted().index()).isLessThan(stepCount);
    for (int round = 0; round < 4 && node.consensus.getPrimaryIndex() >= 0; round++) {
      node.advanceMillis(250);
      node.syncLog();
      acknowledge(RecoveryState.VERIFIED, 0, 1, 2);
      // A primary that does not apply its entries would hand over for that reason.
      if (node.replica.getCommitted().index() > 0) {
        node.replica.pullEntry(node.replica.getCommitted().index());
      }
    }
    assertThat(node.takeSent(TimeoutNow.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 0", "4, 3, 0", "0, 0, 6"})
  void replicaVotesWhateverItsConfigurationSays(int index, int stepCount, int candidate)
      throws IOException {
    startReplica(index, stepCount);
    node.advanceMillis(810);
    node.receive(candidate, new VoteRequest(2, VoteKind.VOTE, 0, node.log.getLast()));
    node.syncLog();

    assertThat(node.takeSent(VoteResponse.class)).singleElement().matches(VoteResponse::granted);
  }

  @Test
  void learnerVotesForNoOneDuringTheLeaseThatItPromised() throws IOException {
    startReplica(5, 1);
    node.advanceMillis(700);
    node.receive(0, new VoteRequest(2, VoteKind.VOTE, 0, node.log.getLast()));
    node.syncLog();

    assertThat(node.takeSent(VoteResponse.class))
        .singleElement()
        .matches(response -> !response.granted());
  }

  @Test
  void uncommittedJointConfigurationAlreadyNeedsBothHalves() throws IOException {
    startReplica(0, 2);
    node.advanceMillis(2000);
    grantVotes(takeRequest(), 1, 4);

    assertThat(node.log.getTerm()).isOne();
  }

  /** Voters 1 to 3 are in both halves, 4 only in the old one, and 5 only in the new one. */
  @ParameterizedTest
  @CsvSource({"1, 2, 4, false", "1, 2, 5, false", "1, 4, 5, true"})
  void unverifiedCandidateDoesNotWinAgainstUnconfirmedMajorityOfEitherHalf(
      int first, int second, int third, boolean expectedVictory) throws IOException {
    node = new ScriptedReplica(directory, 0, /* verified= */ false);
    // A snapshot leaves the log with no term starts, so it can confirm no voter's commit.
    node.replica.resumeAfter(new EntryId(1, 9, 9), JOINT.encode());
    node.log.setTerm(1);
    node.syncLog();
    node.advanceMillis(2000);
    VoteRequest request = takeRequest();
    List<Integer> verifiedVoters = List.of(first, second, third);
    for (int voter = 1; voter <= 5; voter++) {
      RecoveryState state =
          verifiedVoters.contains(voter) ? RecoveryState.VERIFIED : RecoveryState.UNVERIFIED;
      node.receive(
          voter,
          new VoteResponse(
              1, request, true, state, 0, new EntryId(1, 5, 5), TermStarts.NONE, EntryId.NONE, 0));
    }
    assertThat(node.log.getTerm()).isEqualTo(expectedVictory ? 2 : 1);
  }

  @Test
  void unverifiedLearnerIsNotPromoted() throws IOException {
    startReplica(0, 1);
    winElection(1, 2);
    acknowledge(RecoveryState.VERIFIED, 1, 2);
    acknowledge(RecoveryState.UNVERIFIED, 5);
    assertThat(node.replica.getMembership().configuration).isEqualTo(LEARNING);

    acknowledge(RecoveryState.VERIFIED, 5);
    assertThat(node.replica.getMembership().configuration).isEqualTo(JOINT);
  }

  @Test
  void unverifiedSpareIsNotPromoted() throws IOException {
    startReplica(0, 0);
    winElection(1, 2);
    acknowledge(RecoveryState.VERIFIED, 1, 2);
    ShardConfiguration learning =
        node.replica.getMembership().configuration.withSpare(ScriptedReplica.SPECS.get(5), "4");
    assertThat(node.consensus.changeConfiguration(learning)).isNull();
    node.syncLog();
    acknowledge(RecoveryState.VERIFIED, 1, 2);
    acknowledge(RecoveryState.UNVERIFIED, 5);
    assertThat(node.replica.getMembership().configuration).isEqualTo(learning);

    acknowledge(RecoveryState.VERIFIED, 5);
    assertThat(node.replica.getMembership().configuration).isEqualTo(learning.advanceMove());
  }

  @Test
  void newPrimaryChangesNothingBeforeItsFirstEntryCommits() throws IOException {
    startReplica(0, 0);
    winElection(1, 2);
    assertThat(node.consensus.changeConfiguration(LEARNING)).contains("not committed yet");

    acknowledge(RecoveryState.VERIFIED, 1, 2);
    assertThat(node.consensus.changeConfiguration(LEARNING)).isNull();
  }

  /** Three verified replicas of the six would be two old ones and the incoming one. */
  @Test
  void eachHalfNeedsItsOwnVerifiedMajority() {
    Quorum quorum = new Quorum(new Membership(JOINT, new PeerTable()));
    for (int replica : new int[] {0, 1, 5}) {
      quorum.set(replica, RecoveryState.VERIFIED, 1);
    }
    quorum.set(2, RecoveryState.UNVERIFIED, 1);
    assertThat(quorum.getValue()).isEqualTo(Quorum.NONE);

    quorum.set(4, RecoveryState.VERIFIED, 1);
    assertThat(quorum.getValue()).isOne();
  }
}
