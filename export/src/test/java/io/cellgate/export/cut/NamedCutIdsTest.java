package io.cellgate.export.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.transport.protocol.EndedCut;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.VoterSets;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamedCutIdsTest {
  private static final Instant TIME = Instant.ofEpochSecond(1_000);

  private final NamedCutIds ids = new NamedCutIds("nightly");

  @Test
  void attemptWhoseReleaseWasMissedDoesNotTakeTheName() {
    long firstId = ids.createId(TIME, List.of());
    List<Reply.SnapshotList> lists = createLists(firstId);
    assertThat(ids.findUnreleasedIds(lists)).containsExactly(firstId);
    assertThat(ids.createId(TIME, lists)).isGreaterThan(firstId);
  }

  @Test
  void cutOfAnotherCommandTakesTheName() {
    List<Reply.SnapshotList> lists = createLists(ids.createId(TIME, List.of()) - 1);
    assertThatThrownBy(() -> ids.findUnreleasedIds(lists))
        .hasMessageContaining("A cut named 'nightly' exists");
  }

  @Test
  void pendingCutOfAnotherCommandTakesTheName() {
    List<Reply.SnapshotList> lists =
        List.of(createList(1, PendingCutName.addSuffix("nightly"), true));
    assertThatThrownBy(() -> ids.findUnreleasedIds(lists))
        .hasMessageContaining("A cut named 'nightly' exists");
  }

  @Test
  void attemptThatWaitsForItsCheckpointIsReleased() {
    long id = ids.createId(TIME, List.of());
    assertThat(ids.findUnreleasedIds(List.of(createList(id, "nightly", false))))
        .containsExactly(id);
  }

  @Test
  void cutThatOtherReplicasListAsEndedIsReleased() {
    Reply.SnapshotList endedList =
        createList(List.of(), List.of(new EndedCut(1, "nightly", "it was released", true)));
    assertThat(ids.findUnreleasedIds(List.of(createList(1, "nightly", true), endedList)))
        .containsExactly(1L);
  }

  @Test
  void runningAttemptOfAnotherCommandIsNotReleased() {
    assertThat(ids.findUnreleasedIds(List.of(createList(1, "nightly", false)))).isEmpty();
  }

  private static List<Reply.SnapshotList> createLists(long id) {
    return List.of(createList(id, "nightly", true));
  }

  private static Reply.SnapshotList createList(long id, String owner, boolean isDurable) {
    return createList(
        List.of(
            new RetainedSnapshotStatus(id, 1, 0, 1, SnapshotKind.NAMED, owner, isDurable, 1, 0)),
        List.of());
  }

  private static Reply.SnapshotList createList(
      List<RetainedSnapshotStatus> cuts, List<EndedCut> endedCuts) {
    return new Reply.SnapshotList(
        false, true, true, 0, cuts, endedCuts, new VoterSets(0, List.of()));
  }
}
