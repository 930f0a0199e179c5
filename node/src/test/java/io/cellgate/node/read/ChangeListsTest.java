package io.cellgate.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.EntryDecoder;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.LogEntry;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChangeListsTest {
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, true"})
  void listIsIncompleteIfTheRestOfItsBatchIsTooSmall(int remainingCount, boolean isComplete) {
    ShardState state =
        new ShardState(
            new MemoryEngine(),
            new RowCache(0),
            new MemoryBudget(0).openAccount(),
            new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));
    List<Write> writes = List.of(new Write(new byte[] {1}, null), new Write(new byte[] {2}, null));
    Command commit =
        new Command.Commit(
            new TransactionId(5, 1), new Command.WriteSet(writes, List.of()), new byte[0]);
    state.apply(new LogEntry(1, 1, 10, commit.encode()));

    Reply.Changes changes =
        ChangeLists.listChanges(
            state, NodeLimits.KeyLists.DEFAULT.limitChanges(remainingCount), 9, 0, 0, 0);

    assertThat(changes.isComplete()).isEqualTo(isComplete);
    assertThat(changes.changes()).hasSize(isComplete ? 2 : 0);
    assertThat(changes.end()).isEqualTo(10);
  }
}
