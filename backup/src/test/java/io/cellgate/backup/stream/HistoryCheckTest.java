package io.cellgate.backup.stream;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.node.read.LogPage;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Pages that do not repeat the stream's last entry, so only their header can show a fork. */
class HistoryCheckTest {
  private static final EntryId LAST = createNextId(EntryId.NONE, 1, 100);

  @Test
  void acceptsALaterTerm() {
    assertThatNoException().isThrownBy(() -> checkPage(LAST, createNextId(LAST, 2, 200)));
  }

  @Test
  void detectsAForcedRecoveryThatKeptTheLastEntry() {
    long term = RecoveryEpoch.chooseNextTerm(LAST.term(), 0, new SplittableRandom(1));

    assertThatThrownBy(() -> checkPage(LAST, createNextId(LAST, term, 200)))
        .isInstanceOf(StreamLostException.class);
  }

  @Test
  void detectsAPageThatFollowsAnotherEntryAtTheLastIndex() {
    EntryId replacement = createNextId(EntryId.NONE, 1, 150);

    assertThatThrownBy(() -> checkPage(replacement, createNextId(replacement, 1, 200)))
        .isInstanceOf(StreamLostException.class);
  }

  private static void checkPage(EntryId previous, EntryId applied) {
    LogPage page = new LogPage(false, applied, applied.position(), 0, 0, previous, List.of());
    new HistoryCheck(0).requireSameHistory(LAST, page, applied.position());
  }

  private static EntryId createNextId(EntryId previous, long term, long position) {
    return LogEntry.createNext(previous, "primary", term, position, new byte[0]).getId();
  }
}
