package io.cellgate.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.log.TermStarts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower closes the positions below its first uncommitted entry. */
final class NextEntryClosingTest {
  private static final LogEntry COMMITTED = new LogEntry(2, 1, 10, new byte[0]);
  private static final LogEntry NEXT = new LogEntry(2, 2, 100, new byte[0]);

  private static Append createAppend(LogEntry... entries) {
    return new Append(
        2, 0, 0, EntryId.NONE, TermStarts.NONE, 1, 0, ClosedPosition.NONE, null, List.of(entries));
  }

  @Test
  void entryClosesNothingUntilThePrimaryHasConfirmedIt(@TempDir Path directory) throws IOException {
    ScriptedReplica follower = new ScriptedReplica(directory, /* verified= */ true);
    follower.receive(1, createAppend(COMMITTED));
    // As an entry that the follower has recovered from its disk.
    follower.log.append(NEXT);
    follower.syncLog();
    assertThat(follower.replica.getCommitted().index()).isOne();
    assertThat(follower.replica.getClosedPosition()).isEqualTo(ClosedPosition.NONE);

    follower.receive(1, createAppend(COMMITTED, NEXT));
    assertThat(follower.replica.getClosedPosition()).isEqualTo(new ClosedPosition(1, 99));
  }

  @Test
  void lowerMatchIndexHidesNoPendingEntry(@TempDir Path directory) throws IOException {
    ScriptedReplica follower = new ScriptedReplica(directory, /* verified= */ true);
    follower.receive(1, createAppend(COMMITTED, NEXT));
    follower.syncLog();
    follower.replica.offerClosedPosition(new ClosedPosition(2, 200));
    assertThat(follower.replica.findPendingEntries(1, 150, 8)).containsExactly(NEXT);

    // As a replica that follows the same primary again after an election timeout.
    follower.replica.closeBelowNextEntry(0);
    assertThat(follower.replica.findPendingEntries(1, 150, 8)).isNull();
  }
}
