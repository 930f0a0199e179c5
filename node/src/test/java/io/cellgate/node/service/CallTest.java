package io.cellgate.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.shard.Page;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Message;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replies on a node whose send queues are full. */
class CallTest {
  private static final byte[] LARGE_OUTPUT = new byte[1 << 20];

  @Test
  void largeResultIsRefused() {
    assertThat(sendReply(new Reply.Rows(new Page(LARGE_OUTPUT, null))))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.error().hasCode(ClusterError.OVERLOADED)).isTrue());
  }

  @Test
  void smallResultAndOutcomeOfACommitAreSent() {
    Reply rows = new Reply.Rows(new Page(new byte[100], null));
    Reply outcome = new Outcome(Outcome.State.COMMITTED, 1, LARGE_OUTPUT);

    assertThat(sendReply(rows)).isSameAs(rows);
    assertThat(sendReply(outcome)).isSameAs(outcome);
  }

  private static Message sendReply(Reply reply) {
    FullConnection connection = new FullConnection();
    new Call(connection, 1, new PositionClock(() -> 0, 0), () -> {}).reply(reply);
    return ((NodeLink.Frame) connection.messages.getFirst()).body();
  }

  private static final class FullConnection implements Connection {
    final List<Message> messages = new ArrayList<>();

    @Override
    public String getPeerId() {
      return "router";
    }

    @Override
    public void send(Message message) {
      messages.add(message);
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public boolean canQueue(long messageBytes) {
      return false;
    }

    @Override
    public void close() {}
  }
}
