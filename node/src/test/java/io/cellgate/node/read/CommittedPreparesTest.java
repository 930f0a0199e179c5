package io.cellgate.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.state.Command;
import io.cellgate.node.state.EntryDecoder;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.LogEntry;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that lacks the RESOLVE entries of many transactions, and knows their outcomes. */
final class CommittedPreparesTest {
  private static final int PREPARE_COUNT = 30_000;
  private static final long COMMIT_POSITION = PREPARE_COUNT + 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanMergesAllTheirWrites(boolean descending) {
    ShardState state =
        new ShardState(
            new MemoryEngine(),
            new RowCache(0),
            new MemoryBudget(1 << 30).openAccount(),
            new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));
    for (int index = 1; index <= PREPARE_COUNT; index++) {
      TransactionId id = new TransactionId(index, 1);
      List<Write> writes = List.of(createWrite(index), createWrite(PREPARE_COUNT + index));
      Command.Prepare prepare =
          new Command.Prepare(
              id, new Command.WriteSet(writes, List.of()), List.of(), List.of(), List.of(0, 1));
      state.apply(new LogEntry(1, index, index, prepare.encode()));
      state.recordCommit(id, COMMIT_POSITION);
    }
    List<Integer> keys = new ArrayList<>();
    try (Cursor cursor =
        new CutReader(state, COMMIT_POSITION, 0, 0)
            .scan(KeyRange.ofPrefix(new byte[] {1}), descending)) {
      while (cursor.advance()) {
        keys.add(new ByteReader(cursor.getValue()).readInt());
      }
    }
    List<Integer> expected = IntStream.rangeClosed(1, 2 * PREPARE_COUNT).boxed().toList();
    assertThat(keys).isEqualTo(descending ? expected.reversed() : expected);
  }

  private static Write createWrite(int number) {
    return new Write(
        new ByteWriter().writeByte(1).writeInt(number).toByteArray(),
        new ByteWriter().writeInt(number).toByteArray());
  }
}
