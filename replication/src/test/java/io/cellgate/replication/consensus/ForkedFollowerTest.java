package io.cellgate.replication.consensus;

import static io.cellgate.replication.consensus.Branches.COMMON;
import static io.cellgate.replication.consensus.Branches.FIRST;
import static io.cellgate.replication.consensus.Branches.SECOND;
import static io.cellgate.replication.consensus.Branches.createAppend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.DiscardBranch;
import io.cellgate.replication.consensus.RaftMessage.ForkReport;
import io.cellgate.replication.consensus.RaftMessage.NewerTerm;
import io.cellgate.replication.consensus.RaftMessage.Proof;
import io.cellgate.replication.consensus.RaftMessage.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A follower that gets messages about both {@link Branches}. */
final class ForkedFollowerTest {
  @TempDir Path directory;
  private ScriptedReplica node;

  @BeforeEach
  void createReplica() throws IOException {
    node = new ScriptedReplica(directory, /* verified= */ true);
  }

  private void receiveAndSync(RaftMessage message) {
    node.takeSentTo(1);
    node.receive(1, message);
    node.syncLog();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "0, 3"})
  void commitIndexOfAMissingBranchCommitsNoOther(long commitIndex, long conditionalIndex) {
    receiveAndSync(
        createAppend(1, FIRST.getLast().getId(), List.of(), commitIndex, conditionalIndex, null));
    receiveAndSync(createAppend(1, SECOND));
    assertThat(node.log.getLast()).isEqualTo(SECOND.getLast().getId());
    assertThat(node.replica.getCommitted()).isEqualTo(EntryId.NONE);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "0, 3"})
  void commitIndexEndsAtTheEntryThatItsAppendNames(long commitIndex, long conditionalIndex) {
    receiveAndSync(createAppend(1, FIRST));
    receiveAndSync(createAppend(1, COMMON.getId(), List.of(), commitIndex, conditionalIndex, null));
    assertThat(node.replica.getCommitted()).isEqualTo(COMMON.getId());
  }

  @Test
  void proofHoldsForNoEntryBeyondItsAppend() {
    Proof proof = new Proof(new Stamp(node.replica.incarnation, 0), 2);
    receiveAndSync(createAppend(1, EntryId.NONE, List.of(COMMON), 0, 0, proof));
    receiveAndSync(createAppend(1, EntryId.NONE, FIRST, 3, 0, null));
    assertThat(node.replica.getCommitted().index()).isEqualTo(3);
    assertThat(node.provenIndexes).isEmpty();
  }

  @Test
  void ignoresAClosedPositionThatItsOwnEntryRefutes() {
    receiveAndSync(createAppend(1, EntryId.NONE, FIRST, 1, 0, null));
    node.consensus.onClosedPosition(1, new ClosedPosition(1, 25));
    assertThat(node.replica.getClosedPosition().position()).isLessThan(FIRST.get(1).position());
  }

  @Test
  void deposesTwoPrimariesOfOneTerm() {
    receiveAndSync(createAppend(1, FIRST));
    node.receive(2, createAppend(1, List.of()));
    for (int primary = 1; primary <= 2; primary++) {
      node.receive(primary, createAppend(1, List.of()));
      assertThat(node.takeSentTo(primary)).contains(new NewerTerm(2));
    }
  }

  @Test
  void replacesABranchOfAnEarlierTermOnlyWithPermission() {
    receiveAndSync(createAppend(1, FIRST));
    receiveAndSync(createAppend(2, SECOND));
    assertThat(node.takeSentTo(1))
        .containsExactly(new ForkReport(2, 1, COMMON.getId(), "1", RecoveryState.VERIFIED));
    assertThat(node.log.getLast()).isEqualTo(FIRST.getLast().getId());
    assertThat(node.consensus.acceptsSnapshot(2, new EntryId(2, 9, 90).index())).isFalse();

    receiveAndSync(new DiscardBranch(2));
    receiveAndSync(createAppend(2, SECOND));
    assertThat(node.log.getDurable()).isEqualTo(SECOND.getLast().getId());
  }

  @Test
  void stopsWithItsBranchIfNoPermissionComes() {
    receiveAndSync(createAppend(1, FIRST));
    for (int count = 0; count < 120; count++) {
      receiveAndSync(createAppend(2, SECOND));
      node.advanceMillis(500);
    }
    assertThatThrownBy(() -> receiveAndSync(createAppend(2, SECOND)))
        .isInstanceOfSatisfying(
            HistoryConflictException.class,
            conflict -> assertThat(conflict.isLossAccepted()).isFalse());
    assertThat(node.log.getLast()).isEqualTo(FIRST.getLast().getId());
  }

  @Test
  void restartsFromASnapshotThatReplacedItsBranch() throws IOException {
    receiveAndSync(createAppend(2, FIRST));
    EntryId stored = SECOND.get(1).getId();
    assertThat(new ScriptedReplica(directory, 0, /* verified= */ true, stored).log.getLast())
        .isEqualTo(stored);
  }

  @Test
  void refusesAnEngineThatContradictsTheLogOfItsPrimary() {
    receiveAndSync(createAppend(2, FIRST));
    EntryId previous = FIRST.getLast().getId();
    LogEntry acknowledged = LogEntry.createNext(previous, "1", 2, 40, new byte[] {3});
    receiveAndSync(createAppend(2, previous, List.of(acknowledged), 0, 0, null));
    assertThat(node.log.getDurable()).isEqualTo(acknowledged.getId());
    assertThatThrownBy(
            () -> new ScriptedReplica(directory, 0, /* verified= */ true, SECOND.get(1).getId()))
        .hasMessageContaining("belongs to another log");
  }

  @Test
  void refusesAnEngineThatContradictsItsCommittedBranch() {
    receiveAndSync(createAppend(2, EntryId.NONE, FIRST.subList(0, 2), 2, 0, null));
    receiveAndSync(createAppend(2, FIRST));
    assertThatThrownBy(
            () -> new ScriptedReplica(directory, 0, /* verified= */ true, SECOND.get(1).getId()))
        .hasMessageContaining("belongs to another log");
  }
}
