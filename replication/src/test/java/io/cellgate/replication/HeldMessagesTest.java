package io.cellgate.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.replication.log.TermStarts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeldMessagesTest {
  private final List<Integer> handledSenders = new ArrayList<>();
  private final HeldMessages messages = new HeldMessages((sender, _) -> handledSenders.add(sender));

  @Test
  void appendsWaitForTheRelease() {
    messages.addMessage(1, createAppend(100));
    messages.addMessage(2, createAppend(100));
    assertThat(handledSenders).isEmpty();

    messages.releaseMessages();
    assertThat(handledSenders).containsExactly(1, 2);
  }

  @Test
  void otherMessageFollowsTheHeldOnesAtOnce() {
    messages.addMessage(1, createAppend(100));
    messages.addMessage(2, new RaftMessage.NewerTerm(2));

    assertThat(handledSenders).containsExactly(1, 2);
  }

  @Test
  void heldBytesAreBounded() {
    for (int sender = 0; sender < 100; sender++) {
      messages.addMessage(sender, createAppend(HeldMessages.MAX_HELD_BYTES / 4));
      assertThat(handledSenders.size()).isGreaterThan(sender - 3);
    }
    assertThat(handledSenders).isSorted();
  }

  private static RaftMessage createAppend(int payloadBytes) {
    List<LogEntry> entries = List.of(new LogEntry(1, 1, 1, new byte[payloadBytes]));
    return new RaftMessage.Append(
        1, 0, 0, EntryId.NONE, TermStarts.NONE, 0, 0, ClosedPosition.NONE, null, entries);
  }
}
