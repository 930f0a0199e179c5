package io.cellgate.replication.consensus;

import static io.cellgate.replication.consensus.Branches.COMMON;
import static io.cellgate.replication.consensus.Branches.FIRST;
import static io.cellgate.replication.consensus.Branches.SECOND;
import static io.cellgate.replication.consensus.Branches.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.DiscardBranch;
import io.cellgate.replication.consensus.RaftMessage.ForkReport;
import io.cellgate.replication.consensus.RaftMessage.Stamp;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.consensus.RaftMessage.VoteResponse;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A candidate and primary with the first of the {@link Branches}. */
final class ForkedPrimaryTest {
  private ScriptedReplica node;

  @BeforeEach
  void startCampaign(@TempDir Path directory) throws IOException {
    node = new ScriptedReplica(directory, /* verified= */ true);
    node.receive(1, createAppend(1, FIRST));
    node.syncLog();
    node.advanceMillis(1000);
    grantVotes(takeRequest(), COMMON.getId(), 2, 3);
  }

  private VoteRequest takeRequest() {
    return node.takeSent(VoteRequest.class).getLast();
  }

  private void grantVotes(VoteRequest request, EntryId last, int... voters) {
    for (int voter : voters) {
      node.receive(
          voter,
          new VoteResponse(
              1, request, true, RecoveryState.VERIFIED, 0, EntryId.NONE, TermStarts.NONE, last, 0));
    }
    node.syncLog();
  }

  private void winElection() {
    grantVotes(takeRequest(), COMMON.getId(), 2, 3);
    node.syncLog();
    assertThat(isPrimary()).isTrue();
  }

  private boolean isPrimary() {
    return node.consensus.getPrimaryIndex() == 0;
  }

  private void acknowledgeEntry(EntryId last, RecoveryState state, int... senders) {
    long leaseTime = node.replica.toProofTime(node.nanoTime());
    for (int sender : senders) {
      node.receive(
          sender,
          new Acknowledgement(2, last.index(), last, leaseTime, new Stamp(0, 0), state, false, 5));
    }
  }

  private void reportFork(String revertedId, RecoveryState state, int... senders) {
    for (int sender : senders) {
      node.receive(sender, new ForkReport(2, 1, COMMON.getId(), revertedId, state));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void voteCountsOnlyIfTheCandidateHasTheLastEntryOfItsVoter(boolean hasEntry) {
    grantVotes(takeRequest(), (hasEntry ? FIRST : SECOND).get(1).getId(), 2, 3);
    assertThat(isPrimary()).isEqualTo(hasEntry);
  }

  @Test
  void candidateThatDivergesFromAMajorityLeavesTimeForOtherCampaigns() {
    grantVotes(takeRequest(), SECOND.getLast().getId(), 2, 3, 4);
    node.advanceMillis(300);
    assertThat(node.takeSent(VoteRequest.class)).isNotEmpty();
    node.receive(1, new VoteRequest(3, RaftMessage.VoteKind.PRE_VOTE, 0, COMMON.getId()));
    node.advanceMillis(800);
    assertThat(node.takeSent(VoteRequest.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"9000, true", "10000, false"})
  void votesExpire(long delayMillis, boolean expectedVictory) {
    VoteRequest request = takeRequest();
    grantVotes(request, COMMON.getId(), 2);
    node.advanceMillis(delayMillis);
    grantVotes(request, COMMON.getId(), 3);
    assertThat(isPrimary()).isEqualTo(expectedVictory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acknowledgementOfAForgottenEntryDeposesInsteadOfCounting(boolean reusesIndex) {
    winElection();
    EntryId termStart = node.log.getLast();
    long position =
        reusesIndex
            ? node.consensus.tryAppend(new byte[] {2}, Long.MAX_VALUE).position()
            : termStart.position() + 1;
    node.syncLog();
    LogEntry forgotten = LogEntry.createNext(termStart, "0", 2, position, new byte[] {1});

    acknowledgeEntry(forgotten.getId(), RecoveryState.VERIFIED, 1, 2, 3, 4);

    assertThat(node.replica.getCommitted()).isEqualTo(EntryId.NONE);
    assertThat(node.consensus.hasLease()).isFalse();
    assertThat(isPrimary()).isFalse();
    assertThat(node.replica.isVerified()).isFalse();
    assertThat(node.hasReportedRevert).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, VERIFIED, true", "false, VERIFIED, false", "true, UNVERIFIED, false"})
  void forkOfItsTermProvesARevertOnlyWithItsOwnElectionAndAVerifiedFollower(
      boolean isOwnElection, RecoveryState state, boolean expectedRevert) {
    winElection();
    EntryId termStart = isOwnElection ? node.log.getLast() : node.log.getLast().withChecksum(1);
    node.receive(2, new ForkReport(2, 2, termStart, "", state));
    assertThat(isPrimary()).isFalse();
    assertThat(node.hasReportedRevert).isEqualTo(expectedRevert);
    assertThat(node.replica.isVerified()).isEqualTo(!expectedRevert);
  }

  /** Replicas 1 and 4 may hold the other branch, and a reverted one may have forgotten it. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0", "'', 0"})
  void permitsDiscardingOnlyABranchThatThreeReplicasCannotHaveHeld(
      String revertedId, int expectedPermissionCount) {
    winElection();
    acknowledgeEntry(node.log.getLast(), RecoveryState.VERIFIED, 2, 3);
    reportFork(revertedId, RecoveryState.VERIFIED, 4);
    assertThat(node.takeSent(DiscardBranch.class)).hasSize(expectedPermissionCount);

    acknowledgeEntry(node.log.getLast(), RecoveryState.VERIFIED, 1);
    reportFork(revertedId, RecoveryState.VERIFIED, 4);
    assertThat(node.takeSent(DiscardBranch.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"VERIFIED, true", "UNVERIFIED, false"})
  void leavesAllQuorumsIfTwoVerifiedReplicasHoldAnotherBranch(
      RecoveryState state, boolean expectedStop) {
    winElection();
    acknowledgeEntry(node.log.getLast(), RecoveryState.VERIFIED, 1, 2);
    reportFork("1", state, 3, 4);
    assertThat(node.takeSent(DiscardBranch.class)).isEmpty();
    assertThat(node.replica.getDiskState() == RecoveryState.FORKED).isEqualTo(expectedStop);
    assertThat(isPrimary()).isEqualTo(!expectedStop);
    assertThat(node.hasReportedRevert).isFalse();
  }
}
