package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.LeaseRelease;
import io.cellgate.replication.consensus.RaftMessage.NewerTerm;
import io.cellgate.replication.consensus.RaftMessage.Stamp;
import io.cellgate.replication.consensus.RaftMessage.TimeoutNow;
import io.cellgate.replication.consensus.RaftMessage.VoteKind;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.consensus.RaftMessage.VoteResponse;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An election during the lease of replica 1, which is the primary of term 2. */
final class EarlyElectionTest {
  private static final int OLD_PRIMARY = 1;
  private static final List<Integer> VOTERS = List.of(2, 3);

  @TempDir Path directory;
  private ScriptedReplica node;

  @BeforeEach
  void createReplica() throws IOException {
    node = new ScriptedReplica(directory, /* verified= */ true);
    node.advanceMillis(1000);
  }

  @Test
  void winnerClosesPositionsAtOnceAndDefersAllElseUntilItsPromiseEnds() {
    winElection();
    commitLastEntry();
    node.advanceMillis(200);
    assertThat(node.replica.getClosedPosition().position())
        .isEqualTo(node.replica.clock.getPosition());
    node.advanceMillis(690);
    commitLastEntry();
    assertThat(node.announcedTerms).isEmpty();
    assertThat(node.consensus.hasLease()).isFalse();
    node.advanceMillis(10);
    assertThat(node.announcedTerms).containsExactly(3L);
    assertThat(node.consensus.hasLease()).isTrue();
  }

  @Test
  void winnerWaitsForThePromiseOfAVoterThatHeardThePrimaryLater() {
    receiveEntry(1);
    node.advanceMillis(1000);
    grantVotes(MILLISECONDS.toNanos(500));
    node.advanceMillis(490);
    assertThat(node.announcedTerms).isEmpty();
    node.advanceMillis(10);
    assertThat(node.announcedTerms).containsExactly(3L);
  }

  @Test
  void firstWriteIsALeaseAboveTheLastEntryEvenIfTheClockWasBehind() {
    // The clock is 300 ms above it at the victory, when every promise has ended.
    long lastPosition = node.replica.clock.getPosition() + MILLISECONDS.toNanos(700);
    receiveEntry(lastPosition);
    node.advanceMillis(1000);
    grantVotes(0);
    for (int millis = 0; millis < 1000 && node.announcedTerms.isEmpty(); millis += 10) {
      node.advanceMillis(10);
    }
    assertThat(node.announcedTerms).containsExactly(3L);
    assertThat(node.consensus.tryAppend(new byte[] {1}, Long.MAX_VALUE).position())
        .isGreaterThan(lastPosition + ReplicatedLog.LEASE_NANOS);
    assertThat(node.replica.clock.getMissedNanos()).as("the jump").isLessThan(1000);
  }

  @Test
  void leaseNeedsTheFirstCommitOfTheTerm() {
    winElection();
    node.advanceMillis(900);
    sendAcknowledgements(1);
    assertThat(node.consensus.hasLease()).isFalse();
    commitLastEntry();
    assertThat(node.consensus.hasLease()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void onlyTheReleaseOfThePreviousTermEndsTheDeferral(long releasedTerm, int expectedCount) {
    winElection();
    node.receive(OLD_PRIMARY, new LeaseRelease(releasedTerm, node.log.getId(1)));
    assertThat(node.announcedTerms).hasSize(expectedCount);
  }

  @Test
  void releaseOfARevertedPrimaryDoesNotEndTheDeferral() {
    winElection();
    EntryId otherBranch = new LogEntry(2, 1, 2, new byte[0]).getId();
    node.receive(OLD_PRIMARY, new LeaseRelease(2, EntryId.NONE));
    node.receive(OLD_PRIMARY, new LeaseRelease(2, otherBranch));
    assertThat(node.announcedTerms).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"890, 0", "900, 4"})
  void deposedPrimaryReleasesItsLeaseOnlyAfterItsOwnDeferral(int millis, int expectedCount) {
    winElection();
    node.advanceMillis(millis);
    node.receive(2, new NewerTerm(4));
    assertThat(node.takeSent(LeaseRelease.class))
        .hasSize(expectedCount)
        .allMatch(release -> release.term() == 3);
  }

  @Test
  void deferringPrimaryHandsNothingOver() {
    winElection();
    node.advanceMillis(800);
    commitLastEntry();
    node.consensus.transferPrimary(2);
    node.advanceMillis(90);
    assertThat(node.takeSent(TimeoutNow.class)).isEmpty();
    node.advanceMillis(10);
    assertThat(node.takeSent(TimeoutNow.class)).hasSize(1);
  }

  @Test
  void voterGrantsADeniedPreVoteOnceItSuspectsThePrimaryToo() {
    receiveEntry(1);
    node.receive(2, new VoteRequest(3, VoteKind.PRE_VOTE, 0, node.log.getLast()));
    assertThat(node.takeSent(VoteResponse.class)).map(VoteResponse::granted).containsExactly(false);
    node.suspectedPeers.add(OLD_PRIMARY);
    node.advanceMillis(20);
    assertThat(node.takeSent(VoteResponse.class)).map(VoteResponse::granted).containsExactly(true);
  }

  @Test
  void voterCampaignsAtOnceWhenItsCandidateFailsToo() {
    receiveEntry(1);
    node.suspectedPeers.add(OLD_PRIMARY);
    node.receive(2, new VoteRequest(3, VoteKind.VOTE, 0, node.log.getLast()));
    node.syncLog();
    node.advanceMillis(20);
    assertThat(node.takeSent(VoteRequest.class)).noneMatch(request -> request.term() == 4);
    node.suspectedPeers.add(2);
    node.advanceMillis(1);
    assertThat(node.takeSent(VoteRequest.class)).anyMatch(request -> request.term() == 4);
  }

  @Test
  void grantedPreVoteStandsAlthoughThePrimaryReturns() {
    receiveEntry(1);
    node.suspectedPeers.add(OLD_PRIMARY);
    node.receive(2, new VoteRequest(3, VoteKind.PRE_VOTE, 0, node.log.getLast()));
    node.suspectedPeers.clear();
    receiveEntry(1);
    node.receive(2, new VoteRequest(3, VoteKind.VOTE, 0, node.log.getLast()));
    node.syncLog();
    assertThat(node.takeSent(VoteResponse.class))
        .map(VoteResponse::granted)
        .containsExactly(true, true);
  }

  @Test
  void primaryVotesForACandidateOfTheNextTermThatHasItsLog() {
    winElection();
    node.advanceMillis(900);
    node.receive(2, new VoteRequest(4, VoteKind.VOTE, 0, node.log.getLast()));
    node.syncLog();
    assertThat(node.takeSent(VoteResponse.class)).map(VoteResponse::granted).containsExactly(true);
    assertThat(node.takeSent(VoteRequest.class)).isEmpty();
    assertThat(node.consensus.hasLease()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"890, 4, 0", "900, 5, 0", "900, 4, 4"})
  void primaryCampaignsAgainstAShorterLogOnlyInTheNextTermAndAfterItsDeferral(
      int millis, long term, int expectedCount) {
    winElection();
    node.advanceMillis(millis);
    node.receive(2, new VoteRequest(term, VoteKind.VOTE, 0, node.log.getId(1)));
    assertThat(node.takeSent(VoteRequest.class))
        .hasSize(expectedCount)
        .allMatch(request -> request.term() == 4 && request.kind() == VoteKind.TRANSFER);
  }

  @Test
  void heartbeatJustAfterASlowSyncRenewsTheLease() {
    List<LogEntry> entries = List.of(new LogEntry(2, 1, 1, new byte[0]));
    node.receive(OLD_PRIMARY, createAppend(0, EntryId.NONE, entries));
    node.advanceMillis(240);
    node.syncLog();
    node.advanceMillis(10);
    long sendTime = MILLISECONDS.toNanos(250);
    node.receive(OLD_PRIMARY, createAppend(sendTime, node.log.getLast(), List.of()));
    assertThat(node.takeSent(Acknowledgement.class).getLast().leaseTime()).isEqualTo(sendTime);
  }

  private static Append createAppend(long sendTime, EntryId previous, List<LogEntry> entries) {
    return new Append(
        2, 0, sendTime, previous, TermStarts.NONE, 0, 0, ClosedPosition.NONE, null, entries);
  }

  private void receiveEntry(long position) {
    List<LogEntry> entries = List.of(new LogEntry(2, 1, position, new byte[0]));
    node.receive(OLD_PRIMARY, createAppend(0, EntryId.NONE, entries));
    node.syncLog();
  }

  /** Wins term 3 at the time of the old primary's last append. */
  private void winElection() {
    receiveEntry(1);
    node.suspectedPeers.add(OLD_PRIMARY);
    node.advanceMillis(0);
    grantVotes(0);
  }

  private void grantVotes(long promiseNanos) {
    for (int round = 0; round < 2; round++) {
      VoteRequest request = node.takeSent(VoteRequest.class).getLast();
      VoteResponse response =
          new VoteResponse(
              node.log.getTerm(),
              request,
              true,
              RecoveryState.VERIFIED,
              0,
              EntryId.NONE,
              TermStarts.NONE,
              EntryId.NONE,
              promiseNanos);
      VOTERS.forEach(voter -> node.receive(voter, response));
    }
    node.syncLog();
    assertThat(node.consensus.getPrimaryIndex()).isZero();
  }

  private void commitLastEntry() {
    node.syncLog();
    sendAcknowledgements(node.log.getLast().index());
  }

  private void sendAcknowledgements(long matchIndex) {
    Acknowledgement acknowledgement =
        new Acknowledgement(
            3,
            matchIndex,
            node.log.getId(matchIndex),
            node.replica.toProofTime(node.nanoTime()),
            new Stamp(0, 0),
            RecoveryState.VERIFIED,
            true,
            5);
    VOTERS.forEach(voter -> node.receive(voter, acknowledgement));
  }
}
