package io.cellgate.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.transport.protocol.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

final class FailedReadTest {
  @Test
  void ioErrorIsARefusalAfterWhichTheRouterTriesAnotherReplica() {
    ShardProgram program =
        (_, _, _, _) -> {
          throw new UncheckedIOException(new IOException("Too many open files"));
        };
    ShardRequest request = new ShardRequest(0, new byte[0], new byte[0], null);

    assertThat(new ProgramRunner(_ -> program).run(request, new ReadOnlyView(new MemoryEngine())))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.error().hasCode(ClusterError.OVERLOADED)).isTrue());
  }
}
