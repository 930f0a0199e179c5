package io.cellgate.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.EntryDecoder;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.LogEntry;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.transport.protocol.ResolveReport;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResolveReportsTest {
  private static final int IN_DOUBT_COUNT = 70_000;

  @Test
  void reportConfirmsLaterCommitsHoweverManyAreInDoubt() {
    ShardState state =
        new ShardState(
            new MemoryEngine(),
            new RowCache(0),
            new MemoryBudget(1 << 30).openAccount(),
            new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));
    Command.WriteSet noWrites = new Command.WriteSet(List.of(), List.of());
    for (int index = 1; index <= IN_DOUBT_COUNT; index++) {
      Command prepare =
          new Command.Prepare(
              new TransactionId(index, 1), noWrites, List.of(), List.of(), List.of(0, 1));
      state.apply(new LogEntry(1, index, index, prepare.encode()));
    }

    ResolveReport report = ResolveReports.createReport(0, state, IN_DOUBT_COUNT);

    assertThat(report.confirmsResolve(new TransactionId(IN_DOUBT_COUNT, 2), IN_DOUBT_COUNT))
        .isTrue();
    assertThat(report.confirmsResolve(new TransactionId(IN_DOUBT_COUNT, 1), IN_DOUBT_COUNT))
        .isFalse();
  }
}
