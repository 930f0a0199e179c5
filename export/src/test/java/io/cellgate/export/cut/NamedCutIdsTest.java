package io.cellgate.export.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private static List<Reply.SnapshotList> createLists(long id) {
    RetainedSnapshotStatus cut =
        new RetainedSnapshotStatus(id, 1, 0, 1, SnapshotKind.NAMED, "nightly", true, 1, 0);
    VoterSets voters = new VoterSets(0, List.of());
    return List.of(new Reply.SnapshotList(false, true, true, 0, List.of(cut), List.of(), voters));
  }
}
