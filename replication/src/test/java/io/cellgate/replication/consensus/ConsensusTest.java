package io.cellgate.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryComparison;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.Proof;
import io.cellgate.replication.consensus.RaftMessage.Stamp;
import io.cellgate.replication.consensus.RaftMessage.VoteKind;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.consensus.RaftMessage.VoteResponse;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules whose violation needs an interleaving too rare for random faults to find. */
final class ConsensusTest {
  @TempDir Path directory;
  private ScriptedReplica node;

  @BeforeEach
  void createReplica() throws IOException {
    node = new ScriptedReplica(directory.resolve("verified"), /* verified= */ true);
  }

  /** Delivers a whole log, whose entries have {@code entryTerms}, from the primary of a term. */
  private void receiveLog(
      long term, long commitIndex, long conditionalIndex, Proof proof, long... entryTerms) {
    List<LogEntry> entries =
        IntStream.rangeClosed(1, entryTerms.length)
            .mapToObj(index -> new LogEntry(entryTerms[index - 1], index, index, new byte[0]))
            .toList();
    node.receive(
        1,
        new Append(
            term,
            0,
            0,
            EntryId.NONE,
            TermStarts.NONE,
            commitIndex,
            conditionalIndex,
            ClosedPosition.NONE,
            proof,
            entries));
  }

  private Proof createProof(long index) {
    return new Proof(new Stamp(node.replica.incarnation, 0), index);
  }

  private void grantVotes() {
    VoteRequest request = node.takeSent(VoteRequest.class).getLast();
    long voterTerm = node.log.getTerm();
    for (int voter = 1; voter <= 2; voter++) {
      node.receive(voter, new VoteResponse(voterTerm, request, true, RecoveryState.VERIFIED, 0));
    }
  }

  /** Wins term 3 with a log of one uncommitted entry of term 1. */
  private void winElection() {
    receiveLog(2, 0, 0, null, 1);
    node.syncLog();
    node.advanceMillis(1000);
    grantVotes();
    grantVotes();
    assertThat(node.consensus.getPrimaryIndex()).as("primary before the term's fsync").isNegative();
    node.syncLog();
    assertThat(node.consensus.getPrimaryIndex()).isZero();
    node.syncLog();
  }

  private long getProofTime() {
    return node.replica.toProofTime(node.nanoTime());
  }

  private void sendAcknowledgement(long matchIndex) {
    sendAcknowledgement(3, matchIndex, getProofTime(), RecoveryState.VERIFIED);
  }

  private void sendAcknowledgement(
      long term, long matchIndex, long leaseTime, RecoveryState state) {
    for (int sender = 1; sender <= 2; sender++) {
      node.receive(
          sender,
          new Acknowledgement(
              term,
              matchIndex,
              node.log.getId(matchIndex),
              leaseTime,
              new Stamp(0, 0),
              state,
              false,
              5));
    }
  }

  private void requestVote(int candidate, long term) {
    node.receive(candidate, new VoteRequest(term, VoteKind.VOTE, 0, node.log.getLast()));
  }

  private long getCommittedIndex() {
    return node.replica.getCommitted().index();
  }

  /** The term starts are equal, as when a reverted primary continues its term. */
  @ParameterizedTest
  @CsvSource({
    "true, 1, 2",
    "true, 1, 4",
    "true, 3, 4",
    "false, 1, 2",
    "false, 1, 4",
    "false, 3, 4"
  })
  void followerReportsAForkAtItsOwnTermAndIndexWithAnotherPosition(
      boolean hasTimedOut, int previousIndex, int lastIndex) {
    receiveLog(1, 3, 0, null, 1, 1, 1);
    node.syncLog();
    EntryId committed = node.log.getLast();
    assertThat(node.replica.getCommitted()).isEqualTo(committed);
    node.advanceMillis(hasTimedOut ? 1000 : 0);
    assertThat(node.consensus.getPrimaryIndex()).isEqualTo(hasTimedOut ? -1 : 1);

    List<LogEntry> revertedLog =
        IntStream.rangeClosed(1, lastIndex)
            .mapToObj(index -> new LogEntry(1, index, index == 1 ? 1 : 10 + index, new byte[0]))
            .toList();
    Append append =
        new Append(
            1,
            0,
            0,
            revertedLog.get(previousIndex - 1).getId(),
            new TermStarts(List.of(node.log.getId(1))),
            lastIndex,
            0,
            ClosedPosition.NONE,
            null,
            revertedLog.subList(previousIndex, lastIndex));

    node.takeSentTo(1);
    node.receive(1, append);
    node.syncLog();
    assertThat(node.takeSentTo(1)).singleElement().isInstanceOf(RaftMessage.ForkReport.class);
    assertThat(node.replica.getCommitted()).isEqualTo(committed);
    assertThat(node.log.getLast()).isEqualTo(committed);
  }

  private boolean reportsContainedCommit(EntryId committed) {
    node.advanceMillis(2000);
    VoteRequest request = node.takeSent(VoteRequest.class).getLast();
    node.receive(
        1,
        new VoteResponse(
            node.log.getTerm(),
            request,
            true,
            RecoveryState.UNVERIFIED,
            0,
            committed,
            TermStarts.NONE,
            EntryId.NONE,
            0));
    return node.consensus.getHistoryComparisons().get("1") == HistoryComparison.CONTAINS;
  }

  /** The term starts omit all but the last 32 terms, and all terms before a log's conversion. */
  @ParameterizedTest
  @CsvSource({"2, 2, 2, true", "2, 2, 9, false", "1, 2, 2, false", "2, 99, 99, false"})
  void candidateComparesACommitBeforeItsTermStartsWithTheLogEntry(
      long term, long index, long position, boolean expectedContained) {
    receiveLog(40, 0, 0, null, LongStream.rangeClosed(1, 40).toArray());
    node.syncLog();
    assertThat(node.log.getTermStarts().coversIndex(2)).isFalse();

    assertThat(reportsContainedCommit(new EntryId(term, index, position)))
        .isEqualTo(expectedContained);
  }

  @ParameterizedTest
  @CsvSource({"4", "6"})
  void candidateWithoutTermStartsDoesNotReportACommitOutsideItsLog(long index) {
    receiveLog(2, 0, 0, null);
    node.log.skipTo(new EntryId(2, 5, 5));
    node.syncLog();

    assertThat(reportsContainedCommit(new EntryId(1, index, index))).isFalse();
  }

  @Test
  void followerIgnoresClosedPositionOfAnEarlierTerm() {
    receiveLog(2, 1, 0, createProof(1), 2);
    node.syncLog();

    node.consensus.onClosedPosition(1, new ClosedPosition(1, 900));
    node.consensus.onClosedPosition(2, new ClosedPosition(1, 500));

    assertThat(node.replica.getClosedPosition().position()).isEqualTo(500);
  }

  @Test
  void majorityDoesNotCommitAnEntryOfAnEarlierTerm() {
    winElection();
    sendAcknowledgement(1);
    assertThat(getCommittedIndex()).isZero();
    sendAcknowledgement(2);
    assertThat(getCommittedIndex()).isEqualTo(2);
  }

  @Test
  void leaseEndsBeforeThePromiseOfAFollowerWithAFasterClock() {
    winElection();
    assertThat(node.consensus.hasLease()).isFalse();
    sendAcknowledgement(2);
    node.advanceMillis(700);
    assertThat(node.consensus.hasLease()).isTrue();
    node.advanceMillis(25);
    assertThat(node.consensus.hasLease()).isFalse();
  }

  @Test
  void voteLeavesAfterItsFsyncAndIsNeverRepeated() {
    requestVote(1, 5);
    assertThat(node.takeSent(VoteResponse.class)).isEmpty();
    node.syncLog();
    requestVote(2, 5);
    requestVote(1, 5);
    assertThat(node.takeSent(VoteResponse.class))
        .map(VoteResponse::granted)
        .containsExactly(true, false, false);
  }

  @Test
  void replicaDoesNotVoteInATermWhosePrimaryItHasSeen() {
    receiveLog(5, 0, 0, null);
    node.syncLog();
    node.advanceMillis(810);
    requestVote(2, 5);
    assertThat(node.takeSent(VoteResponse.class)).map(VoteResponse::granted).containsExactly(false);
  }

  @Test
  void followerAcknowledgesAndCommitsNothingBeforeItsFirstFsyncInATerm() {
    receiveLog(2, 1, 0, null, 2);
    assertThat(node.takeSent(Acknowledgement.class).getLast().matchIndex()).isZero();
    assertThat(getCommittedIndex()).isZero();
    node.syncLog();
    assertThat(node.takeSent(Acknowledgement.class).getLast().matchIndex()).isOne();
    assertThat(getCommittedIndex()).isOne();
  }

  @Test
  void followerInfersACommitOnlyForASyncedEntryOfTheCurrentTerm() {
    receiveLog(3, 0, 0, null, 1);
    node.syncLog();
    receiveLog(3, 0, 2, null, 1, 3);
    assertThat(getCommittedIndex()).isZero();
    node.syncLog();
    assertThat(getCommittedIndex()).isEqualTo(2);
  }

  @Test
  void proofForAnEarlierProcessOrAReplacedEntryIsIgnored() {
    receiveLog(2, 1, 0, new Proof(new Stamp(node.replica.incarnation + 1, 0), 1), 2);
    node.syncLog();
    receiveLog(2, 1, 0, createProof(2), 2, 2);
    receiveLog(3, 2, 0, null, 2, 3);
    node.syncLog();
    assertThat(getCommittedIndex()).isEqualTo(2);
    assertThat(node.provenIndexes).isEmpty();
  }

  @Test
  void replicaIsVerifiedOnlyOnceAProvenEntryIsCommittedWithoutItAndSynced() throws IOException {
    node = new ScriptedReplica(directory.resolve("unverified"), /* verified= */ false);
    receiveLog(2, 0, 1, createProof(1), 2);
    node.syncLog();
    assertThat(getCommittedIndex()).isZero();
    receiveLog(3, 0, 0, null, 2);
    node.syncLog();
    receiveLog(3, 2, 0, createProof(2), 2, 3);
    assertThat(node.provenIndexes).containsExactly(2L);
    assertThat(node.replica.isVerified()).isFalse();
    node.syncLog();
    assertThat(node.replica.isVerified()).isTrue();
  }

  @Test
  void leaseCountsFromTheSendTimeHoweverLateTheAcknowledgement() {
    winElection();
    long sendTime = node.takeSent(Append.class).getLast().sendTime();
    node.advanceMillis(730);
    sendAcknowledgement(3, 2, sendTime, RecoveryState.VERIFIED);
    assertThat(getCommittedIndex()).isEqualTo(2);
    assertThat(node.consensus.hasLease()).isFalse();
  }

  @Test
  void unverifiedFollowersGiveNoLease() {
    winElection();
    sendAcknowledgement(3, 2, getProofTime(), RecoveryState.UNVERIFIED);
    assertThat(node.consensus.hasLease()).isFalse();
  }

  @Test
  void acknowledgementOfAnEarlierTermGivesNoLease() {
    winElection();
    sendAcknowledgement(2, 2, getProofTime(), RecoveryState.VERIFIED);
    assertThat(node.consensus.hasLease()).isFalse();
  }

  @Test
  void followerDoesNotAcknowledgeThePrimaryOfAnEarlierTerm() {
    requestVote(2, 5);
    node.syncLog();
    receiveLog(4, 0, 0, null);
    assertThat(node.takeSent(Acknowledgement.class)).isEmpty();
  }

  @Test
  void everyAppendRestartsTheTimeInWhichAFollowerDoesNotVote() {
    receiveLog(2, 0, 0, null);
    node.advanceMillis(700);
    receiveLog(2, 0, 0, null);
    node.advanceMillis(700);
    receiveLog(2, 0, 0, null, 2);
    node.advanceMillis(790);
    assertVoteIsGrantedAfter(20);
  }

  @Test
  void restartedReplicaDoesNotVoteForALease() throws IOException {
    receiveLog(2, 0, 0, null);
    node.syncLog();
    node = new ScriptedReplica(directory.resolve("verified"), /* verified= */ true);
    node.advanceMillis(790);
    assertVoteIsGrantedAfter(20);
  }

  private void assertVoteIsGrantedAfter(long millis) {
    requestVote(2, 3);
    node.syncLog();
    node.advanceMillis(millis);
    requestVote(2, 4);
    node.syncLog();
    assertThat(node.takeSent(VoteResponse.class))
        .map(VoteResponse::granted)
        .containsExactly(false, true);
  }
}
